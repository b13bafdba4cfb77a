package bpmn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func reopening(t *testing.T, xml []byte) (ids []string) {
	processes, err := Parse("m.bpmn", xml)
	require.NoError(t, err)
	for _, e := range processes[0].Elements {
		if e.Reopens {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Each mark delays acknowledgements, so the usual models must have none.
func TestOnlyAWaitThatSomethingElseCanReopenIsMarked(t *testing.T) {
	require.Empty(t, reopening(t, models.Shipment), "a job lies between its signal and its next wait")

	const take = "take: receiveTask; message item k\n"
	for sketch, want := range map[string][]string{
		take + "start -> take -> take":                                                                                              nil,
		take + "news: boundaryEvent; on take; signal s\nstart -> take\nnews -> end":                                                 nil,
		take + "news: boundaryEvent; on take; signal s\nstart -> take\nnews -> take":                                                {"take"},
		take + "news: boundaryEvent; on take; signal s; non-interrupting\nstart -> take\nnews -> take":                              nil,
		"work: serviceTask; job work\nnote: boundaryEvent; on work; message item k\nstart -> work\nnote -> work":                    nil,
		"work: serviceTask; job work\nnote: boundaryEvent; on work; message item k\nstart -> work -> work":                          {"note"},
		"sub: subProcess\n  " + take + "  stop: endEvent; terminate\n  sub-start -> take\n  sub-start -> stop\nstart -> sub -> sub": {"take"},
	} {
		require.Equal(t, want, reopening(t, bpmntest.Sketch("p", sketch)), sketch)
	}
}
