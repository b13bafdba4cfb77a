package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// These tests overload slow nodes, so that little real work fills the scheduler's window.
const (
	slowTimePerWork = 200 * time.Nanosecond
	loadLasts       = 3 * time.Second
	// scriptOf10ms takes about that long on such a node.
	scriptOf10ms = "work: scriptTask; script n =count(for i in 1..1500 return i)\n"

	bystanderLimit, promisedDelay = 250 * time.Millisecond, 5 * time.Second
	bystanderSketch               = `
job: serviceTask; job bystander
nap: intermediateCatchEvent; duration PT1S
start -> job
start -> nap`
)

func slowPlan() plan {
	p := reliablePlan(*firstSeed, 3)
	p.timePerWork = slowTimePerWork
	p.sizes.WriteSetEvery = 100 * time.Millisecond
	p.sizes.InstanceCache = 4 << 20
	p.sizes.CheckpointBytes = 16 << 20
	p.sizes.LogSegment = 1 << 20
	p.sizes.LogSpare = 16 << 20
	return p
}

// A load is one shape of more work than the nodes can do.
type load struct {
	// sketches has a model for each process id.
	sketches map[string]string
	// offer sends the load for about loadLasts, and makes the checks that are special to it.
	offer func(w *world)
}

// repeatedly calls f in tasks of its own at a rate, for loadLasts.
func (w *world) repeatedly(perSecond int, f func()) {
	for range perSecond * int(loadLasts/time.Second) {
		w.meanwhile(loadLasts, f)
	}
}

// flooding offers a request at a rate, and demands that the nodes refuse some and leave none in doubt.
func flooding(perSecond int, request func(*world) *api.Request) func(*world) {
	return func(w *world) {
		refused := 0
		w.repeatedly(perSecond, func() {
			_, response := w.exchange(w.anyNode(), request(w))
			if response.Code == api.Code_RESOURCE_EXHAUSTED {
				refused++
			} else {
				w.must(response.Code == api.Code_OK, "a request of the flood got %v", response)
			}
		})
		w.sleep(loadLasts + time.Second)
		w.must(refused > 0, "the flood was no overload")
	}
}

func startOfHeavy(*world) *api.Request { return startOf("heavy") }

func publicationOf(name, key string) *api.Request {
	return &api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: name, CorrelationKey: key, Variables: fmt.Appendf(nil, `{"key":%q}`, key)}}}
}

func (w *world) activate(jobType string, most int) []*api.Job {
	return w.command(&api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
		Type: jobType, MaxJobs: int32(most), Timeout: time.Minute.Milliseconds(), RequestTimeout: 500,
	}}}).GetJobs().GetJobs()
}

func completionOf(job *api.Job) *api.Request {
	return &api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key}}}
}

func (w *world) eventsOf(instance uint64, eventType string) (found []record.Event) {
	_, events := w.journal(record.Key(instance))
	for _, e := range events {
		if e.Type == eventType {
			found = append(found, e)
		}
	}
	return found
}

var loads = map[string]load{
	"costly starts": {
		map[string]string{"heavy": scriptOf10ms + "start -> work -> end"},
		flooding(600, startOfHeavy),
	},
	"a script after a timer": {
		map[string]string{"heavy": "nap: intermediateCatchEvent; duration PT0.5S\n" + scriptOf10ms + "start -> nap -> work -> end"},
		flooding(400, startOfHeavy),
	},
	"starts by message, the second of two being costly": {
		map[string]string{
			"cheap": "start: startEvent; message order\nstart -> end",
			"heavy": "start: startEvent; message order\nnap: intermediateCatchEvent; duration PT0.5S\n" + scriptOf10ms + "start -> nap -> work -> end",
		},
		flooding(400, func(w *world) *api.Request { return publicationOf("order", w.fresh("key")) }),
	},
	"loops": {
		map[string]string{"heavy": "again: exclusiveGateway\nturn: task\nstart -> turn -> again -> turn"},
		func(w *world) {
			for range 9 {
				w.command(startOf("heavy"))
			}
		},
	},
	"wide parents": {
		map[string]string{
			"heavy": "each: callActivity; call child propagateAllParentVariables false propagateAllChildVariables false; each item =for i in 1..200 return i\nstart -> each -> end",
			"child": "nap: intermediateCatchEvent; duration PT1S\nstart -> nap -> end",
		},
		func(w *world) { w.repeatedly(5, func() { w.exchange(w.anyNode(), startOf("heavy")) }) },
	},
	"costly job results": {
		map[string]string{"heavy": "job: serviceTask; job heavy\n" + scriptOf10ms + "start -> job -> work -> end"},
		func(w *world) {
			const instances = 400
			for range instances {
				w.meanwhile(time.Second, func() { w.command(startOf("heavy")) })
			}
			var jobs []*api.Job
			for len(jobs) < instances {
				jobs = append(jobs, w.activate("heavy", instances)...)
			}
			all(w, jobs, func(job *api.Job) { w.command(completionOf(job)) })
		},
	},
	"costly signals beside costly timers": {
		map[string]string{
			"heavy": "nap: intermediateCatchEvent; duration PT0.5S\n" + scriptOf10ms + "again: exclusiveGateway\nstart -> nap -> work -> again -> work",
			"listener": "host: serviceTask; job never\nnews: boundaryEvent; on host; non-interrupting; signal news\n" +
				strings.Replace(scriptOf10ms, "1500", "300", 1) + "start -> host\nnews -> work -> end",
		},
		func(w *world) {
			const listeners = 36
			for range listeners {
				w.meanwhile(0, func() { w.command(startOf("listener")) })
				w.meanwhile(0, func() { w.command(startOf("heavy")) })
			}
			w.sleep(time.Second)
			w.repeatedly(100, func() {
				sent := w.now
				_, response := w.exchange(w.anyNode(), broadcastOf("news", nil))
				if response.Code == api.Code_RESOURCE_EXHAUSTED {
					return
				}
				w.sleep(sent + promisedDelay - w.now)
				status := w.command(&api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: response.Key}}}).GetSignal()
				w.must(status.GetDelivered() == listeners, "a signal got %v, and 5 s after it was sent its status is %v", response, status)
			})
		},
	},
}

