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

func TestAChildEndsOnlyTheWaitsThatCanRunBesideIt(t *testing.T) {
	const both = "take: receiveTask; message item k\ncall: callActivity; call leg\nstop: endEvent; terminate\n"
	for sketch, want := range map[string][]string{
		both + "start -> take -> call -> stop":                                                 nil,
		both + "failed: boundaryEvent; on call; error E\nstart -> take -> stop\nstart -> call": nil,
		both + "start -> take\nstart -> call -> stop":                                          {"take", "call"},
	} {
		require.Equal(t, want, marks(t, bpmntest.Sketch("p", sketch), func(e *Element) bool { return e.EndedBy != 0 }), sketch)
	}
}
