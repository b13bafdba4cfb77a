package bpmn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// marks lists the elements of a model that have a mark.
func marks(t *testing.T, xml []byte, has func(*Element) bool) (ids []string) {
	processes, err := Parse("m.bpmn", xml)
	require.NoError(t, err)
	for _, e := range processes[0].Elements {
		if has(e) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

func TestOnlyACallThatATimersPathCanEndIsMarked(t *testing.T) {
	const parts = "nap: intermediateCatchEvent; duration PT1S\nwork: serviceTask; job w\ncall: callActivity; call leg\nstop: endEvent; terminate\nstart -> call\n"
	for flows, want := range map[string][]string{
		"start -> work -> nap -> stop":        {"call"},
		"start -> nap -> work -> stop":        nil,
		"start -> nap\nstart -> work -> stop": nil,
	} {
		require.Equal(t, want, marks(t, bpmntest.Sketch("p", parts+flows), func(e *Element) bool { return e.EndedByTimer }), flows)
	}
}

func TestOnlyAMessageThatNothingRepeatsIsAwaitedOnce(t *testing.T) {
	const paid, work = "paid: receiveTask; message paid k\n", "work: serviceTask; job w\n"
	for model, want := range map[string][]string{
		paid + work + "start -> work -> paid":                                                             {"paid"},
		paid + "sent: receiveTask; message sent k\nstart -> paid -> sent":                                 {"paid", "sent"},
		paid + "start: startEvent; message order\nstart -> paid":                                          {"paid"},
		work + "paid: boundaryEvent; on work; message paid k\nstart -> work":                              {"paid"},
		"sub: subProcess\n  " + paid + "  begin: startEvent\n  begin -> paid\nstart -> sub":               {"paid"},
		paid + work + "start -> paid -> work -> paid":                                                     nil,
		paid + work + "start -> work -> work -> paid":                                                     nil,
		paid + "again: receiveTask; message paid k\nstart -> paid -> again":                               nil,
		paid + "any: receiveTask; message =name k\nstart -> paid -> any":                                  nil,
		"paid: receiveTask; message paid k; each x =[1,2]\nstart -> paid":                                 nil,
		work + "paid: boundaryEvent; on work; message paid k; non-interrupting\nstart -> work":            nil,
		paid + work + "on: boundaryEvent; on work; signal s; non-interrupting\nstart -> work\non -> paid": nil,
	} {
		require.Equal(t, want, marks(t, bpmntest.Sketch("p", model), func(e *Element) bool { return e.AwaitedOnce }), model)
	}
}
