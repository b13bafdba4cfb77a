package connect_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/connector"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
)

func TestABusyServiceIsCalledAgainWhenItSaysWithoutUsingARetry(t *testing.T) {
	var calls atomic.Int32
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) <= 2 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	t.Cleanup(busy.Close)
	r := newRig(t, busy.Listener.Addr().String())
	r.deploy(ct.Process("p", ct.Start("", nil), ct.Task(connector.HTTP, ct.Fields{"method": "POST", "url": busy.URL}, nil)))
	key := r.start("p", nil)
	_, incident := r.outcome(key)
	require.Empty(t, incident)

	var given int32
	var pauses []int64
	for _, e := range must(r.client.Journal(t.Context(), key, 1, 0)).Events {
		switch e.Type {
		case "JOB_CREATED":
			given = e.Retries
		case "JOB_FAILED":
			require.Equal(t, given, e.Retries)
		case "JOB_BACKOFF_STARTED":
			pauses = append(pauses, int64(e.DueAt.Sub(e.Time).Seconds()))
		}
	}
	require.Equal(t, []int64{1, 1}, pauses)
}
