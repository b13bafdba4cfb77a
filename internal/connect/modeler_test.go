package connect_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/connector"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
)

// The tests in this file have the fields and the shapes of models that Modeler has saved, and of Camunda's documents.

// callClean is call for a model that must draw no warning. Its inputs are in the order of their names.
func (r *rig) callClean(inputs, headers ct.Fields, variables any) (result, incident string) {
	r.t.Helper()
	require.Empty(r.t, bpmn.Warnings("m.bpmn", ct.Process("p", ct.Start("", nil), ct.Task(connector.HTTP, ct.With(ct.Fields{"method": "POST"}, inputs), headers))))
	return r.call(inputs, headers, variables)
}

func TestTheDefaultsOfOldAndNewRESTTemplatesRun(t *testing.T) {
	s := newService(t)
	r := newRig(t, s.host())
	headers := ct.Fields{"resultVariable": "", "resultExpression": `= {"booking": response.body.booking}`, "errorExpression": "", "retryBackoff": "PT0S"}
	for _, inputs := range []ct.Fields{
		{"method": "get", "body": "", "headers": ""},
		{"method": "GET", "connectionTimeoutInSeconds": "20", "readTimeoutInSeconds": "20", "writeTimeoutInSeconds": "0"},
		{"method": "GET", "connectionTimeoutInSeconds": "=20", "storeResponse": "=false", "ignoreNullValues": "=false", "followRedirects": "=false", "queryParameters": "={}"},
	} {
		result, incident := r.callClean(ct.With(inputs, ct.Fields{"authentication.type": "noAuth", "url": s.URL}), headers, nil)
		require.Empty(t, incident)
		require.JSONEq(t, `{"booking":"B-1"}`, result)
		require.Equal(t, "GET", s.requests()[0].Method)
	}
	r.callClean(ct.Fields{"url": s.URL, "headers": `={"content-type": "text/xml"}`, "body": `="<a>" + id + "</a>"`}, nil, map[string]string{"id": "7"})
	sent := s.requests()[0]
	require.Equal(t, "text/xml <a>7</a>", sent.Header.Get("Content-Type")+" "+sent.body)
}

func TestAnInputMayBeBuiltFromEarlierOnes(t *testing.T) {
	s := newService(t)
	r := newRig(t, s.host())
	const id = "a/{{secrets.KEY}}"
	_, incident := r.callClean(ct.Fields{
		"accessToken": "{{ secrets.KEY }}", "base": s.URL + "/v4", "folder": "parcels/open", "id": "=id", "path": `="/" + folder + "/" + id`, "url": "=base + path",
		"headers": `={Token: accessToken, Note: id, accessToken: note, Hidden: accessToken}`,
	}, nil, map[string]string{"id": id, "note": "{{ secrets.KEY }}"})
	require.Empty(t, incident)
	sent := s.requests()[0]
	require.Equal(t, "/v4/parcels/open/a%2F%7B%7Bsecrets.KEY%7D%7D", sent.RequestURI)
	require.Equal(t, []string{secret, id, "{{ secrets.KEY }}"}, []string{sent.Header.Get("Token"), sent.Header.Get("Note"), sent.Header.Get("Hidden")})

	r.call(ct.Fields{"url": s.URL, "headers": "={Token: later}", "later": "{{secrets.KEY}}"}, nil, map[string]string{"later": "{{secrets.KEY}}"})
	require.Equal(t, "{{secrets.KEY}}", s.requests()[0].Header.Get("Token"))
}

func TestWhatAURLCannotHoldIsEscapedAndVariablesStayText(t *testing.T) {
	s := newService(t)
	r := newRig(t, s.host())
	for source, want := range map[string]string{
		`="` + s.URL + `/päckchen/" + id`:        "/p%C3%A4ckchen/..%2Fadmin",
		`=base + "/" + id`:                       "/a%7Cb/..%2Fadmin",
		s.URL + `/find?q={"to": "Köln"}&a[]=%20`: "/find?q=%7B%22to%22:%20%22K%C3%B6ln%22%7D&a[]=%20",
	} {
		_, incident := r.callClean(ct.Fields{"url": source}, nil, map[string]string{"id": "../admin", "base": s.URL + "/a|b"})
		require.Empty(t, incident)
		require.Equal(t, want, s.requests()[0].RequestURI)
	}
}

