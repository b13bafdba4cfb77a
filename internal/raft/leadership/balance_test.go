package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhereTheLeadOfANodeThatIsHeldUpGoes(t *testing.T) {
	const usualPace = Tick / 5
	for name, c := range map[string]struct {
		change     func(*rig)
		transferee uint64
	}{
		"to the next in line":      {func(*rig) {}, 2},
		"to the steadier":          {func(r *rig) { r.Peers[0].HeldUp = 0.01 }, 3},
		"not to a slow disk":       {func(r *rig) { r.Peers[0].Sync = 50 * ms }, 3},
		"not to one that lags":     {func(r *rig) { r.Peers[0].Streamed = false }, 3},
		"not for a little":         {func(r *rig) { r.Facts.HeldUp = heldUpMargin }, 0},
		"not if all are held up":   {func(r *rig) { r.setPeers(func(p *Peer) { p.HeldUp = 0.05 }) }, 0},
		"not in a burst":           {func(r *rig) { r.Bursting = true }, 0},
		"not without room":         {func(r *rig) { r.load(1000, 1000, usualPace) }, 0},
		"to a quicker machine":     {func(r *rig) { r.load(1000, 1000, usualPace/2) }, 2},
		"not with its own trouble": {func(r *rig) { r.load(3000, 1000, usualPace/10) }, 0},
	} {
		r := newRig(1, 1)
		r.Facts.HeldUp = 0.1
		c.change(r)
		var transferee uint64
		took := r.until(func(d Decision) bool {
			transferee = d.PassTo
			return passes(d)
		})
		require.Equal(t, c.transferee, transferee, name)
		require.GreaterOrEqual(t, took, (settledTicks-1)*Tick, name)
	}
}

func TestANodeThatIsHeldUpPassesOneLeadAtATime(t *testing.T) {
	r := newRig(1, 1)
	r.Facts.HeldUp = 0.1
	for range settledTicks - 2 {
		r.tick()
	}
	r.neighbour.beginRest(delay{}, true)
	require.Equal(t, strainedTicks*Tick, r.until(passes))
}

func TestAReplicaAsksForTheLeadAfterItsRestAndOnceItsNodeIsSteady(t *testing.T) {
	for heldUp, earliest := range map[float64]time.Duration{0: loadedRest, 0.02: never} {
		r := newRig(1, 1)
		r.Facts.HeldUp = 0.1
		r.until(passes)
		r.follow(2)
		r.Facts.HeldUp = heldUp
		took := r.until(passes)
		require.GreaterOrEqual(t, took, earliest)
		require.LessOrEqual(t, took, earliest+trialTicks*Tick)
	}
}

func TestASlowMachinePassesOnALeadThatItInherits(t *testing.T) {
	const ownPace = Tick / 5
	for name, c := range map[string]struct {
		// sinceRelief is how long ago it gave up another lead.
		sinceRelief, theirPace time.Duration
		otherIsAble            bool
		transferee             uint64
	}{
		"to a far quicker machine":      {time.Second, ownPace / 3, true, 3},
		"not to one a little quicker":   {time.Second, ownPace * 2 / 3, true, 0},
		"not to one of unknown speed":   {time.Second, 0, true, 0},
		"not long after it was slow":    {loadedRest, ownPace / 3, true, 0},
		"not back to where it has been": {time.Second, ownPace / 3, false, 0},
	} {
		r := newRig(2, 1)
		r.load(1000, 1000, c.theirPace)
		r.neighbour.beginRest(delay{}, true)
		for range c.sinceRelief / Tick {
			r.tick()
		}
		r.Peers[0].Able = !c.otherIsAble
		r.Peers[1].Able = c.otherIsAble
		r.follow(2)
		require.Equal(t, c.transferee, r.tick().PassTo, name)
		require.Equal(t, c.transferee != 0, r.Condition(ms).Delay == smallDelay, name)
	}
}
