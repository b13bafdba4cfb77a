package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/sandbox"
)

// These tests check the meaning of what Camunda 8.9 and 8.10 have added to models, as a client of the REST API sees it.

type modeler struct {
	*testing.T
	box     *sandbox.Sandbox
	routes  http.Handler
	secrets string
}

type members = map[string]any

func newModeler(t *testing.T) *modeler {
	t.Parallel()
	box, err := sandbox.Start(t.Context(), sandbox.Config{Logger: slog.New(slog.DiscardHandler), Pinned: time.Now(), AcceptRepeats: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, box.Close()) })
	secrets := t.TempDir()
	return &modeler{t, box, rest.New(gateway.Checked(gateway.WithSecrets(box, gateway.SecretsIn(secrets)))), secrets}
}

func (m *modeler) serve(status int, request *http.Request) (reply members) {
	m.Helper()
	recorder := httptest.NewRecorder()
	m.routes.ServeHTTP(recorder, request)
	require.Equal(m, status, recorder.Code, recorder.Body.String())
	_, err := m.box.Settle(m.Context())
	require.NoError(m, err)
	if recorder.Body.Len() > 0 {
		decoder := json.NewDecoder(recorder.Body)
		decoder.UseNumber()
		require.NoError(m, decoder.Decode(&reply))
	}
	return reply
}

// call takes a method and a path, and then a body if there is one.
func (m *modeler) call(status int, format string, args ...any) members {
	m.Helper()
	parts := append(strings.SplitN(fmt.Sprintf(format, args...), " ", 3), "")
	return m.serve(status, httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])))
}

func (m *modeler) upload(status int, tenant, name string, content []byte) members {
	m.Helper()
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	require.NoError(m, form.WriteField("tenantId", tenant))
	file, err := form.CreateFormFile("resources", name)
	require.NoError(m, err)
	_, err = file.Write(content)
	require.NoError(m, err)
	require.NoError(m, form.Close())
	request := httptest.NewRequest("POST", "/v2/deployments", &body)
	request.Header.Set("Content-Type", form.FormDataContentType())
	return m.serve(status, request)
}

func (m *modeler) deploy(id, sketch string) {
	m.Helper()
	m.upload(200, "<default>", id+".bpmn", bpmntest.Sketch(id, sketch))
}

// start starts the process p, with some more members.
func (m *modeler) start(more string) string {
	m.Helper()
	return m.call(200, `POST /v2/process-instances {"processDefinitionId":"p",%s}`, more)["processInstanceKey"].(string)
}

func (m *modeler) instance(key any) members { return m.call(200, "GET /api/v1/instances/%s", key) }

func (m *modeler) jobsIn(tenant, jobType string) []any {
	m.Helper()
	return m.call(200, `POST /v2/jobs/activation {"type":%q,"tenantIds":[%q],"timeout":60000,"maxJobsToActivate":10,"requestTimeout":-1}`, jobType, tenant)["jobs"].([]any)
}

func (m *modeler) jobs(jobType string) []any { return m.jobsIn("<default>", jobType) }

func (m *modeler) job(jobType string) members {
	m.Helper()
	jobs := m.jobs(jobType)
	require.Len(m, jobs, 1)
	return jobs[0].(members)
}

func (m *modeler) complete(job members, variables string) {
	m.Helper()
	m.call(204, `POST /v2/jobs/%s/completion {"variables":%s}`, job["jobKey"], variables)
}

func (m *modeler) search(what string, instance any) []any {
	m.Helper()
	return m.call(200, `POST /v2/%s/search {"filter":{"processInstanceKey":%q}}`, what, instance)["items"].([]any)
}

func (m *modeler) equalJSON(expected string, actual any) {
	m.Helper()
	text, err := json.Marshal(actual)
	require.NoError(m, err)
	require.JSONEq(m, expected, string(text))
}

