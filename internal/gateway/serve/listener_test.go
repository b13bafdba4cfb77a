package serve

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

const grace = 2 * time.Second

func listenWithGrace(t *testing.T, limit int) net.Listener {
	listener, err := Listen("127.0.0.1:0", limit, grace)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func requireClosed(t *testing.T, conn net.Conn) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(patience)))
	_, err := io.Copy(io.Discard, conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestOnlyAStrangerMakesRoomForANewHTTPClient(t *testing.T) {
	t.Parallel()
	const request = "GET / HTTP/1.1\nHost: a\nAuthorization: "
	listener := listenWithGrace(t, 2)
	go patient().HTTP(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).Serve(listener)
	known := say(t, listener, request+"good\n\n")
	statuses(t, known, 1)
	began := time.Now()
	stranger := say(t, listener, request+"bad\n\n")
	statuses(t, stranger, 1)

	newcomer := say(t, listener, request+"good\n\n")
	requireClosed(t, stranger)
	require.GreaterOrEqual(t, time.Since(began), grace)
	statuses(t, newcomer, 1)
	_, err := io.WriteString(known, request+"good\n\n")
	require.NoError(t, err)
	statuses(t, known, 1)
}

func TestOnlyAStrangerMakesRoomForANewGRPCClient(t *testing.T) {
	t.Parallel()
	s := startTestServiceOn(t, listenWithGrace(t, 2), patient(), 1<<20)
	known := s.sendUnfinished(t, "/Test/Idle", "good")
	stranger := say(t, s.listener, http2.ClientPreface)
	require.NoError(t, http2.NewFramer(stranger, nil).WriteSettings())

	newcomer := s.openStream(t, "/Test/Idle", "good")
	requireClosed(t, stranger)
	waitUntilRead(t, newcomer)
	waitUntilRead(t, known)
}

func TestAHandshakeIsNotBufferedBeyondItsAllowance(t *testing.T) {
	withCertificate := httptest.NewTLSServer(nil)
	withCertificate.Close()
	rules := patient()
	rules.TLS = &tls.Config{Certificates: withCertificate.TLS.Certificates}
	web := listen(t, 1)
	go rules.HTTP(http.NotFoundHandler()).Serve(web)
	// The record is whole, and begins a greeting of 60 KiB.
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xF0, 0}, make([]byte, 0x4000-4)...)
	for _, listener := range []net.Listener{web, startTestServiceOn(t, listen(t, 1), rules, 1<<20).listener} {
		requireClosed(t, say(t, listener, string(record)))
	}
}
