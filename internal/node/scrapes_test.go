package node

import (
	"compress/gzip"
	"io"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/engine"
)

func TestScrapesThatArriveTogetherAreMadeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var made atomic.Int64
		slow := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "made"}, func() float64 {
			time.Sleep(time.Millisecond)
			return float64(made.Add(1))
		})
		handler := newMetrics(slow, new(engine.Failures)).handler()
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