func TestAJobHasThePriorityOfItsTaskOrElseOfItsProcess(t *testing.T) {
	m := newModeler(t)
	m.deploy("p", "process: process; priority 42\nown: serviceTask; job own; priority =if premium then 90 else 10\nplain: serviceTask; job plain\nstart -> own -> plain")
	m.start(`"variables":{"premium":false}`)
	m.start(`"variables":{"premium":true}`)
	jobs := m.jobs("own")
	m.equalJSON(`[90,10]`, []any{jobs[0].(members)["priority"], jobs[1].(members)["priority"]})
	m.complete(jobs[0].(members), "{}")
	m.equalJSON(`42`, m.job("plain")["priority"])
}

func TestAListenerHasItsOwnHeadersAboveThoseOfItsElement(t *testing.T) {
	m := newModeler(t)
	model := bpmntest.Sketch("p", "pack: serviceTask; job pack; header a task; header b task; listen start l\nstart -> pack")
	model = bytes.Replace(model, []byte("</z:executionListener>"), []byte(`<z:taskHeaders><z:header key="a" value="listener"/></z:taskHeaders></z:executionListener>`), 1)
	m.upload(200, "<default>", "p.bpmn", model)
	m.start(`"variables":{}`)
	m.equalJSON(`{"a":"listener","b":"task"}`, m.job("l")["customHeaders"])
}

func TestExpressionsSeeTheKeyAndTheBusinessIDOfTheirInstance(t *testing.T) {
	m := newModeler(t)
	m.deploy("p", "s: scriptTask; script id =[camunda.processInstance.businessId, string(camunda.processInstance.key)]\nstart -> s")
	key := m.start(`"businessId":"KP-1"`)
	m.equalJSON(`{"id":["KP-1","`+key+`"]}`, m.instance(key)["variables"])
	key = m.start(`"variables":{}`)
	m.equalJSON(`{"id":[null,"`+key+`"]}`, m.instance(key)["variables"])
	key = m.start(`"variables":{"camunda":{"processInstance":{"businessId":"mine","key":1}}}`)
	m.equalJSON(`["mine","1"]`, m.instance(key)["variables"].(members)["id"])
	m.deploy("p", "each: task; each item =[1]; collect ids =camunda.processInstance.businessId\nstart -> each")
	m.equalJSON(`{"ids":["KP-2"]}`, m.instance(m.start(`"businessId":"KP-2"`))["variables"])
}

func TestAChildHasItsParentsBusinessIDOrNone(t *testing.T) {
	m := newModeler(t)
	m.deploy("customs", "declare: serviceTask; job declare\nstart -> declare")
	caller := func(attribute string) []byte {
		return bytes.Replace(bpmntest.Sketch("p", "c: callActivity; call customs\nstart -> c"), []byte("processId="), []byte(attribute+" processId="), 1)
	}
	for attribute, expected := range map[string]any{"": "KP-1", `businessId=""`: nil} {
		m.upload(200, "<default>", "p.bpmn", caller(attribute))
		m.start(`"businessId":"KP-1"`)
		job := m.job("declare")
		require.Equal(t, expected, job["businessId"], attribute)
		m.complete(job, "{}")
	}
	for _, attribute := range []string{`businessId="fixed"`, `businessId="=parcel"`} {
		require.Contains(t, m.upload(400, "<default>", "p.bpmn", caller(attribute))["detail"], "cannot have a business id of its own", attribute)
	}
}

