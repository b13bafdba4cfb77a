package workload

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A neighbour shares the cluster with the run, and overloads it in one shape after another. Its requests
// are not recorded and its instances are not audited, since P10 allows it to be slowed. The run's own
// stories are the bystanders, and every rule applies to them.

const (
	// floodFor is how long the neighbour sends, unless it runs out of requests before.
	floodFor = 8 * time.Second
	// aftermath is how long the work that the neighbour has caused may still be felt. It is part of the flood.
	aftermath = 6 * time.Second
	// bystanderRate is how many more timers a second the run schedules during a flood.
	bystanderRate = 20
	// subscribers is how many of the neighbour's instances wait for its signals, or lie in the way of its searches.
	subscribers = 2000
)

// A floodShape is a process, and the request with which the neighbour floods it.
type floodShape struct {
	name, body string
	// residents are started before the flood.
	residents int
	// Each of the callers sends one request at a time, until so many requests have been sent in all.
	callers, requests int
	request           func(n neighbour) message
}

const (
	listener = start + again + `<intermediateCatchEvent id="listen">` + onSignal + `</intermediateCatchEvent>`
	// brood calls a child for each of a thousand items.
	brood = `<callActivity id="brood"><extensionElements><zeebe:calledElement processId="=callee"/></extensionElements>` +
		`<multiInstanceLoopCharacteristics><extensionElements><zeebe:loopCharacteristics inputCollection="=for i in 1..1000 return i" inputElement="item"/>` +
		`</extensionElements></multiInstanceLoopCharacteristics></callActivity>`
	// treadmill goes round until it has counted to 20,000.
	treadmill = start + again + end + `<exclusiveGateway id="done" default="done-again"/>` +
		`<scriptTask id="count"><extensionElements><zeebe:script expression="=turn + 1" resultVariable="turn"/></extensionElements></scriptTask>` +
		`<sequenceFlow id="done-end" sourceRef="done" targetRef="end">` +
		`<conditionExpression xsi:type="tFormalExpression">=turn > 20000</conditionExpression></sequenceFlow>`
)

var floodShapes = []floodShape{
	{"flood-signals", listener + path("start", "again", "listen", "again"), subscribers, 200, 20_000, neighbour.signal},
	{"flood-children", start + brood + end + path("start", "brood", "end"), 0, 30, 30, neighbour.start},
	{"flood-message-starts", startOn(`<messageEventDefinition messageRef="summons"/>`) + toil + end + path("start", "toil", "end"), 0, 1000, 30_000, neighbour.summon},
	{"flood-deferred-work", start + catch("delay", afterDelay) + toil + end + path("start", "delay", "toil", "end"), 0, 200, 30_000, neighbour.start},
	{"flood-searches", listener + path("start", "again", "listen", "again"), subscribers, 50, 20_000, neighbour.search},
	{"flood-loops", treadmill + path("start", "again", "count", "done", "again"), 0, 50, 50, neighbour.start},
	{"flood-timers", start + catch("due", atDue) + end + path("start", "due", "end"), 0, 200, 50_000, neighbour.start},
}

// FloodShapes lists the shapes that AimedClients.Flood knows.
func FloodShapes() (names []string) {
	for _, shape := range floodShapes {
		names = append(names, shape.name)
	}
	return names
}

// A neighbour builds the requests of one flood.
type neighbour struct {
	// prefix begins the names of the flood's processes, messages and signals.
	prefix string
	// due is when all timers with a date are due.
	due time.Time
}

func (n neighbour) process() string { return n.prefix + "flooded" }
func (n neighbour) callee() string  { return n.prefix + blip }

func (n neighbour) start() message {
	variables := object{"name": n.prefix + "signal", "callee": n.callee(), "turn": 0, "delay": "PT3S", "due": n.due.UTC().Format(time.RFC3339Nano)}
	return post("/v2/process-instances", object{"processDefinitionId": n.process(), "variables": variables})
}

func (n neighbour) signal() message {
	return post("/v2/signals/broadcast", object{"signalName": n.prefix + "signal"})
}

func (n neighbour) summon() message {
	return post("/v2/messages/publication", object{"name": n.prefix + summons, "correlationKey": "", "timeToLive": 0})
}

