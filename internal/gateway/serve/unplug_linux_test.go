package serve

import (
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStopAnswersTheConnectionsInTheKernelsBacklogAndRefusesLaterOnes(t *testing.T) {
	if !unplug(listen(t, 1).(*boundedListener).TCPListener) {
		t.Skip("This kernel cannot refuse new connections and keep the others.")
	}
	listener := listen(t, 1000)
	var opened []net.Conn
	for range 50 {
		opened = append(opened, say(t, listener, knownRequest))
	}
	server := patient().HTTP(http.HandlerFunc(echo))
	defer server.Close()
	go func() {
		RefuseNew(t.Context(), listener)
		server.Shutdown(t.Context())
	}()
	for ; ; time.Sleep(50 * time.Millisecond) {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
			break
		}
		require.NoError(t, conn.Close())
	}
	time.Sleep(2 * handshakeTime) // The server is held up past that.
	go server.Serve(listener)
	for _, conn := range opened {
		require.Equal(t, http.StatusOK, answerOn(t, conn).StatusCode)
	}
}