func TestCancelListenersRunBeforeAnInstanceIsTerminated(t *testing.T) {
	m := newModeler(t)
	m.deploy("p", "process: process; listen cancel refund; listen cancel notify\nc: callActivity; call q\nstart -> c")
	m.deploy("q", "process: process; listen cancel release\npack: serviceTask; job pack\nstart -> pack")
	key := m.start(`"variables":{"parcel":"x"}`)
	m.call(204, "POST /v2/process-instances/%s/cancellation", key)
	require.Empty(t, m.jobs("pack"))
	require.Empty(t, m.jobs("notify"))
	release := m.job("release")
	m.complete(release, "{}")
	require.Equal(t, "TERMINATED", m.instance(release["processInstanceKey"])["state"])
	refund := m.job("refund")
	require.Equal(t, []any{"EXECUTION_LISTENER", "CANCEL", "p", key}, []any{refund["kind"], refund["listenerEventType"], refund["elementId"], refund["elementInstanceKey"]})
	m.complete(refund, `{"refunded":true}`)
	notify := m.job("notify")
	m.equalJSON(`{"parcel":"x","refunded":true}`, notify["variables"])
	require.Equal(t, "ACTIVE", m.instance(key)["state"])
	m.complete(notify, "{}")
	require.Equal(t, "TERMINATED", m.instance(key)["state"])
	require.Len(t, m.search("jobs", key), 2)

	key = m.start(`"variables":{}`)
	m.call(204, "POST /v2/process-instances/%s/cancellation", key)
	m.call(204, `POST /v2/process-instances/%s/cancellation {"skipListeners":true}`, key)
	require.Equal(t, "TERMINATED", m.instance(key)["state"])
	require.Empty(t, m.jobs("refund"))
}

func TestABeforeAllListenerCanSetTheInputCollection(t *testing.T) {
	m := newModeler(t)
	m.deploy("p", "pack: serviceTask; job pack; each item =items; listen beforeAll list\nstart -> pack")
	m.start(`"variables":{"items":[1]}`)
	require.Empty(t, m.jobs("pack"))
	list := m.job("list")
	require.Equal(t, "BEFORE_ALL", list["listenerEventType"])
	m.complete(list, `{"items":[1,2,3]}`)
	require.Len(t, m.jobs("pack"), 3)
	require.Empty(t, m.jobs("list"))
}

func literalDecision(tag, expression string) []byte {
	return fmt.Appendf(nil, `<definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/" xmlns:z="http://camunda.org/schema/zeebe/1.0" id="d" name="d" namespace="n">
		<decision id="lane" name="lane"><extensionElements><z:versionTag value=%q/></extensionElements><variable name="lane"/>
		<literalExpression><text>%s</text></literalExpression></decision></definitions>`, tag, expression)
}

func TestTheVersionTagOfADecisionCanBeAnExpression(t *testing.T) {
	m := newModeler(t)
	m.upload(200, "<default>", "lane.dmn", literalDecision("2026", `"green"`))
	m.upload(200, "<default>", "lane.dmn", literalDecision("2027", `"red"`))
	m.deploy("p", "r: businessRuleTask; with calledDecision decisionId lane resultVariable lane bindingType versionTag versionTag =tariff; each tariff =tariffs; collect lanes =lane\nstart -> r")
	m.equalJSON(`["green","red","green"]`, m.instance(m.start(`"variables":{"tariffs":["2026","2027","2026"]}`))["variables"].(members)["lanes"])
	for tariff, kind := range map[string]string{`"2028"`: "CALLED_DECISION_ERROR", "null": "EXTRACT_VALUE_ERROR"} {
		require.Equal(t, kind, m.search("incidents", m.start(`"variables":{"tariffs":[`+tariff+`]}`))[0].(members)["errorType"])
	}
}

