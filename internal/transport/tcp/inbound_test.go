package tcp

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFloodFromOneAddressNeitherEvictsNorDelaysAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work = 20 * time.Millisecond
		r := &handshakePool{turns: make(chan struct{}, 1)}
		arrive := func(lane int) *acceptedConn {
			socket, _ := net.Pipe()
			c := &acceptedConn{Conn: socket, handshakePool: r, lane: lane}
			c.handshake, c.cancel = context.WithCancel(t.Context())
			r.beginHandshake(c)
			return c
		}
		node := arrive(1)
		for range 2 * maxHandshakes {
			unauthenticated := arrive(2)
			go func() {
				if unauthenticated.takeTurn() == nil {
					time.Sleep(work)
					unauthenticated.endTurn()
				}
			}()
		}
		defer time.Sleep(time.Hour)
		synctest.Wait()
		began := time.Now()
		require.NoError(t, node.takeTurn())
		defer node.endTurn()
		require.LessOrEqual(t, time.Since(began), work)
	})
}
