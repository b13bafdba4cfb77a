package process

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// promptOf returns the prompt that ends a wait, if there is one.
func promptOf(w *Wait) (_ bpmn.Prompt, ok bool) {
	prompt, ok := map[WaitKind]bpmn.Prompt{TimerWait: bpmn.TimerPrompt, SignalWait: bpmn.SignalPrompt, ChildWait: bpmn.ChildPrompt}[w.Kind]
	return prompt, ok
}

// comeToRest does what follows a step without a further request. It returns the events, and whether the instance is at rest.
func (h *harness) comeToRest() (events []*api.Event, atRest bool) {
	isUnderWay := func(w *Wait) bool {
		return w == h.live.pause || w.Kind == FormWait || w.Kind == ParentWait
	}
	for range 40 {
		n := slices.IndexFunc(h.live.waits, isUnderWay)
		if n < 0 {
			return events, true
		}
		more, _ := h.do(end(h.live.waits[n], nil))
		events = append(events, more...)
	}
	return events, false
}

// reachesByElement returns the reaches of a sketch in which each message is named after the element that catches it.
func reachesByElement(t testing.TB, model string) [bpmn.PromptCount]bpmn.Reach {
	p := sketch(t, model)
	for _, e := range p.Elements {
		if e.Trigger != nil && e.Trigger.Kind == bpmn.Message {
			e.Trigger.Name.Static = e.ID
		}
	}
	return p.Reaches()
}

func FuzzAPromptLeadsToNothingBeyondItsReach(f *testing.F) {
	for seed := range uint64(randomModels) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		d := dice{rand.New(rand.NewPCG(seed, 0))}
		model := bpmntest.Random{Shape: seed, Trim: seed, Loops: seed%2 == 0, Calls: "q", Crowded: seed%3 == 0}.Sketch()
		reaches := reachesByElement(t, model)
		h := newHarness(t, sketch(t, model))
		h.start(d.document())
		for range 60 {
			if _, atRest := h.comeToRest(); !atRest || len(h.live.waits) == 0 || h.live.Version > 2000 {
				return
			}
			h.now += d.Int64N(2000)
			if d.IntN(4) == 0 {
				h.do(request((*Runner).Send, &api.SendMessage{Name: d.pick("x", "y", "z"), Variables: d.document()}))
				continue
			}
			w := h.live.waits[d.IntN(len(h.live.waits))]
			prompt, isPrompt := promptOf(w)
			in := end(w, d.document())
			if w.Kind == ChildWait && w.Child != 0 && d.IntN(2) == 0 {
				in = d.throwFromChild(w)
			}
			events, _ := h.do(in)
			later, _ := h.comeToRest()
			if isPrompt {
				mustBeWithin(t, reaches[prompt], append(events, later...), model)
			}
		}
	})
}

func mustBeWithin(t testing.TB, reach bpmn.Reach, events []*api.Event, model string) {
	goals := map[string]bpmn.Goals{"SIGNAL_THROWN": bpmn.ToThrow, "CHILD_REQUESTED": bpmn.ToChild, "INSTANCE_COMPLETED": bpmn.ToParent}
	for _, e := range events {
		if e.Type == "MESSAGE_WAIT_OPENED" {
			require.Contains(t, reach.Messages, e.ElementId, "%v in\n%s", events, model)
		}
		require.Equal(t, goals[e.Type], reach.Goals&goals[e.Type], "%v of %v in\n%s", e, events, model)
	}
}
