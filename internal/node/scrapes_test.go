package node

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/survey"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
)

func TestScrapesThatArriveTogetherAreMadeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var made atomic.Int64
		slow := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "made"}, func() float64 {
			time.Sleep(time.Millisecond)
			return float64(made.Add(1))
		})
		handler := newMetrics(slow, new(survey.Failures)).handler()
		var flood sync.WaitGroup
		for range 100 {
			flood.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/metrics", nil)) })
		}
		flood.Wait()
		require.EqualValues(t, 1, made.Load())

		r := httptest.NewRequest("GET", "/metrics", nil)
		r.Header.Set("Accept-Encoding", "gzip")
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, r)
		unpacked, err := gzip.NewReader(w.Body)
		require.NoError(t, err)
		text, err := io.ReadAll(unpacked)
		require.NoError(t, err)
		require.Contains(t, string(text), "\nmade 2\n")
	})
}

// A shard forgets a worker that has taken its last job. If the node did too, the jobs of other shards would page as unserved.
func TestAPollIsReportedAlthoughNoShardHasJobsForIt(t *testing.T) {
	l := startSmall(t)
	require.Eventually(t, func() bool { return get(t, l, "localhost", "/readyz").StatusCode == http.StatusOK }, waitLimit, 10*time.Millisecond)
	poll, err := zeebepb.NewGatewayClient(dial(t, l)).ActivateJobs(t.Context(), &zeebepb.Poll{Type: "book", Timeout: 1, MaxJobs: 1, RequestTimeout: -1})
	require.NoError(t, err)
	_, err = poll.Recv()
	require.ErrorIs(t, err, io.EOF)
	require.NotEmpty(t, metric(t, l, `jobs_idle_seconds{job_type="book"}`))
}

func TestAPollIsReportedAmongMoreTypesThanTheMetricsName(t *testing.T) {
	l := startSmall(t)
	require.Eventually(t, func() bool { return get(t, l, "localhost", "/readyz").StatusCode == http.StatusOK }, waitLimit, 10*time.Millisecond)
	client := zeebepb.NewGatewayClient(dial(t, l))
	var polls []zeebepb.Gateway_ActivateJobsClient
	for n := range maxLabelledQueues + 1 {
		poll, err := client.ActivateJobs(t.Context(), &zeebepb.Poll{Type: fmt.Sprintf("book-%02d", n), Timeout: 1, MaxJobs: 1, RequestTimeout: -1})
		require.NoError(t, err)
		polls = append(polls, poll)
	}
	for _, poll := range polls {
		_, err := poll.Recv()
		require.ErrorIs(t, err, io.EOF)
	}
	require.NotEmpty(t, metric(t, l, fmt.Sprintf(`jobs_idle_seconds{job_type="book-%02d"}`, maxLabelledQueues)))
}

func TestAScrapeThatNamesATenantHasOnlyItsSeries(t *testing.T) {
	live := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "live"}, []string{"process", tenantLabel})
	live.WithLabelValues("p", "acme").Set(1)
	live.WithLabelValues("p", "globex").Set(1)
	r := httptest.NewRequest("GET", "/metrics", nil)
	r.Header.Set("Millrace-Tenant", "acme")
	w := httptest.NewRecorder()
	newMetrics(live, new(survey.Failures)).handler().ServeHTTP(w, r)
	require.Contains(t, w.Body.String(), "acme")
	require.NotContains(t, w.Body.String(), "globex")
}
