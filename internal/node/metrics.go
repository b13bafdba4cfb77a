package node

import (
	"context"
	"net/http"
	"reflect"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/link"
)

// metrics counts requests as they pass, and reads the rest from the engine when scraped.
type metrics struct {
	registry *prometheus.Registry
	engine   *engine.Engine
	network  *link.Network

	failures *prometheus.CounterVec
	// operations has each kind of request by the Go type of its op, since looking a
	// metric up by its labels would cost more than recording it.
	operations map[reflect.Type]operation
}

type operation struct {
	name    string
	seconds prometheus.Observer
}

func newMetrics(e *engine.Engine, network *link.Network) *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), engine: e, network: network, operations: map[reflect.Type]operation{}}
	seconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "millrace_request_seconds", Help: "Time to answer the requests of this node's clients.",
		Buckets: []float64{.002, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5},
	}, []string{"operation"})
	m.failures = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "millrace_request_failures_total", Help: "Requests that were refused, or whose outcome is unknown.",
	}, []string{"operation", "code"})

	ops := new(api.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		req, name := new(api.Request), string(ops.Get(i).Name())
		req.ProtoReflect().Mutable(ops.Get(i))
		m.operations[reflect.TypeOf(req.Op)] = operation{name, seconds.WithLabelValues(name)}
	}
	m.registry.MustRegister(seconds, m.failures, m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *metrics) measure(backend api.Backend) api.Backend { return measured{m, backend} }

type measured struct {
	*metrics
	backend api.Backend
}

func (m measured) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	op := m.operations[reflect.TypeOf(req.Op)]
	began := time.Now()
	m.backend.Submit(ctx, req, func(response *api.Response) {
		op.seconds.Observe(time.Since(began).Seconds())
		if response.Code != api.Code_OK {
			m.failures.WithLabelValues(op.name, response.Code.String()).Inc()
		}
		done(response)
	})
}

// Describe implements prometheus.Collector. Describing nothing leaves it unchecked.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("millrace_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	h := health(context.Background(), m.engine)
	frames, bytes, peers := m.network.Stats()
	emit(gauge, "ready", "Whether every replica on this node is caught up and voting.", oneIf(h.Trouble == ""), nil)
	emit(gauge, "log_bytes", "Size of the Raft log on disk.", float64(h.LogBytes), nil)
	emit(counter, "frames_sent_total", "Frames sent to other nodes.", float64(frames), nil)
	emit(counter, "frame_bytes_sent_total", "Bytes sent to other nodes.", float64(bytes), nil)
	emit(gauge, "peers", "Nodes that this one is connected to.", float64(peers), nil)
	for _, r := range h.Replicas {
		group := prometheus.Labels{"group": strconv.FormatUint(r.Group, 10)}
		emit(gauge, "replica_leading", "Whether this replica leads its group. Group 0 is the catalog.", oneIf(r.Leading), group)
		emit(gauge, "replica_term", "The Raft term.", float64(r.Term), group)
		emit(gauge, "replica_applied_index", "The last entry applied.", float64(r.Applied), group)
		emit(gauge, "replica_delay_seconds", "How long the oldest unapplied entry has waited.", r.Delay.Seconds(), group)
		emit(gauge, "replica_timer_lateness_seconds", "How far a leader's timers are behind.", r.Lateness.Seconds(), group)
		emit(gauge, "replica_disk_bytes", "Size of the replica's store.", float64(r.Store.DiskBytes), group)
		emit(gauge, "replica_compaction_debt_bytes", "What compaction has yet to rewrite.", float64(r.Store.CompactionDebt), group)
		emit(gauge, "replica_l0_sublevels", "Checkpoints that compaction has yet to merge.", float64(r.Store.L0Sublevels), group)
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
