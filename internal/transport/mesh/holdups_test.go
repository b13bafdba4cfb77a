package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A tardyLoop runs each of its timers late.
type tardyLoop struct {
	*rig
	late time.Duration
}

func (l *tardyLoop) After(d time.Duration, f func()) { l.rig.After(d+l.late, f) }

func TestADistantNodeRelaysNothingWhileItIsHeldUp(t *testing.T) {
	r := ringRig(6)
	from := r.nodes[1]
	relay := r.nodes[3]
	tardy := &tardyLoop{rig: r, late: shortestHoldUp}
	relay.loop = tardy
	r.count(from, relay, 5*time.Second)
	require.Zero(t, relay.HeldUp())
	require.Equal(t, path{2, 3, 4}, from.currentRoutes().to(4))

	tardy.late = 10 * time.Millisecond
	r.count(from, relay, 2*time.Second)
	require.Greater(t, relay.HeldUp(), 0.06)
	require.Equal(t, path{6, 5, 4}, from.currentRoutes().to(4))

	tardy.late = 0
	r.count(from, relay, 15*time.Second)
	require.Equal(t, path{2, 3, 4}, from.currentRoutes().to(4))
}

func TestOnePauseDoesNotMakeASlowRelay(t *testing.T) {
	var h holdUps
	h.note(time.Minute, tick)
	h.tick()
	require.Less(t, h.share, 0.03)
}

func TestANodeOfASingleCellDoesNotMeasureItsHoldUps(t *testing.T) {
	r := newRig(time.Millisecond)
	r.nodes[1].loop = &tardyLoop{rig: r, late: 10 * time.Millisecond}
	r.count(r.nodes[1], r.nodes[2], time.Second)
	require.Zero(t, r.nodes[1].HeldUp())
}
