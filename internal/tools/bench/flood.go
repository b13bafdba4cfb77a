package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

const (
	floodDuration = 15 * time.Second
	// recoveryLimit is how soon after a flood the cluster must be back within its limits.
	recoveryLimit = 10 * time.Second
	// probesPerSecond is how often the flood's own request is tried once the flood is over.
	probesPerSecond = 10
)

// A flood is one shape of load that is more than a cluster can do. It runs beside the bystander,
// and only the bystander and the recovery are judged. To add a shape, describe it here and list it
// in Scenarios.
type flood struct {
	// models has a sketch for each process id; see bpmntest.Sketch.
	models map[string]string
	// ratePerNode is the default rate. It is meant to be at least twice what a node with one core can do.
	ratePerNode float64
	// prepare, if set, runs before the clock starts.
	prepare func(*run)
	// send makes one attempt at the request for an item. It returns the key in the answer.
	send func(*run, endpoint, item) (int64, error)
	// probe, if set, takes the place of send once the flood is over. It is for a request so heavy that
	// probesPerSecond of them would be another flood.
	probe func(*run, endpoint, item) (int64, error)
	// audit, if set, is given each request that was acknowledged, with the time at which it was planned.
	audit func(r *run, m *meter, it item, key int64, planned time.Time)
	// beside, if set, adds a second load to the trial.
	beside func(*run, trial) trial
}

func (f flood) measure(r *run) *meter {
	r.deploySketches(f.models)
	if f.prepare != nil {
		f.prepare(r)
	}
	r.rate = cmp.Or(r.cfg.Rate, f.ratePerNode*float64(len(r.servers.all)))
	s := r.newSchedule(r.rate, r.cfg.Duration)
	c := r.newCohort(flooding, s.count())
	t := trial{rate: r.rate, duration: r.cfg.Duration, start: r.cfg.StartAt}
	t.drive = append(t.drive, func(m *meter) {
		r.offer(m, s, kindFlood, c, func(i int, planned time.Time) (int64, error) {
			// A flood is not repeated, even when its outcome is unknown, so the load ends when it is meant to.
			key, err := f.send(r, r.endpoints[i%len(r.endpoints)], c.item(i))
			m.firstAttempt(kindFlood, planned, err)
			if err == nil {
				m.answered(kindFlood, planned)
				m.completed(time.Now())
				if f.audit != nil {
					r.pending.Go(func() { f.audit(r, m, c.item(i), key, planned) })
				}
			} else if !transient(err) {
				r.wrong(c.item(i), "the request failed: %v", err)
			}
			return key, err
		})
	})
	probes := r.newCohort(flooding, 0)
	t.drive = append(t.drive, func(m *meter) { f.timeRecovery(r, m, probes) })
	t.audits = append(t.audits, func(*meter) { r.pending.Wait() })
	if f.beside != nil {
		t = f.beside(r, t)
	}
	return r.conduct(r.withBystander(t, recoveryLimit))
}

// timeRecovery finds from when on the flood's own request is again accepted promptly, for calmSeconds in a row.
func (f flood) timeRecovery(r *run, m *meter, probes *cohort) {
	floodEnd := m.Start.Add(m.Duration)
	calmSince := floodEnd
	send := f.send
	if f.probe != nil {
		send = f.probe
	}
	for i, next := 0, floodEnd; r.sleepUntil(next) && time.Since(calmSince) < calmSeconds*time.Second; i++ {
		if time.Since(floodEnd) > stallTimeout {
			m.add(countUnrecovered, 1)
			break
		}
		sent := time.Now()
		next = sent.Add(time.Second / probesPerSecond)
		if _, err := send(r, r.endpoints[i%len(r.endpoints)], probes.item(i)); err != nil || time.Since(sent) > bystanderLimit {
			calmSince = time.Now()
		}
	}
	m.time(recoveryTime, calmSince.Sub(floodEnd))
}

func (r *run) deploySketches(sketches map[string]string, others ...client.Resource) {
	request := client.DeployRequest{Resources: others}
	for _, id := range slices.Sorted(maps.Keys(sketches)) {
		request.Resources = append(request.Resources, client.Resource{Name: id + ".bpmn", Content: bpmntest.Sketch(id, sketches[id])})
	}
	if _, err := ask(r, func(ctx context.Context) (client.Deployment, error) { return r.reader.Deploy(ctx, request) }); err != nil {
		r.abort(err)
	}
}

// floodOfStarts starts one process again and again.
func floodOfStarts(processID, sketch string, ratePerNode float64) flood {
	return flood{
		models: map[string]string{processID: sketch}, ratePerNode: ratePerNode,
		send: func(r *run, d endpoint, it item) (int64, error) {
			started, err := d.Start(r.ctx, client.StartRequest{ProcessID: processID, RequestID: r.id(it, stepStart)})
			return started.InstanceKey, err
		},
	}
}

// costlyScript takes about 2 ms.
const costlyScript = "work: scriptTask; script total =sum(for i in 1..1000 return i * i)"

var (
	costlyStartFlood = floodOfStarts("costly-at-once", costlyScript+"\nstart -> work -> end", 1000)
	costlyLaterFlood = floodOfStarts("costly-later", "nap: intermediateCatchEvent; duration PT2S\n"+costlyScript+"\nstart -> nap -> work -> end", 1000)
)

