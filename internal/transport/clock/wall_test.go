package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireTrue checks that node 1's bounds enclose the true time, and closely.
func requireTrue(t *testing.T, r *rig) {
	t.Helper()
	earliest, latest, ok := r.nodes[1].wallMillis(everyone)
	require.True(t, ok)
	require.LessOrEqual(t, earliest, r.Wall().UnixMilli())
	require.GreaterOrEqual(t, latest, r.Wall().UnixMilli())
	require.LessOrEqual(t, latest-earliest, 2*r.delay.Milliseconds()+3)
}

func TestOneWrongClockMovesNeitherBound(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	for _, delay := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		for _, wrong := range everyone {
			r := newRig(delay)
			r.chat(time.Second)
			for _, skew := range []time.Duration{0, 40 * time.Millisecond, -40 * time.Millisecond, time.Hour, -time.Hour, century, -century} {
				r.nodes[wrong].skew = skew
				for range 10 {
					requireTrue(t, r)
					r.chat(tick)
				}
			}
		}
	}
}

func TestTwoClocksMustAgreeWhenTheThirdIsSilent(t *testing.T) {
	r := newRig(time.Millisecond)
	known := func() bool {
		_, _, ok := r.nodes[1].wallMillis(everyone)
		return ok
	}
	require.False(t, known(), "its own clock is no majority")
	r.chat(time.Second)
	r.nodes[3].mute = true
	r.chat(maxReadingAge + tick)
	requireTrue(t, r)

	for _, skew := range []time.Duration{2 * maxDisagreement, -2 * maxDisagreement} {
		r.nodes[1].skew = skew
		require.False(t, known())
	}
	r.nodes[1].skew = 0
	r.nodes[2].mute = true
	r.chat(maxReadingAge + tick)
	require.False(t, known(), "the readings are stale")
}

func TestAFrameThatWasHeldUpDoesNotSetTheClockBack(t *testing.T) {
	r := newRig(time.Millisecond)
	r.nodes[1].skew = -time.Hour
	r.chat(time.Second)
	late := r.nodes[2].sent[len(r.nodes[2].sent)-1]
	r.boot(2)
	r.chat(time.Second)
	r.nodes[1].Hear(2, late)
	requireTrue(t, r)
}

func TestTheLateNoteOfADeadRunIsNoJump(t *testing.T) {
	r := newRig(time.Millisecond)
	r.nodes[1].skew = -time.Hour
	r.nodes[2].skew = -time.Minute
	r.chat(time.Second)
	late := r.nodes[2].sent[len(r.nodes[2].sent)-1]
	r.boot(2)
	r.chat(3 * tick)
	r.nodes[1].Hear(2, late)
	requireTrue(t, r)
}

// Its times are by the clocks of another run, and so give no round trip.
func TestANoteThatAnswersAnEarlierRunTellsNoTime(t *testing.T) {
	r := newRig(time.Millisecond)
	for range 10 {
		r.nodes[1].keepTime(1, 2*tick)
		r.chat(3 * tick)
	}
	r.boot(2)
	r.Advance(time.Minute)
	r.nodes[1].send(2, true)
	r.Advance(r.delay)
	require.False(t, r.nodes[2].HasTime())
	r.chat(3 * tick)
	require.True(t, r.nodes[2].HasTime())
}

func TestANoteThatAnotherLanesHasOvertakenIsNoJump(t *testing.T) {
	r := newRig(time.Millisecond)
	r.nodes[1].skew = -time.Hour
	r.nodes[2].skew = -time.Second
	r.chat(time.Second)
	late := r.nodes[2].sent[len(r.nodes[2].sent)-1]
	r.nodes[2].skew = 0
	r.chat(3 * tick)
	r.nodes[1].Hear(2, late)
	requireTrue(t, r)
}

// A node whose own clock is wrong depends on the bounds of both its peers.
func TestASenderThatStallsBetweenReadingItsClocksMovesNeitherBound(t *testing.T) {
	for _, skew := range []time.Duration{-200 * time.Millisecond, 200 * time.Millisecond} {
		r := newRig(time.Millisecond)
		r.nodes[1].skew = skew
		r.chat(time.Second)
		r.Advance(tick / 4)
		sender := r.nodes[2]
		sender.afterReading = func() {
			sender.afterReading = nil
			r.Advance(tick / 4)
		}
		sender.send(1, false)
		r.Advance(r.delay)
		requireTrue(t, r)
	}
}

func TestALoneNodeGoesByItsOwnClock(t *testing.T) {
	r := newRig(0)
	earliest, latest, ok := r.nodes[1].wallMillis([]uint64{1})
	require.Equal(t, []any{r.Wall().UnixMilli(), r.Wall().UnixMilli(), true}, []any{earliest, latest, ok})
}

func TestALateFrameDoesNotRenewAnOldReading(t *testing.T) {
	r := newRig(time.Millisecond)
	r.chat(time.Second)
	node := r.nodes[1]
	now := r.Now()
	longAgo := now - 15*time.Second
	wrongThen := time.Duration(r.Wall().UnixNano()) - 15*time.Second - 200*time.Millisecond
	old := &node.peers[3].clock
	*old = clockBounds{readAt: longAgo}
	old.sample(wrongThen, longAgo, longAgo)
	old.sample(wrongThen, longAgo, now)
	_, _, ok := node.wallMillis([]uint64{1, 3})
	require.False(t, ok)
}

