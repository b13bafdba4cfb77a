// Package zeebe is the gateway for Camunda 8's gRPC clients. Each method translates its message
// into one request, and translates the response back.
package zeebe

import (
	"context"
	"time"

	"google.golang.org/grpc"
	_ "google.golang.org/grpc/encoding/gzip" // The JavaScript client compresses every request.
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// RequestIDMetadata carries the request id of a write.
const RequestIDMetadata = "idempotency-key"

// ServerOption makes a server answer a method that it does not implement with that method's name.
func ServerOption() grpc.ServerOption {
	return grpc.UnknownServiceHandler(func(_ any, rpc grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(rpc)
		return notImplemented(method)
	})
}

// Register serves the gateway protocol and gRPC's health service on s. Requests are checked before
// backend sees them. A node that is stopping calls drain.
func Register(s *grpc.Server, backend api.Backend) (drain func()) {
	open, stop := context.WithCancel(context.Background())
	zeebepb.RegisterGatewayServer(s, &server{backend: gateway.Checked(backend), open: open})
	alive := health.NewServer()
	// The Java client checks the service's health by name.
	alive.SetServingStatus(zeebepb.Gateway_ServiceDesc.ServiceName, healthpb.HealthCheckResponse_SERVING)
	healthpb.RegisterHealthServer(s, alive)
	return func() {
		alive.Shutdown()
		stop()
	}
}

type server struct {
	zeebepb.UnimplementedGatewayServer
	backend api.Backend
	// open ends when the node begins to stop.
	open context.Context
}

// ask returns the response to req if its code is OK, and a gRPC status otherwise.
//
// A caller whose own deadline passes sees DEADLINE_EXCEEDED, on which stock clients retry without a
// request id. So ask gives up a little earlier, and reports an unknown outcome.
func (s *server) ask(ctx context.Context, req *api.Request) (*api.Response, error) {
	if ids := metadata.ValueFromIncomingContext(ctx, RequestIDMetadata); req.RequestId == "" && len(ids) > 0 {
		req.RequestId = ids[0]
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-margin(time.Until(deadline))))
		defer cancel()
	}
	answered := make(chan *api.Response, 1)
	s.backend.Submit(ctx, req, func(resp *api.Response) { answered <- resp })
	select {
	case resp := <-answered:
		return resp, statusOf(resp)
	case <-ctx.Done():
		return nil, statusOf(api.Failure(api.Code_UNKNOWN,
			"the call's time is up or this node is stopping, and a write may still take effect: repeat it with the same request id"))
	}
}

// tell is ask for a request whose answer is only its outcome.
func (s *server) tell(ctx context.Context, req *api.Request) (*zeebepb.Nothing, error) {
	_, err := s.ask(ctx, req)
	return new(zeebepb.Nothing), err
}

// margin is the part of a caller's time that is kept for an answer to reach it.
func margin(left time.Duration) time.Duration { return min(left/10, 250*time.Millisecond) }

// fit shortens a wait, in milliseconds, so that the engine ends it before ask gives up.
func fit(ctx context.Context, wait int64) int64 {
	deadline, ok := ctx.Deadline()
	if !ok || wait < 0 {
		return wait
	}
	if wait == 0 {
		wait = gateway.DefaultWait
	}
	left := time.Until(deadline)
	return max(1, min(wait, (left-3*margin(left)).Milliseconds()))
}

// keyOrNone takes -1, which Camunda's clients send, for no key.
func keyOrNone(key uint64) uint64 {
	if int64(key) == -1 {
		return 0
	}
	return key
}