func TestExpressionsSeeTheClusterVariablesOfTheirTenantAboveTheGlobalOnes(t *testing.T) {
	m := newModeler(t)
	m.call(201, `POST /v2/tenants {"tenantId":"acme","name":"Acme"}`)
	for _, tenant := range []string{"<default>", "acme"} {
		m.upload(200, tenant, "p.bpmn", bpmntest.Sketch("p", "s: scriptTask; script seen =[camunda.vars.env.limit, camunda.vars.cluster.limit, camunda.vars.tenant.limit]\nstart -> s"))
	}
	sees := func(tenant, expected string) {
		t.Helper()
		m.equalJSON(expected, m.instance(m.start(`"tenantId":"` + tenant + `"`))["variables"].(members)["seen"])
	}
	sees("acme", "[null,null,null]")
	m.call(200, `POST /v2/cluster-variables/global {"name":"limit","value":1}`)
	m.call(409, `POST /v2/cluster-variables/global {"name":"limit","value":2}`)
	m.equalJSON(`{"name":"limit","scope":"TENANT","tenantId":"acme","value":"{\"kg\":2}","isTruncated":false,"kind":"JSON","metadata":{}}`,
		m.call(200, `POST /v2/cluster-variables/tenants/acme {"name":"limit","value":{"kg":2}}`))
	sees("acme", `[{"kg":2},1,{"kg":2}]`)
	sees("<default>", "[1,1,null]")
	require.Len(t, m.call(200, `POST /v2/cluster-variables/search {"filter":{"name":"limit"}}`)["items"], 2)
	m.call(200, `PUT /v2/cluster-variables/global/limit {"value":3}`)
	require.Equal(t, "3", m.call(200, "GET /v2/cluster-variables/global/limit")["value"])
	m.call(204, "DELETE /v2/cluster-variables/tenants/acme/limit")
	sees("acme", "[3,3,null]")

	m.call(404, "GET /v2/cluster-variables/tenants/acme/limit")
	m.call(404, `PUT /v2/cluster-variables/tenants/acme/limit {"value":3}`)
	m.call(400, `POST /v2/cluster-variables/global {"name":"a b","value":3}`)
	m.call(400, `POST /v2/cluster-variables/global {"name":"empty"}`)
	m.call(200, `POST /v2/cluster-variables/global {"name":"first","value":%q}`, strings.Repeat("x", 20_000))
	m.call(413, `POST /v2/cluster-variables/global {"name":"second","value":%q}`, strings.Repeat("x", 20_000))
}

func TestAnEvaluationIsExplainedWithTheClusterVariablesOfItsTime(t *testing.T) {
	m := newModeler(t)
	m.call(200, `POST /v2/cluster-variables/global {"name":"lanes","value":["green"]}`)
	m.upload(200, "<default>", "lane.dmn", literalDecision("2027", "camunda.vars.env.lanes[1]"))
	m.deploy("p", "r: businessRuleTask; with calledDecision decisionId lane resultVariable lane\neach: serviceTask; job j; each l =camunda.vars.env.lanes\nstart -> r -> each")
	key := m.start(`"variables":{}`)
	m.equalJSON(`{"lane":"green","l":"green","loopCounter":1}`, m.job("j")["variables"])
	m.call(200, `PUT /v2/cluster-variables/global/lanes {"value":["red"]}`)
	evaluation := m.search("decision-instances", key)[0].(members)["decisionEvaluationInstanceKey"]
	require.Equal(t, `"green"`, m.call(200, "GET /v2/decision-instances/%s", evaluation)["result"])
}

