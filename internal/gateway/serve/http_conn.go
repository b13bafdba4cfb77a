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
	// lingeringCloseTime is how long a client that may still be sending has to read its last answer.
	lingeringCloseTime = 500 * time.Millisecond
	// firstRequestTimeout is how long a server that is stopping waits for a new connection's first request.
	firstRequestTimeout = 5 * time.Second
)

const noSlotProblem = `{"type":"about:blank","title":"RESOURCE_EXHAUSTED","status":503,"detail":"this node has no room for more connections"}` + "\n"

// noSlot is the whole answer to a connection that gets no slot, or loses it.
var noSlot = fmt.Sprintf("HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n"+
	"Content-Type: application/problem+json\r\nContent-Length: %d\r\n\r\n%s", len(noSlotProblem), noSlotProblem)

// The states of a connection, as far as a server that is stopping needs them.
const (
	unused int32 = iota
	active
	idle
	closed
)

// An httpConn serves one client's requests, one after the other. All but its state belongs to its goroutine, or to its event loop while it is a member.
type httpConn struct {
	*HTTP
	socket *countedConn
	state  atomic.Int32
	// used says that a request has ended since StayedIdle.
	used   atomic.Bool
	opened time.Time
	// account pays for the request in the clients' pool, and asUnauthenticated for its headers until their sender is known.
	account, asUnauthenticated *memory.Account
	// base is the context that those of the requests are made from.
	base context.Context

	// link is the socket above TLS.
	link *timeoutConn
	in   *bufio.Reader
	// known says that the connection has shown a valid token, and so keeps its slot.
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
	// release ends the checks of the request's credential.
	release func()
	// aside and later are what the handler has left to do; see the methods of those names. ready says that later is due.
	aside, later func()
	ready        chan struct{}

	// eventLoop may be nil. suitsEventLoop says that the latest request could have been served there.
	eventLoop      *eventLoop
	pollSlot       pollSlot
	suitsEventLoop bool
	// These say that later is due, to a member and to any other connection.
	tellEventLoop, tellGoroutine func()
}

func newHTTPConn(h *HTTP, socket *countedConn, eventLoop *eventLoop) *httpConn {
	c := &httpConn{HTTP: h, socket: socket, opened: time.Now(), eventLoop: eventLoop, ready: make(chan struct{}, 1)}
	c.tellEventLoop = func() { eventLoop.ready(c) }
	c.tellGoroutine = func() { notify(c.ready) }
	c.account = h.rules.Memory.Open(func() { go c.abort() })
	c.asUnauthenticated = h.rules.Unauthenticated.Open(func() { go c.abort() })
	base := api.WithPresenceCheck(context.Background(), func(report func(bool)) { report(!socket.hasHungUp()) })
	c.base = memory.WithAccount(base, c.account)
	c.request = requestReader{conn: c, remoteAddress: socket.RemoteAddr().String()}
	c.response.conn = c
	return c
}

func (c *httpConn) abort() { _ = c.socket.Close() }

func (c *httpConn) closeIfIdle() {
	if peekInput(c.socket.socket, make([]byte, 1)) > 0 {
		return
	}
	if c.state.CompareAndSwap(idle, closed) || time.Since(c.opened) > firstRequestTimeout && c.state.CompareAndSwap(unused, closed) {
		c.abort()
	}
}

func (c *httpConn) serve() { c.run(func() bool { return c.greet() && c.serveRequest() }) }

// run is the connection's goroutine, until the connection ends or joins its event loop. first ends a request, and reports whether another may follow.
func (c *httpConn) run(first func() bool) {
	joined := false
	defer func() {
		if failure := recover(); failure != nil {
			c.logPanic(failure)
		}
		if !joined {
			c.close()
		}
	}()
	for goOn := first(); goOn; goOn = c.resume() {
		c.rest()
		joined = c.suitsEventLoop && c.eventLoop != nil && c.known && c.watched == nil && c.eventLoop.admit(c)
		if joined {
			return
		}
		c.socket.sendRest(c.rules.Timeout) // TLS may have answered something while the event loop looked for input.
	}
}

func (c *httpConn) logPanic(failure any) {
	if failure != http.ErrAbortHandler {
		c.rules.Logger.Error("an HTTP handler panicked", "error", failure, "stack", string(debug.Stack()))
	}
}

