package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/sandbox"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An engine is the real one, in memory, which records the history that a test replays.
type engine struct {
	t        testing.TB
	box      *sandbox.Sandbox
	handler  http.Handler
	requests int
}

func newEngine(t testing.TB, files ...*api.Resource) *engine {
	box, err := sandbox.Start(t.Context(), sandbox.Config{Logger: slog.New(slog.DiscardHandler), Pinned: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), AcceptRepeats: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, box.Close()) })
	e := &engine{t: t, box: box, handler: rest.New(gateway.Checked(box))}
	if len(files) > 0 {
		resp := e.deploy(files...)
		require.Equal(t, api.Code_OK, resp.Code, resp.Detail)
	}
	return e
}

func model(id, sketch string) *api.Resource {
	return &api.Resource{Name: id + ".bpmn", Content: bpmntest.Sketch(id, sketch)}
}

func decision(sketch string) *api.Resource {
	return &api.Resource{Name: "rules.dmn", Content: dmntest.Sketch("rules", sketch)}
}

func (e *engine) deploy(files ...*api.Resource) *api.Response {
	e.requests++
	answer := make(chan *api.Response, 1)
	req := &api.Request{RequestId: fmt.Sprint("r", e.requests), Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: files}}}
	gateway.Checked(e.box).Submit(e.t.Context(), req, func(resp *api.Response) { answer <- resp })
	return <-answer
}

func (e *engine) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	req := httptest.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	req.Header.Set("Content-Type", "application/json")
	w := httptest.NewRecorder()
	e.handler.ServeHTTP(w, req)
	if w.Code >= 300 {
		return nil, &rest.Problem{Status: w.Code, Detail: w.Body.String()}
	}
	return w.Body.Bytes(), nil
}

// try sends a request that may be refused.
func (e *engine) try(method, path, body string) ([]byte, error) {
	return e.call(e.t.Context(), method, path, []byte(body))
}

func (e *engine) must(method, path, body string) []byte {
	e.t.Helper()
	answer, err := e.try(method, path, body)
	// Admission goes by the machine's real speed, so a busy one refuses starts for now.
	for tries := 0; tries < 600 && err != nil && strings.Contains(err.Error(), "RESOURCE_EXHAUSTED"); tries++ {
		time.Sleep(100 * time.Millisecond)
		answer, err = e.try(method, path, body)
	}
	require.NoError(e.t, err)
	return answer
}

func (e *engine) start(process, businessID, variables string) rest.Key {
	var started summary
	body := fmt.Sprintf(`{"processDefinitionId": %q, "businessId": %q, "variables": %s}`, process, businessID, variables)
	require.NoError(e.t, json.Unmarshal(e.must("POST", "/v2/process-instances", body), &started))
	return started.ProcessInstanceKey
}

// waits returns those of an instance and of all below it.
func (e *engine) waits(key rest.Key) (all []rest.Wait) {
	var inst rest.Instance
	require.NoError(e.t, json.Unmarshal(e.must("GET", fmt.Sprint("/api/v1/instances/", key), ""), &inst))
	for _, w := range inst.Waits {
		all = append(all, w)
		if w.Kind == "CHILD" && w.Key != 0 {
			all = append(all, e.waits(w.Key)...)
		}
	}
	return all
}

// end gives a wait its result, message, signal or resolution.
func (e *engine) end(w rest.Wait, variables string) (err error) {
	switch w.Kind {
	case "JOB":
		_, err = e.try("POST", fmt.Sprintf("/v2/jobs/%d/completion", w.Key), `{"variables": `+variables+`}`)
	case "USER_TASK":
		_, err = e.try("POST", fmt.Sprintf("/v2/user-tasks/%d/completion", w.Key), `{"variables": `+variables+`}`)
	case "MESSAGE":
		_, err = e.try("POST", "/v2/messages/publication", fmt.Sprintf(`{"name": %q, "correlationKey": %q, "variables": %s}`, w.Name, w.CorrelationKey, variables))
	case "SIGNAL":
		_, err = e.try("POST", "/v2/signals/broadcast", fmt.Sprintf(`{"signalName": %q, "variables": %s}`, w.Name, variables))
	case "INCIDENT":
		_, _ = e.try("PATCH", fmt.Sprint("/v2/jobs/", w.Key), `{"changeset": {"retries": 1}}`)
		_, err = e.try("POST", fmt.Sprintf("/v2/incidents/%d/resolution", w.Key), `{}`)
	}
	return err
}

// endAt ends the wait at an element, and reports whether there was one.
func (e *engine) endAt(key rest.Key, element, variables string) bool {
	for _, w := range e.waits(key) {
		if w.ElementID == element {
			require.NoError(e.t, e.end(w, variables))
			return true
		}
	}
	return false
}

// jump moves the clock at once, so the timers on the way fire late, as they do after an outage.
func (e *engine) jump(d time.Duration) {
	require.NoError(e.t, e.box.Pin(e.t.Context(), e.box.Now().Add(d)))
	_, err := e.box.Settle(e.t.Context())
	require.NoError(e.t, err)
}

// source fails the test at any request that is not a read.
func (e *engine) source() *Cluster {
	return &Cluster{Filter: map[string]any{}, Call: func(ctx context.Context, method, path string, body []byte) ([]byte, error) {
		if method != http.MethodGet && !strings.HasSuffix(path, "/search") {
			e.t.Errorf("replay sent %s %s", method, path)
		}
		return e.call(ctx, method, path, body)
	}}
}

func (e *engine) config(files ...*api.Resource) Config {
	candidate, err := ParseCandidate(files)
	require.NoError(e.t, err)
	return Config{Candidate: candidate, Sample: 1, Parallel: 4, Now: e.box.Now()}
}

func (e *engine) replay(c Config) *Report {
	e.jump(0)
	report, err := Run(e.t.Context(), e.source(), c)
	require.NoError(e.t, err)
	return report
}

func outline(r *Report) string {
	text := fmt.Sprint(r.Same, " same")
	for _, g := range r.Groups {
		text += fmt.Sprintf("; %d %s at %s/%s: %s", g.Count, g.Verdict, g.Process, g.Element, g.Reason)
	}
	return text
}
