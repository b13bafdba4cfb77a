package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (h *harness) jobTypes() (types []string) {
	for _, w := range h.jobs() {
		types = append(types, w.Name)
	}
	return types
}

func TestTheLastWriteInAScopeTriggersItsConditionalEvents(t *testing.T) {
	const checks = "ship: serviceTask; job ship\nstart -> checks -> ship\nchecks: subProcess\n  inspect: serviceTask; job inspect\n  checks-start -> inspect\n"
	const handler = "  damage: eventSubProcess\n    on: startEvent; when =damaged"
	const claim = "\n    claim: serviceTask; job claim\n    on -> claim"
	for event, want := range map[string][]string{
		"on: boundaryEvent; on checks; when =damaged\nclaim: serviceTask; job claim\non -> claim":                   {"claim"},
		"on: boundaryEvent; on checks; when =damaged; non-interrupting\nclaim: serviceTask; job claim\non -> claim": {"claim", "ship"},
		handler + claim:                        {"claim"},
		handler + "; non-interrupting" + claim: {"claim"},
		handler + "; non-interrupting":         {"ship"},
		handler:                                {"ship"},
	} {
		h, _ := started(t, checks+event, "")
		h.must(end(h.waitAt("inspect"), []byte(`{"damaged":true}`)))
		require.ElementsMatch(t, want, h.jobTypes(), event)
		require.EqualValues(t, 1, h.runner.TakeTally()[conditionMet], event)
	}
}

func TestOnlyAnItemsResultChangesAnOutputCollection(t *testing.T) {
	h, _ := started(t, "each: subProcess; each x =[1,2]; sequential; collect all =x\n  a: serviceTask; job a\n  b: serviceTask; job b\n  each-start -> a -> b\n"+
		"on: boundaryEvent; on each; when =all[1] = 1; non-interrupting\nalarm: serviceTask; job alarm\nstart -> each\non -> alarm", "")
	h.must(end(h.waitAt("a"), nil))
	h.must(end(h.waitAt("b"), nil))
	h.must(end(h.waitAt("a"), []byte(`{"all":[1,null]}`)))
	require.ElementsMatch(t, []string{"alarm", "b"}, h.jobTypes())

	task := h.waitAt("b").token
	body := task.parent.parent.shownKey()
	h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: task.shownKey(), Variables: []byte(`{"all":[null,null]}`)}))
	_, refusal := h.runner.SetVariables(h.live, Cause{Time: h.now}, &api.SetVariables{ScopeKey: body, Variables: []byte(`{"all":[7,null]}`)})
	require.Equal(t, api.Code_INVALID_STATE, refusal.Code)
}

func TestAMessageThatWaitsForAListenerUndoesNoLaterWrite(t *testing.T) {
	const task = "held: userTask; with userTask; listen canceling audit\n"
	const label = "label: serviceTask; job label\n"
	for _, model := range []string{
		"deliver: subProcess; input attempt =1\n  " + task + "  on: boundaryEvent; on held; message m k\n  " + label + "  deliver-start -> held\n  on -> label\nstart -> deliver",
		"change: eventSubProcess; input attempt =1\n  on: startEvent; message m k\n  " + label + "  on -> label\n" + task + "start -> held",
		"change: eventSubProcess; input attempt =1; listen start audit\n  on: startEvent; message m k\n  " + label + "  on -> label\nrest: receiveTask; message never k\nstart -> rest",
	} {
		h, _ := started(t, model, "")
		h.must(request((*Runner).Send, &api.SendMessage{Name: "m", Variables: []byte(`{"address":"old","attempt":2}`)}))
		h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: h.live.Key, Variables: []byte(`{"address":"new"}`)}))
		h.must(end(h.jobs()[0], nil))
		require.Equal(t, []string{"label"}, h.jobTypes())
		require.Equal(t, `"new"`, string(h.live.root.lookup("address")), model)
	}
}

