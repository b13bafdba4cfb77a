package serve

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/millrace-io/millrace/internal/platform/memory"
)

const (
	// maxHeaderLines is several times what a browser sends through a chain of proxies.
	maxHeaderLines = 200
	// readAheadBytes is the size of net/http's buffer. It reads more at once only within a body.
	readAheadBytes = 4096
	// readAheadLines bounds the lines that it gets in one read. Those that belong to the next request are not counted for that.
	readAheadLines = 40
	// fieldBytes is about what a parsed header takes beside its text.
	fieldBytes = 100
	// After firstWarnings failed handshakes, only one a second is logged, so that strangers cannot fill the log.
	firstWarnings = 20
)

var errTooManyHeaders = fmt.Errorf("the request has more than %d header lines", maxHeaderLines)

const noPlaceProblem = `{"type":"about:blank","title":"RESOURCE_EXHAUSTED","status":503,"detail":"this node has no room for more connections"}` + "\n"

// noPlace is the whole answer to a connection that gets no place, or loses it.
var noPlace = fmt.Sprintf("HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n"+
	"Content-Type: application/problem+json\r\nContent-Length: %d\r\n\r\n%s", len(noPlaceProblem), noPlaceProblem)

// A headerListener makes its connections pay for their headers. It adds TLS itself, because they can only be read above that.
type headerListener struct {
	net.Listener
	rules    Rules
	warnings *rate.Sometimes
}

func newHeaderListener(listener net.Listener, rules Rules) headerListener {
	return headerListener{listener, rules, &rate.Sometimes{First: firstWarnings, Interval: time.Second}}
}

func (l headerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := conn.(*countedConn)
	c := &headerConn{halfCloser: &timeoutConn{socket, l.rules.Timeout}, handshake: func() error { return nil }, keepPlace: sync.OnceValue(socket.keepPlace), isDisplaced: socket.isDisplaced}
	if l.rules.TLS != nil {
		rationed := ration(c.halfCloser)
		secured := tls.Server(rationed, l.rules.TLS)
		c.halfCloser = plainTextConn{secured, rationed}
		c.handshake = sync.OnceValue(func() error { return l.shakeHands(secured) })
	}
	c.account = l.rules.Strangers.Open(func() { go c.halfCloser.Close() })
	return c, nil
}

// shakeHands does what net/http would do if it could see that a connection has TLS.
func (l headerListener) shakeHands(secured *tls.Conn) error {
	err := secured.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		refuseUnparsed(plain.Conn, http.StatusBadRequest, "Client sent an HTTP request to an HTTPS server.")
	}
	if err != nil {
		l.warnings.Do(func() {
			// The error may quote kilobytes of what the client has sent.
			l.rules.Logger.Warn("a TLS handshake failed", "client", secured.RemoteAddr().String(), "error", fmt.Sprintf("%.200v", err))
		})
	}
	return err
}

// refuseUnparsed answers a request that net/http has not parsed, and closes its connection.
func refuseUnparsed(conn net.Conn, status int, reason string) {
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s\n", status, http.StatusText(status), len(reason)+1, reason)
	_ = conn.Close()
}

// A headerConn bounds the memory that a request takes before anybody knows who has sent it. net/http bounds
// only the bytes of one request's headers, and short lines take twenty times their size once they are parsed.
type headerConn struct {
	halfCloser
	account                *memory.Account
	handshake              func() error
	keepPlace, isDisplaced func() bool
	// withheld has been read, and not yet passed on.
	withheld []byte

	mu sync.Mutex
	// inHeaders says that the server waits for a request's headers, and lines counts those that it has read.
	inHeaders bool
	lines     int
	held      int
}

func (c *headerConn) Read(p []byte) (int, error) {
	if err := c.handshake(); err != nil {
		return 0, err
	}
	// The last read may have brought some of the body too, but then the server would not ask for more headers.
	if c.hasTooManyLines() {
		refuseUnparsed(c, http.StatusRequestHeaderFieldsTooLarge, errTooManyHeaders.Error())
		return 0, errTooManyHeaders
	}
	n, err := c.readFewLines(p)
	c.charge(p[:n])
	if err != nil && c.isDisplaced() && c.awaitsHeaders() {
		c.turnAway()
	}
	return n, err
}

// turnAway refuses the request that a displaced connection has sent or is about to send.
func (c *headerConn) turnAway() {
	_, _ = io.WriteString(c, noPlace)
	_ = c.CloseWrite()
}

func (c *headerConn) awaitsHeaders() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inHeaders
}

func (c *headerConn) readFewLines(p []byte) (int, error) {
	if len(c.withheld) > 0 {
		n := copy(p, firstLines(c.withheld, readAheadLines))
		c.withheld = c.withheld[n:]
		return n, nil
	}
	n, err := c.halfCloser.Read(p)
	if err != nil || len(p) > readAheadBytes {
		return n, err
	}
	passed := len(firstLines(p[:n], readAheadLines))
	c.withheld = append([]byte(nil), p[passed:n]...)
	return passed, nil
}

func firstLines(text []byte, lines int) []byte {
	rest := text
	for ; lines > 0 && len(rest) > 0; lines-- {
		_, rest, _ = bytes.Cut(rest, []byte{'\n'})
	}
	return text[:len(text)-len(rest)]
}

func (c *headerConn) hasTooManyLines() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inHeaders && c.lines > maxHeaderLines
}

func (c *headerConn) charge(read []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inHeaders {
		lines := bytes.Count(read, []byte{'\n'})
		size := len(read) + lines*fieldBytes
		c.lines += lines
		c.held += size
		c.account.Hold(size)
	}
}

// enter follows the server from one state of the connection to the next.
func (c *headerConn) enter(state http.ConnState) {
	if state == http.StateIdle {
		c.refund()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inHeaders = state != http.StateActive
	c.lines = 0
}

// refund gives back what the headers hold, once their sender is known or the request is over.
func (c *headerConn) refund() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.account.Drop(c.held)
	c.held = 0
}

func (c *headerConn) Close() error {
	c.account.Close()
	return c.halfCloser.Close()
}
