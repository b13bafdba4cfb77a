//go:build kafka || postgres

package e2e

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// A stall says what a relay passes on no more.
type stall bool

const repliesOnly, bothWays stall = false, true

// stallingRelay returns the address of a relay that stalls once a client has sent some text, and a channel that says so.
func stallingRelay(t *testing.T, network, target, text string, what stall) (address string, stalled <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stall := context.WithCancel(context.Background())
	t.Cleanup(stall)
	closeAtEnd := func(c io.Closer) { context.AfterFunc(t.Context(), func() { _ = c.Close() }) }
	closeAtEnd(listener)
	pump := func(to, from net.Conn, stalls bool) {
		closeAtEnd(to)
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			if err != nil || stalls && ctx.Err() != nil {
				return
			}
			if bytes.Contains(buffer[:n], []byte(text)) {
				stall()
			}
			_, _ = to.Write(buffer[:n])
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial(network, target); err == nil {
				go pump(near, far, true)
				go pump(far, near, what == bothWays)
			}
		}
	}()
	return listener.Addr().String(), ctx.Done()
}
