package process

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// bulk returns a document of one variable, a little under 1 MiB.
func bulk(name string) []byte {
	return fmt.Appendf(nil, `{%q:"%s"}`, name, strings.Repeat("x", api.DefaultRequestVariables-1000))
}

func count(events []*api.Event, eventType string) (n int) {
	for _, e := range events {
		if e.Type == eventType {
			n++
		}
	}
	return n
}

func started(t *testing.T, model, doc string) (*harness, []*api.Event) {
	h := newHarness(t, sketch(t, model))
	events, refusal := h.start([]byte(doc))
	require.Nil(t, refusal)
	return h, events
}

func (h *harness) set(doc []byte) input {
	return request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: doc})
}

func (h *harness) fill() {
	for _, name := range []string{"a", "b", "c", "d"} {
		h.must(h.set(bulk(name)))
	}
}

func (h *harness) resume() []*api.Event { return h.must(end(h.live.pause, nil)) }

// hurry resumes until the instance waits. It checks the state only at the end, since
// that takes as long as the instance is large.
func (h *harness) hurry(afterEach func()) {
	for h.live.Running() {
		h.runWork = h.runner.RunWork()
		h.quickly(goOn)
		afterEach()
	}
	h.runWork = 0
	h.checkState()
	h.checkTree(&h.live.root)
}

func (h *harness) quickly(in input) []*api.Event {
	_, step, refusal := in(h.runner, h.live, Cause{Time: h.now})
	require.Nil(h.t, refusal)
	return h.follow(step)
}

func (h *harness) refuses(in input, code api.Code) {
	h.t.Helper()
	_, refusal := h.do(in)
	require.NotNil(h.t, refusal)
	require.Equal(h.t, code, refusal.Code)
}

func (h *harness) lastIncident() *api.Wait {
	waits := h.live.Describe().Waits
	require.Equal(h.t, "INCIDENT", waits[len(waits)-1].Kind)
	return waits[len(waits)-1]
}

func (h *harness) resolve() {
	h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: h.lastIncident().Key}))
}

func TestEndlessLoopRunsInBoundedSteps(t *testing.T) {
	h, events := started(t, "spin: task\nstart -> spin -> spin", "")
	for range 3 {
		require.InDelta(t, 950, count(events, "ELEMENT_ACTIVATED"), 50)
		require.Equal(t, "EXECUTION_PAUSED", events[len(events)-1].Type)
		require.Equal(t, h.now, h.live.pause.DueAt)
		events = h.resume()
	}
	h.must(h.set([]byte(`{"a":1}`)))
	require.Len(t, h.open, 1, "a second step must not pause twice")
	h.must(cancel)
	require.Empty(t, h.open)
}

const countingLoop = `
add: scriptTask; script n =%s
more: exclusiveGateway
start -> add -> more
more -> add if =n < 1000
more -> end by default`

func TestLongLoopEndsAsIfUninterrupted(t *testing.T) {
	for script, leastSteps := range map[string]int{"n + 1": 3, "n + count(for i in 1..200 return i) / 200": 100} {
		h, _ := started(t, fmt.Sprintf(countingLoop, script), `{"n":0}`)
		for h.live.paused() {
			h.resume()
		}
		require.Equal(t, api.State_COMPLETED, h.live.State)
		require.Equal(t, `{"n":1000}`, string(h.live.Describe().Variables))
		require.GreaterOrEqual(t, h.steps, leastSteps)
	}
}

func TestLoopOverLargeVariablesTakesSmallSteps(t *testing.T) {
	_, events := started(t, "copy: scriptTask; script b =a\nstart -> copy -> copy", string(bulk("a")))
	require.Equal(t, 1, count(events, "SCRIPT_EVALUATED"))
}

func TestOneElementCannotWorkWithoutBound(t *testing.T) {
	h, _ := started(t, "heavy: task"+strings.Repeat("; input n =string length(a)", 100)+"\nstart -> heavy", string(bulk("a")))
	require.Contains(t, h.lastIncident().ErrorMessage, "take too long")
}

