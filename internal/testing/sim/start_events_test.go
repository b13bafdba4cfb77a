package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// These tests judge one promise: a message or signal that is acknowledged after a deployment
// starts what that deployment says, through any node.

// A triggerKind is a way to set off a start event.
type triggerKind string

const (
	keyedMessage   triggerKind = "message"
	keylessMessage triggerKind = "message without a key"
	clientSignal   triggerKind = "signal"
	thrownSignal   triggerKind = "thrown signal"
)

var triggerKinds = []triggerKind{keyedMessage, keylessMessage, clientSignal, thrownSignal}

// startEventSet says which start events a version has, beside its none start event.
type startEventSet struct{ message, signal bool }

var bothStartEvents = startEventSet{message: true, signal: true}

// A deployedVersion is one version of the process under test. Its zero value stands for none.
type deployedVersion struct {
	key uint64
	startEventSet
}

// startedBy returns the key of the definition that a trigger starts while v is the latest, or zero.
func (v deployedVersion) startedBy(kind triggerKind) uint64 {
	isMessage := kind == keyedMessage || kind == keylessMessage
	if isMessage && v.message || !isMessage && v.signal {
		return v.key
	}
	return 0
}

// A versionChange is a deployment or a deletion, and the version that it left as the latest.
type versionChange struct {
	sent, acknowledged record.Time
	latest             deployedVersion
}

// A trigger is an acknowledged message or signal, which was first stored between from and until.
type trigger struct {
	kind        triggerKind
	via         *node
	from, until record.Time
	// requestID is what the journal of an instance that it started shows. For a thrown
	// signal it is only the beginning of that.
	requestID string
}

// A processHistory records the changes to one process, which are made one after another, and
// the triggers that are aimed at it. Its messages and signals have the process's id as their name.
type processHistory struct {
	w         *world
	processID string
	versions  []deployedVersion
	changes   []versionChange
	triggers  []*trigger
}

const throwerModel = "throw: intermediateThrowEvent; signal =name\nstart -> throw -> end"

func (w *world) newProcessHistory() *processHistory {
	return &processHistory{w: w, processID: w.fresh("triggered"), changes: []versionChange{{}}}
}

// model returns a version that differs from all earlier ones.
func (h *processHistory) model(events startEventSet) *api.Resource {
	lines := []string{h.w.fresh("none") + "-start -> end"}
	if events.message {
		lines = append(lines, "by-message: startEvent; message "+h.processID, "by-message -> end")
	}
	if events.signal {
		lines = append(lines, "by-signal: startEvent; signal "+h.processID, "by-signal -> end")
	}
	return sketched(h.processID, strings.Join(lines, "\n"))
}

// sendUntilAnswered repeats a request under one id, through the given nodes only.
func (w *world) sendUntilAnswered(req *api.Request, via ...*node) *api.Response {
	var response *api.Response
	w.persist(func(*node) (e record.Exchange) {
		e, response = w.exchange(oneOf(w.rand, via...), proto.CloneOf(req))
		return e
	})
	w.must(response.Code == api.Code_OK, "%v got %s: %s", req, response.Code, response.Detail)
	return response
}

func (h *processHistory) deploy(events startEventSet, via ...*node) {
	sent := h.w.moment()
	req := &api.Request{RequestId: h.w.fresh("id"), Op: deployment(h.model(events).Content)}
	key := h.w.sendUntilAnswered(req, via...).GetDeployment().Definitions[0].Key
	h.versions = append(h.versions, deployedVersion{key, events})
	h.recordChange(sent)
}

func (h *processHistory) deleteLatest(via ...*node) {
	sent := h.w.moment()
	last := len(h.versions) - 1
	op := &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: h.versions[last].key}}
	h.w.sendUntilAnswered(&api.Request{RequestId: h.w.fresh("id"), Op: op}, via...)
	h.versions = h.versions[:last]
	h.recordChange(sent)
}

func (h *processHistory) recordChange(sent record.Time) {
	change := versionChange{sent: sent, acknowledged: h.w.moment()}
	if len(h.versions) > 0 {
		change.latest = h.versions[len(h.versions)-1]
	}
	h.changes = append(h.changes, change)
}

