// Package serve runs the gateways on sockets. Before a request reaches any route or method, it
// applies TLS, authenticates the caller, and enforces timeouts and connection limits.
package serve

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// DefaultTimeout is long enough for a client on any network that can carry a deployment.
	DefaultTimeout = 30 * time.Second
	// idleTimeoutFactor is how many timeouts a connection may stay open without a call.
	idleTimeoutFactor = 10
	maxHeaderBytes    = rpc.MaxHeaderBytes
)

// Rules are the limits and credentials that both the HTTP and the gRPC server enforce.
type Rules struct {
	// TLS is nil for plain text.
	TLS *tls.Config
	// Identify authenticates an Authorization header. If it is nil, anybody may do anything. It must not wait once ctx has ended.
	Identify func(ctx context.Context, authorization string) api.Caller
	// Session returns the Authorization header that a browser's cookies stand for. It is nil if people cannot sign in.
	Session func(*http.Request) string
	// Hosts applies to HTTP alone, since a browser cannot make a gRPC call.
	Hosts Hosts
	// Memory bounds what requests and replies occupy. If it is nil, nothing does.
	Memory *memory.Pool
	// Unauthenticated does the same for the headers of requests that are not authenticated, or not yet.
	Unauthenticated *memory.Pool
	// Timeout is how long a client may take to send a request, or leave an answer unread. A third of
	// it is allowed for the handshake and the headers.
	Timeout time.Duration
	// Linger returns how long a busy HTTP server lets requests gather. It may be nil.
	Linger func() time.Duration
	Logger *slog.Logger
}

// greeting is how long a client may take for its handshake and its headers.
func (r Rules) greeting() time.Duration { return r.Timeout / 3 }
