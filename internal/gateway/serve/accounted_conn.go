package serve

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/millrace-io/millrace/internal/platform/memory"
)

const (
	// readBufferBytes is the size of gRPC's own read buffer, which an accountedConn replaces. A stranger gets a smaller one.
	readBufferBytes, strangersBufferBytes = 32 << 10, 1 << 10
	// openHeadersBytes is what a call's headers can take while they are parsed. Compression lets a few bytes stand for all of it.
	openHeadersBytes = 2 * maxHeaderBytes
	// maxSettingsBytes has room for 32 settings, of which about ten exist. gRPC queues a hundred such frames for a client that does not read.
	maxSettingsBytes = 32 * 6
	// evictionGrace is how long an evicted client has to take its answers, and then again to hang up.
	evictionGrace = 2 * time.Second
)

var errTooManySettings = errors.New("a frame has too many settings")

// accountingCredentials give each connection an account. They wrap it above TLS, where its frames
// can be read.
type accountingCredentials struct {
	credentials.TransportCredentials
	pool, strangers *memory.Pool
}

// connInfo carries a connection to its calls.
type connInfo struct {
	credentials.AuthInfo
	conn *accountedConn
}

func (c accountingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket := raw.(*countedConn)
	conn, info, err := c.shakeHands(socket)
	if err != nil {
		return nil, nil, err
	}
	accounted := &accountedConn{
		Conn: conn, socket: socket, in: bufio.NewReaderSize(conn, strangersBufferBytes), unread: clientPrefaceBytes, calls: map[uint32]*call{},
	}
	accounted.account = c.pool.Open(func() { go accounted.evict() })
	accounted.asStranger = c.strangers.Open(func() { go accounted.evict() })
	accounted.headers = accounted.asStranger
	return accounted, connInfo{info, accounted}, nil
}

func (c accountingCredentials) shakeHands(socket *countedConn) (net.Conn, credentials.AuthInfo, error) {
	if c.Info().SecurityProtocol != "tls" {
		return c.TransportCredentials.ServerHandshake(socket)
	}
	rationed := ration(socket)
	secured, info, err := c.TransportCredentials.ServerHandshake(rationed)
	return plainTextConn{secured, rationed}, info, err
}

func connOf(ctx context.Context) *accountedConn {
	from, _ := peer.FromContext(ctx)
	return from.AuthInfo.(connInfo).conn
}

// An accountedConn follows the frames of a gRPC connection, and charges each to its call. gRPC throws
// away the data of a call that was refused or has ended, so nobody pays for that.
type accountedConn struct {
	net.Conn
	// socket is the connection below TLS.
	socket *countedConn
	// account is in the clients' pool, and asStranger in the strangers'.
	account, asStranger *memory.Account

	// These belong to the goroutine that reads. current is the frame that gRPC has last begun to read, and
	// unread is what is left of it.
	in      *bufio.Reader
	current frame
	unread  int
	// headers is the account that pays for headers that span several frames, and holdsHeaders says that it does so now.
	// The decoder never gives its buffer back, so that lasts as long as the connection.
	headers      *memory.Account
	holdsHeaders bool
	// out belongs to the goroutine that writes.
	out frameFollower

	evicted, hungUp atomic.Bool

	// mu guards the rest, and the state of the calls.
	mu sync.Mutex
	// calls has the calls whose streams are open, by the stream's id.
	calls map[uint32]*call
	// tookCalls says that some call has reached its handler.
	tookCalls bool
}

// Read never reads beyond the end of a frame, so that current is the frame that gRPC is handling.
func (c *accountedConn) Read(p []byte) (int, error) {
	for c.unread == 0 {
		if err := c.nextFrame(); err != nil {
			return 0, err
		}
	}
	n, err := c.in.Read(p[:min(len(p), c.unread)])
	c.unread -= n
	return n, err
}