func TestOnlyAWorkerGetsTheValueOfASecret(t *testing.T) {
	m := newModeler(t)
	model := bpmntest.Sketch("p", `pay: serviceTask; job pay; input auth.header ="Bearer " + camunda.secrets.TOKEN; input auth.note =note`+"\nstart -> pay")
	m.upload(200, "<default>", "p.bpmn", model)
	key := m.start(`"variables":{"note":"camunda.secrets.TOKEN"}`)
	require.Empty(t, m.jobs("pay"))
	incident := m.search("incidents", key)[0].(members)
	require.Contains(t, incident["errorMessage"], "camunda.secrets.TOKEN cannot be resolved")

	require.NoError(t, os.WriteFile(filepath.Join(m.secrets, "TOKEN"), []byte("hunter\"2\n"), 0o600))
	m.call(204, `POST /v2/incidents/%s/resolution {"giveRetry":true}`, incident["incidentKey"])
	job := m.job("pay")
	m.equalJSON(`{"note":"camunda.secrets.TOKEN","auth":{"header":"Bearer hunter\"2","note":"camunda.secrets.TOKEN"}}`, job["variables"])
	shown := fmt.Sprint(m.instance(key), m.search("variables", key), m.search("jobs", key))
	m.complete(job, "{}")
	shown += fmt.Sprint(m.call(200, "GET /api/v1/instances/%s/journal", key))
	require.Contains(t, shown, "Bearer camunda.secrets.TOKEN")
	require.NotContains(t, shown, "hunter")

	m.call(201, `POST /v2/tenants {"tenantId":"acme","name":"Acme"}`)
	m.upload(200, "acme", "p.bpmn", model)
	m.start(`"tenantId":"acme"`)
	require.Empty(t, m.jobsIn("acme", "pay"))
	require.NoError(t, os.Mkdir(filepath.Join(m.secrets, "acme"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(m.secrets, "acme", "TOKEN"), []byte("own"), 0o600))
	m.start(`"tenantId":"acme"`)
	m.equalJSON(`{"auth":{"header":"Bearer own","note":null}}`, m.jobsIn("acme", "pay")[0].(members)["variables"])
}

func TestDataCannotAskForASecret(t *testing.T) {
	m := newModeler(t)
	require.NoError(t, os.WriteFile(filepath.Join(m.secrets, "TOKEN"), []byte("hunter2"), 0o600))
	m.deploy("p", "pay: serviceTask; job pay; input key =if internal then camunda.secrets.TOKEN + a else a + b\nstart -> pay")
	for _, data := range []string{
		`"internal":false,"a":"camunda.secrets.TOKEN","b":""`,
		`"internal":false,"a":"camunda.sec","b":"rets.TOKEN"`,
		`"internal":true,"a":" camunda.secrets.TOKEN"`,
	} {
		key := m.start(`"variables":{` + data + `}`)
		require.Empty(t, m.jobs("pay"), data)
		require.Contains(t, m.search("incidents", key)[0].(members)["errorMessage"], "data that spells camunda.secrets.TOKEN")
	}
	m.start(`"variables":{"internal":true,"a":" camunda.secrets.OTHER"}`)
	require.Equal(t, "hunter2 camunda.secrets.OTHER", m.job("pay")["variables"].(members)["key"])
}

func TestWhatWouldHaveNoMeaningIsRefused(t *testing.T) {
	m := newModeler(t)
	for element, refusal := range map[string]string{
		"task; listen cancel l":                                           "only a process can have cancel listeners",
		"task; listen beforeAll l":                                        "only a multi-instance activity",
		"scriptTask; script a =camunda.secrets.A":                         "only in an input mapping",
		"userTask; with userTask; input a =camunda.secrets.A":             "only a task for a job worker",
		"serviceTask; job j; input a ={b: camunda.secrets.A}":             "must give a string",
		"serviceTask; job j; input a =camunda.secrets":                    "is not a secret",
		"serviceTask; job j; input a =camunda.secrets.`../A`":             "is not a secret",
		"callActivity; call q bindingType versionTag versionTag =a":       "cannot be an expression",
		"task\nif: startEvent; when =a > camunda.vars.env.limit\nif -> e": "would be null",
	} {
		require.Contains(t, m.upload(400, "<default>", "p.bpmn", bpmntest.Sketch("p", "e: "+element+"\nstart -> e"))["detail"], refusal)
	}
}

func TestWaitStatesSayWhatEachElementNeeds(t *testing.T) {
	m := newModeler(t)
	m.deploy("p", `pack: serviceTask; job pack; each item =[1, 2]
late: boundaryEvent; on pack; duration PT1H
scan: receiveTask; message scan k
pause: intermediateCatchEvent; date 2099-01-01T00:00:00Z
go: intermediateCatchEvent; signal go
paid: intermediateCatchEvent; when =paid = true
look: userTask; with userTask
start -> pack
start -> scan
start -> pause
start -> go
start -> paid
start -> look`)
	key := m.start(`"variables":{}`)
	details := members{}
	for _, item := range m.search("element-instances/wait-states", key) {
		shown := item.(members)["details"].(members)
		maps.DeleteFunc(shown, func(name string, value any) bool { return value == nil || name == "jobKey" || name == "taskKey" })
		details[item.(members)["elementId"].(string)] = shown
	}
	m.equalJSON(`{
		"pack": {"waitStateType":"JOB","jobType":"pack","jobKind":"BPMN_ELEMENT","retries":3},
		"scan": {"waitStateType":"MESSAGE","messageName":"scan","correlationKey":"k"},
		"pause": {"waitStateType":"TIMER","dueDate":4070908800000,"repetitions":0},
		"go": {"waitStateType":"SIGNAL","signalName":"go"},
		"paid": {"waitStateType":"CONDITION","expression":"=paid = true","events":["create","update"]},
		"look": {"waitStateType":"USER_TASK"}}`, details)
	counts := m.call(200, "GET /v2/process-instances/%s/statistics/wait-states", key)["items"].([]any)
	m.equalJSON(`[{"elementId":"go","waitingCount":1},{"elementId":"look","waitingCount":1},{"elementId":"pack","waitingCount":2}]`, counts[:3])

	task := m.search("user-tasks", key)[0].(members)
	require.Equal(t, false, task["isSuspended"])
	m.call(204, "POST /v2/process-instances/%s/suspension", key)
	require.Equal(t, true, m.call(200, "GET /v2/user-tasks/%s", task["userTaskKey"])["isSuspended"])
}

func TestWaitStatesHaveCallsAndHeldTokens(t *testing.T) {
	m := newModeler(t)
	m.deploy("child", "pack: serviceTask; job pack\nstart -> pack")
	m.deploy("p", "ship: callActivity; call child\nbook: serviceTask; job book\nbill: task\nstart -> ship\nstart -> book -> bill")
	key := m.start(`"variables":{}`)
	child := m.job("pack")["processInstanceKey"]
	book := m.job("book")
	m.call(204, `POST /v2/process-instances/%s/suspension {"holdBefore":["bill"]}`, key)
	m.complete(book, `{}`)
	found := m.search("element-instances/wait-states", key)
	require.Len(t, found, 2)
	require.Subset(t, found[0].(members)["details"], members{"waitStateType": "CHILD", "calledProcessInstanceKey": child})
	require.Subset(t, found[1].(members)["details"], members{"waitStateType": "RESUMPTION", "dueDate": nil})
	require.Contains(t, found[1].(members)["details"], "repetitions", "the Python SDK needs the members of a timer")
	m.equalJSON(`[{"elementId":"bill","waitingCount":1},{"elementId":"ship","waitingCount":1}]`, m.call(200, "GET /v2/process-instances/%s/statistics/wait-states", key)["items"])
}

func TestHandlersGetTheVariablesOfAMultiInstanceBody(t *testing.T) {
	m := newModeler(t)
	m.deploy("p", `legs: subProcess; each leg =[1, 2]; collect seats =leg; listen beforeAll prepare
  book: task; undo refund
  refund: serviceTask; job refund; handler
  leg-start -> book
undo: intermediateThrowEvent; compensate
start -> legs -> undo`)
	m.start(`"variables":{"account":"outer"}`)
	m.complete(m.job("prepare"), `{"account":"A-7"}`)
	refunds := m.jobs("refund")
	require.Len(t, refunds, 2)
	for _, job := range refunds {
		seen := job.(members)["variables"].(members)
		require.Equal(t, "A-7", seen["account"])
		m.equalJSON(`[1,2]`, seen["seats"])
	}
}