func (c *httpConn) close() {
	c.endRequest()
	c.asUnauthenticated.Close()
	c.account.Close()
	c.abort()
	c.forget(c)
}

// rest follows an answer that has been sent.
func (c *httpConn) rest() {
	c.account.Reset()
	c.used.Store(true)
	c.state.Store(idle)
}

// resume is serveRequest for any request but the first.
func (c *httpConn) resume() bool {
	c.link.allowToRead(idleTimeoutFactor*c.rules.Timeout, c.watched != nil)
	return c.serveRequest()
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
	if err != nil {
		return c.refuse(err)
	}
	return c.respond()
}

// refuse ends a connection whose request cannot be read, and returns false.
func (c *httpConn) refuse(err error) bool {
	if refusal, ok := errors.AsType[*malformed](err); ok {
		refusal.writeTo(c.link)
		return c.closeGracefully()
	}
	return c.socket.isDisplaced() && c.turnAway()
}

// respond serves a request whose head has been read, and reports whether another may follow.
func (c *httpConn) respond() bool {
	c.link.allowToRead(c.rules.Timeout, false)
	if !c.handle() {
		return c.turnAway()
	}
	return c.awaitAndConclude()
}

func (c *httpConn) awaitAndConclude() bool {
	if aside := c.aside; aside != nil {
		c.aside = nil
		aside()
	}
	if c.later != nil {
		<-c.ready
	}
	return c.conclude() || c.closeGracefully()
}

// conclude sends the answer, and reports whether another request may follow.
func (c *httpConn) conclude() bool {
	if later := c.later; later != nil {
		c.later = nil
		later()
	} else {
		c.suitsEventLoop = false
	}
	c.endRequest()
	goOn := c.response.finish()
	c.request.forget()
	return goOn
}

func (c *httpConn) endRequest() {
	if c.release != nil {
		c.release()
		c.end(nil)
	}
	c.release = nil
	c.end = nil
	c.wantsWatch = false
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

// handle applies the rules and runs the handler. It reports false if the connection has lost its slot, so that
// nobody could be told the outcome. In an event loop, it does so if the caller could not be identified at once.
func (c *httpConn) handle() bool {
	req := &c.request.Request
	c.response.begin()
	c.suitsEventLoop = c.hasSmallBody()
	if req.Host != c.allowedHost {
		if !c.rules.Hosts.allow(req.Host) {
			refuseHost(&c.response)
			return true
		}
		c.allowedHost = strings.Clone(req.Host)
	}
	ctx := c.authenticate(req)
	if c.inEventLoop() && !api.Known(ctx) {
		c.endRequest()
		return false
	}
	if api.Known(ctx) {
		c.known = c.known || c.socket.keepSlot(c)
		if !c.known {
			return false
		}
		c.request.refund()
	}
	c.handler.ServeHTTP(&c.response, req.WithContext(ctx))
	return true
}

func (c *httpConn) inEventLoop() bool { return c.socket.nonblocking.on }

// authenticate returns the context of a request, which lasts until endRequest.
func (c *httpConn) authenticate(req *http.Request) (ctx context.Context) {
	var authorization string
	if c.rules.Identify != nil {
		authorization = req.Header.Get("Authorization")
		if authorization == "" && c.rules.Session != nil {
			c.response.Header().Set(api.SignInHeader, "sign-in")
			authorization = c.rules.Session(req)
		}
	}
	ctx, c.end = context.WithCancelCause(c.base)
	waitCtx := ctx
	if c.inEventLoop() {
		waitCtx = noWait
	}
	ctx, c.release = c.rules.authenticate(ctx, waitCtx, authorization, c.end)
	return ctx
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
	_, _ = io.WriteString(c.link, noSlot)
	return c.closeGracefully()
}

// closeGracefully ends the connection after an answer, and returns false. A socket that is closed with unread
// data is reset, and the client could then lose that answer.
func (c *httpConn) closeGracefully() bool {
	c.account.Close()
	c.asUnauthenticated.Close()
	if c.link.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingeringCloseTime))
		_, _ = io.Copy(io.Discard, c.socket)
	}
	return false
}
