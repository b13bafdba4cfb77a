package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// Seven nodes in a ring, of which three are the catalog's. Raw clocks run at the limits of maxDrift, and the ordinary ones beyond. Wall clocks step,
// links slow down and are cut, and the keeper changes or is missing.
func TestTheIntervalsOfAllNodesAlwaysMeet(t *testing.T) {
	for seed := range short.Seeds(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := rigOf(7, 100*time.Microsecond)
		nodes := r.nodes[1:]
		for _, n := range nodes {
			n.drift = time.Duration(1-2*random.IntN(2)) * maxDrift
			n.slew = time.Duration(random.IntN(3)-1) * 450
		}
		keeper := 1
		var term uint64
		var reached time.Duration
		for step := range 12_000 {
			if n := nodes[random.IntN(len(nodes))]; step > 50 && step < 11_000 && random.IntN(100) == 0 {
				switch random.IntN(5) {
				case 0:
					n.skew = time.Duration(random.IntN(1200)-600) * time.Millisecond
				case 1:
					n.slowness = time.Duration(random.IntN(2)*random.IntN(700)) * time.Millisecond
				case 2:
					n.mute = !n.mute && random.IntN(2) == 0
				case 3:
					n.deaf = !n.deaf && random.IntN(2) == 0
				default:
					keeper = random.IntN(4)
					term++
				}
			}
			for i, n := range nodes {
				n.sent = nil
				if step%20 == i {
					n.send(uint64((i+1)%len(nodes)+1), true)
				}
			}
			if keeper != 0 {
				for _, id := range everyone {
					if id != uint64(keeper) {
						r.nodes[keeper].send(id, true)
					}
				}
				r.nodes[keeper].keepTime(term, time.Duration(random.IntN(300))*time.Millisecond)
			}
			r.Advance(tick)
			var lows, highs []time.Duration
			for _, n := range nodes {
				if t := n.Interval(); t.Era != 0 {
					lows = append(lows, t.Low)
					highs = append(highs, t.High)
				}
				require.Zero(t, n.conflicts, "seed %d, step %d", seed, step)
			}
			if len(lows) > 0 {
				reached = max(reached, slices.Max(lows))
				require.LessOrEqual(t, reached, slices.Min(highs), "seed %d, step %d", seed, step)
			}
		}
		require.NotZero(t, reached)
	}
}

// keepTime stands in for Raft, which confirms the lead if another replica has heard from the leader within some time.
func (n *node) keepTime(term uint64, within time.Duration) {
	n.KeepTime(Catalog{Lead: Lead{Term: term}, Nodes: everyone, Confirm: func(done func(bool)) {
		asked := n.Now()
		for _, id := range everyone {
			if id != n.Self {
				n.send(id, true)
			}
		}
		n.After(within, func() {
			done(slices.ContainsFunc(everyone, func(id uint64) bool { return n.peers[id] != nil && n.peers[id].echoed >= asked }))
		})
	}})
}

func TestALeaderWhoseClocksHaveAllStoodStillHasTheOldTimeUntilItsFirstFrame(t *testing.T) {
	const pause = 300 * time.Millisecond
	r := newRig(time.Millisecond)
	leader := r.nodes[1]
	for range 20 {
		leader.keepTime(1, 2*tick)
		r.chat(3 * tick)
	}
	r.Advance(pause)
	leader.suspended += pause
	leader.bootedAt += pause
	leader.skew -= pause
	behind := func() time.Duration {
		now, ok := leader.Time(everyone)
		require.True(t, ok)
		return r.nodes[2].Interval().Low - now.High
	}
	atOnce := behind()
	r.chat(3 * tick)
	require.Negative(t, behind(), knownissue.Worse)
	knownissue.Limit(t, "frozen-leader-stamps-old-time", "is not negative", func(t testing.TB) { require.Negative(t, atOnce) })
}