// fire sends a trigger through one node until it is acknowledged.
func (h *processHistory) fire(kind triggerKind, via *node) *trigger {
	w := h.w
	t := &trigger{kind: kind, via: via, from: w.moment(), requestID: w.fresh("id") + "."}
	req := &api.Request{RequestId: t.requestID}
	switch kind {
	case keyedMessage:
		req.Op = &api.Request_Publish{Publish: &api.Publish{Name: h.processID, CorrelationKey: w.fresh("key")}}
	case keylessMessage:
		req.Op = &api.Request_Publish{Publish: &api.Publish{Name: h.processID}}
	case clientSignal:
		req.Op = &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: h.processID}}
	case thrownSignal:
		req.Op = &api.Request_Start{Start: &api.Start{ProcessId: "thrower", Variables: fmt.Appendf(nil, `{"name":%q}`, h.processID)}}
	}
	response := w.sendUntilAnswered(req, via)
	t.until = w.moment()
	if kind == thrownSignal {
		// Nothing acknowledges a throw, so any later change may apply to it.
		t.requestID = fmt.Sprintf("~%d.", response.Key)
		t.until = record.Never
	}
	h.triggers = append(h.triggers, t)
	return t
}

// fireEach sends enough triggers of each kind for some to meet every shard of a small cluster.
func (h *processHistory) fireEach(via *node) {
	all(h.w, slices.Repeat(triggerKinds, 8), func(kind triggerKind) { h.fire(kind, via) })
}

// judge is the rule. A trigger starts exactly what the last change that was acknowledged before
// it says, or what a change says that was under way at the same time. The world must be closed.
func (h *processHistory) judge() {
	started := map[string][]uint64{}
	for _, in := range h.w.history.Instances {
		if in.Process != h.processID {
			continue
		}
		_, response := h.w.ask(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: uint64(in.Key)}}})
		cause := in.Events[slices.IndexFunc(in.Events, func(e record.Event) bool { return e.RequestID != "" })].RequestID
		cause = cause[:strings.Index(cause, ".")+1]
		started[cause] = append(started[cause], response.GetInstance().Summary.Definition.Key)
	}
	for _, t := range h.triggers {
		var allowed []uint64
		for _, change := range h.changes {
			if change.acknowledged <= t.from {
				allowed = nil
			}
			if change.sent <= t.until {
				allowed = append(allowed, change.latest.startedBy(t.kind))
			}
		}
		got := started[t.requestID]
		if len(got) == 0 {
			got = []uint64{0}
		}
		h.w.must(len(got) == 1 && slices.Contains(allowed, got[0]),
			"the %s %s, sent through %s at %s, started the definitions %v instead of one of %v (0 is none)", t.kind, t.requestID, t.via, t.from, got, allowed)
	}
}

// playTriggers is like mustHold, but applies the rule above. The rules of `millrace verify` do not know these models.
func playTriggers(t *testing.T, p plan, script func(*world, *processHistory)) {
	w := simulate(t, p, logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("thrower", throwerModel))
		h := w.newProcessHistory()
		script(w, h)
		w.close()
		h.judge()
	})
	require.Empty(t, w.failures, w.plan.String())
}

func TestSeedsWithStartEvents(t *testing.T) {
	t.Parallel()
	for name, draw := range map[string]func(uint64) plan{"fixed": drawPlan, "moving": drawMovingPlan} {
		for _, seed := range seeds(max(1, *seedCount/20)) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				playTriggers(t, draw(seed), changeStartEventsUnderFaults)
			})
		}
	}
}

// changeStartEventsUnderFaults adds to the faults of the plan a pause or a partition around each
// change, and sends triggers through the nodes that missed it.
func changeStartEventsUnderFaults(w *world, h *processHistory) {
	injectors := taskGroup{scheduler: &w.scheduler}
	injectors.spawn(func() { w.keepSpawning(&injectors, w.faultGap, func() { oneOf(w.rand, w.deck...).strike(w) }) })
	for end := w.now + w.length; w.now < end; w.sleep(w.between(0, time.Second)) {
		stale := []*node{w.anyNode()}
		healthy := w.others()
		outage := w.between(2*time.Second, 9*time.Second)
		switch {
		case len(healthy) < 3:
		case w.chance(0.5):
			healthy = w.others(stale...)
			injectors.spawn(func() { w.pause(stale[0], outage) })
		default:
			stale, healthy = w.sides()
			injectors.spawn(func() { w.block(record.Partition, stale, healthy, outage) })
		}
		fireSome := func(within time.Duration) {
			for _, kind := range slices.Repeat(triggerKinds, 2) {
				w.meanwhile(within, func() { h.fire(kind, oneOf(w.rand, stale...)) })
			}
		}
		fireSome(outage)
		if len(h.versions) > 0 && w.chance(0.3) {
			h.deleteLatest(healthy...)
		} else {
			h.deploy(startEventSet{message: w.chance(0.7), signal: w.chance(0.7)}, healthy...)
		}
		fireSome(0)
		w.sleep(w.between(0, outage))
	}
	w.must(w.eventually(time.Hour, injectors.idle), "a fault never ended")
}

