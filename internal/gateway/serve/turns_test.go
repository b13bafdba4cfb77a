package serve

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// An eagerClient always has more to say.
type eagerClient struct{ halfCloser }

func (eagerClient) Read(p []byte) (int, error)  { return len(p), nil }
func (eagerClient) Write(p []byte) (int, error) { return len(p), nil }

func TestRoundTripsTakeTurnsOnlyWhileTimeIsScarce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scarce := false
		turns := NewTurns(2)
		turns.Scarce = func() bool { return scarce }
		conn := &countedConn{halfCloser: eagerClient{}, listener: &boundedListener{slots: Slots{Turns: turns}}}
		talk := func(roundTrips, readsEach int) time.Duration {
			began := time.Now()
			for range roundTrips {
				for range readsEach {
					_, _ = conn.Read(make([]byte, 1))
				}
				_, _ = conn.Write(nil)
			}
			return time.Since(began)
		}
		require.Zero(t, talk(6*turnsPerCore, 1))
		scarce = true
		require.Zero(t, talk(1, 6*turnsPerCore), "an upload takes one turn")
		require.InDelta(t, 3, talk(6*turnsPerCore, 1).Seconds(), 0.1)
	})
}
