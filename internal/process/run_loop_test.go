package process

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// endless has models that each spin for ever in their own way.
var endless = map[string]string{
	"a loop through an error":   "spin: subProcess\n  fail: endEvent; error E\n  inner-start -> fail\nagain: boundaryEvent; on spin; error E\nstart -> spin\nagain -> spin",
	"a loop of terminations":    "spin: subProcess\n  work: serviceTask; job work\n  quit: endEvent; terminate" + strings.Repeat("\n  inner-start -> work", 50) + "\n  inner-start -> quit\nstart -> spin -> spin",
	"a loop of multi-instances": "spin: task; each x =[1,2,3]\nstart -> spin -> spin",
	"a loop inside an item":     "each: subProcess; each x =[1]\n  spin: task\n  inner-start -> spin -> spin\nstart -> each",
	"a loop through a gateway":  "race: eventBasedGateway\nmet: intermediateCatchEvent; when =n >= 0\nstart -> race -> met -> race",
	"a loop of decisions":       "spin: " + decideDepot + "\nstart -> spin -> spin",
	"a loop of signals":         "spin: intermediateThrowEvent; signal out\nstart -> spin -> spin",
	"a condition":               selfTriggering,
	"an event subprocess":       "work: serviceTask; job work\nstart -> work\nagain: eventSubProcess\n  met: startEvent; when =n >= 0; non-interrupting\n  add: scriptTask; script n =n + 1\n  met -> add",
}

func TestEveryEndlessRunEndsInAnIncidentThatGrantsAnother(t *testing.T) {
	short.Skip(t)
	const bound = 5 * StepWork
	for name, model := range endless {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, model, `{"n":0}`)
			h.runner.Limits.Run = bound
			for runs := 1; runs <= 2; runs++ {
				h.hurry(func() { require.Less(t, h.runner.Work(), runs*(bound+StepWork), "some work is not counted") })
				require.GreaterOrEqual(t, h.runner.Work(), runs*bound)
				require.Equal(t, runTooLong, h.lastIncident().Name)
				h.resolve()
			}
		})
	}
}

func TestTheHostStopsARunEvenIfItIsThrottled(t *testing.T) {
	for name, model := range endless {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, model, `{"n":0}`)
			h.throttles = true
			h.tooLong = true
			h.must(goOn)
			require.False(t, h.live.Running())
			require.Equal(t, runTooLong, h.lastIncident().Name)
		})
	}
}

func TestTheLongestListOfItemsFitsInOneRun(t *testing.T) {
	h := startedWith(t, "each: scriptTask; script m =x + 1; each x =items\nstart -> each", maxItems)
	require.Equal(t, api.State_COMPLETED, h.live.State)
}

func TestAStoppedMultiInstanceSkipsNoItem(t *testing.T) {
	h := newHarness(t, sketch(t, "copy: scriptTask; script result =n; each n =items; collect results =result\nstart -> copy"))
	h.runner.Limits.Run = 20 * elementWork
	h.start([]byte(`{"items":` + numbers(50) + `}`))
	require.Equal(t, 1, h.live.incidents)
	for h.live.State == api.State_ACTIVE {
		h.resolve()
	}
	require.Equal(t, numbers(50), string(h.live.root.lookup("results")))
}

func TestAStoppedWaitOpensAgainWithItsInputsMappedOnce(t *testing.T) {
	for _, task := range []string{decideDepot, "userTask; with userTask; with formDefinition formId f", "callActivity; call q"} {
		h, _ := started(t, "work: "+task+"; input n =n + 1\nstart -> work", `{"n":0}`)
		w := *h.waitAt("work")
		h.must(always(func(r *Runner, inst *Instance, c Cause) []byte {
			step, _ := r.StopWait(inst, c, w.ID, false)
			return step
		}))
		require.Empty(t, h.open)
		require.Equal(t, runTooLong, h.lastIncident().Name)
		h.resolve()
		require.Equal(t, w.Kind, h.waitAt("work").Kind)
		require.Equal(t, "1", string(h.waitAt("work").token.lookup("n")))
	}
}

func TestNotesChangeNothingInTheMiddleOfARun(t *testing.T) {
	h, _ := started(t, "reply: receiveTask; message reply k\nspin: task\nstart -> reply\nstart -> spin -> spin", "")
	before := outcome(h.live)
	waitID := h.waitAt("reply").ID
	doc := []byte(`{"a":1}`)
	var events []*api.Event
	for _, note := range []func(*Runner, *Instance, Cause) []byte{
		func(r *Runner, inst *Instance, c Cause) []byte { return r.NoteQueued(inst, c, "reply", doc) },
		func(r *Runner, inst *Instance, c Cause) []byte { return r.NoteLapsed(inst, c, "reply", doc) },
		func(r *Runner, inst *Instance, c Cause) []byte { return r.NoteMissed(inst, c, waitID) },
	} {
		events = append(events, h.must(always(note))...)
		require.Equal(t, before, outcome(h.live))
	}
	require.Equal(t, `INPUT_QUEUED name=reply request=r2 local {"a":1}
INPUT_LAPSED name=reply request=r3 local {"a":1}
MESSAGE_MAY_HAVE_BEEN_MISSED reply name=reply correlationKey=k
`, showEvents(events))
}

