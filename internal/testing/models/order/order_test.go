package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

const seeds, steps = 500, 1000

func (w *world) run(steps int) {
	for range steps {
		w.advance()
	}
}

func runUnderFaults(m mistake, seed uint64) *world {
	w := newWorld(m, seed)
	w.wayward = true
	w.lossy = true
	for w.now < steps && w.broken == kept {
		w.disturb()
		w.advance()
	}
	return w
}

// runWithoutAVoter cuts one off for good, and has the other two drift apart.
func runWithoutAVoter(m mistake, seed uint64) *world {
	w := newWorld(m, seed)
	w.nodes[0].side = 1
	w.nodes[1].drift = drift
	w.nodes[2].drift = -drift
	w.run(steps)
	for _, n := range w.nodes[1:] {
		w.require(n.interval != nil && n.interval.high-n.interval.low <= widestIfIntact, staysSharp)
	}
	return w
}

// runRebootOfALaggard has a voter fall behind and reboot. One side of a cut then counts its old vote, and the other its new one.
// Random faults do not find that.
func runRebootOfALaggard(m mistake) *world {
	w := newWorld(m, 1)
	w.run(100) // The guesses come together.
	w.wayward = true
	for id, pull := range []int{-1, 1, 1} {
		w.nodes[id].pull = pull
	}
	w.run(100)
	w.reboot(0)
	for id, pull := range []int{1, 1, -1} {
		w.nodes[id].pull = pull
		w.nodes[id].side = pull
	}
	w.run(3 * voteLife)
	return w
}

func TestAVoterThatHasRebootedAbstainsUntilItsVotesHaveExpired(t *testing.T) {
	t.Parallel()
	require.Equal(t, kept, runRebootOfALaggard("").broken)
	require.Equal(t, intervalsMeet, runRebootOfALaggard(rejoinsAtOnce).broken)
}

func TestTheOrderHoldsUnderFaults(t *testing.T) {
	t.Parallel()
	var runs, replies, terms int
	for seed := range short.Seeds(seeds) {
		w := runUnderFaults("", seed)
		require.Equal(t, kept, w.broken, "seed %d, step %d", seed, w.now)
		runs++
		replies += w.replies
		terms += len(w.terms) - 2
	}
	t.Logf("%d replies, and %d changes of the voters", replies, terms)
	require.Greater(t, replies, runs*steps/10, "a protocol that answers nothing would keep the order too")
	require.Greater(t, terms, runs)
}

func TestTheIntervalsStayNarrowWithoutAMinorityOfTheVoters(t *testing.T) {
	t.Parallel()
	require.Equal(t, kept, runWithoutAVoter("", 1).broken)
	require.Equal(t, staysSharp, runWithoutAVoter(neverSlews, 1).broken)
}

func TestEachRuleIsNeeded(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for m, p := range map[mistake]promise{
		widensForDriftOnly: intervalsMeet, voteJumps: intervalsMeet, minoritySuffices: intervalsMeet, rejoinsWithPoint: intervalsMeet,
		votesLast: intervalsMeet, guessesAlone: intervalsMeet, changesVotersAtOnce: intervalsMeet,
		stampsLowerBound: laterRequest, repliesAtOnce: laterRequest, waitsForFirstStamp: laterRequest, envelopeIsNotHeld: effectIsLater,
	} {
		t.Run(string(m), func(t *testing.T) {
			for seed := range uint64(seeds) {
				if w := runUnderFaults(m, seed); w.broken == p {
					t.Logf("seed %d, step %d", seed, w.now)
					return
				}
			}
			t.Errorf("no seed breaks the promise that %s", p)
		})
	}
}
