package serve

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// An HTTP is a server of HTTP/1.1 that enforces its Rules. Without HTTP/2, a limit on connections also limits requests,
// and a client that does not read shows as a blocked write.
//
// It takes the place of net/http's server, which spends more on a small request than a shard does, and cannot bound the memory
// of headers (journal/2027-01-08-unary-calls.md). Handlers see four differences:
//
//   - They must not keep a request's headers, whose map the next request uses.
//   - A request's context ends with the client's leaving only after WatchClient, a method of the http.ResponseWriter.
//   - They cannot hijack, or send trailers or interim responses.
//   - A handler that ever calls Later, another such method, may wait only within Aside; see eventLoop.
type HTTP struct {
	rules   Rules
	handler http.Handler
	// warnings keeps unauthenticated clients from filling the log with failed handshakes.
	warnings *rate.Sometimes
	stopping atomic.Bool

	mu       sync.Mutex
	listener net.Listener
	conns    map[*httpConn]struct{}
}

// firstWarnings is how many failed handshakes are logged before only one a second is.
const firstWarnings = 20

// HTTP returns a server for handler, which must hold each route to its role with api.Forbids.
func (r Rules) HTTP(handler http.Handler) *HTTP {
	return &HTTP{rules: r, handler: handler, warnings: &rate.Sometimes{First: firstWarnings, Interval: time.Second}, conns: map[*httpConn]struct{}{}}
}

// Serve takes a listener from Listen. It returns http.ErrServerClosed once the server is stopping.
func (h *HTTP) Serve(listener net.Listener) error {
	defer listener.Close()
	h.mu.Lock()
	h.listener = listener
	h.mu.Unlock()
	eventLoops := openEventLoops(&h.rules, listener.(*boundedListener).slots.Turns)
	for _, eventLoop := range eventLoops {
		defer eventLoop.poller.close()
	}
	for !h.stopping.Load() {
		socket, err := listener.Accept()
		if err == nil {
			h.open(socket.(*countedConn), eventLoops)
		} else if !h.stopping.Load() {
			return err
		}
	}
	return http.ErrServerClosed
}

func (h *HTTP) open(socket *countedConn, eventLoops []*eventLoop) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stopping.Load() {
		_ = socket.Close()
		return
	}
	var itsEventLoop *eventLoop
	if len(eventLoops) > 0 {
		itsEventLoop = eventLoops[rand.N(len(eventLoops))]
	}
	c := newHTTPConn(h, socket, itsEventLoop)
	h.conns[c] = struct{}{}
	go c.serve()
}

func (h *HTTP) forget(c *httpConn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.conns, c)
}

// Shutdown stops accepting connections, and waits until each has answered its request or ctx ends.
func (h *HTTP) Shutdown(ctx context.Context) {
	for ticks := time.Tick(10 * time.Millisecond); h.stop((*httpConn).closeIfIdle) > 0; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// Close cuts off all clients.
func (h *HTTP) Close() { h.stop((*httpConn).abort) }

// stop returns how many connections are left.
func (h *HTTP) stop(end func(*httpConn)) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.stopping.Swap(true) && h.listener != nil {
		_ = h.listener.Close()
	}
	for c := range h.conns {
		end(c)
	}
	return len(h.conns)
}