func TestAPausedNodeStartsWhatWasDeployedMeanwhile(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*processHistory, []*node){
		"new-version":    func(h *processHistory, via []*node) { h.deploy(bothStartEvents, via...) },
		"events-dropped": func(h *processHistory, via []*node) { h.deploy(startEventSet{}, via...) },
		"deleted":        func(h *processHistory, via []*node) { h.deleteLatest(via...) },
		"first-version":  func(h *processHistory, via []*node) { h.deploy(bothStartEvents, via...) },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			playTriggers(t, reliablePlan(seed, 3), func(w *world, h *processHistory) {
				if name != "first-version" {
					h.deploy(bothStartEvents, w.nodes...)
				}
				paused := w.anyNode()
				w.storyTasks.spawn(func() { w.pause(paused, 12*time.Second) })
				w.sleep(time.Millisecond)
				// These are sent before the change, but the node cannot store them until after it.
				for _, kind := range triggerKinds {
					w.storyTasks.spawn(func() {
						t := h.fire(kind, paused)
						t.from = h.changes[len(h.changes)-1].acknowledged
					})
				}
				began := w.now
				change(h, w.others(paused))
				w.must(w.now-began < 7*time.Second, "one paused node held the change up for %s", w.now-began)
				h.fireEach(paused)
			})
		})
	}
}

// A cell that is cut off cannot tell that from a catalog that is down, so it must go on with the
// start events that it has. The deployment therefore cannot be acknowledged.
func TestADeploymentOfStartEventsWaitsForAShardThatIsCutOff(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		playTriggers(t, reliablePlan(seed, 12), func(w *world, h *processHistory) {
			o := w.newOutpost()
			h.deploy(bothStartEvents, o.keepers...)
			heal := w.sever(o.cell, w.others(o.cell...))

			w.revise(o.keepers[0], 2) // A process without such start events needs no shard.
			sent := w.moment()
			model := h.model(startEventSet{}).Content
			for range 2 { // The second changes nothing in the catalog, and must wait all the same.
				e, _ := w.exchange(o.keepers[0], &api.Request{RequestId: w.fresh("id"), Op: deployment(model)})
				w.must(e.Status == statusOf[api.Code_UNKNOWN], "the deployment got %s", e)
			}
			all(w, make([]int, 30), func(int) {
				publish := &api.Publish{Name: "unrelated", CorrelationKey: w.fresh("key")}
				for !slices.Contains(w.shardOfBox(publish.CorrelationKey).nodes, o.cell[0]) {
					publish.CorrelationKey = w.fresh("key")
				}
				e, _ := w.exchange(o.cell[0], &api.Request{Op: &api.Request_Publish{Publish: publish}})
				w.must(e.OK(), "while the cell is cut off, a message for one of its shards got %s", e)
			})

			heal()
			response := w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: deployment(model)}, o.keepers...)
			h.versions = append(h.versions, deployedVersion{key: response.GetDeployment().Definitions[0].Key})
			h.recordChange(sent)
			h.fireEach(o.cell[0])
		})
	})
}

// The node has rebooted, and cannot prove its copy of the catalog, since the catalog and one node of its cell are down.
func TestANodeThatIsUnsureOfTheCatalogStillTakesMessages(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		playTriggers(t, reliablePlan(seed, 12), func(w *world, h *processHistory) {
			o := w.newOutpost()
			h.deploy(bothStartEvents, o.keepers...)
			restart := w.stopAll(record.Kill, append(slices.Clone(o.keepers), o.cell[1:]...)...)
			w.comeBack(record.Reboot, o.cell[0], o.older)
			w.sleep(5 * time.Second)
			for range 30 {
				w.storyTasks.spawn(func() { h.fire(keyedMessage, o.cell[0]) })
			}
			w.sleep(10 * time.Second)
			w.must(len(h.triggers) > 0, "%s took no message for a live shard", o.cell[0])
			restart()
		})
	})
}

// The names fill several of a shard's log entries, and those under test come in the last.
func TestADeploymentWithManyStartEventsReachesTheShardsInParts(t *testing.T) {
	t.Parallel()
	playTriggers(t, reliablePlan(1, 3), func(w *world, h *processHistory) {
		resources := []*api.Resource{h.model(bothStartEvents)}
		for process := range 30 {
			var sketch strings.Builder
			for event := range 60 {
				fmt.Fprintf(&sketch, "m%d: startEvent; message %0200d\nm%[1]d -> end\n", event, 60*process+event)
			}
			resources = append(resources, sketched(w.fresh("wide"), sketch.String()))
		}
		sent := w.moment()
		h.versions = append(h.versions, deployedVersion{w.deploy(resources...).Definitions[0].Key, bothStartEvents})
		h.recordChange(sent)
		h.fireEach(w.anyNode())
	})
}
