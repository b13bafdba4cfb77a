package rest

import (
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