func TestAMigrationDoesNotProlongAProcessThatRunsItsEndListeners(t *testing.T) {
	const model = "process: process; listen end audit\nship: serviceTask; job ship\nstart -> ship\n"
	h, _ := started(t, model, "")
	h.must(end(h.waitAt("ship"), nil))
	h.targets = []*bpmn.Process{sketch(t, model+"ship -> end")}
	_, refusal := h.runner.Migrate(h.live, Cause{Time: h.now}, &api.Migrate{DefinitionKey: 1, MapUnchanged: true})
	require.Contains(t, refusal.Detail, "end listeners")
	h.migrateTo(model, "ship")
}

func TestAProcessesEndListenerSeesTheVariablesOfItsFailures(t *testing.T) {
	h, _ := started(t, "process: process; listen end audit\nlast: task; input secret =1\nstart -> last", "")
	job := h.jobs()[0].Key
	for _, doc := range []string{`{"a":1}`, `{"b":2}`} {
		h.must(request((*Runner).FailJob, &api.FailJob{JobKey: job, Retries: 1, Variables: []byte(doc)}))
	}
	require.JSONEq(t, `{"a":1,"b":2}`, string(h.live.Job(job, nil).Variables))
	h.must(end(h.jobs()[0], nil))
	require.Empty(t, h.live.Variables(nil))
}

func TestTheLastWriteInAScopeTriggersTheOuterEventFirst(t *testing.T) {
	h, _ := started(t, "checks: subProcess\n  inspect: serviceTask; job inspect\n  checks-start -> inspect\nstart -> checks\n"+
		"inner: boundaryEvent; on checks; when =damaged; output damaged =false\n"+
		"damage: eventSubProcess\n  outer: startEvent; when =damaged\n  claim: serviceTask; job claim\n  outer -> claim", "")
	h.must(end(h.waitAt("inspect"), []byte(`{"damaged":true}`)))
	require.Equal(t, []string{"claim"}, h.jobTypes())
}

func TestMessagesThatWaitForAStartListenerKeepTheirOwnVariables(t *testing.T) {
	require.Equal(t, "[1,2,3]", seenBehindAStartListener(t, "; input q =1"))
}

func TestMessagesKeepTheirOwnVariablesWithoutAnInputMappingToo(t *testing.T) {
	require.Equal(t, "[1,2,3]", seenBehindAStartListener(t, ""))
}

func TestAStartListenersVariablesHideThoseOfItsMessage(t *testing.T) {
	h, _ := started(t, "notes: eventSubProcess; listen start audit\n  told: startEvent; message m k; non-interrupting\n"+
		"  note: scriptTask; script seen =id\n  told -> note\nwork: userTask; with userTask\nstart -> work", "")
	h.must(send("m", `{"id":1}`))
	require.Equal(t, "1", string(h.live.root.lookup("id")))
	h.must(end(h.jobs()[0], []byte(`{"id":2}`)))
	require.JSONEq(t, `{"id":1,"seen":2}`, string(h.live.Variables(nil)))
}

func TestAStartListenerBringsNoMessageBackOverAnotherPathsResult(t *testing.T) {
	for _, mapping := range []string{"", "; output status =status"} {
		h, _ := started(t, "notes: eventSubProcess; listen start audit\n  told: startEvent; message m k; non-interrupting\n"+
			"ship: serviceTask; job ship"+mapping+"\nwork: userTask; with userTask\nstart -> ship -> work", "")
		h.must(send("m", `{"status":"in transit"}`))
		h.must(end(h.waitAt("ship"), []byte(`{"status":"delivered"}`)))
		h.must(end(h.jobs()[0], nil))
		require.JSONEq(t, `{"status":"delivered"}`, string(h.live.Variables(nil)))
	}
}

// seenBehindAStartListener returns what the paths of three messages read, which all wait for their listeners at once.
func seenBehindAStartListener(t *testing.T, mapping string) string {
	h, _ := started(t, `
work: userTask; with userTask
notes: eventSubProcess; listen start audit`+mapping+`
  told: startEvent; message m ="k"; non-interrupting
  note: scriptTask; script seen =append(seen, id)
  told -> note
start -> work`, `{"seen":[]}`)
	for _, id := range []string{"1", "2", "3"} {
		h.must(send("m", `{"id":`+id+`}`))
	}
	for range 3 {
		h.must(end(h.jobs()[0], nil))
	}
	return string(h.live.root.lookup("seen"))
}

