package tcp

import (
	"context"
	"crypto/tls"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

// acceptPause follows a failed Accept, to let a shortage of file descriptors pass.
const acceptPause = 100 * time.Millisecond

// dial opens a connection to a node. With TLS, the far end's certificate must name its host.
func (n *Network) dial(ctx context.Context, to *destination) (*connection, error) {
	address := to.address
	socket, err := to.connect(ctx, n)
	if err != nil {
		return nil, err
	}
	open, fail := guard(n.ctx, socket)
	stream := socket
	if n.mutual != nil {
		config := n.tlsConfig()
		config.ServerName, _, _ = net.SplitHostPort(address)
		stream = tls.Client(socket, config)
	}
	self := n.advertised()
	_ = socket.SetDeadline(time.Now().Add(ackTimeout)) // It fails only if the socket is closed.
	if _, err := stream.Write(appendIntroduction(appendPreface(nil, self, to.channel), nameOf(address))); err != nil {
		fail(err)
		return nil, err
	}
	_ = socket.SetDeadline(time.Time{})
	n.inbound.remember(hostOf(socket))

	c := newConnection(open, fail, stream, nameOf(address))
	c.preferred = self < address
	c.dialedAt = time.Now()
	n.register(to.endpoint, c)
	n.goroutines.Go(func() { n.readFrom(to.endpoint, c, socket, stream) })
	return c, nil
}

func (n *Network) tlsConfig() *tls.Config {
	config := n.mutual().Clone()
	config.DynamicRecordSizingDisabled = true // Each small record would be a packet.
	return config
}

func (n *Network) serve() {
	for n.ctx.Err() == nil {
		if socket, err := n.listener.Accept(); err == nil {
			arrived := n.newAcceptedConn(socket)
			arrived.handshakePool.beginHandshake(arrived)
			n.goroutines.Go(func() { n.logger.Debug("connection from a peer ended", "error", n.accept(arrived)) })
		} else if nap.For(n.ctx, acceptPause) {
			n.logger.Warn("cannot accept a connection from a peer", "error", err)
		}
	}
}

// accept serves a connection that a peer has dialed, until it fails.
func (n *Network) accept(arrived *acceptedConn) error {
	socket := arrived.Conn
	open, fail := guard(n.ctx, socket)
	defer fail(nil)
	stream := socket
	if n.mutual != nil {
		stream = tls.Server(arrived, n.tlsConfig())
	}
	_ = socket.SetDeadline(time.Now().Add(ackTimeout)) // It fails only if the socket is closed.
	from, err := readPreface(stream)
	arrived.endHandshake()
	arrived.handshakePool.endHandshake(arrived)
	if err != nil {
		return err
	}
	n.inbound.remember(hostOf(socket))
	if !n.inbound.openLink() {
		return errTooManyLinks
	}
	defer n.inbound.closeLink()
	self := n.advertised()
	if _, err := stream.Write(appendIntroduction(nil, nameOf(self))); err != nil {
		return err
	}
	_ = socket.SetDeadline(time.Time{})

	if !mayClaim(stream, from.address) {
		from.address = anonymous
	}
	c := newConnection(open, fail, stream, nameOf(self))
	c.preferred = from.address < self
	n.register(from, c)
	n.readFrom(from, c, socket, stream)
	return context.Cause(open)
}

// mayClaim reports whether the far end may be sent the frames for an address. With TLS its
// certificate must name that host, just as if this end had dialed it.
func mayClaim(stream net.Conn, address string) bool {
	secured, ok := stream.(*tls.Conn)
	if !ok {
		return true
	}
	host, _, _ := net.SplitHostPort(address)
	chain := secured.ConnectionState().PeerCertificates
	return len(chain) > 0 && chain[0].VerifyHostname(host) == nil
}

// reverifyEvery is how long a link may outlive the far end's certificate.
const reverifyEvery = time.Second

func (n *Network) closeRevokedPeriodically() {
	for nap.For(n.ctx, reverifyEvery) {
		verify := n.mutual().VerifyConnection
		if verify == nil {
			continue
		}
		n.mu.Lock()
		open := slices.Concat(slices.Collect(maps.Values(n.connections))...)
		n.mu.Unlock()
		for _, c := range open {
			if err := verify(c.out.(*tls.Conn).ConnectionState()); err != nil {
				c.fail(err)
			}
		}
	}
}

// readFrom receives frames until the connection fails, and then forgets it.
func (n *Network) readFrom(from endpoint, c *connection, socket net.Conn, stream io.Reader) {
	defer n.unregister(from, c)
	c.readFrames(ackDelayingReader{stream, ackDelayer(socket)}, n.receive)
}

type ackDelayingReader struct {
	stream    io.Reader
	delayAcks func()
}

func (r ackDelayingReader) Read(p []byte) (int, error) {
	r.delayAcks()
	return r.stream.Read(p)
}
