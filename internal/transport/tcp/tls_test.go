package tcp

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/security/certs"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func issue(t *testing.T, by *certs.Authority, host string, life time.Duration) *tls.Config {
	dir := t.TempDir()
	require.NoError(t, by.Issue(dir, []string{host}, life))
	peers, err := certs.ForPeers(t.Context(), dir, slog.Default())
	require.NoError(t, err)
	return peers.Config()
}

func listenWithTLS(t *testing.T, host string, config *tls.Config) node {
	inbox := make(chan []byte, 1<<16)
	n, err := Listen(host+":0", func() *tls.Config { return config }, func(frame []byte) { inbox <- frame }, nil)
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return node{n, inbox}
}

// A complaints is a log that signals each line.
type complaints chan struct{}

func (c complaints) Write(line []byte) (int, error) {
	signal(c)
	return len(line), nil
}

// carries sends a frame between two ends, and waits until it arrives or the link fails.
func carries(t *testing.T, from, to *tls.Config) bool {
	arrived := make(chan struct{}, 1)
	failed := make(complaints, 1)
	open := func(config *tls.Config, logger *slog.Logger) *Network {
		mutual := func() *tls.Config { return config }
		if config == nil {
			mutual = nil
		}
		n, err := Listen("127.0.0.1:0", mutual, func([]byte) { signal(arrived) }, logger)
		require.NoError(t, err)
		t.Cleanup(n.Close)
		return n
	}
	open(from, slog.New(slog.NewTextHandler(failed, nil))).Send(open(to, nil).Address(), lane.Trunk, []byte("hello"))
	select {
	case <-arrived:
		return true
	case <-failed:
		return false
	}
}

func TestBothEndsMustProveThatTheyBelong(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	theirs, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	member := issue(t, ours, "127.0.0.1", time.Hour)
	require.True(t, carries(t, member, issue(t, ours, "127.0.0.1", time.Hour)))

	// An intruder raises no objection of its own, and shows its certificate unasked.
	intruder := func(with *tls.Config) *tls.Config {
		return &tls.Config{
			Certificates: with.Certificates, InsecureSkipVerify: true,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &with.Certificates[0], nil },
		}
	}
	require.True(t, carries(t, intruder(member), member), "the intruder's settings are at fault, not its certificate")
	for name, other := range map[string]*tls.Config{
		"plain text":     nil,
		"no certificate": {InsecureSkipVerify: true},
		"foreign":        intruder(issue(t, theirs, "127.0.0.1", time.Hour)),
		"expired":        intruder(issue(t, ours, "127.0.0.1", -time.Minute)),
	} {
		require.False(t, carries(t, other, member), "a member listened to: %s", name)
		require.False(t, carries(t, member, other), "a member spoke to: %s", name)
	}
	require.False(t, carries(t, member, issue(t, ours, "elsewhere", time.Hour)), "a member spoke to the wrong host")
}

func TestANodeCannotClaimTheFramesOfAnotherHost(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	arrived := make(chan struct{}, 1)
	open := func() *Network {
		config := issue(t, ours, "127.0.0.1", time.Hour)
		n, err := Listen("127.0.0.1:0", func() *tls.Config { return config }, func([]byte) { signal(arrived) }, nil)
		require.NoError(t, err)
		t.Cleanup(n.Close)
		return n
	}
	member := open()
	for claimed, believed := range map[string]bool{"127.0.0.1:1": true, "elsewhere:1": false} {
		other := open()
		other.Advertise(claimed)
		other.Send(member.Address(), lane.Trunk, []byte("hello"))
		next(t, arrived)
		require.Equal(t, believed, member.connectionTo(endpoint{address: claimed}) != nil, claimed)
	}
}

func TestAHandshakeIsNotReadBeyondItsAllowance(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	member := issue(t, ours, "127.0.0.1", time.Hour)
	// padded is a member whose chain has about so many bytes. Only its size can be held against it.
	padded := func(bytes int) *tls.Config {
		config := issue(t, ours, "127.0.0.1", time.Hour)
		own := &config.Certificates[0]
		own.Certificate = slices.Repeat(own.Certificate, bytes/len(own.Certificate[0]))
		return config
	}
	from := listenWithTLS(t, "127.0.0.1", padded(24<<10))
	to := listenWithTLS(t, "127.0.0.1", member)
	sendUntilHeard(t, from, to.Address(), to, []byte("hello"))
	require.False(t, carries(t, padded(40<<10), member))
}

func TestALinkOutlivesTheAllowanceOfItsHandshake(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	member := issue(t, ours, "127.0.0.1", time.Hour)
	from := listenWithTLS(t, "127.0.0.1", member)
	to := listenWithTLS(t, "127.0.0.1", member)
	sendUntilHeard(t, from, to.Address(), to, make([]byte, 4*handshakeAllowance))
}

func TestHandshakesTakeTurnsAtTheProcessors(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	allowed := int64(max(1, runtime.GOMAXPROCS(0)/2))
	var working, beyondAllowed atomic.Int64
	config := issue(t, ours, "127.0.0.1", time.Hour)
	// This stands for the work of a handshake, and lasts long enough for all others to begin theirs.
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		defer working.Add(-1)
		if working.Add(1) > allowed {
			beyondAllowed.Add(1)
		}
		time.Sleep(50 * time.Millisecond)
		return nil, nil
	}
	n, err := Listen("127.0.0.1:0", func() *tls.Config { return config }, func([]byte) {}, nil)
	require.NoError(t, err)
	defer n.Close()

	var unknownHosts sync.WaitGroup
	for range 4 * allowed {
		unknownHosts.Go(func() {
			if conn, err := tls.Dial("tcp", n.Address(), &tls.Config{InsecureSkipVerify: true}); err == nil {
				_, _ = io.Copy(io.Discard, conn) // It ends with the refusal.
				_ = conn.Close()
			}
		})
	}
	unknownHosts.Wait()
	require.Zero(t, beyondAllowed.Load())
}