func TestTheLastWriteInAScopeTriggersAnOlderEventBesideItFirst(t *testing.T) {
	h, _ := started(t, "watch: intermediateCatchEvent; when =damaged\nclaim: serviceTask; job claim\nstart -> watch -> claim\n"+
		"checks: subProcess\n  inspect: serviceTask; job inspect\n  checks-start -> inspect\nstart -> checks\n"+
		"inner: boundaryEvent; on checks; when =damaged; output damaged =false", "")
	h.must(end(h.waitAt("inspect"), []byte(`{"damaged":true}`)))
	require.Equal(t, []string{"claim"}, h.jobTypes())
}

// overwrittenByAResult returns an instance in which a result has overwritten a second message during that one's start listener.
func overwrittenByAResult(t *testing.T, mapping, path string) *harness {
	h, _ := started(t, "notes: eventSubProcess; listen start audit"+mapping+"\n  told: startEvent; message m k; non-interrupting\n"+
		"  handle: serviceTask; job handle\n  told -> handle\n"+path+"work: userTask; with userTask\nstart -> work", "")
	h.must(send("m", `{"status":"one"}`))
	h.must(end(h.jobs()[0], nil))
	h.must(send("m", `{"status":"two"}`))
	h.must(end(h.waitAt("handle"), []byte(`{"status":"handled"}`)))
	h.must(end(h.jobs()[0], nil))
	return h
}

func TestAStartListenerBringsNoMessageBackOverAnEarlierPathsResult(t *testing.T) {
	for _, mapping := range []string{"", "; input q =1"} {
		h := overwrittenByAResult(t, mapping, "")
		require.JSONEq(t, `{"status":"handled"}`, string(h.live.Variables(nil)))
		job := h.waitAt("handle").Key
		require.Contains(t, string(h.live.Job(job, nil).Variables), `"status":"two"`)
		require.JSONEq(t, `{"status":"two"}`, string(h.live.Job(job, []string{"status"}).Variables))
		h.must(end(h.waitAt("handle"), []byte(`{"status":"again"}`)))
		require.JSONEq(t, `{"status":"again"}`, string(h.live.Variables(nil)))
	}
}

func TestAPathSeesItsOwnMessageOnlyUntilTheVariableIsWritten(t *testing.T) {
	for _, doc := range []string{`{"status":"handled"}`, `{"status":"corrected"}`} {
		h := overwrittenByAResult(t, "", "  seen: boundaryEvent; on handle; when =status != \"one\" and status != \"two\"; non-interrupting\n")
		h.runner.TakeTally()
		h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: h.live.Key, Variables: []byte(doc)}))
		require.JSONEq(t, doc, string(h.live.Job(h.waitAt("handle").Key, nil).Variables))
		require.EqualValues(t, 1, h.runner.TakeTally()[conditionMet])
	}
}

func TestTheLastMessageStaysWhateverOrderItsListenersEndIn(t *testing.T) {
	for _, mapping := range []string{"", "; input q =1"} {
		h, _ := started(t, "notes: eventSubProcess; listen start audit; listen start again"+mapping+"\n  told: startEvent; message m k; non-interrupting\n"+
			"  note: scriptTask; script seen =append(seen, id)\n  told -> note\nwork: userTask; with userTask\nstart -> work", `{"seen":[]}`)
		h.must(send("m", `{"id":1}`))
		h.must(send("m", `{"id":2}`))
		for len(h.jobs()) > 0 {
			h.must(end(h.jobs()[len(h.jobs())-1], nil))
		}
		require.JSONEq(t, `{"id":2,"seen":[2,1]}`, string(h.live.Variables(nil)))
	}
}

