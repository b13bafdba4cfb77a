package tracing

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const sampled, unsampled = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01", "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-00"

// answering gives every request the same response.
type answering struct{ *api.Response }

func (a answering) Submit(_ context.Context, _ *api.Request, done func(*api.Response)) {
	done(a.Response)
}

// collect returns a line for each span that reaches a collector while use runs.
func collect(t *testing.T, ratio float64, use func(*Tracer)) (spans []string) {
	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var export collector.ExportTraceServiceRequest
		body, _ := io.ReadAll(r.Body)
		assert.Equal(t, "/v1/traces", r.URL.Path)
		assert.NoError(t, proto.Unmarshal(body, &export))
		mu.Lock()
		defer mu.Unlock()
		for _, span := range export.ResourceSpans[0].ScopeSpans[0].Spans {
			line := fmt.Sprintf("%s parent=%x %s", span.Name, span.ParentSpanId, span.Status.GetCode())
			for _, a := range span.Attributes {
				line += fmt.Sprintf(" %s=%s", a.Key, a.Value.GetStringValue())
			}
			spans = append(spans, line)
		}
	}))
	tracer, err := New(Config{server.URL, ratio}, "node-1:7400", slog.Default())
	require.NoError(t, err)
	use(tracer)
	require.NoError(t, tracer.provider.ForceFlush(t.Context()))
	tracer.Close()
	server.Close()
	return spans
}

func start(id string) *api.Request {
	return &api.Request{RequestId: id, Op: &api.Request_Start{Start: &api.Start{ProcessId: "shipment", Variables: []byte(`{"secret":1}`)}}}
}

func ignore(*api.Response) {}

func TestASpanSaysWhatWasAskedAndHowItEnded(t *testing.T) {
	require.Equal(t, []string{
		"start parent= STATUS_CODE_UNSET millrace.request_id=r1 millrace.process_id=shipment millrace.code=OK millrace.key=7",
		"cancel parent= STATUS_CODE_ERROR millrace.request_id=bad millrace.target_key=7 millrace.code=UNKNOWN",
		"none parent= STATUS_CODE_UNSET millrace.code=INVALID_ARGUMENT",
	}, collect(t, 1, func(tracer *Tracer) {
		cancel := &api.Request{RequestId: "bad\xff", Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: 7}}}
		tracer.Backend(answering{&api.Response{Key: 7}}).Submit(t.Context(), start("r1"), ignore)
		tracer.Backend(answering{&api.Response{Code: api.Code_UNKNOWN}}).Submit(t.Context(), cancel, ignore)
		tracer.Backend(answering{&api.Response{Code: api.Code_INVALID_ARGUMENT}}).Submit(t.Context(), new(api.Request), ignore)
	}))
}

func TestTheCallerDecidesWhatIsTraced(t *testing.T) {
	require.Equal(t, []string{
		"start parent=b7ad6b7169203331 STATUS_CODE_UNSET millrace.request_id=http millrace.process_id=shipment millrace.code=OK",
		"start parent=b7ad6b7169203331 STATUS_CODE_UNSET millrace.request_id=grpc millrace.process_id=shipment millrace.code=OK",
	}, collect(t, 0, func(tracer *Tracer) {
		backend := tracer.Backend(answering{new(api.Response)})
		handler := tracer.Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { backend.Submit(r.Context(), start("http"), ignore) }))
		for _, parent := range []string{sampled, unsampled, "", "nonsense"} {
			handler.ServeHTTP(nil, &http.Request{Header: http.Header{"Traceparent": {parent}}})
			backend.Submit(metadata.NewIncomingContext(t.Context(), metadata.Pairs("traceparent", parent)), start("grpc"), ignore)
		}
	}))
}

func TestWithoutAnEndpointNothingIsInTheWay(t *testing.T) {
	tracer, err := New(Config{}, "", nil)
	require.NoError(t, err)
	backend := answering{}
	handler := http.NewServeMux()
	require.Equal(t, backend, tracer.Backend(backend))
	require.Same(t, handler, tracer.Handler(handler))
	tracer.Close()
}

func TestBadSettingsAreRefused(t *testing.T) {
	_, err := New(Config{Endpoint: "collector:4318"}, "", nil)
	require.ErrorContains(t, err, "give a URL like")
	_, err = New(Config{Endpoint: "http://collector:4318", Ratio: 10}, "", nil)
	require.ErrorContains(t, err, "from 0 to 1")
}

func BenchmarkSubmit(b *testing.B) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	for _, c := range []Config{{}, {server.URL, 0.01}, {server.URL, 1}} {
		tracer, err := New(c, "", slog.Default())
		require.NoError(b, err)
		backend := tracer.Backend(answering{&api.Response{Key: 7}})
		req := start("r1")
		b.Run(fmt.Sprint("ratio=", c.Ratio), func(b *testing.B) {
			for b.Loop() {
				backend.Submit(b.Context(), req, ignore)
			}
		})
		tracer.Close()
	}
}