func TestCheapListsDoNotShortenSteps(t *testing.T) {
	_, events := started(t, "pick: scriptTask; script a =[1, 2][1]\nstart -> pick -> pick", "")
	require.Greater(t, count(events, "SCRIPT_EVALUATED"), 200)
}

func TestHeavyResultPausesBeforeTheNextElement(t *testing.T) {
	h, _ := started(t, "work: serviceTask; job work; output n =count(for i in 1..10000 return i)\nstart -> work -> end", "")
	h.must(end(h.live.waits[0], nil))
	require.True(t, h.live.paused())
}

func TestVariablesCannotGrowTooDeep(t *testing.T) {
	h, events := started(t, "wrap: scriptTask; script a ={b: a}\nstart -> wrap -> wrap", `{"a":1}`)
	for h.live.paused() {
		events = append(events, h.resume()...)
	}
	require.Equal(t, variables.MaxDepth-1, count(events, "SCRIPT_EVALUATED"))
	require.Contains(t, h.lastIncident().ErrorMessage, "levels deep")
}

func TestMultiplyingTokensEndInIncidents(t *testing.T) {
	short.Skip(t)
	h, _ := started(t, "split: task\nstart -> split"+strings.Repeat(" -> split", 50), "")
	h.hurry(func() { require.LessOrEqual(t, h.live.root.children, maxLoad) })
	require.Equal(t, tooManyTokens, h.lastIncident().Name)
	h.must(cancel)
}

func TestOversizeRequestsAreRefused(t *testing.T) {
	h, _ := started(t, "work: serviceTask; job work\nnote: boundaryEvent; on work; message note k\nstart -> work -> end", "")
	h.fill()
	for _, in := range []input{
		h.set(bulk("e")),
		request((*Runner).CompleteJob, &api.CompleteJob{JobKey: testKey + 2, Variables: bulk("e")}),
		request((*Runner).FailJob, &api.FailJob{JobKey: testKey + 2, Variables: bulk("a")}),
		request((*Runner).Send, &api.SendMessage{Name: "note", Variables: bulk("e")}),
		request((*Runner).Send, &api.SendMessage{Name: "other", Variables: bulk("a")}),
	} {
		h.refuses(in, api.Code_TOO_LARGE)
	}
	// Replacing a variable takes no room.
	h.must(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: testKey + 2, Variables: bulk("a")}))
}

func TestOversizeSignalWaitsForRoom(t *testing.T) {
	h, _ := started(t, "news: intermediateCatchEvent; signal s\nstart -> news -> end", "")
	h.fill()
	h.must(end(h.live.waits[0], bulk("e")))
	h.resolve()
	require.Equal(t, variablesTooLarge, h.lastIncident().Name)

	h.must(h.set([]byte(`{"a":null}`)))
	h.resolve()
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.NotNil(t, variables.Get(h.live.Describe().Variables, "e"))
}

func TestOversizeSignalsCannotPileUp(t *testing.T) {
	h, _ := started(t, "work: serviceTask; job work\nnews: boundaryEvent; on work; signal s; non-interrupting\nstart -> work", "")
	h.fill()
	for range 6 {
		h.must(end(h.live.waits[0], bulk("e")))
	}
	require.LessOrEqual(t, h.live.localBytes, api.MaxInstanceVariables)
	require.Contains(t, h.lastIncident().ErrorMessage, "only in the journal")
}

func TestOversizeMappingsAndScriptsAreIncidents(t *testing.T) {
	for _, element := range []string{"task; input e =a", "task; output e =a", "scriptTask; script e =a"} {
		h, _ := started(t, "work: serviceTask; job work\ngrow: "+element+"\nstart -> work -> grow", "")
		h.fill()
		h.must(end(h.live.waits[0], nil))
		require.Equal(t, variablesTooLarge, h.lastIncident().Name, element)
		h.must(h.set([]byte(`{"b":0}`)))
		h.resolve()
		require.Equal(t, api.State_COMPLETED, h.live.State)
	}
}

