// Package health makes it visible what connectors have done, and what keeps one from working.
package health

import (
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// A Board has the present problems, each under the name of what has it. It is safe for concurrent use.
type Board struct {
	*slog.Logger
	registry *prometheus.Registry
	counts   *prometheus.CounterVec

	mu       sync.Mutex
	problems map[string]string
}

// New returns a board that logs each change.
func New(logger *slog.Logger) *Board {
	b := &Board{Logger: logger, registry: prometheus.NewRegistry(), problems: map[string]string{}}
	b.counts = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "millrace_connect_events_total", Help: "Records, calls of webhooks and jobs, by what became of them.",
	}, []string{"connector", "outcome"})
	problems := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "millrace_connect_problems", Help: "Connectors and partitions that are not working. /problems names them.",
	}, func() float64 { return float64(len(b.Problems())) })
	b.registry.MustRegister(b.counts, problems, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return b
}

// Report sets the problem of a subject, which nil takes away. The error must have no secret in it.
func (b *Board) Report(subject string, problem error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch before, had := b.problems[subject]; {
	case problem == nil && had:
		delete(b.problems, subject)
		b.Info("the problem is over", "of", subject)
	case problem != nil && problem.Error() != before:
		b.problems[subject] = problem.Error()
		b.Error("not working", "what", subject, "why", problem.Error())
	}
}

// Problems returns a copy of the problems, by subject.
func (b *Board) Problems() map[string]string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.problems)
}

// Counter returns the count of one outcome.
func (b *Board) Counter(connector, outcome string) prometheus.Counter {
	return b.counts.WithLabelValues(connector, outcome)
}

// Handler serves the board. The process is ready once ready says so, whatever its problems, since a partition that has
// stopped is no reason to send it no webhooks.
func (b *Board) Handler(ready func() bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(b.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !ready() {
			http.Error(w, "the deployments have not been read yet", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /problems", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(b.Problems()) // It fails only if the reader has gone.
	})
	return mux
}
