package tcp

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ackTimeout is how long a connection may wait for an acknowledgement before it is replaced. During
	// a partition TCP retransmits ever more rarely, whereas a new connection works as soon as the
	// partition heals.
	ackTimeout = 2 * time.Second
	// acknowledgeAfter is how long an acknowledgement waits for a frame to carry it.
	acknowledgeAfter = 500 * time.Millisecond
)

var (
	errSilent = errors.New("the peer stopped acknowledging")
	errUnused = errors.New("it was unused")
)

// A connection is one end of a socket, after the handshake. It is never repaired, only replaced.
type connection struct {
	// ctx ends when the connection has failed, with the reason as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc
	// preferred says that the end with the lower address dialed it.
	preferred bool
	used      atomic.Bool
	// acceptor is what this end calls the end that accepted it, and introduced says that the far end agrees.
	acceptor   name
	introduced atomic.Bool
	// dialedAt is zero at the end that accepted it.
	dialedAt time.Time
	// midFrame says that a part of a frame has been read.
	midFrame atomic.Bool

	writing sync.Mutex
	out     io.Writer
	// joined is reused for a header with a frame that is copied behind it.
	joined []byte

	mu sync.Mutex
	// The watchdog fails the connection. It runs while sent exceeds acknowledged. These and received
	// count the weight of frames, so that a large frame on a slow network shows progress.
	watchdog           *time.Timer
	sent, acknowledged uint64
	// The reminder sends an acknowledgement that no frame has carried. It runs while received exceeds reported.
	reminder           *time.Timer
	received, reported uint64
}

// guard returns a context that resets the socket when it ends, which ends any read or write. After
// an orderly close, the kernel would deliver stale frames once the network is back.
func guard(ctx context.Context, socket net.Conn) (context.Context, context.CancelCauseFunc) {
	ctx, fail := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() {
		if socket, ok := socket.(*net.TCPConn); ok {
			_ = socket.SetLinger(0)
		}
		_ = socket.Close()
	})
	return ctx, fail
}

func newConnection(ctx context.Context, fail context.CancelCauseFunc, stream io.Writer, acceptor name) *connection {
	c := &connection{ctx: ctx, fail: fail, out: stream, acceptor: acceptor}
	c.used.Store(true)
	c.watchdog = time.AfterFunc(ackTimeout, func() { fail(errSilent) })
	c.watchdog.Stop()
	c.reminder = time.AfterFunc(acknowledgeAfter, c.sendAcknowledgement)
	c.reminder.Stop()
	return c
}

// send reports whether the socket took the whole frame.
func (c *connection) send(frame []byte) bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.beginFrame(frame)
	// A plain socket takes two buffers in one system call. TLS would make a packet of each.
	if _, plain := c.out.(*net.TCPConn); !plain && len(frame) <= bufferBytes {
		c.joined = append(c.joined, frame...)
		return c.write(c.joined)
	}
	return c.write(c.joined, frame)
}

// sendNow reports whether it has taken a frame, and never waits. What the socket has no room for is written in the
// background, ahead of anything else. It calls sent once the socket has the whole frame.
func (c *connection) sendNow(frame []byte, sent func(frame []byte)) bool {
	socket, plain := c.out.(*net.TCPConn)
	if !plain || len(frame) > bufferBytes || !c.writing.TryLock() {
		return false
	}
	c.beginFrame(frame)
	written := writeWhatFits(socket, c.joined, frame)
	if written == headerBytes+len(frame) {
		c.writing.Unlock()
		sent(frame)
		return true
	}
	go func() {
		defer c.writing.Unlock()
		if c.write(c.joined[min(written, headerBytes):], frame[max(0, written-headerBytes):]) {
			sent(frame)
		}
	}()
	return true
}

// beginFrame puts a frame's header in joined.
func (c *connection) beginFrame(frame []byte) {
	c.used.Store(true)
	c.expectAcknowledgement(weight(frame))
	c.joined = appendHeader(c.joined[:0], frame, c.takeAcknowledgement())
}

func (c *connection) sendAcknowledgement() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.write(appendAcknowledgement(c.joined[:0], c.takeAcknowledgement()))
}

func (c *connection) write(parts ...[]byte) bool {
	_, err := (*net.Buffers)(&parts).WriteTo(c.out)
	if err != nil {
		c.fail(err)
	}
	return err == nil
}

func (c *connection) expectAcknowledgement(weight uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent == c.acknowledged {
		c.watchdog.Reset(ackTimeout)
	}
	c.sent += weight
}

// takeAcknowledgement returns the count to report in the next header.
func (c *connection) takeAcknowledgement() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reminder.Stop()
	c.reported = c.received
	return c.reported
}

// onAcknowledged implements progress.
func (c *connection) onAcknowledged(count uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if count == c.acknowledged {
		return
	}
	c.acknowledged = count
	if count == c.sent {
		c.watchdog.Stop()
	} else {
		c.watchdog.Reset(ackTimeout)
	}
}

// onReceived implements progress. The peer's acknowledgement may be stuck behind its own frames,
// so their arrival counts as a sign of life. If only our direction is dead, the peer's watchdog notices.
func (c *connection) onReceived(weight uint64) {
	c.midFrame.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.received == c.reported {
		c.reminder.Reset(acknowledgeAfter)
	}
	c.received += weight
	if c.sent != c.acknowledged {
		c.watchdog.Reset(ackTimeout)
	}
}

// readFrames hands frames to receive until the connection fails.
func (c *connection) readFrames(stream io.Reader, receive func(frame []byte)) {
	in := bufio.NewReaderSize(stream, bufferBytes)
	largest := 0
	for {
		frame, err := readFrame(in, c, largest)
		if err != nil {
			c.fail(err)
			return
		}
		c.midFrame.Store(false)
		largest = max(largest, len(frame))
		c.used.Store(true)
		receive(frame)
	}
}

// outcome says whether the peer ever acknowledged anything, and whether frames may have been lost.
func (c *connection) outcome() (worked, lostFrames bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.acknowledged > 0, c.sent != c.acknowledged
}
