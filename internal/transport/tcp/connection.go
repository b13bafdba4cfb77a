package tcp

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// ackTimeout is how long a connection may wait for an acknowledgement before it is replaced. During
// a partition TCP retransmits ever more rarely, whereas a new connection works as soon as the
// partition heals.
const ackTimeout = 2 * time.Second

var errSilent = errors.New("the peer stopped acknowledging")

// A connection is the sending end of one socket. It is never repaired, only replaced.
type connection struct {
	// ctx ends when the connection has failed, with the reason as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc

	socket net.Conn
	out    *bufio.Writer
	// goroutines counts those that end with the connection.
	goroutines sync.WaitGroup

	// The watchdog fails the connection. It runs during the handshake, and while sent exceeds
	// acknowledged. Both count bytes, so that a large frame on a slow network shows progress.
	mu                 sync.Mutex
	watchdog           *time.Timer
	sent, acknowledged uint64
}

func newConnection(ctx context.Context, socket net.Conn) *connection {
	c := &connection{socket: socket}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.watchdog = time.AfterFunc(ackTimeout, func() { c.fail(errSilent) })
	c.goroutines.Go(c.resetOnFailure)
	return c
}

// resetOnFailure waits for the connection to fail and then resets it, which ends any read or write.
// After an orderly close, the kernel would deliver stale frames once the network is back.
func (c *connection) resetOnFailure() {
	<-c.ctx.Done()
	if socket, ok := c.socket.(*net.TCPConn); ok {
		_ = socket.SetLinger(0)
	}
	_ = c.socket.Close()
}

// open performs the handshake. Unless mutual is nil it uses TLS, and requires the far end's
// certificate to name the host in address.
func (c *connection) open(address string, mutual func() *tls.Config) error {
	stream := c.socket
	if mutual != nil {
		config := mutual().Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
		config.DynamicRecordSizingDisabled = true // Each small record would be a packet.
		stream = tls.Client(stream, config)
	}
	if _, err := io.WriteString(stream, preface); err != nil {
		return err
	}
	c.watchdog.Stop()
	c.out = bufio.NewWriterSize(stream, bufferBytes)
	c.goroutines.Go(func() { c.fail(c.readAcknowledgements(stream)) })
	return nil
}

// send reports whether the socket took the whole frame.
func (c *connection) send(frame []byte) bool {
	c.expectAcknowledgement(headerBytes + len(frame))
	// Flush repeats the error of an earlier write.
	_, _ = c.out.Write(appendHeader(c.out.AvailableBuffer(), frame))
	_, _ = c.out.Write(frame)
	err := c.out.Flush()
	if err != nil {
		c.fail(err)
	}
	return err == nil
}

func (c *connection) expectAcknowledgement(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent == c.acknowledged {
		c.watchdog.Reset(ackTimeout)
	}
	c.sent += uint64(bytes)
}

func (c *connection) readAcknowledgements(stream io.Reader) error {
	var count [8]byte
	for {
		if _, err := io.ReadFull(stream, count[:]); err != nil {
			return err
		}
		c.acknowledge(binary.LittleEndian.Uint64(count[:]))
	}
}

func (c *connection) acknowledge(count uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.acknowledged = count
	if count == c.sent {
		c.watchdog.Stop()
	} else {
		c.watchdog.Reset(ackTimeout)
	}
}

// close releases a connection that has failed. It returns whether the peer ever acknowledged
// anything on it, and why it failed.
func (c *connection) close() (worked bool, cause error) {
	c.goroutines.Wait()
	c.watchdog.Stop()
	return c.acknowledged > 0, context.Cause(c.ctx)
}
