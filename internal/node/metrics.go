package node

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/millrace-io/millrace/internal/cluster/survey"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// metrics counts requests as they pass, and has a collector read the rest when scraped.
//
// Only the names of a few job types come from a client or a model. So a node has about as many
// series with a million processes as with one.
type metrics struct {
	registry *prometheus.Registry

	// seconds has each operation's histogram, since finding one by its labels would
	// cost more than recording in it.
	seconds    map[string]prometheus.Observer
	failures   *prometheus.CounterVec
	refusals   *prometheus.CounterVec
	rejections prometheus.Counter
	// surveyed counts the failures that the engine reports in /api/v1/cluster.
	surveyed *survey.Failures
}

// alarming are the codes that alerts watch. Their series must exist before the first
// failure, or Prometheus would not see that as an increase.
var alarming = []api.Code{api.Code_UNKNOWN, api.Code_UNAVAILABLE, api.Code_RESOURCE_EXHAUSTED}

func newMetrics(rest prometheus.Collector, surveyed *survey.Failures) *metrics {
	seconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "millrace_request_seconds", Help: "Time to answer the requests of this node's clients.",
		Buckets: []float64{.002, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5},
	}, []string{"operation"})
	m := &metrics{
		registry: prometheus.NewRegistry(),
		surveyed: surveyed,
		seconds:  map[string]prometheus.Observer{},
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "millrace_request_failures_total", Help: "Requests that were refused, or whose outcome is unknown, except those that cannot be decoded or lack the role for their route.",
		}, []string{"operation", "code"}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "millrace_request_refusals_total", Help: "Requests that got RESOURCE_EXHAUSTED, by what there was no room for.",
		}, []string{"operation", "reason"}),
		rejections: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "millrace_rejected_tokens_total", Help: "Calls with a token that was unknown, expired or could not be checked.",
		}),
	}
	for operation := range api.Operations() {
		m.seconds[operation] = seconds.WithLabelValues(operation)
		for _, code := range alarming {
			m.failures.WithLabelValues(operation, code.String())
		}
	}
	for reason := range api.Reason_name {
		if reason := api.Reason(reason); reason != api.Reason_NO_REASON {
			m.refusals.WithLabelValues("start", reason.String())
		}
	}
	m.registry.MustRegister(seconds, m.failures, m.refusals, m.rejections, rest,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) handler() http.Handler { return &scraper{metrics: m.registry} }

func (m *metrics) measure(backend api.Backend) api.Backend { return &measured{m, backend} }

type measured struct {
	*metrics
	backend api.Backend
}

// loadedAt lets a time be taken with one reading of the clock, where time.Now makes two.
var loadedAt = time.Now()

func (m *measured) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	operation := req.Operation()
	seconds := m.seconds[operation]
	began := time.Since(loadedAt)
	m.backend.Submit(ctx, req, func(response *api.Response) {
		seconds.Observe((time.Since(loadedAt) - began).Seconds())
		if response.Code != api.Code_OK {
			m.failures.WithLabelValues(operation, response.Code.String()).Inc()
			m.surveyed.Note(response.Code)
		}
		if response.Code == api.Code_RESOURCE_EXHAUSTED {
			m.refusals.WithLabelValues(operation, response.Reason.String()).Inc()
		}
		done(response)
	})
}

type identifier = func(ctx context.Context, authorization string) api.Caller

// countRejections counts rejected tokens. It ignores calls without a token, such as every readiness probe,
// and a check that was given no time, which is made again.
func (m *metrics) countRejections(identify identifier) identifier {
	if identify == nil {
		return nil
	}
	return func(ctx context.Context, authorization string) api.Caller {
		caller := identify(ctx, authorization)
		if caller.AuthFailure != nil && authorization != "" && ctx.Err() == nil {
			m.rejections.Inc()
		}
		return caller
	}
}