func TestABriefTimerOrSignalEvaluatesNothing(t *testing.T) {
	const costly = "; output n =count(for i in 1..4000 return i)"
	for _, trigger := range []string{"duration PT1S", "signal s"} {
		for _, model := range []string{
			"on: intermediateCatchEvent; " + trigger + costly + "\nstart -> on",
			"on: boundaryEvent; on work; " + trigger + costly,
			"ons: eventSubProcess" + costly + "\n  on: startEvent; " + trigger,
		} {
			h, _ := started(t, "work: serviceTask; job work\nstart -> work\n"+model, "")
			h.must(briefly(end(h.waitAt("on"), nil)))
			require.Zero(t, h.runner.evaluated, model)
			h.catchUp()
			require.Equal(t, "4000", string(h.live.root.lookup("n")))
		}
	}
}

func TestAPauseIsNoTimerThatIsDue(t *testing.T) {
	h, _ := started(t, "spin: task\nstart -> spin -> spin", "")
	require.NotNil(t, h.live.Pause())
	require.Empty(t, factsOf(h.live))
}

func TestUnservedInputsLapseJustBeforeTheEnd(t *testing.T) {
	for last, ending := range map[string]input{"INSTANCE_TERMINATED request=r4\n": cancel, "INSTANCE_COMPLETED\n": send("reply", "")} {
		h, _ := started(t, "reply: receiveTask; message reply k\nstart -> reply", "")
		h.must(suspend(false))
		h.must(suspend(true))
		h.unserved = []Unserved{{RequestID: "first", What: "scan"}, {RequestID: "second", What: "recall"}}
		events := h.must(ending)
		require.Equal(t, "INPUT_LAPSED name=scan request=first\nINPUT_LAPSED name=recall request=second\n"+last, showEvents(events[len(events)-3:]))
	}
}

func TestEachEvaluationDrawsAnotherNumber(t *testing.T) {
	h, _ := started(t, `
work: serviceTask; job work
scan: boundaryEvent; on work; message scan k; non-interrupting; output a =uuid(); output b =uuid()
log: scriptTask; script ids =ids + a + " " + b + " " + uuid() + " "
coin: subProcess; each x =for i in 1..40 return i
  toss: intermediateCatchEvent; when =go and random number() < 0.1
  inner-start -> toss
start -> work
start -> coin
scan -> log`, `{"ids":"","go":false}`)
	h.must(send("scan", ""))
	h.must(send("scan", ""))
	ids := strings.Fields(strings.Trim(string(h.live.root.lookup("ids")), `"`))
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), 6)
	require.InDelta(t, 5, count(h.must(h.set([]byte(`{"go":true}`))), "CONDITION_MET"), 3, "conditions that are checked in a row draw alike")
}

func TestADecisionAfterAPauseIsReevaluatedWithItsRandomNumber(t *testing.T) {
	graph, err := dmn.Parse("sketch.dmn", dmntest.Sketch("file", "where: =uuid()"))
	require.NoError(t, err)
	h, _ := started(t, "gate: serviceTask; job gate\nprice: "+decideDepot+"\nstart -> gate -> price", "")
	h.must(briefly(end(h.waitAt("gate"), nil)))
	h.resume()
	waitID := h.waitAt("price").ID
	h.must(always(func(r *Runner, inst *Instance, c Cause) []byte {
		return r.Decide(inst, c, waitID, 1, 1, graph.Decision("where"))
	}))
	records, err := h.live.History(api.Search_DECISION_INSTANCES, [][]byte{h.journal})
	require.NoError(t, err)
	again, err := h.live.Reevaluate(records[0], graph.Decision("where"), [][]byte{h.journal})
	require.NoError(t, err)
	require.Equal(t, string(h.live.root.lookup("chosen")), string(again.Output))
}

func TestADecisionIsReevaluatedWithItsNowIfTheWallClocksWereAhead(t *testing.T) {
	graph, err := dmn.Parse("sketch.dmn", dmntest.Sketch("file", "where: =string(now()) + uuid()"))
	require.NoError(t, err)
	h, _ := started(t, "price: "+decideDepot+"\nstart -> price", "")
	waitID := h.waitAt("price").ID
	h.must(always(func(r *Runner, inst *Instance, c Cause) []byte {
		r.WallsAhead = 1500
		return r.Decide(inst, c, waitID, 1, 1, graph.Decision("where"))
	}))
	records, err := h.live.History(api.Search_DECISION_INSTANCES, [][]byte{h.journal})
	require.NoError(t, err)
	again, err := h.live.Reevaluate(records[0], graph.Decision("where"), [][]byte{h.journal})
	require.NoError(t, err)
	require.Equal(t, string(h.live.root.lookup("chosen")), string(again.Output))
}

func TestASignalForManyWaitsIsJournalledOnceThroughPauses(t *testing.T) {
	doc := bulk("news")
	for _, mapping := range []string{"", "; output seen =true"} {
		h, _ := started(t, fmt.Sprint("wait: intermediateCatchEvent; signal s", mapping, "\nwait -> end", strings.Repeat("\nstart -> wait", 20)), "")
		for n := range 20 {
			h.follow(h.runner.Signal(h.live, Cause{Time: h.now, Brief: true, Repeat: n > 0}, h.waitAt("wait").ID, 6, doc))
			h.quickly(goOn)
		}
		require.Equal(t, api.State_COMPLETED, h.live.State)
		require.Less(t, len(h.journal), 2*len(doc))
	}
}