func TestTheEndOfAStartListenerTriggersNoConditionAgain(t *testing.T) {
	h, _ := started(t, "notes: eventSubProcess; listen start audit\n  told: startEvent; message m k; non-interrupting\n"+
		"work: userTask; with userTask\non: boundaryEvent; on work; when =x = 1; non-interrupting\nstart -> work", "")
	h.must(send("m", `{"x":1}`))
	h.must(send("m", `{"x":2}`))
	h.must(end(h.jobs()[0], nil))
	h.must(end(h.jobs()[0], nil))
	require.EqualValues(t, 1, h.runner.TakeTally()[conditionMet])
}

func TestAPathBehindAStartListenerBuildsOnAnotherPathsResult(t *testing.T) {
	for _, mapping := range []string{"", "; input q =1"} {
		h, _ := started(t, "notes: eventSubProcess; listen start audit"+mapping+"\n  told: startEvent; message m k; non-interrupting\n"+
			"  note: task; output order.seen =true; output n =n + 1\n  told -> note\npay: serviceTask; job pay\nwork: userTask; with userTask\nstart -> pay -> work", "")
		h.must(send("m", `{"order":{"id":1},"n":1}`))
		h.must(end(h.waitAt("pay"), []byte(`{"order":{"id":1,"paid":true},"n":10}`)))
		h.must(end(h.jobs()[0], nil))
		require.JSONEq(t, `{"order":{"id":1,"paid":true,"seen":true},"n":11}`, string(h.live.Variables(nil)))
	}
}

func TestAnUnchangedValueIsNewsOnlyToAPathThatHasSeenItsOwn(t *testing.T) {
	h, _ := started(t, "notes: eventSubProcess; listen start audit\n  told: startEvent; message m k; non-interrupting\n  rest: userTask; with userTask\n  told -> rest\n"+
		"work: userTask; with userTask\non: boundaryEvent; on work; when =x = 2; non-interrupting\nstart -> work", "")
	h.must(send("m", `{"x":1}`))
	h.must(send("m", `{"x":2}`))
	h.must(end(h.jobs()[0], nil))
	h.must(end(h.jobs()[0], nil))
	h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: h.live.Key, Variables: []byte(`{"x":2}`)}))
	require.EqualValues(t, 1, h.runner.TakeTally()[conditionMet])
}

// orderBehindAnEarlierPath returns the variables after a second message's task has ended with a result. The first path has paid the order
// during that message's start listener.
func orderBehindAnEarlierPath(t *testing.T, task, result string) string {
	h, _ := started(t, "notes: eventSubProcess; listen start audit\n  told: startEvent; message m k; non-interrupting\n"+
		"  note: "+task+"\n  pay: serviceTask; job pay\n  told -> note -> pay\nwork: userTask; with userTask\nstart -> work", "")
	endNote := func(doc string) {
		if w := h.waitAt("note"); w.Kind == ChildWait {
			h.must(end(w, nil)) // The child starts.
		}
		h.must(end(h.waitAt("note"), []byte(doc)))
	}
	h.must(send("m", `{"order":{"id":1}}`))
	h.must(end(h.jobs()[0], nil))
	endNote("")
	h.must(send("m", `{"order":{"id":1}}`))
	h.must(end(h.waitAt("pay"), []byte(`{"order":{"id":1,"paid":true}}`)))
	require.JSONEq(t, `{"order":{"id":1,"paid":true}}`, string(h.live.Variables(nil)))
	h.must(end(h.jobs()[0], nil))
	endNote(result)
	return string(h.live.Variables(nil))
}

func TestNeitherAMappingNorAChildBringsAPathsOwnValueBack(t *testing.T) {
	require.JSONEq(t, `{"order":{"id":1,"paid":true,"seen":true}}`, orderBehindAnEarlierPath(t, "serviceTask; job note; output order.seen =true", `{"n":1}`))
	require.JSONEq(t, `{"order":{"id":1,"paid":true},"n":1}`, orderBehindAnEarlierPath(t, "callActivity; call kid", `{"order":{"id":1},"n":1}`))
}

// The worker's result is the last write, as it is without the listener.
func TestAWorkerThatReturnsItsPathsOwnValueWritesItBack(t *testing.T) {
	require.JSONEq(t, `{"order":{"id":1}}`, orderBehindAnEarlierPath(t, "serviceTask; job note", `{"order":{"id":1}}`))
}