// scriptChainFlood starts instances that are cheap until their timer fires, and then take twelve steps of about 10 ms.
// So its cost is known only once far too many have been accepted.
var scriptChainFlood = func() flood {
	sketch := "nap: intermediateCatchEvent; duration PT2S\n"
	path := "start -> nap"
	for n := range 12 {
		sketch += fmt.Sprintf("work%d: scriptTask; script total =count(for i in 1..10000 return i * 2)\n", n)
		path += fmt.Sprint(" -> work", n)
	}
	f := floodOfStarts("script-chain", sketch+path+" -> end", 40)
	f.beside = (*run).withCostlySignals
	return f
}()

var messageStartFlood = flood{
	models: map[string]string{"by-message": `
start: startEvent; message flood-order
nap: intermediateCatchEvent; duration PT2S
work: scriptTask; script total =sum(for i in 1..100 return i * i)
start -> nap -> work -> end`},
	ratePerNode: 6000,
	send: func(r *run, d endpoint, it item) (int64, error) {
		return d.Publish(r.ctx, client.PublishRequest{Name: "flood-order", CorrelationKey: r.id(it, stepReference), RequestID: r.id(it, stepStart)})
	},
}

// loopFlood starts instances that never wait. They end by themselves after 5 s.
var loopFlood = floodOfStarts("spinner", `
start: startEvent; output until =now() + duration("PT5S")
again: exclusiveGateway
turn: task
start -> turn -> again
again -> turn if =now() < until
again -> end by default`, 50)

// wideChildren is how many children each parent of the wide flood has.
const wideChildren = 2000

// wideFlood starts parents with large items. Their children end evenly over 8 s, so the results for all
// the parents are mixed.
var wideFlood = flood{
	models: map[string]string{
		"wide-parent": `
each: callActivity; call wide-child propagateAllParentVariables false propagateAllChildVariables false; each item =items
start -> each -> end`,
		"wide-child": `
nap: intermediateCatchEvent; duration =duration("PT0.004S") * loopCounter
start -> nap -> end`,
	},
	ratePerNode: 2,
	send:        startParentOf(wideChildren),
	probe:       startParentOf(10),
}

func startParentOf(children int) func(*run, endpoint, item) (int64, error) {
	return func(r *run, d endpoint, it item) (int64, error) {
		variables := map[string]any{"items": slices.Repeat([]string{strings.Repeat("x", 400)}, children)}
		started, err := d.Start(r.ctx, client.StartRequest{ProcessID: "wide-parent", RequestID: r.id(it, stepStart), Variables: variables})
		return started.InstanceKey, err
	}
}

// Each signal of the signal flood is for one of many names, whose listeners go on listening.
const floodedNames, listenersPerName = 2000, 40

// A listener takes every signal of the name in its variables. The sketch lacks the path from news.
const (
	listenerProcess = "listener"
	listenerSketch  = `
host: userTask; with userTask
news: boundaryEvent; on host; signal =name; non-interrupting
start -> host
`
)

func (r *run) startListener(name string) {
	start := client.StartRequest{ProcessID: listenerProcess, Variables: map[string]any{"name": name}}
	if _, err := ask(r, func(ctx context.Context) (client.Started, error) { return r.reader.Start(ctx, start) }); err != nil {
		r.abort(err)
	}
}

var signalFlood = flood{
	models:      map[string]string{listenerProcess: listenerSketch + "news -> end"},
	ratePerNode: 2250,
	prepare: func(r *run) {
		r.each("loading listeners", r.cfg.share(floodedNames*listenersPerName), func(i int) {
			r.startListener(r.floodedName(i*r.cfg.Generators + r.cfg.Generator))
		})
	},
	send: func(r *run, d endpoint, it item) (int64, error) {
		name := r.floodedName(int(it.random(r.contentSalt, stepPort).Uint64() % floodedNames))
		return d.Broadcast(r.ctx, client.BroadcastRequest{Name: name, RequestID: r.id(it, stepStart)})
	},
	audit: func(r *run, m *meter, it item, key int64, planned time.Time) {
		if it.number%signalWatchGap == 0 && r.checkSignal(m, it, key, listenersPerName) {
			m.time(signalSeen, time.Since(planned))
		}
	},
}

func (w *workload) floodedName(n int) string { return fmt.Sprint(w.run, "-news-", n%floodedNames) }

const costlySignalsPerSecond = 40

// withCostlySignals adds signals of one name, whose listeners each run a script. They would fit the cluster
// if they had it to themselves. Each may be refused, but must otherwise reach all its listeners in time.
func (r *run) withCostlySignals(t trial) trial {
	r.deploySketches(map[string]string{listenerProcess: listenerSketch + costlyScript + "\nnews -> work -> end"})
	name := r.floodedName(r.cfg.Generator)
	r.each("loading listeners", listenersPerName, func(int) { r.startListener(name) })
	s := r.newSchedule(costlySignalsPerSecond, t.duration+recoveryLimit)
	c := r.newCohort(flooding, s.count())
	t.drive = append(t.drive, func(m *meter) {
		var running sync.WaitGroup
		defer running.Wait()
		for i, offset := range s.arrivals() {
			if !r.sleepUntil(m.Start.Add(offset)) {
				return
			}
			running.Go(func() { r.followSignal(m, c.item(i), name, m.Start.Add(offset)) })
		}
	})
	return t
}

func (r *run) followSignal(m *meter, it item, name string, planned time.Time) {
	signal := client.BroadcastRequest{Name: name, RequestID: r.id(it, stepStart)}
	key, err := r.send(m, request{kindFloodSignal, it, planned, false, func(d endpoint) (int64, error) { return d.Broadcast(r.ctx, signal) }})
	if err == nil && r.checkSignal(m, it, key, listenersPerName) {
		m.time(signalSeen, time.Since(planned))
	}
}
