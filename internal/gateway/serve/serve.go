// Package serve puts the doors on sockets. Before any route or call is reached, it
// applies TLS, finds out who is calling, and keeps clients within bounds.
package serve

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// DefaultPatience suits a client on any network that can carry a deployment.
	DefaultPatience = 30 * time.Second
	// idlePatiences is how many times longer a connection may go without a call.
	idlePatiences = 10
	// maxHeaderBytes has room for an OIDC token that lists many groups.
	maxHeaderBytes = 64 << 10
)

// Rules are what both kinds of server hold their clients to.
type Rules struct {
	// TLS is nil for plain text.
	TLS *tls.Config
	// Identify judges an Authorization header. If it is nil, anybody may do anything.
	Identify func(ctx context.Context, authorization string) api.Caller
	// Patience is how long a client may take over sending a request, or leave an
	// answer unread. A third of it is allowed for the handshake and the headers.
	Patience time.Duration
	Logger   *slog.Logger
}

// An HTTP is a server that keeps to its Rules.
type HTTP struct {
	*http.Server
	rules Rules
}

// HTTP returns a server for handler, which must hold each route to its role with api.Forbids.
func (r Rules) HTTP(handler http.Handler) HTTP {
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(r.Logger.Handler(), slog.LevelWarn),
		ReadHeaderTimeout: r.Patience / 3, ReadTimeout: r.Patience, IdleTimeout: idlePatiences * r.Patience,
	}
	if r.Identify != nil {
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			caller := r.Identify(req.Context(), req.Header.Get("Authorization"))
			handler.ServeHTTP(w, req.WithContext(api.WithCaller(req.Context(), caller)))
		})
	}
	return HTTP{server, r}
}

// Serve offers HTTP/1.1 only. There a bound on connections is one on requests too,
// and a client that does not read cannot hide behind flow control.
func (h HTTP) Serve(listener net.Listener) error {
	listener = impatientListener{listener, h.rules.Patience}
	if h.rules.TLS != nil {
		listener = tls.NewListener(listener, h.rules.TLS)
	}
	return h.Server.Serve(listener)
}