func TestTheErrorExpressionsOfCamundasDocumentsWork(t *testing.T) {
	s := newService(t)
	r := newRig(t, s.host())
	for _, c := range []struct{ path, expression, result, incident string }{
		{"/full", `if error.code = "409" then ignoreError({"known": true}) else null`, `{"known":true}`, ""},
		{"/full", `ignoreError(error.variables.response.body)`, `{"why":"no room for Bearer ***"}`, ""},
		{"/full", `ignoreError()`, `{}`, ""},
		{"/full", `if is defined(error) then bpmnError(error.code, error.message, {code: error.code}) else null`, `{"code":"409"}`, ""},
		{"/", `if is defined(error) then bpmnError(error.code, error.message) else null`, `{"b":"B-1"}`, ""},
		{"/", `if matches(error.code, "400") and error.variables.response.body.a = 1 then bpmnError("A", "") else {}`, `{"b":"B-1"}`, ""},
		{"/", `jobError(b + response.b + response.body.booking, {}, 0, @"PT30S")`, "", "B-1B-1B-1"},
		{"/", `jobError(errorMessage: "no", retryBackoff: @"PT1S")`, "", "no"},
		{"/", `{errorType: "jobError", errorMessage: "no", retryBackoff: "soon"}`, "", `the error expression: the back-off of a jobError must be a duration, as in duration("PT30S")`},
	} {
		result, incident := r.callClean(ct.With(bearer, ct.Fields{"url": s.URL + c.path}), ct.Fields{"resultExpression": "={b: body.booking}", "errorExpression": "=" + c.expression}, nil)
		require.Equal(t, c.incident, incident, c.expression)
		require.Equal(t, c.result, result, c.expression)
	}
}

func TestAWebhookWithItsTemplatesDefaultsRunsOnEachKindOfElement(t *testing.T) {
	r := newRig(t)
	defaults := ct.Fields{
		"inbound.method": "any", "inbound.shouldValidateHmac": "disabled", "inbound.auth.type": "NONE", "synchronousResponse": "false", "consumeUnmatchedEvents": "true",
		"deduplicationModeManualFlag": "false", "deduplicationMode": "AUTO", "messageTtl": "PT0S", "resultVariable": "", "activationCondition": "",
	}
	model := ct.Process("p",
		ct.Start("new", hook("new", defaults, ct.Fields{"correlationRequired": "notRequired", "correlationKeyExpression": ""})),
		ct.Catch("paid", hook("paid", defaults)),
		ct.Receive("cleared", hook("cleared", defaults, ct.Fields{"correlationKeyExpression": "=request.headers.`x-parcel`", "resultExpression": "={xml: request.body}"})),
		ct.Hold("scan", hook("scan", defaults, ct.Fields{"correlationKeyExpression": "=request.params.parcel", "resultExpression": "={at: request.params.at}"})))
	require.Empty(t, bpmn.Warnings("m.bpmn", model))
	r.deploy(model)
	for range 2 {
		r.expect(200, "new", `{"parcel":"a"}`, "Idempotency-Key", "k")
	}
	r.expect(200, "paid", "parcel=a&by=M%C3%BCller", "Content-Type", "application/x-www-form-urlencoded; charset=UTF-8")
	r.expect(200, "cleared", "<ok/>", "Content-Type", "application/xml", "X-Parcel", "a")
	resp := must(http.Get(r.webhooks + "scan?parcel=a&at=Oslo"))
	require.NoError(t, resp.Body.Close())
	instances := r.instances("p")
	require.Len(t, instances, 1)
	require.JSONEq(t, `{"parcel":"a","by":"Müller","xml":"<ok/>","at":"Oslo"}`, string(instances[0].Variables))
}