// The frames that have come meanwhile seem to have taken no time, and the last of them is only a little out of date.
func TestAMachineThatWasSuspendedTakesNoUpperBoundFromTheFramesThatHaveWaited(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, maxStep + 5*time.Millisecond} {
		r := newRig(100 * time.Microsecond)
		keeper := r.nodes[1]
		victim := r.nodes[2]
		for range 20 {
			keeper.keepTime(1, 2*tick)
			r.chat(3 * tick)
		}
		victim.deaf = true
		victim.mute = true
		keeper.sent = nil
		for end := r.Now() + pause; r.Now() < end; r.Advance(time.Millisecond) {
			keeper.send(victim.Self, true)
		}
		victim.suspended += pause
		victim.bootedAt += pause
		for _, waited := range keeper.sent {
			victim.Hear(keeper.Self, waited)
		}
		require.GreaterOrEqual(t, victim.Interval().High, keeper.Interval().High)
		require.InDelta(t, keeper.Interval().Low, victim.Interval().Low, float64(2*time.Millisecond))

		victim.deaf = false
		victim.mute = false
		r.chat(3 * tick)
		require.InDelta(t, keeper.Interval().High, victim.Interval().High, float64(time.Millisecond))
	}
}

// One wrong clock beside a slow link lets an interval widen on one side only.
func TestNarrowingKeepsRightClocksInsideTheInterval(t *testing.T) {
	const wall = 1000 * time.Hour
	for _, wide := range []Interval{{Era: 1, Low: wall - 5*time.Millisecond, High: wall}, {Era: 1, Low: wall, High: wall + 5*time.Millisecond}} {
		narrowed := wide.towards(wall, wall, wide.reach(time.Millisecond))
		require.LessOrEqual(t, narrowed.Low, wall)
		require.GreaterOrEqual(t, narrowed.High, wall)
		require.Equal(t, 4*time.Millisecond, narrowed.High-narrowed.Low)
	}
}

// A lane that has not yet heard of a peer's restart still answers its former run, to which the new run's uptime means nothing.
func TestANoteEchoesOnlyTheRunThatItsFrameAnswers(t *testing.T) {
	r := newRig(time.Millisecond)
	r.chat(time.Second)
	former := r.nodes[2].boot
	r.boot(2)
	r.chat(time.Second)
	require.NotZero(t, r.nodes[1].NoteFor(2, r.nodes[2].boot).Echo)
	require.Zero(t, r.nodes[1].NoteFor(2, former).Echo)
}

// An interval that is taken back to an earlier reading of the clock becomes narrower.
func TestTheLocalClocksAreReadOnlyUnderTheLock(t *testing.T) {
	r := newRig(time.Millisecond)
	n := r.nodes[1]
	readings := 0
	n.onUptime = func() {
		readings++
		require.False(t, n.mu.TryLock())
	}
	for range 20 {
		n.keepTime(1, 2*tick)
		r.chat(3 * tick)
		n.Time(everyone)
		n.Status()
	}
	require.NotZero(t, n.Interval().Era)
	require.NotZero(t, readings)
}

// The first turn can narrow only one end, because the other clock lies beyond the other.
func TestAClockThatIsBrieflyOffAfterAnOutageDoesNotKeepTheIntervalWide(t *testing.T) {
	for _, skew := range []time.Duration{-600 * time.Millisecond, 600 * time.Millisecond} {
		r := newRig(time.Millisecond)
		keep := func(term uint64) {
			for range 20 {
				r.nodes[1].keepTime(term, 2*tick)
				r.chat(3 * tick)
			}
		}
		keep(1)
		r.nodes[3].mute = true
		r.Advance(20 * time.Minute)
		r.nodes[2].skew = skew
		keep(2)
		require.Greater(t, r.nodes[1].Status().Uncertainty, 300*time.Millisecond)
		r.nodes[2].skew = 0
		keep(2)
		require.Less(t, r.nodes[1].Status().Uncertainty, 10*time.Millisecond)
	}
}
