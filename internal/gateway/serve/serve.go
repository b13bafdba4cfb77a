// Package serve runs the gateways on sockets. Before a request reaches any route or method, it
// applies TLS, authenticates the caller, and enforces timeouts and connection limits.
package serve

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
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
	// Identify authenticates an Authorization header. If it is nil, anybody may do anything.
	Identify func(ctx context.Context, authorization string) api.Caller
	// Session returns the Authorization header that a browser's cookies stand for. It is nil if people cannot sign in.
	Session func(*http.Request) string
	// Hosts applies to HTTP alone, since a browser cannot make a gRPC call.
	Hosts Hosts
	// Memory bounds what requests and replies occupy. If it is nil, nothing does.
	Memory *memory.Pool
	// Strangers does the same for the headers of requests that are not authenticated, or not yet.
	Strangers *memory.Pool
	// Timeout is how long a client may take to send a request, or leave an answer unread. A third of
	// it is allowed for the handshake and the headers.
	Timeout time.Duration
	Logger  *slog.Logger
}

// greeting is how long a client may take for its handshake and its headers.
func (r Rules) greeting() time.Duration { return r.Timeout / 3 }

// An HTTP is a server that enforces its Rules.
type HTTP struct {
	*http.Server
	rules Rules
}

// HTTP returns a server for handler, which must hold each route to its role with api.Forbids.
func (r Rules) HTTP(handler http.Handler) HTTP {
	server := &http.Server{
		Handler: r.guard(handler), MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(r.Logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		ConnState:         func(conn net.Conn, state http.ConnState) { conn.(*headerConn).enter(state) },
		ReadHeaderTimeout: r.greeting(), ReadTimeout: r.Timeout, IdleTimeout: idleTimeoutFactor * r.Timeout,
	}
	return HTTP{server, r}
}

// connKey finds a request's connection in its context.
type connKey struct{}

// inertPolicy is the Content-Security-Policy of every answer that does not set its own. Answers carry
// what clients have stored, such as a model with a script in it, which must not run with the
// credentials of a user who opens it in a browser.
const inertPolicy = "default-src 'none'; frame-ancestors 'none'; sandbox"

func (r Rules) guard(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		w.Header().Set("Content-Security-Policy", inertPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if !r.Hosts.allow(req.Host) {
			refuseHost(w)
			return
		}
		ctx, end := context.WithCancelCause(req.Context())
		defer end(nil)
		authorization := req.Header.Get("Authorization")
		if authorization == "" && r.Session != nil {
			w.Header().Set(api.SignInHeader, "sign-in")
			authorization = r.Session(req)
		}
		ctx, release := r.authenticate(ctx, authorization, end)
		defer release()
		conn := ctx.Value(connKey{}).(*headerConn)
		if api.Forbids(ctx, api.RoleRead) == nil {
			if !conn.keepPlace() {
				conn.turnAway() // Nobody could be told the outcome.
				return
			}
			conn.refund()
		}
		account := r.Memory.Open(func() { go conn.Close() })
		defer account.Close()
		handler.ServeHTTP(w, req.WithContext(memory.WithAccount(ctx, account)))
	}
}

// Serve takes a listener from Listen, and offers HTTP/1.1 only. With that, a limit on connections also limits requests, and a client
// that does not read shows as a blocked write and not as HTTP/2 flow control.
func (h HTTP) Serve(listener net.Listener) error {
	return h.Server.Serve(newHeaderListener(listener, h.rules))
}
