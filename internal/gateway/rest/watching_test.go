package rest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func watch(h http.Handler, lastEventID string) *httptest.ResponseRecorder {
	r := newRequest("GET", "/api/v1/instances/7/journal?from=1", "")
	r.Header.Set("Accept", eventsType)
	r.Header.Set("Last-Event-ID", lastEventID)
	return answer(h, r)
}

func TestAStreamOfEventsResumesAfterAFaultAndEnds(t *testing.T) {
	event := func(version int) string {
		return fmt.Sprintf("id: %d\ndata: "+`{"version":%[1]d,"type":"VARIABLES_SET","time":"1970-01-01T00:00:00.000Z","variables":{"a":"b\n"}}`+"\n\n", version)
	}
	h := New(gatewaytest.GrowingJournal())
	w := watch(h, "")
	require.Equal(t, []any{200, eventsType, true}, []any{w.Code, w.Header().Get("Content-Type"), w.Flushed})
	require.Equal(t, "no", w.Header().Get("X-Accel-Buffering"))
	const down = `{"type":"about:blank","title":"UNAVAILABLE","status":503,"detail":"the shard is down"}`
	require.Equal(t, event(1)+":\n\n"+event(2)+"event: problem\ndata: "+down+"\n\n", w.Body.String())
	require.Equal(t, event(3)+"event: end\ndata: {}\n\n", watch(h, "2").Body.String())
	require.Equal(t, http.StatusNoContent, watch(h, "3").Code)
	require.Equal(t, http.StatusBadRequest, watch(h, "x").Code)
}

func TestOnlyALastingRefusalKeepsABrowserFromConnectingAgain(t *testing.T) {
	for code, status := range map[api.Code]int{api.Code_NOT_FOUND: 404, api.Code_INVALID_STATE: 409, api.Code_UNAVAILABLE: 200} {
		require.Equal(t, status, watch(New(&gatewaytest.Script{Failures: []api.Code{code}}), "").Code)
	}
}

func TestAStreamByBusinessIDKeepsItsInstanceAndItsHistory(t *testing.T) {
	var reads []*api.GetJournal
	searches := 0
	h := New(gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		op := req.GetGetJournal()
		if op == nil {
			searches++
			done(&api.Response{Result: &api.Response_Found{Found: &api.Found{Items: []*api.Item{{Instance: &api.View{InstanceKey: 7}}}}}})
			return
		}
		reads = append(reads, op)
		done(&api.Response{Result: &api.Response_Journal{Journal: &api.Journal{Events: []*api.Event{{Version: op.From}}, JournalVersion: 2, Ended: true, History: 5}}})
	}))
	stream := func(lastEventID string) *httptest.ResponseRecorder {
		r := newRequest("GET", "/api/v1/journal?businessId=S-1", "")
		r.Header.Set("Accept", eventsType)
		r.Header.Set("Last-Event-ID", lastEventID)
		return answer(h, r)
	}
	require.Regexp(t, `(?s)^id: 1-5-7\n.*id: 2-5-7\n.*event: end`, stream("").Body.String())
	require.Contains(t, stream("1-4-6").Body.String(), "id: 2-5-6\n")
	require.Contains(t, watch(h, "1-3").Body.String(), "id: 2-5\n")
	require.Equal(t, http.StatusBadRequest, stream("1").Code)
	require.Equal(t, 1, searches)
	require.Equal(t, []uint64{0, 5, 4, 3}, list(reads, (*api.GetJournal).GetHistory))
}
