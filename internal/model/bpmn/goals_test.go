package bpmn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func reopening(t *testing.T, xml []byte) []string {
	return marks(t, xml, func(e *Element) bool { return e.Reopens })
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

// The mark delays acknowledgements, so the usual ways of calling must have none.
func TestOnlyAWaitWhoseMessageCanLeadToAnotherIsFollowed(t *testing.T) {
	followed := func(e *Element) bool { return e.Followed }
	require.Empty(t, marks(t, models.Shipment, followed))

	const take = "take: receiveTask; message item k\nwork: serviceTask; job work\n"
	const next = "next: receiveTask; message other k\n"
	for sketch, want := range map[string][]string{
		take + "start -> take -> work": nil,
		take + "late: boundaryEvent; on take; duration PT1S\nstart -> take -> work\nlate -> take":      nil,
		take + next + "start -> take -> work\nstart -> next":                                           nil,
		take + next + "start -> take -> work -> next":                                                  {"take"},
		take + next + "failed: boundaryEvent; on work; error E\nstart -> take -> work\nfailed -> next": {"take"},
		take + "call: callActivity; call child\nstart -> take -> work -> call":                         {"take"},
		"take: receiveTask; message item =n; each n =[1,2]; sequential\nstart -> take":                 {"take"},
		"sub: subProcess\n  take: receiveTask; message item k\n  fail: endEvent; error E\n  sub-start -> take -> fail\n" +
			next + "failed: boundaryEvent; on sub; error E\nstart -> sub\nfailed -> next": {"take"},
	} {
		require.Equal(t, want, marks(t, bpmntest.Sketch("p", sketch), followed), sketch)
	}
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
