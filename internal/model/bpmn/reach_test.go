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
