package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func move(from, to string) input {
	return request((*Runner).Modify, &api.Modify{Terminate: []*api.Termination{{ElementId: from}}, Activate: []*api.Activation{{ElementId: to}}})
}

// migrateTo migrates to a model, and maps some ids to themselves.
func (h *harness) migrateTo(model string, ids ...string) {
	h.targets = []*bpmn.Process{sketch(h.t, model)}
	m := &api.Migrate{DefinitionKey: 1}
	for _, id := range ids {
		m.Mappings = append(m.Mappings, &api.ElementMapping{SourceId: id, TargetId: id})
	}
	h.must(request((*Runner).Migrate, m))
}

const recalls = "recalls: eventSubProcess\n  recall: startEvent; signal recall\n  return: serviceTask; job return\n  recall -> return\n"

func TestAScopeListensAgainWhenItsTokenIsMovedOutOfAnEventSubProcess(t *testing.T) {
	h, _ := started(t, recalls+"ship: serviceTask; job ship\nstart -> ship", "")
	h.must(end(h.waitAt("recall"), nil))
	h.must(move("return", "ship"))
	require.True(t, h.live.Awaits(SignalWait))
	h.must(end(h.waitAt("recall"), nil))
	require.Equal(t, "return", h.jobs()[0].Name)
}

func TestAScopeStaysInterruptedWhileItsEventSubProcessRuns(t *testing.T) {
	h, _ := started(t, recalls+"ship: serviceTask; job ship\nbill: serviceTask; job bill\nstart -> ship -> bill", "")
	h.must(end(h.waitAt("recall"), nil))
	h.must(request((*Runner).Modify, &api.Modify{Activate: []*api.Activation{{ElementId: "ship"}}}))
	h.must(move("ship", "bill"))
	require.False(t, h.live.Awaits(SignalWait))
}

func TestAProcessThatWasMovedBackFromItsEndListensAfterAMigration(t *testing.T) {
	const model = "process: process; listen end audit\nship: serviceTask; job ship\nstart -> ship -> end\n"
	h, _ := started(t, model, "")
	h.must(end(h.waitAt("ship"), nil))
	h.must(move("end", "ship"))
	h.migrateTo(model+recalls, "ship")
	require.True(t, h.live.Awaits(SignalWait))
}

func TestAMigrationKeepsTheResultsOfAnAdHocSubProcessesWorker(t *testing.T) {
	const rest = "\n  tool: task\nstart -> agent -> end"
	h, _ := started(t, "agent: adHocSubProcess; job think; with adHoc outputCollection all outputElement =1; output kept =plan"+rest, "")
	instruct := func(doc string, instruction *api.AdHocInstruction) {
		h.must(request((*Runner).CompleteJob, &api.CompleteJob{JobKey: h.waitAt("agent").Key, Variables: []byte(doc), AdHoc: instruction}))
	}
	again := &api.AdHocInstruction{Activate: []*api.AdHocActivation{{ElementId: "tool"}}}
	instruct(`{"plan":1}`, again)
	instruct(`{"cost":2}`, again)
	h.migrateTo("agent: adHocSubProcess; job think; with adHoc outputCollection all outputElement =1"+rest, "agent")
	instruct("", &api.AdHocInstruction{Complete: true})
	require.JSONEq(t, `{"all":[1,1],"plan":1,"cost":2}`, string(h.live.Variables(nil)))
}

func TestAMigrationDoesNotPropagateTheVariablesThatACallKeepsBack(t *testing.T) {
	const call = "call: callActivity; with calledElement processId q propagateAllChildVariables false"
	h, _ := started(t, call+"; output n =assert(n, n != null)\nstart -> call -> end", "")
	h.must(end(h.waitAt("call"), nil))
	h.must(end(h.waitAt("call"), []byte(`{"private":1}`)))
	h.migrateTo(call+"\nstart -> call -> end", "call")
	h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: h.live.newestToken().incident.key}))
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.Empty(t, h.live.Variables(nil))
}

func TestAMoveOutOfAnEventSubProcessDoesNotFireItsDateAgain(t *testing.T) {
	for due, timers := range map[string]int{"2001-01-01T00:00:00Z": 0, "2999-01-01T00:00:00Z": 1} {
		h, _ := started(t, `
work: serviceTask; job work
late: eventSubProcess
  late-start: startEvent; date =due
  remind: serviceTask; job remind
  late-start -> remind
start -> work`, `{"due":"2001-01-01T00:00:00Z"}`)
		h.must(end(h.live.root.waitFor(TimerWait), nil))
		h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: []byte(`{"due":"` + due + `"}`)}))
		h.must(move("remind", "work"))
		require.Len(t, h.live.waits, 1+timers, due)
	}
}

func TestAMoveOutOfAnEventSubProcessFiresOnlyTheDatesThatAreStillOwed(t *testing.T) {
	h, _ := started(t, `
sub: subProcess
  work: serviceTask; job work
  first: eventSubProcess
    reminder: startEvent; date 2001-01-01T00:00:00Z; non-interrupting
  second: eventSubProcess
    deadline: startEvent; date 2002-01-01T00:00:00Z; non-interrupting
  hold: eventSubProcess
    told: startEvent; message m k
    check: serviceTask; job check
    told -> check
  sub-start -> work
start -> sub`, "")
	h.must(end(h.waitAt("reminder"), nil))
	h.must(send("m", "{}"))
	h.must(move("check", "work"))
	require.Equal(t, 1, h.live.Count(TimerWait))
	require.NotNil(t, h.waitAt("deadline"))
}

func TestAMoveTellsADateThatHasFiredByItsDueTime(t *testing.T) {
	const model = `
work: serviceTask; job work
hold: eventSubProcess
  told: startEvent; message m k
  check: serviceTask; job check
  told -> check
start -> work
first: eventSubProcess
  `
	for due, timers := range map[string]int{"2001-01-01T00:00:00Z": 0, "2002-01-01T00:00:00Z": 1} {
		for _, id := range []string{"reminder", "renamed"} {
			h, _ := started(t, model+"reminder: startEvent; date =due; non-interrupting", `{"due":"2001-01-01T00:00:00Z"}`)
			h.must(end(h.waitAt("reminder"), nil))
			h.must(send("m", `{"due":"`+due+`"}`))
			h.migrateTo(model+id+": startEvent; date =due; non-interrupting", "hold", "check")
			h.must(move("check", "work"))
			require.Equal(t, timers, h.live.Count(TimerWait), "%s at %s", id, due)
		}
	}
}

func TestAnAdHocSubProcessThatAModificationCreatesHasItsVariables(t *testing.T) {
	h, _ := started(t, `
work: serviceTask; job work
tasks: adHocSubProcess; with adHoc outputCollection bookings outputElement =booking
  book: serviceTask; job book
start -> work -> tasks`, "")
	h.must(move("work", "book"))
	book := h.jobs()[0].token
	require.Equal(t, `[{"elementId":"book"}]`, string(book.lookup("adHocSubProcessElements")))
	require.Equal(t, `[]`, string(book.lookup("bookings")))
}