func (c *accountedConn) nextFrame() error {
	if c.current.leavesHeadersOpen() && !c.holdsHeaders {
		c.holdsHeaders = true
		c.headers.Hold(openHeadersBytes)
	}
	header, err := c.in.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	c.current = parseFrame(header)
	switch c.current.kind {
	case dataFrame:
		if c.evicted.Load() {
			// Other frames still pass, because answers may be waiting for a window update.
			_, err := c.in.Discard(frameHeaderBytes + c.current.length)
			return err
		}
		padding, err := c.padding()
		if err != nil {
			return err
		}
		c.account.WaitForRoom()
		c.callOn(c.current.stream).read(c.current, padding)
	case settingsFrame:
		if c.current.length > maxSettingsBytes {
			return errTooManySettings
		}
	case resetFrame:
		c.callOn(c.current.stream).closeStream()
	}
	c.unread = frameHeaderBytes + c.current.length
	return nil
}

// padding returns how many bytes of the current DATA frame are not data.
func (c *accountedConn) padding() (int, error) {
	if c.current.flags&paddedFlag == 0 || c.current.length == 0 {
		return 0, nil
	}
	begun, err := c.in.Peek(frameHeaderBytes + 1)
	if err != nil {
		return 0, err
	}
	return 1 + int(begun[frameHeaderBytes]), nil
}

// recognize stops treating the client as a stranger, once it has shown a valid token. Strangers could
// otherwise fill their pool, and have it evicted for its next long headers. It reports false if the
// connection has been closed to make room.
func (c *accountedConn) recognize() bool {
	if c.in.Size() == readBufferBytes {
		return true
	} else if !c.socket.keepPlace() {
		return false
	}
	c.asStranger.Close()
	c.headers = c.account
	if c.holdsHeaders {
		c.headers.Hold(openHeadersBytes)
	}
	c.in = bufio.NewReaderSize(c.in, readBufferBytes)
	return true
}

func (c *accountedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.out.follow(p[:n], c.wrote)
	return n, err
}

func (c *accountedConn) wrote(f frame) {
	switch {
	case f.kind == dataFrame:
		c.callOn(f.stream).wrote(f)
	case f.endsCall():
		c.callOn(f.stream).closeStream()
	}
}

// callOn returns nil for a stream that has no call.
func (c *accountedConn) callOn(stream uint32) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls[stream]
}

// evict closes the connection without leaving a stored call unanswered. A client reports UNAVAILABLE for
// the calls of a broken connection, and stock clients then send them again. So the calls that have been
// taken are ended first, which answers a write with ABORTED, and the others are never taken.
func (c *accountedConn) evict() {
	if !c.endTakenCalls() {
		_ = c.socket.Close()
		return
	}
	for until := time.Now().Add(evictionGrace); c.owesAnswers() && time.Now().Before(until); {
		time.Sleep(10 * time.Millisecond)
	}
	c.hungUp.Store(true)
	_ = c.socket.CloseWrite()
	_ = c.socket.SetReadDeadline(time.Now()) // gRPC then fails to read, and calls Close.
	// Its reader may also be waiting for a call to end, or for the writer.
	time.AfterFunc(evictionGrace, func() { _ = c.socket.Close() })
}

// endTakenCalls reports whether the connection has ever had a call taken.
func (c *accountedConn) endTakenCalls() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evicted.Store(true)
	for _, call := range c.calls {
		if call.taken {
			call.end(nil)
		}
	}
	return c.tookCalls
}

func (c *accountedConn) owesAnswers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.calls {
		if call.taken {
			return true
		}
	}
	return false
}

func (c *accountedConn) Close() error {
	c.account.Close()
	c.asStranger.Close()
	if !c.hungUp.Load() {
		return c.Conn.Close()
	}
	// Closing a socket with unread data resets it, and the client could then lose its last answers.
	go func() {
		_ = c.socket.SetReadDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, c.socket)
		_ = c.socket.Close()
	}()
	return nil
}