// runBystander starts an instance of a light process and completes a job of it. Both must be prompt, and its timer on time.
func (w *world) runBystander() {
	promptly := func(req *api.Request) *api.Response {
		sent := w.now
		_, response := w.exchange(w.anyNode(), req)
		w.must(response.Code == api.Code_OK && w.now-sent <= bystanderLimit, "the bystander's %v got %v after %s", req, response, w.now-sent)
		return response
	}
	instance := promptly(startOf("bystander")).Key
	for _, job := range w.activate("bystander", 1) {
		promptly(completionOf(job))
	}
	w.sleep(2 * time.Second)
	w.must(len(w.eventsOf(instance, "TIMER_FIRED")) == 1, "the bystander's timer is more than a second late")
}

func TestALoadDelaysNoBystander(t *testing.T) {
	t.Parallel()
	for name, load := range loads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := simulate(t, slowPlan(), logs(), func(w *world) {
				w.awaitReady()
				w.deploy(sketched("bystander", bystanderSketch))
				for _, id := range slices.Sorted(maps.Keys(load.sketches)) {
					w.deploy(sketched(id, load.sketches[id]))
				}
				// The first start on each shard takes three commits, because it has the shard log the model.
				for range 20 {
					w.command(startOf("bystander"))
				}
				w.repeatedly(20, w.runBystander)
				load.offer(w)
				w.must(w.eventually(time.Minute, w.storyTasks.idle), "the load does not end")
			})
			require.Empty(t, w.failures)
		})
	}
}

func TestAMessageForALiveInstanceGoesOnWhileItsStartsAreRefused(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("basket", "start: startEvent; message item\nmore: intermediateCatchEvent; message item =key\nstart -> more -> more"))
		w.command(publicationOf("item", "known"))
		w.refuseStarts()
		for _, via := range w.nodes {
			_, response := w.exchange(via, publicationOf("item", w.fresh("key")))
			w.must(response.Code == api.Code_RESOURCE_EXHAUSTED, "a message that would start an instance got %v", response)
			_, response = w.exchange(via, publicationOf("item", "known"))
			w.must(response.Code == api.Code_OK, "a message for a live instance got %v", response)
		}
	})
	require.Empty(t, w.failures)
}

func TestANodeThatRestartsUnderAFloodIsSoonReady(t *testing.T) {
	t.Parallel()
	p := slowPlan()
	p.sizes.CheckpointEvery = 15 * time.Second
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> work"))
		for range 12 {
			w.command(startOf("heavy"))
		}
		w.sleep(9 * time.Second)
		n := w.nodes[0]
		w.stop(record.Kill, n)()
		began := w.now
		w.must(w.eventually(10*time.Second, n.ready), "%s is not ready 10 s after its restart", n)
		t.Log(w.now - began)
	})
	require.Empty(t, w.failures)
}

