package exchange

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Line is a client's end of the connection to one node. It outlives the streams that it opens.
type Line struct {
	Address string
	// Conn was made with DialOptions.
	Conn *grpc.ClientConn
	// Open ends with the line.
	Open context.Context
	// Linger is the least time between two batches, on average. If it is negative, the node chooses.
	Linger time.Duration

	// These two are what the node last said of itself.
	unready     atomic.Bool
	loadPercent atomic.Uint32
	// current is replaced only under mu.
	mu      sync.Mutex
	current atomic.Pointer[stream]
}

// DialOptions returns those of a line's connection, apart from its credentials.
func DialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(Codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(Window),
		grpc.WithStaticConnWindowSize(Window),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 15 * time.Second, Timeout: 10 * time.Second}),
		// gRPC's own back-off grows to two minutes, long after a node has come back.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
}

// A Call is one attempt at a request.
type Call struct {
	Body    Raw
	Timeout time.Duration
	// Brief says that the node has no reason to hold it, and that its caller would rather repeat it than wait. A Pool judges a line by those, and breaks no others off.
	Brief bool
}

// Exchange sends an encoded request once, and reports whether the response is the node's own. If it is not, it is
// UNAVAILABLE if the request was never sent, and UNKNOWN otherwise.
func (n *Line) Exchange(ctx context.Context, call Call) (*api.Response, bool) {
	return n.stream().exchange(ctx, call)
}

// Begin is Exchange for a caller that does not wait. done must not block, because it holds up the other responses.
func (n *Line) Begin(call Call, done func(resp *api.Response, answered bool)) {
	n.stream().begin(call, done)
}

// takeLatencies returns the sum and the number of those of the brief calls that were answered since it last did.
func (n *Line) takeLatencies() (took time.Duration, calls int) {
	if s := n.current.Load(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		took, s.took = s.took, 0
		calls, s.calls = s.calls, 0
	}
	return took, calls
}

// stream returns the current stream, and opens another if that has broken.
func (n *Line) stream() *stream {
	seen := n.current.Load()
	if seen != nil && seen.alive.Err() == nil {
		return seen
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.current.Load() == seen {
		n.current.Store(openStream(n))
	}
	return n.current.Load()
}

// authRefusal returns the refusal for a stream that failed because of its credential, or nil. A
// node rejects a credential only before it has read any request, so the outcome is certain.
func authRefusal(cause error) *api.Response {
	switch s := status.Convert(cause); s.Code() {
	case codes.Unauthenticated:
		return api.Failure(api.Code_UNAUTHENTICATED, "%s", s.Message())
	case codes.PermissionDenied:
		return api.Failure(api.Code_PERMISSION_DENIED, "%s", s.Message())
	}
	return nil
}
