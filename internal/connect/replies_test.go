package connect_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
)

func TestAReplyIsStoredAsItWasSentOrFailsTheJob(t *testing.T) {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.URL.Query().Get("type"))
		fmt.Fprint(w, r.URL.Query().Get("body"))
	}))
	defer s.Close()
	r := newRig(t, s.Listener.Addr().String())
	long := strings.Repeat("123456789", 4)
	for _, c := range []struct{ contentType, body, stored string }{
		{"text/plain", "12E45678", `"12E45678"`},
		{"text/plain", long, `"` + long + `"`},
		{"text/plain", "4711", "4711"},
		{"text/plain", `{"a":1e2}`, `{"a":100}`},
		{"application/json", "1e2", "100"},
		{"application/json", `{"a":NaN}`, ""},
		{"application/problem+json; charset=utf-8", `{"a":1,}`, ""},
	} {
		query := fmt.Sprintf("={type: %s, body: %s}", strconv.Quote(c.contentType), strconv.Quote(c.body))
		result, incident := r.call(ct.Fields{"url": s.URL, "queryParameters": query}, ct.Fields{"resultExpression": "={got: body}"}, nil)
		if c.stored == "" {
			require.Contains(t, incident, "is said to be JSON", c.body)
		} else {
			require.JSONEq(t, `{"got":`+c.stored+`}`, result, c.body)
		}
	}
}

func TestABodyThatIsBlankOrIsNotReadFailsNoJob(t *testing.T) {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, map[string]string{"/blank": "\r\n", "/ok": "OK"}[r.URL.Path])
	}))
	defer s.Close()
	r := newRig(t, s.Listener.Addr().String())
	for _, c := range []struct{ path, field, value, stored string }{
		{"/blank", "resultExpression", "={got: response.body}", "null"},
		{"/ok", "resultExpression", "={got: response.status}", "200"},
		{"/ok", "resultExpression", "={got: status}", "200"},
		{"/ok", "resultExpression", "={got: [response.status, response.body.id]}", ""},
		{"/ok", "resultExpression", "={got: response}", ""},
		{"/ok", "resultVariable", "got", ""},
	} {
		result, incident := r.call(ct.Fields{"url": s.URL + c.path}, ct.Fields{c.field: c.value}, nil)
		if c.stored == "" {
			require.Contains(t, incident, "is said to be JSON", c.value)
		} else {
			require.Empty(t, incident, c.value)
			require.JSONEq(t, `{"got":`+c.stored+`}`, result, c.value)
		}
	}
}

func TestATokenFromAVariableIsMaskedOnlyInMessages(t *testing.T) {
	s := newService(t)
	r := newRig(t, s.host())
	inputs := ct.Fields{"authentication.type": "bearer", "authentication.token": "=session", "url": s.URL + "/echo"}
	session := map[string]any{"session": "plain-token"}
	result, _ := r.call(inputs, ct.Fields{"resultExpression": "={echo: body.auth}"}, session)
	require.Contains(t, result, `"echo":"Bearer plain-token"`)

	_, incident := r.call(inputs, ct.Fields{"errorExpression": "=jobError(body.auth)"}, session)
	require.Contains(t, incident, "Bearer ***")
}

func TestABusyTokenEndpointUsesNoRetry(t *testing.T) {
	var asked atomic.Int32
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/token" && asked.Add(1) <= 3 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"access_token":"s3cr3t-token"}`)
	}))
	defer s.Close()
	_, incident := newRig(t, s.Listener.Addr().String()).call(ct.Fields{
		"url": s.URL, "authentication.type": "oauth-client-credentials-flow", "authentication.oauthTokenEndpoint": s.URL + "/token",
		"authentication.clientId": "me", "authentication.clientSecret": "{{secrets.KEY}}",
	}, nil, nil)
	require.Empty(t, incident)
	require.EqualValues(t, 4, asked.Load())
}