func TestANodeThatWasAwayDuringAFloodDoesNotRunWhatItMissed(t *testing.T) {
	t.Parallel()
	w := simulate(t, slowPlan(), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> work"))
		for range 12 {
			w.command(startOf("heavy"))
		}
		n := w.nodes[0]
		restart := w.stop(record.Kill, n)
		w.sleep(15 * time.Second)
		restart()
		w.must(w.eventually(10*time.Second, n.ready), "%s is not ready 10 s after its restart", n)
	})
	require.Empty(t, w.failures)
}

// readyAfterLongFlood reports whether a node is ready within 10 s, after it has missed more write sets than its leaders keep for it.
func readyAfterLongFlood(t *testing.T, beforeRestart func(*world)) (ready bool) {
	const away, perSecond = 3 * time.Minute, 12
	p := slowPlan()
	p.timePerWork *= 10
	p.sizes.LogSpare = 256 << 20
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
		restart := w.stop(record.Kill, w.nodes[0])
		for range perSecond * int(away/time.Second) {
			w.meanwhile(away, func() { w.exchange(w.nodes[1], w.withNoise(startOf("heavy"), 20<<10)) })
		}
		w.sleep(away)
		beforeRestart(w)
		restart()
		ready = w.eventually(10*time.Second, w.nodes[0].ready)
	})
	require.Empty(t, w.failures)
	return ready
}

func TestANodeThatWasAwayDuringALongFloodIsSoonReady(t *testing.T) {
	t.Parallel()
	require.True(t, readyAfterLongFlood(t, func(*world) {}))
}

func TestANodeThatWasAwayDuringALongFloodIsSoonReadyUnderNewLeaders(t *testing.T) {
	t.Parallel()
	ready := readyAfterLongFlood(t, func(w *world) {
		w.stopAll(record.Kill, w.nodes[1:]...)()
		w.sleep(10 * time.Second)
	})
	require.True(t, ready, "the node runs all that it has missed")
}

// Running the entries of all three shards would take most of the node's core, so that it gained only slowly on their leaders.
func TestANodeThatRebootsUnderSteadyHeavyLoadIsSoonReady(t *testing.T) {
	t.Parallel()
	const perSecond, lasting = 70, 15 * time.Second
	p := slowPlan()
	p.seed = 1
	p.sizes.LogSpare = 256 << 20
	p.sizes.CheckpointEvery = 15 * time.Second
	var ready bool
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
		for range perSecond * int(lasting/time.Second) {
			w.meanwhile(lasting, func() { w.exchange(w.nodes[1], w.withNoise(startOf("heavy"), 60<<10)) })
		}
		w.sleep(2 * time.Second)
		restart := w.stop(record.Reboot, w.nodes[0])
		w.sleep(3 * time.Second)
		restart()
		ready = w.eventually(10*time.Second, w.nodes[0].ready)
	})
	require.Empty(t, w.failures)
	require.True(t, ready)
}

// withNoise gives a start a variable that cannot be compressed.
func (w *world) withNoise(start *api.Request, size int) *api.Request {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = 'a' + byte(w.rand.IntN(26))
	}
	start.GetStart().Variables = fmt.Appendf(nil, `{"noise":%q}`, noise)
	return start
}

func TestNodesStayReadyWhileCostlyTimersWriteLargeRows(t *testing.T) {
	t.Parallel()
	w := simulate(t, slowPlan(), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("heavy", `
nap: intermediateCatchEvent; duration PT2S
work: scriptTask; script n =sublist(for i in 1..1500 return i, 1, 300)
start -> nap -> work -> work`))
		for range 600 {
			w.meanwhile(time.Second, func() { w.command(startOf("heavy")) })
		}
		unready := func() bool { return slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.ready() }) }
		w.must(!w.eventually(8*time.Second, unready), "a healthy node is not ready")
	})
	require.Empty(t, w.failures)
}

// refusalsBesideCostlyModels returns how many of a bystander's starts are refused while load moves the instances of
// many models. Each takes a slow node almost half a second to parse, and together they are more than stays paid for.
func refusalsBesideCostlyModels(t *testing.T, p plan, wait string, start func(w *world, model string) uint64, load func(w *world, instances []uint64)) (refused int) {
	const processes, instancesEach = 60, 12
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("bystander", bystanderSketch))
		for range 20 {
			w.command(startOf("bystander"))
		}
		sketch := fmt.Sprintf("wait: intermediateCatchEvent; %s\nstart -> wait -> end\nunused: scriptTask; script v =%q", wait, strings.Repeat("x", 55_000))
		for n := range processes {
			w.deploy(sketched(fmt.Sprint("p", n), sketch))
		}
		var instances []uint64
		for n := range processes * instancesEach {
			instances = append(instances, start(w, fmt.Sprint("p", n%processes)))
		}
		w.sleep(10 * time.Second)
		w.repeatedly(20, func() {
			if _, response := w.exchange(w.anyNode(), startOf("bystander")); response.Code != api.Code_OK {
				refused++
			}
		})
		load(w, instances)
		w.must(w.eventually(time.Minute, w.storyTasks.idle), "the load does not end")
	})
	require.Empty(t, w.failures)
	return refused
}

