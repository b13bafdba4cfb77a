package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhereTheLeadOfANodeThatIsHeldUpGoes(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(*rig)
		transferee uint64
	}{
		"to the next in line":    {func(*rig) {}, 2},
		"to the steadier":        {func(r *rig) { r.Peers[0].HeldUp = 0.01 }, 3},
		"not to a slow disk":     {func(r *rig) { r.Peers[0].Sync = 50 * ms }, 3},
		"not to one that lags":   {func(r *rig) { r.Peers[0].Streamed = false }, 3},
		"not for a little":       {func(r *rig) { r.Facts.HeldUp = heldUpMargin }, 0},
		"not if all are held up": {func(r *rig) { r.setPeers(func(p *Peer) { p.HeldUp = 0.05 }) }, 0},
		"not in a burst":         {func(r *rig) { r.Bursting = true }, 0},
		"not without room": {func(r *rig) {
			r.load(1000, 1000)
			r.setBusy(0.7, 0.7)
		}, 0},
		"to a quicker machine": {func(r *rig) {
			r.load(1000, 1000)
			r.setBusy(0.7, 0.6)
			r.setPeers(func(p *Peer) { p.Power *= 2 })
		}, 2},
		"not with its own trouble": {func(r *rig) { r.load(3000, 1000) }, 0},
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

func TestWhereTheLeadOfABusyNodeGoes(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(*rig)
		transferee uint64
	}{
		"to the next in line":          {func(*rig) {}, 2},
		"to the one with less":         {func(r *rig) { r.Peers[0].Work += 100 }, 3},
		"to the quicker":               {func(r *rig) { r.Peers[1].Power += 100 }, 3},
		"also in a burst":              {func(r *rig) { r.Bursting = true }, 2},
		"also if both are nearly full": {func(r *rig) { r.setBusy(1, 0.9) }, 2},
		"not to a full node":           {func(r *rig) { r.setBusy(1, 1) }, 0},
		"not to one that is held up":   {func(r *rig) { r.Peers[0].HeldUp = 0.1 }, 3},
		"not to one that rests":        {func(r *rig) { r.Peers[0].Delay = smallDelay }, 3},
		"not over a long link":         {func(r *rig) { r.Peers[0].Link = time.Second }, 3},
		"not with time to spare":       {func(r *rig) { r.setBusy(0.7, 0.3) }, 0},
		"not out of the leaders' zone": {func(r *rig) { r.Pinned = true }, 0},
		"not among like machines":      {func(r *rig) { r.reading.Speed = usualPower }, 0},
		"not for a little":             {func(r *rig) { r.reading.Speed = 0.58 * usualPower }, 0},
		"for a tenth":                  {func(r *rig) { r.reading.Speed = 0.54 * usualPower }, 2},
		"not back for a tenth": {func(r *rig) {
			r.reading.Speed = 0.54 * usualPower
			r.predecessor = 2
		}, 3},
		"not an idle group's": {func(r *rig) {
			r.neighbourWork = r.work
			r.work = 0
		}, 0},
		// Reading from the disk, say, takes time that the meter does not count.
		"not because its work takes long": {func(r *rig) {
			r.reading.Speed = usualPower
			r.busy = Tick
		}, 0},
		"not if it would take the other's whole time": {func(r *rig) {
			r.reading.Speed = 0.5 * usualPower
			r.setBusy(1, 0.6)
			r.setPeers(func(p *Peer) { p.Power = 0.9 * usualPower })
			r.busy = Tick
		}, 0},
	} {
		r := newRig(1, 1)
		r.load(1000, 1000)
		r.setBusy(0.9, 0.6)
		r.reading.Speed = 0.4 * usualPower
		c.change(r)
		var transferee uint64
		took := r.until(func(d Decision) bool {
			transferee = d.PassTo
			return passes(d)
		})
		require.Equal(t, c.transferee, transferee, name)
		require.True(t, transferee == 0 || took < 6*time.Second, "%s: %s", name, took)
	}
}

func TestThePreferredReplicaAsksForTheLeadOnlyIfItHasRoom(t *testing.T) {
	for name, c := range map[string]struct {
		// The leader's node leads two shards, and is full.
		speed, busy float64
		isPinned    bool
		asks        bool
	}{
		"as after a restart":       {1, 0.7, false, true},
		"as full by other work":    {1, 1, false, false},
		"a slow machine":           {0.5, 0.6, false, false},
		"one with time to spare":   {0.5, 0.1, false, true},
		"one in the leaders' zone": {0.5, 0.6, true, true},
	} {
		r := newRig(1, 2)
		r.Peers[0].Standing = Standing{Power: usualPower, Busy: 0.9}
		r.Peers[0].Work = 2000
		r.Peers[0].Lead = Lead{Work: 1000, Busy: 0.1}
		r.reading.Speed = c.speed * usualPower
		r.busyShare = c.busy
		r.Pinned = c.isPinned
		require.Equal(t, c.asks, r.until(passes) != never, name)
	}
}

func TestAConditionSurvivesAMessage(t *testing.T) {
	sent := Condition{Sync: 3 * ms, Delay: 40 * ms, Work: 5, Standing: Standing{6, 7, 0.5, 0.125}, Lead: Lead{8, 0.25}}
	message := sent.Append(nil)
	var received Condition
	require.Equal(t, []byte{9}, received.Decode(append(message, 9)))
	require.Equal(t, sent, received)
	require.Nil(t, received.Decode(message[:len(message)-1]))
}
