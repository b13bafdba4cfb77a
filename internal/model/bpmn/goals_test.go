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

func TestOnlyALoopWithNoWaitAndNoExitThrowsForEver(t *testing.T) {
	const cry = "cry: intermediateThrowEvent; signal s\n"
	const each = "each: subProcess; each x =[1,2]\n  begin: startEvent\n  shout: endEvent; signal s\n"
	for sketch, want := range map[string]bool{
		cry + "start -> cry -> cry":                                                                                true,
		cry + "merge: exclusiveGateway\nstart -> merge -> cry -> merge":                                            true,
		cry + "fork: parallelGateway\nspin: task\nstart -> spin -> fork -> spin\nfork -> cry":                      true,
		each + "  begin -> shout\nstart -> each -> each":                                                           true,
		each + "  begin -> shout\nstart -> each":                                                                   false,
		each + "  work: serviceTask; job w\n  begin -> work -> shout\nstart -> each -> each":                       false,
		cry + "work: serviceTask; job w\nstart -> cry -> work -> cry":                                              false,
		cry + "spin: task\nstart -> cry -> spin -> spin":                                                           false,
		cry + "choice: exclusiveGateway\nstart -> cry -> choice\nchoice -> end if =done\nchoice -> cry by default": false,
		cry + "choice: exclusiveGateway\nstart -> cry -> choice\nchoice -> cry if =more\nchoice -> end by default": false,
	} {
		processes, err := Parse("m.bpmn", bpmntest.Sketch("p", sketch))
		require.NoError(t, err, sketch)
		require.Equal(t, want, processes[0].ThrowsForEver, sketch)
	}
}
