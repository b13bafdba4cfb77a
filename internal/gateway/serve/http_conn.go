package serve

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// partingTime is how long a client that may still be sending has to read its last answer.
	partingTime = 500 * time.Millisecond
	// firstRequestPatience is how long a server that is stopping waits for a new connection's first request.
	firstRequestPatience = 5 * time.Second
)

const noPlaceProblem = `{"type":"about:blank","title":"RESOURCE_EXHAUSTED","status":503,"detail":"this node has no room for more connections"}` + "\n"

// noPlace is the whole answer to a connection that gets no place, or loses it.
var noPlace = fmt.Sprintf("HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n"+
	"Content-Type: application/problem+json\r\nContent-Length: %d\r\n\r\n%s", len(noPlaceProblem), noPlaceProblem)

// The states of a connection, as far as a server that is stopping needs them.
const (
	unused int32 = iota
	active
	idle
	closed
)

// An httpConn serves one client's requests, one after the other. All but its state belongs to its goroutine.
type httpConn struct {
	*HTTP
	socket *countedConn
	state  atomic.Int32
	opened time.Time
	// account pays for the request in the clients' pool, and asStranger for its headers until their sender is known.
	account, asStranger *memory.Account
	// base is the context that those of the requests are made from.
	base context.Context

	// link is the socket above TLS.
	link *timeoutConn
	in   *bufio.Reader
	// known says that the connection has shown a valid token, and so keeps its place.
	known bool
	// allowedHost is the latest Host header that was found to be allowed.
	allowedHost string

	request  requestReader
	response response
	// end cancels the request's context. wantsWatch says that it is to be called if the client leaves.
	end        context.CancelCauseFunc
	wantsWatch bool
	// watched is set while another goroutine waits for the input that follows the request, and then has its result.
	watched chan error
}

func newHTTPConn(h *HTTP, socket *countedConn) *httpConn {
	c := &httpConn{HTTP: h, socket: socket, opened: time.Now()}
	c.account = h.rules.Memory.Open(func() { go c.abort() })
	c.asStranger = h.rules.Strangers.Open(func() { go c.abort() })
	c.base = memory.WithAccount(context.Background(), c.account)
	c.request = requestReader{conn: c, remoteAddress: socket.RemoteAddr().String()}
	c.response.conn = c
	return c
}

func (c *httpConn) abort() { _ = c.socket.Close() }

func (c *httpConn) closeIfIdle() {
	if c.state.CompareAndSwap(idle, closed) || time.Since(c.opened) > firstRequestPatience && c.state.CompareAndSwap(unused, closed) {
		c.abort()
	}
}

func (c *httpConn) serve() {
	defer c.abort()
	defer c.account.Close()
	defer c.asStranger.Close()
	defer func() {
		if failure := recover(); failure != nil && failure != http.ErrAbortHandler {
			c.rules.Logger.Error("an HTTP handler panicked", "error", failure, "stack", string(debug.Stack()))
		}
	}()
	if !c.greet() {
		return
	}
	for c.serveRequest() {
		c.account.Reset()
		c.state.Store(idle)
		c.link.allowToRead(idleTimeoutFactor*c.rules.Timeout, c.watched != nil)
	}
}

// greet reports whether the connection is ready for a request.
func (c *httpConn) greet() bool {
	c.link = &timeoutConn{halfCloser: c.socket, timeout: c.rules.Timeout}
	c.link.allowToRead(c.rules.greeting(), true)
	if c.rules.TLS != nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.rules.greeting())) // On a closed socket the handshake fails too.
		rationed := ration(c.socket)
		secured := tls.Server(rationed, c.rules.TLS)
		if c.shakeHands(secured) != nil {
			return false
		}
		c.link.halfCloser = plainTextConn{secured, rationed}
	}
	c.in = bufio.NewReader(c.link)
	return true
}

func (h *HTTP) shakeHands(secured *tls.Conn) error {
	err := secured.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		badRequest("Client sent an HTTP request to an HTTPS server.").writeTo(plain.Conn)
	}
	if err != nil {
		h.warnings.Do(func() {
			// The error may quote kilobytes of what the client has sent.
			h.rules.Logger.Warn("a TLS handshake failed", "client", secured.RemoteAddr().String(), "error", fmt.Sprintf("%.200v", err))
		})
	}
	return err
}

// serveRequest reports whether another may follow.
func (c *httpConn) serveRequest() bool {
	err := c.awaitInput()
	if err == nil {
		if c.state.Swap(active) == closed {
			return false
		}
		c.link.allowToRead(c.rules.greeting(), false)
		err = c.request.read()
	}
	if refusal, ok := errors.AsType[*malformed](err); ok {
		refusal.writeTo(c.link)
		return c.part()
	} else if err != nil {
		return c.socket.isDisplaced() && c.turnAway()
	}
	c.link.allowToRead(c.rules.Timeout, false)
	c.response.begin()
	if !c.handle(&c.request.Request) {
		return c.turnAway()
	}
	goOn := c.response.finish()
	c.request.forget()
	return goOn || c.part()
}

func (c *httpConn) awaitInput() (err error) {
	if c.watched != nil {
		err = <-c.watched
		c.watched = nil
		return err
	}
	_, err = c.in.Peek(1)
	return err
}

// handle applies the rules and runs the handler. It reports false if the connection has lost its place, so that
// nobody could be told the outcome.
func (c *httpConn) handle(req *http.Request) bool {
	if req.Host != c.allowedHost {
		if !c.rules.Hosts.allow(req.Host) {
			refuseHost(&c.response)
			return true
		}
		c.allowedHost = strings.Clone(req.Host)
	}
	ctx, end := context.WithCancelCause(c.base)
	defer end(nil)
	c.end = end
	defer func() { c.wantsWatch = false }()
	if c.rules.Identify != nil {
		authorization := req.Header.Get("Authorization")
		if authorization == "" && c.rules.Session != nil {
			c.response.Header().Set(api.SignInHeader, "sign-in")
			authorization = c.rules.Session(req)
		}
		var release func()
		ctx, release = c.rules.authenticate(ctx, authorization, end)
		defer release()
	}
	if api.Known(ctx) {
		c.known = c.known || c.socket.keepPlace()
		if !c.known {
			return false
		}
		c.request.refund()
	}
	c.handler.ServeHTTP(&c.response, req.WithContext(ctx))
	return true
}

// watchIfWanted has the request end if its client leaves. That can be seen only once the body has been read.
func (c *httpConn) watchIfWanted() {
	if !c.wantsWatch || c.watched != nil || !c.request.body.ended {
		return
	}
	watched := make(chan error, 1)
	end := c.end
	c.watched = watched
	c.link.allowToRead(0, true)
	go func() {
		_, err := c.in.Peek(1)
		if err != nil {
			end(nil)
		}
		watched <- err
	}()
}

// turnAway refuses the request that a displaced connection has sent or is about to send. It returns false.
func (c *httpConn) turnAway() bool {
	_, _ = io.WriteString(c.link, noPlace)
	return c.part()
}

// part ends the connection after an answer, and returns false. A socket that is closed with unread
// data is reset, and the client could then lose that answer.
func (c *httpConn) part() bool {
	c.account.Close()
	c.asStranger.Close()
	if c.link.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(partingTime))
		_, _ = io.Copy(io.Discard, c.socket)
	}
	return false
}
