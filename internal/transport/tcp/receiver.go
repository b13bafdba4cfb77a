package tcp

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

const (
	// acknowledgeAfter is how long an acknowledgement waits to cover more bytes.
	acknowledgeAfter = 500 * time.Millisecond
	// acceptPause follows a failed Accept, to let a shortage of file descriptors pass.
	acceptPause = 100 * time.Millisecond
)

func (n *Network) serve() {
	for n.ctx.Err() == nil {
		if socket, err := n.listener.Accept(); err == nil {
			n.inbound.beginHandshake(socket)
			n.goroutines.Go(func() { n.logger.Debug("link from a peer ended", "error", n.receiveFrom(socket)) })
		} else if nap.For(n.ctx, acceptPause) {
			n.logger.Warn("cannot accept a link from a peer", "error", err)
		}
	}
}

func (n *Network) receiveFrom(socket net.Conn) error {
	ctx, stop := context.WithCancel(n.ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = socket.Close() })

	r := &receiver{stream: socket, delayAcks: ackDelayer(socket), arrived: make(chan struct{}, 1)}
	if n.mutual != nil {
		r.stream = tls.Server(socket, n.mutual())
	}
	_ = socket.SetDeadline(time.Now().Add(ackTimeout)) // It fails only if the socket is closed.
	err := readPreface(r.stream)
	n.inbound.endHandshake(socket)
	if err != nil {
		return err
	}
	if !n.inbound.openLink() {
		return errTooManyLinks
	}
	defer n.inbound.closeLink()
	_ = socket.SetDeadline(time.Time{})
	n.goroutines.Go(func() { r.acknowledge(ctx) })

	for in := bufio.NewReaderSize(r, bufferBytes); ; {
		frame, err := readFrame(in)
		if err != nil {
			return err
		}
		n.receive(frame)
	}
}

// A receiver is the receiving end of a connection. It counts the bytes that it reads.
type receiver struct {
	stream    net.Conn
	delayAcks func()
	bytes     atomic.Uint64
	arrived   chan struct{}
}

func (r *receiver) Read(p []byte) (int, error) {
	r.delayAcks()
	n, err := r.stream.Read(p)
	r.bytes.Add(uint64(n))
	signal(r.arrived)
	return n, err
}

// acknowledge reports the count to the sender. It sleeps while nothing arrives, so that an idle
// link costs no wake-ups.
func (r *receiver) acknowledge(ctx context.Context) {
	for {
		select {
		case <-r.arrived:
		case <-ctx.Done():
			return
		}
		if !nap.For(ctx, acknowledgeAfter) {
			return
		}
		if _, err := r.stream.Write(binary.LittleEndian.AppendUint64(nil, r.bytes.Load())); err != nil {
			return
		}
	}
}