func TestDeepInboxDrainsInOrderOverSeveralSteps(t *testing.T) {
	short.Skip(t)
	const messages = 1200
	h, _ := started(t, `
gate: serviceTask; job gate
work: serviceTask; job work
item: boundaryEvent; on work; message item k; non-interrupting
check: scriptTask; script seen =assert(n, n = seen + 1)
start -> gate -> work
item -> check`, `{"seen":0}`)
	send := func(n int) {
		h.must(request((*Runner).Send, &api.SendMessage{Name: "item", Variables: fmt.Appendf(nil, `{"n":%d}`, n)}))
	}
	for n := range messages {
		send(n + 1)
	}
	h.must(end(h.live.waits[0], nil))
	require.True(t, h.live.paused())
	send(messages + 1) // It finds an open wait, but must not overtake.
	for h.live.paused() {
		h.resume()
	}
	require.False(t, h.live.Summary().HasIncident)
	require.Equal(t, fmt.Sprint(messages+1), string(h.live.root.lookup("seen")))
	require.Zero(t, h.live.localBytes)
}

func TestWaitsFollowsStepsRunMeanwhile(t *testing.T) {
	h := newHarness(t, shipment(t))
	h.start([]byte(`{"port":"p","customsRef":"c","hold":"PT1S","returnWindow":"PT1S"}`))
	for w := range h.live.Waits() {
		if w.Kind != SignalWait {
			h.must(end(w, nil))
		}
	}
	require.Equal(t, api.State_COMPLETED, h.live.State)
}

func TestTheMessagesOfManyIncidentsCannotSwellAnInstance(t *testing.T) {
	const items = 2000
	h, _ := started(t, "work: serviceTask; job work; each item =items\nstart -> work", `{"items":[0`+strings.Repeat(",0", items-1)+"]}")
	h.hurry(func() {})
	for w := range h.live.Waits() {
		_, refusal := h.runner.FailJob(h.live, Cause{Time: h.now}, &api.FailJob{JobKey: w.Key, ErrorMessage: strings.Repeat("x", maxErrorMessage)})
		require.Nil(t, refusal)
	}
	require.Equal(t, items, h.live.incidents)
	require.Less(t, len(h.live.Snapshot()), maxIncidentBytes+items*2*shortErrorMessage)
}

func TestOneChangeForManyConditionsIsSpreadOverSteps(t *testing.T) {
	short.Skip(t)
	const items = 3000
	h, _ := started(t, `
each: subProcess; each n =items
  ready: intermediateCatchEvent; when =level > n
  inner-start -> ready
start -> each`, `{"level":0,"items":[1`+strings.Repeat(",2,1", items/2-1)+`,2]}`)
	h.hurry(func() {})
	require.Equal(t, items, h.live.Count(ConditionWait))

	events := h.must(h.set([]byte(`{"level":2}`)))
	require.Less(t, count(events, "CONDITION_MET"), items/4)
	require.Greater(t, count(events, "CONDITION_CHECK_DEFERRED"), items/2)
	h.resume()
	h.hurry(func() { require.Less(t, h.runner.work, 2*StepWork) })
	require.Equal(t, items/2, h.live.Count(ConditionWait), "each check is made, whichever step it falls in")

	events = h.must(h.set([]byte(`{"unwatched":1}`)))
	require.Len(t, events, 1)
	require.Less(t, h.runner.work, elementWork, "a variable that no condition reads costs nothing")
}

const selfTriggering = `
work: serviceTask; job work
again: boundaryEvent; on work; non-interrupting; when =n >= 0; output n =n + 1
start -> work`

func TestAConditionThatTriggersItselfRunsInBoundedSteps(t *testing.T) {
	h, events := started(t, selfTriggering, `{"n":0}`)
	for range 3 {
		require.InDelta(t, 300, count(events, "CONDITION_MET"), 200)
		require.Equal(t, "EXECUTION_PAUSED", events[len(events)-1].Type)
		events = h.resume()
	}
}

