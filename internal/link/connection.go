package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// patience is how long a connection may owe an answer. After a partition TCP would
// retransmit ever more rarely, where a new connection works as soon as it heals.
const patience = 2 * time.Second

var (
	errSilent       = errors.New("the peer stopped acknowledging")
	errDisconnected = errors.New("the connection was closed")
)

// A connection is the sending end of one stream on one socket. It is never
// repaired, only replaced, which keeps gRPC's own slow reconnection out of play.
type connection struct {
	// ctx ends when the connection has failed, with the reason as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc

	socket  net.Conn
	client  *grpc.ClientConn
	stream  grpc.ClientStream
	reading sync.WaitGroup

	// watchdog runs during the handshake, and while sent exceeds acknowledged. Both
	// count pieces.
	mu                 sync.Mutex
	watchdog           *time.Timer
	sent, acknowledged uint64
}

func newConnection(ctx context.Context, socket net.Conn) *connection {
	c := &connection{socket: socket}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.watchdog = time.AfterFunc(patience, func() { c.fail(errSilent) })
	return c
}

// open holds the far end to the host in address, unless mutual is nil.
func (c *connection) open(address string, mutual func() *tls.Config) (err error) {
	security := insecure.NewCredentials()
	if mutual != nil {
		security = credentials.NewTLS(mutual())
	}
	unused := make(chan net.Conn, 1)
	unused <- c.socket
	close(unused)
	c.client, err = grpc.NewClient("passthrough:///peer",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if socket, ok := <-unused; ok {
				return socket, nil
			}
			return nil, errDisconnected
		}),
		grpc.WithTransportCredentials(security),
		grpc.WithAuthority(address),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithWriteBufferSize(socketBufferBytes),
	)
	if err != nil {
		return err
	}
	c.stream, err = c.client.NewStream(c.ctx, &streamDesc, "/"+serviceName+"/"+streamDesc.StreamName,
		grpc.ForceCodecV2(rawCodec{}))
	if err != nil {
		return err
	}
	c.watchdog.Stop()
	c.reading.Go(c.readAcknowledgements)
	return nil
}

// send reports whether the stream took the whole frame.
func (c *connection) send(frame []byte) bool {
	for piece := range pieces(frame) {
		c.expectAcknowledgement()
		if err := c.stream.SendMsg(piece); err != nil {
			c.fail(errDisconnected)
			return false
		}
	}
	return true
}

func (c *connection) expectAcknowledgement() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent == c.acknowledged {
		c.watchdog.Reset(patience)
	}
	c.sent++
}

func (c *connection) readAcknowledgements() {
	var count acknowledgement
	for {
		if err := c.stream.RecvMsg(&count); err != nil {
			c.fail(err)
			return
		}
		c.acknowledge(uint64(count))
	}
}

func (c *connection) acknowledge(count uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.acknowledged = count; count == c.sent {
		c.watchdog.Stop()
	} else {
		c.watchdog.Reset(patience)
	}
}

// close releases a connection that has failed, and returns the reason.
func (c *connection) close() (worked bool, cause error) {
	// The socket goes first, and with a reset: gRPC would wait to say goodbye, and
	// the kernel would deliver stale frames once the network is back. Errors here
	// only say that it is closed already.
	if socket, ok := c.socket.(*net.TCPConn); ok {
		_ = socket.SetLinger(0)
	}
	_ = c.socket.Close()
	if c.client != nil {
		_ = c.client.Close()
	}
	c.reading.Wait()
	c.watchdog.Stop()
	return c.acknowledged > 0, context.Cause(c.ctx)
}