// search asks for a variable that is not indexed and matches nowhere, so that every journal must be read.
func (n neighbour) search() message {
	variables := []object{{"name": "name", "value": object{"$like": "*nowhere*"}}}
	return post("/v2/process-instances/search?allowPartial=true", object{"filter": object{"processDefinitionId": n.process(), "variables": variables}})
}

// Flood has the neighbour overload the cluster in each of the named shapes once, and again for as long as
// the time until is not over. The workload must keep to its own instances.
func (c *AimedClients) Flood(until time.Time, names []string, progress func(*record.Fault)) error {
	chosen := slices.DeleteFunc(slices.Clone(floodShapes), func(shape floodShape) bool { return !slices.Contains(names, shape.name) })
	for pass := 0; ; pass++ {
		for _, shape := range chosen {
			if pass > 0 && time.Now().After(until) || !c.AwaitReady(c.watching) {
				return nil
			}
			if err := c.floodIn(shape, progress); err != nil {
				return fmt.Errorf("%s: %w", shape.name, err)
			}
		}
	}
}

func (c *AimedClients) floodIn(shape floodShape, progress func(*record.Fault)) error {
	n := neighbour{prefix: "neighbour-" + c.fresh(shape.name) + "-"}
	if err := c.settle(n, shape); err != nil {
		return err
	}
	fault := record.Fault{From: record.Now().UTC(), Kind: record.Flood, Note: shape.name}
	n.due = time.Now().Add(floodFor)
	sending, stopSending := context.WithDeadline(c.ctx, n.due)
	defer stopSending()
	watching, stopWatching := context.WithDeadline(c.ctx, n.due.Add(aftermath))
	defer stopWatching()
	c.inBackground(func(a *actor) { a.tell(watching, bystanderRate, []func(*actor){(*actor).awaitTimer}) })

	accepted, err := c.sendUnrecorded(sending, shape.callers, shape.requests, shape.request(n))
	<-watching.Done()
	fault.Until = record.Now().UTC()
	if accepted > 0 {
		fault.Effect = fmt.Sprint(accepted, " requests were accepted")
	}
	c.log.Write(record.Entry{Fault: &fault})
	progress(&fault)
	return err
}

// settle deploys the neighbour's processes, and starts its residents.
func (c *AimedClients) settle(n neighbour, shape floodShape) error {
	for _, process := range [][2]string{{n.callee(), bodies[blip]}, {n.process(), shape.body}} {
		file := definitions(n.prefix, record.Request{Process: process[0]}, process[1], "")
		if r := c.exchange(c.ctx, c.anyNode(), deployment(process[0]+".bpmn", file), nil); !r.OK() {
			return fmt.Errorf("deploy %s: %s", process[0], &r.Exchange)
		}
	}
	const callers = 20
	_, err := c.sendUnrecorded(c.ctx, callers, shape.residents, n.start())
	return err
}

// sendUnrecorded has callers send a request so many times in all, or until ctx ends. It fails if the
// request is refused for what it says, since the flood would then test nothing.
func (a *actor) sendUnrecorded(ctx context.Context, callers, requests int, m message) (accepted int64, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var sent, acknowledged atomic.Int64
	var invalid atomic.Pointer[record.Exchange]
	a.times(callers, func(a *actor) {
		for ctx.Err() == nil && sent.Add(1) <= int64(requests) {
			switch r := a.exchange(a.ctx, a.anyNode(), m, nil); {
			case r.OK():
				acknowledged.Add(1)
			case r.Status >= http.StatusBadRequest && r.Status < http.StatusInternalServerError:
				invalid.Store(&r.Exchange)
				stop()
			default:
				nap.For(ctx, a.between(10*time.Millisecond, 100*time.Millisecond))
			}
		}
	})
	if refusal := invalid.Load(); refusal != nil {
		err = fmt.Errorf("%s %s got %s", m.method, m.path, refusal)
	}
	return acknowledged.Load(), err
}

// awaitTimer starts an instance that does nothing but wait for a timer, and follows it to its end.
func (a *actor) awaitTimer() {
	if key := a.start(sentry, record.Request{Box: a.fresh("box"), Delay: a.millis(100*time.Millisecond, 3*time.Second)}); key != 0 {
		a.follow(key, record.InstanceCompleted)
	}
}