type fullDiskHost struct{ quietHost }

func (fullDiskHost) MustStop(*Instance) bool { return true }

func TestAFullDiskStopsAConditionThatTriggersItself(t *testing.T) {
	h, _ := started(t, selfTriggering, `{"n":0}`)
	NewRunner(fullDiskHost{}).FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	require.False(t, h.live.paused())
	require.Equal(t, diskNearlyFull, h.lastIncident().Name)
}

func TestDeferredItemsRunWhenTheOthersAreTerminated(t *testing.T) {
	for _, listener := range []string{"", "; listen canceling tell"} {
		h, _ := started(t, `
load: serviceTask; job load
review: userTask; with userTask; each item =[1, 2, 3]; collect results =item`+listener+`
start -> load -> review`, "")
		h.fill()
		require.Equal(t, 1, count(h.must(end(h.waitAt("load"), nil)), "ACTIVATION_DEFERRED"))
		first := &api.Termination{ElementInstanceKey: h.waitAt("review").token.key}
		h.must(request((*Runner).Modify, &api.Modify{Terminate: []*api.Termination{first}}))
		for h.live.State == api.State_ACTIVE {
			h.must(end(h.live.waits[len(h.live.waits)-1], nil))
		}
		require.Equal(t, "[null,2,3]", string(h.live.root.lookup("results")), listener)
	}
}

func TestWorkThatLeavesNoEventIsCharged(t *testing.T) {
	fixed := strings.Repeat("x", 900_000)
	for name, test := range map[string]struct {
		element   string
		leastWork int
	}{
		"a fixed input that does not fit":    {"e: task; input a " + fixed, len(fixed) / bytesPerWork},
		"a fixed assignee that does not fit": {"e: userTask; with userTask; with assignmentDefinition assignee " + fixed, len(fixed) / bytesPerWork},
		"fixed candidates that do not fit":   {"e: userTask; with userTask; with assignmentDefinition candidateUsers " + strings.Repeat("a,", 100_000), 100_000},
		"a cron that never fires":            {"e: serviceTask; job work\nb: boundaryEvent; on e; cycle 0 0 0 8-31 * " + strings.Repeat("1#1,", 40) + "1#1", 15_000},
		"a large literal":                    {"e: scriptTask; script n =count([" + strings.Repeat("{},", 20_000) + "1])", 20_000 * feelStepWork},
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, "nap: intermediateCatchEvent; duration PT1S\n"+test.element+"\nstart -> nap -> e", "")
			h.fill()
			before := h.runner.Work()
			h.quickly(end(h.live.waits[0], nil))
			require.Greater(t, h.runner.Work()-before, test.leastWork)
		})
	}
}

func TestAWideTerminationLeavesRoomForTheNextExpression(t *testing.T) {
	h, _ := started(t, `
ship: serviceTask; job ship; each n =for i in 1..10000 return i
late: boundaryEvent; on ship; duration PT3S; output late =true
start -> ship -> end`, "")
	h.hurry(func() {})
	h.runner.Limits.Step = maxChangeWork
	events := h.quickly(end(h.live.waits[0], nil))
	require.Zero(t, count(events, "INCIDENT_RAISED"))
	require.Equal(t, `{"late":true}`, string(h.live.Describe().Variables))
}

func TestAMovedCycleCountsFromItsNewTime(t *testing.T) {
	h, _ := started(t, "work: serviceTask; job work\ntick: boundaryEvent; on work; cycle R3/2090-01-01T00:00:00Z/PT1H; non-interrupting\nstart -> work", "")
	timer := func() *Wait {
		return h.live.waits[slices.IndexFunc(h.live.waits, func(w *Wait) bool { return w.Kind == TimerWait })]
	}
	h.quickly(request((*Runner).MoveTimer, &api.MoveTimer{ElementId: "tick"}))
	moved := timer().DueAt
	h.quickly(end(timer(), nil))
	require.Equal(t, moved+3_600_000, timer().DueAt)
}
