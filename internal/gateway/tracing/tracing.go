// Package tracing sends an OpenTelemetry span for each request that a node's gateways take, as a
// child of the caller's span if the call names one.
//
// A trace does not go deeper than the gateway. Behind it a request shares its frame, log entry and
// fsync with hundreds of others, and what became of an instance is in its journal.
package tracing

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/metadata"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// flushTimeout is how long a dead collector may delay a node's exit.
const flushTimeout = 2 * time.Second

// Config says where spans go.
type Config struct {
	// Endpoint is the URL of an OTLP/HTTP collector. Without one there is no tracing.
	Endpoint string
	// Ratio is the share of requests traced, of those whose caller has not decided.
	Ratio float64
}

// A Tracer traces requests. A nil one adds nothing to their path.
type Tracer struct {
	provider *sdk.TracerProvider
	tracer   trace.Tracer
}

// New returns nil if tracing is off. Spans wait for the collector in a bounded
// queue, and are dropped when that is full.
func New(c Config, node string, logger *slog.Logger) (*Tracer, error) {
	if c.Endpoint == "" {
		return nil, nil
	}
	endpoint, err := url.Parse(c.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("--trace-endpoint is %q: give a URL like http://collector:4318", c.Endpoint)
	}
	if !(c.Ratio >= 0 && c.Ratio <= 1) {
		return nil, fmt.Errorf("--trace-ratio is %v: give a number from 0 to 1", c.Ratio)
	}
	if strings.Trim(endpoint.Path, "/") == "" {
		endpoint.Path = "/v1/traces"
	}
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(endpoint.String()))
	if err != nil {
		return nil, fmt.Errorf("--trace-endpoint: %w", err)
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("cannot send traces", "error", err) }))
	provider := sdk.NewTracerProvider(
		sdk.WithBatcher(exporter),
		sdk.WithSampler(sdk.ParentBased(sdk.TraceIDRatioBased(c.Ratio))),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", "millrace"), attribute.String("service.instance.id", node))),
	)
	return &Tracer{provider, provider.Tracer("millrace")}, nil
}

// Close sends the spans that are left, if the collector takes them in time.
func (t *Tracer) Close() {
	if t == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	if err := t.provider.Shutdown(ctx); err != nil {
		otel.Handle(err)
	}
}

// Handler passes the traceparent header of an HTTP call on to Backend.
func (t *Tracer) Handler(next http.Handler) http.Handler {
	if t == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(propagation.TraceContext{}.Extract(r.Context(), propagation.HeaderCarrier(r.Header))))
	})
}

// Backend traces the requests on their way to next.
func (t *Tracer) Backend(next api.Backend) api.Backend {
	if t == nil {
		return next
	}
	return traced{t.tracer, next}
}

type traced struct {
	tracer trace.Tracer
	next   api.Backend
}

func (t traced) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	_, span := t.tracer.Start(withGRPCParent(ctx), req.Operation(), trace.WithSpanKind(trace.SpanKindServer))
	if !span.IsRecording() {
		t.next.Submit(ctx, req, done)
		return
	}
	span.SetAttributes(describe(req)...)
	t.next.Submit(ctx, req, func(response *api.Response) {
		span.SetAttributes(attribute.String("millrace.code", response.Code.String()))
		if response.Key != 0 {
			span.SetAttributes(attribute.String("millrace.key", strconv.FormatUint(response.Key, 10)))
		}
		switch response.Code {
		case api.Code_UNKNOWN, api.Code_UNAVAILABLE, api.Code_RESOURCE_EXHAUSTED:
			span.SetStatus(codes.Error, response.Detail)
		}
		span.End()
		done(response)
	})
}

func withGRPCParent(ctx context.Context) context.Context {
	parent := metadata.ValueFromIncomingContext(ctx, "traceparent")
	if len(parent) == 0 {
		return ctx
	}
	state := strings.Join(metadata.ValueFromIncomingContext(ctx, "tracestate"), ",")
	return propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{"traceparent": parent[0], "tracestate": state})
}

// describe names what a request addresses, and never its variables.
func describe(req *api.Request) (attributes []attribute.KeyValue) {
	add := func(name, value string) {
		// The request is not checked yet, and one bad string would spoil a whole batch of spans.
		if value != "" {
			attributes = append(attributes, attribute.String("millrace."+name, strings.ToValidUTF8(value[:min(len(value), api.MaxName)], "")))
		}
	}
	add("request_id", req.RequestId)
	add("process_id", req.GetStart().GetProcessId())
	add("message_name", req.GetPublish().GetName()+req.GetSendMessage().GetName())
	add("signal_name", req.GetBroadcast().GetName())
	add("job_type", req.GetActivateJobs().GetType())
	add("decision_id", req.GetEvaluateDecision().GetDecisionId())
	if key, _ := req.Target(); key != 0 {
		add("target_key", strconv.FormatUint(key, 10))
	}
	return attributes
}