// requireNotAhead checks that node 1 has either no time or none that is ahead, at each tick for a while.
func requireNotAhead(t *testing.T, r *rig, nodes []uint64, span time.Duration) {
	t.Helper()
	for range span / tick {
		if earliest, _, ok := r.nodes[1].wallMillis(nodes); ok {
			require.LessOrEqual(t, earliest, r.Wall().UnixMilli())
		}
		r.chat(tick)
	}
}

func TestADeadNodesLastReadingDoesNotConfirmAJump(t *testing.T) {
	for _, skew := range []time.Duration{200 * time.Millisecond, time.Second, 720 * time.Hour} {
		for _, jumper := range []uint64{1, 2} {
			r := newRig(time.Millisecond)
			r.nodes[3].skew = skew
			r.chat(time.Second)
			requireTrue(t, r)
			r.nodes[3].mute = true
			r.chat(2 * tick)
			r.nodes[jumper].skew = skew
			requireNotAhead(t, r, everyone, 3*time.Second)
			r.nodes[jumper].skew = 0
			r.chat(3 * tick)
			requireTrue(t, r)
		}
	}
}

func TestAJumpOfAllClocksIsBelievedOnlyOnceItHasLasted(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, nodes := range [][]uint64{{1}, everyone} {
		r := newRig(time.Millisecond)
		step := func(skew time.Duration) {
			for _, id := range nodes {
				r.nodes[id].skew = skew
			}
		}
		ahead := func() time.Duration {
			earliest, _, ok := r.nodes[1].wallMillis(nodes)
			require.True(t, ok)
			return time.UnixMilli(earliest).Sub(r.Wall()).Round(time.Second)
		}
		requireNotAhead(t, r, nodes, time.Second)
		for _, lapse := range []time.Duration{year, -year} {
			step(lapse)
			requireNotAhead(t, r, nodes, maxProbation/2)
			step(0)
			requireNotAhead(t, r, nodes, 4*tick)
			require.Zero(t, ahead())
		}
		step(year)
		requireNotAhead(t, r, nodes, maxProbation-time.Second)
		r.chat(2 * time.Second)
		require.Equal(t, year, ahead())
	}
}

// After a move or an election, a leader reads clocks that it has never read before.
func TestAClockThatIsFirstReadAfterAJumpDoesNotConfirmIt(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, unnoticed := range []time.Duration{0, time.Second} {
		r := newRig(time.Millisecond)
		r.Advance(time.Second)
		for _, id := range everyone {
			r.nodes[id].skew = year
		}
		r.Advance(unnoticed)
		requireNotAhead(t, r, everyone, maxProbation-2*time.Second)
		r.chat(3 * time.Second)
		_, _, ok := r.nodes[1].wallMillis(everyone)
		require.True(t, ok, "the jump has lasted")
	}
}

func TestAClockThatIsPutRightCountsAtOnceBesideOneThatWasRight(t *testing.T) {
	for _, wrong := range []uint64{1, 2} {
		r := newRig(time.Millisecond)
		r.nodes[3].mute = true
		r.nodes[wrong].skew = -time.Hour
		requireNotAhead(t, r, everyone, 2*maxProbation)
		r.nodes[wrong].skew = 0
		requireNotAhead(t, r, everyone, 4*tick)
		requireTrue(t, r)
	}
}

// The peer's clock falls behind by less than so slow a link can show, so the earlier and sharper readings must not count.
func TestTwoClocksGiveATimeOverAVerySlowLink(t *testing.T) {
	const lapse = 400 * time.Millisecond
	for _, delay := range []time.Duration{860 * time.Millisecond, 1300 * time.Millisecond} {
		r := newRig(time.Millisecond)
		r.chat(time.Second)
		r.nodes[3].mute = true
		r.delay = delay
		r.nodes[2].skew = -lapse
		r.chat(5 * time.Second)
		earliest, latest, ok := r.nodes[1].wallMillis(everyone)
		require.True(t, ok)
		require.LessOrEqual(t, earliest, r.Wall().Add(-lapse).UnixMilli())
		require.GreaterOrEqual(t, latest, r.Wall().UnixMilli())

		r.nodes[2].mute = true
		r.chat(delay + maxReadingAge + tick)
		_, _, ok = r.nodes[1].wallMillis(everyone)
		require.False(t, ok, "the readings are stale")
	}
}

// wallMillis rounds the bounds of wallTime outwards.
func (n *node) wallMillis(nodes []uint64) (earliest, latest int64, ok bool) {
	low, high, ok := n.wallTime(nodes)
	return low.Milliseconds(), (high + time.Millisecond - 1).Milliseconds(), ok
}

// No reading of the other clock is ever newer than the last step.
func TestTwoClocksGiveATimeWhileTheyStepFasterThanARoundTrip(t *testing.T) {
	for _, step := range []time.Duration{500 * time.Microsecond, 20 * time.Millisecond, 300 * time.Millisecond} {
		r := newRig(tick)
		r.nodes[3].mute = true
		r.chat(time.Second)
		for n := range 200 {
			r.nodes[1].skew = time.Duration(n%2) * step
			r.nodes[2].skew = r.nodes[1].skew
			r.chat(tick)
			earliest, _, ok := r.nodes[1].wallMillis(everyone)
			require.True(t, ok, "steps of %v", step)
			require.LessOrEqual(t, earliest, r.Wall().Add(step).UnixMilli())
		}
	}
}