// A recorder keeps what is written to a connection.
type recorder struct {
	net.Conn
	written [][]byte
}

func (r *recorder) Write(p []byte) (int, error) {
	r.written = append(r.written, slices.Clone(p))
	return r.Conn.Write(p)
}

// A server asks for a second greeting if the first has no key that suits it. An unauthenticated peer need not wait to be asked.
func TestASecondGreetingThatCameWithTheFirstNeedsATurnToo(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	config := issue(t, ours, "127.0.0.1", time.Hour)
	config.CurvePreferences = []tls.CurveID{tls.CurveP384}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// serve returns the far end of a connection whose handshake has no time limit.
	serve := func(config *tls.Config, turns chan struct{}) net.Conn {
		far, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		near, err := listener.Accept()
		require.NoError(t, err)
		arrived := &acceptedConn{Conn: near, handshakePool: &handshakePool{turns: turns}, allowance: handshakeAllowance, handshake: t.Context()}
		go func() { _ = tls.Server(arrived, config).Handshake() }()
		t.Cleanup(func() { _ = far.Close() })
		t.Cleanup(func() { _ = near.Close() })
		return far
	}

	recorded := &recorder{Conn: serve(config, newTurns())}
	_ = tls.Client(recorded, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP384}}).Handshake()
	first := recorded.written[0]
	second := recorded.written[2] // A change of cipher lies between them.

	turns := newTurns()
	taken := make(chan int, 1)
	replayed := config.Clone()
	replayed.Certificates = nil
	// This is called once the second greeting's key has been worked on.
	replayed.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		taken <- len(turns)
		return &config.Certificates[0], nil
	}
	_, err = serve(replayed, turns).Write(slices.Concat(first, second))
	require.NoError(t, err)
	require.Equal(t, 1, next(t, taken))
}

// floodable returns a node, and a function after which unauthenticated peers at 127.0.0.1 have all the turns that they can get.
// Their handshakes work until the test ends, as an endless series of them would.
func floodable(t *testing.T, config *tls.Config) (n node, flood func()) {
	working := make(chan struct{}, maxHandshakes)
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == "stranger" {
			working <- struct{}{}
			<-t.Context().Done()
		}
		return nil, nil
	}
	n = listenWithTLS(t, "127.0.0.1", config)
	return n, func() {
		for range cap(newTurns()) {
			go func() {
				for t.Context().Err() == nil { // A starved machine may let a handshake's time run out.
					dialer := tls.Dialer{Config: &tls.Config{ServerName: "stranger"}}
					_, _ = dialer.DialContext(t.Context(), "tcp", n.Address())
				}
			}()
			next(t, working)
		}
	}
}

func TestANodeThatRestartsAtAKnownHostGetsPastUnauthenticatedPeers(t *testing.T) {
	const host = "127.0.0.2"
	probe, err := net.Listen("tcp", host+":0")
	if err != nil {
		t.Skipf("This machine has only one loopback address: %v", err)
	}
	require.NoError(t, probe.Close())
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	config := issue(t, ours, host, time.Hour)
	for name, link := range map[string]func(t *testing.T, stays, restarts node){
		"it had dialed": func(t *testing.T, stays, restarts node) {
			sendUntilHeard(t, restarts, stays.Address(), stays, []byte("before"))
		},
		"it had been dialed": func(t *testing.T, stays, restarts node) {
			sendUntilHeard(t, stays, restarts.Address(), restarts, []byte("before"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			stays, flood := floodable(t, issue(t, ours, "127.0.0.1", time.Hour))
			restarts := listenWithTLS(t, host, config)
			link(t, stays, restarts)
			restarts.Close()
			flood()
			sendUntilHeard(t, listenWithTLS(t, host, config), stays.Address(), stays, []byte("after"))
		})
	}
}

// A link that kept its place would be closed as the oldest handshake, once enough unauthenticated peers had come.
func TestALinkKeepsNeitherAPlaceNorATurnInARoom(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	member := issue(t, ours, "127.0.0.1", time.Hour)
	to := listenWithTLS(t, "127.0.0.1", member)
	// The first link makes the host known, so the second passes through the other pool.
	for _, r := range []*handshakePool{&to.inbound.unknownHosts, &to.inbound.knownHosts} {
		from := listenWithTLS(t, "127.0.0.1", member)
		sendUntilHeard(t, from, to.Address(), to, []byte(from.Address()))
		require.Eventually(t, func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.handshakes) == 0 && len(r.turns) == 0
		}, hang, time.Millisecond)
	}
}

func TestANodeAtANewHostGetsPastUnauthenticatedPeers(t *testing.T) {
	ours, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	member := issue(t, ours, "127.0.0.1", time.Hour)
	n, flood := floodable(t, member)
	flood()
	// The node ends this handshake when its time is up.
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", n.Address(), member)
	if err == nil {
		defer conn.Close()
	}
	require.NotErrorIs(t, err, context.DeadlineExceeded, "the node neither serves the caller nor lets it go")
	knownissue.Expect(t, "unauthenticated-crowd-out-callers", "Received unexpected error", func(t testing.TB) { require.NoError(t, err) })
}