func startDirectly(w *world, model string) uint64 { return w.command(startOf(model)).Key }

func TestASignalToTheInstancesOfManyCostlyModels(t *testing.T) {
	t.Parallel()
	refused := refusalsBesideCostlyModels(t, slowPlan(), "signal go", startDirectly, func(w *world, _ []uint64) { w.exchange(w.anyNode(), broadcastOf("go", nil)) })
	require.Zero(t, refused, "the bystander's starts were refused")
}

// The timers of the ticking versions never catch up, because nearly each batch has to wait for a model.
func TestPausedInstancesGoOnBesideTheTimersOfManyCostlyVersions(t *testing.T) {
	t.Parallel()
	var padding, steps string
	for n := range 5 {
		padding += fmt.Sprintf("\nunused%d: scriptTask; script v =%q", n, strings.Repeat("x", 60_000))
	}
	for n := range 10 {
		steps += fmt.Sprintf("\nstep%d: scriptTask; script n =count(for i in 1..10000 return i)\nstep%[1]d -> step%d", n, n+1)
	}
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.awaitReady()
		for n := range 16 {
			w.deploy(sketched("p", fmt.Sprintf("nap%d: intermediateCatchEvent; duration PT1S\nstart -> nap%[1]d -> nap%[1]d", n)+padding))
			for range 12 {
				w.command(startOf("p"))
			}
		}
		w.deploy(sketched("p", "nap: intermediateCatchEvent; duration PT10S\nstart -> nap -> step0\nstep10: endEvent"+steps+padding))
		key := w.command(startOf("p")).Key
		w.sleep(time.Minute)
		w.must(w.describe(key).GetSummary().GetState() == api.State_COMPLETED, "the paused instance stands still")
	})
	require.Empty(t, w.failures)
}

// sendToTheFirst sends a message to one instance of each model.
func sendToTheFirst(name string) func(*world, []uint64) {
	return func(w *world, instances []uint64) {
		for _, key := range instances[:60] {
			w.meanwhile(time.Second, func() {
				w.exchange(w.anyNode(), &api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: key, Name: name}}})
			})
		}
	}
}

func TestRequestsToTheInstancesOfManyCostlyModels(t *testing.T) {
	t.Parallel()
	refused := refusalsBesideCostlyModels(t, slowPlan(), "message go k", startDirectly, sendToTheFirst("go"))
	require.Zero(t, refused, "the bystander's starts were refused")
}

func TestStartsOfManyCostlyModels(t *testing.T) {
	t.Parallel()
	refused := refusalsBesideCostlyModels(t, slowPlan(), "message go k", startDirectly, func(w *world, _ []uint64) {
		for n := range 60 {
			w.meanwhile(time.Second, func() { startDirectly(w, fmt.Sprint("p", n)) })
		}
	})
	require.Zero(t, refused, "the bystander's starts were refused")
}

// Each instance has called its model once, so that its shard needs no look-up for the second call.
func TestCallsOfManyCostlyModels(t *testing.T) {
	t.Parallel()
	startCaller := func(w *world, model string) uint64 {
		if model == "p0" {
			w.deploy(sketched("caller", "first: callActivity; call =called\nagain: callActivity; call =called\n"+
				"wait: receiveTask; message again k\nstart -> first\nstart -> wait -> again"))
		}
		start := startOf("caller")
		start.GetStart().Variables = fmt.Appendf(nil, `{"called":%q}`, model)
		return w.command(start).Key
	}
	refused := 0
	for n := uint64(0); n < 4 && refused == 0; n++ { // About one timing in four gets none refused.
		refused = refusalsBesideCostlyModels(t, withSeed(slowPlan(), *firstSeed+n), "message go k", startCaller, sendToTheFirst("again"))
	}
	require.LessOrEqual(t, refused, 40, knownissue.Worse)
	knownissue.Expect(t, "models-outgrow-cache", "the bystander's starts were refused", func(t testing.TB) { require.Zero(t, refused, "the bystander's starts were refused") })
}

func TestAMessageForManyCostlyModels(t *testing.T) {
	t.Parallel()
	refused := refusalsBesideCostlyModels(t, slowPlan(), "message go k", startDirectly, func(w *world, _ []uint64) {
		w.command(&api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: "go", CorrelationKey: "k"}}})
	})
	require.Zero(t, refused, "the bystander's starts were refused")
}
