package rest

import (
	"context"
	"encoding/base64"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func bytesAllocatedBy(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func listOf(member string, n int) string { return strings.Repeat(member+",", n-1) + member }

func TestLongListsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	const members = 400_000
	const search = "/v2/process-instances/search"
	place, _ := (&api.Place{Gaps: []*api.Gap{{}}}).MarshalVT()
	cursor := base64.StdEncoding.EncodeToString([]byte(strings.Repeat(string(place), members)))
	h := New(new(gatewaytest.Script))
	for name, c := range map[string]struct{ path, body string }{
		"tags":                  {search, `{"filter":{"tags":[` + listOf(`""`, members) + `]}}`},
		"operands":              {search, `{"filter":{"processInstanceKey":{"$in":[` + listOf("1", members) + `]}}}`},
		"alternatives":          {search, `{"filter":{"$or":[` + listOf(`{}`, members) + `]}}`},
		"a filter of variables": {search, `{"filter":{"variables":[` + listOf(`{}`, members) + `]}}`},
		"after an escape":       {search, `{"a":"\\","b":"variables","filter":{"tags":[` + listOf(`""`, members) + `]}}`},
		"named as variables":    {search, `{"filter":{"processInstanceKey":{"variables":{"$in":[` + listOf(` 1`, members) + `]}}}}`},
		"a position":            {search, `{"minPosition":"` + listOf("0-0:0", members) + `"}`},
		"a cursor":              {search, `{"page":{"after":"` + cursor + `"}}`},
		"a preview":             {"/api/v1/batch-operations/preview", `{"filter":{"tags":[` + listOf(`""`, members) + `]}}`},
		"a batch operation":     {"/v2/process-instances/cancellation", `{"filter":{"variables":{"a":[` + listOf(`{}`, members) + `]}}}`},
		"instructions":          {"/v2/process-instances/5/modification", `{"activateInstructions":[` + listOf(`{}`, members) + `]}`},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRequest("POST", c.path, c.body)
			allocated := bytesAllocatedBy(func() { require.Contains(t, []int{400, 413}, answer(h, r).Code) })
			require.Less(t, allocated, 15*len(c.body))
		})
	}
}

func TestVariablesMayHaveAnyNumberOfValues(t *testing.T) {
	body := `{"signalName":"s","variables": {"a":{"b":"}"},"c":[` + listOf("0", 400_000) + `]}}`
	require.Equal(t, http.StatusOK, answer(New(new(gatewaytest.Script)), newRequest("POST", "/v2/signals/broadcast", body)).Code)
}

func withBudget(t *testing.T, r *http.Request, bytes int) *http.Request {
	account := memory.NewPool(bytes, 1).Open(func() { t.Error("the request was evicted") })
	return r.WithContext(memory.WithAccount(r.Context(), account))
}

func TestListsAreAdmittedForWhatTheyWillTake(t *testing.T) {
	r := newRequest("POST", "/v2/process-instances/search", `{"filter":{"tags":[`+listOf(`""`, 50_000)+`]}}`)
	require.Equal(t, http.StatusServiceUnavailable, answer(New(new(gatewaytest.Script)), withBudget(t, r, 4<<20)).Code)
}

func TestStatisticsHoldOnePageOfAJournalAtATime(t *testing.T) {
	const pages = 20
	engine := gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		if req.GetGetInstance() != nil {
			done(&api.Response{Result: &api.Response_Instance{Instance: &api.Instance{Summary: &api.View{JournalVersion: pages}}}})
			return
		}
		event := &api.Event{Type: "ELEMENT_COMPLETED", ElementId: "task", Variables: make([]byte, 1<<20)}
		done(&api.Response{Result: &api.Response_Journal{Journal: &api.Journal{Events: []*api.Event{event}}}})
	})
	w := answer(New(engine), withBudget(t, newRequest("GET", "/v2/process-instances/5/statistics/element-instances", ""), 8<<20))
	require.Contains(t, w.Body.String(), `"completed":20`)
}
