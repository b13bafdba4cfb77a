package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// play takes the named steps of the search, and reports whether the last could be taken. None may lose anything.
func (w *world) play(t *testing.T, names ...string) (taken bool) {
	steps := allSteps()
	for _, name := range names {
		var err error
		taken, err = steps[slices.IndexFunc(steps, func(s step) bool { return s.name == name })].take(w)
		require.NoError(t, err, name)
	}
	return taken
}

func (w *world) recoverWith(i int, peers ...int) {
	for range 4 {
		for _, j := range peers {
			w.probe(i, j, Recover, false)
		}
	}
}

// While node 2 is away, node 0 runs on a spare machine. It then returns to its former one, and node 1 is wiped.
func TestAFormerMachineBesideAWipeForgetsNothing(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		w := founded(budget{spares: 1, badDisks: 1})
		led, err := w.leadAll([]int{0, 1, 2})
		require.True(t, led && err == nil)
		require.True(t, !isFenced || w.probe(1, 0, RequestFence, false))
		require.True(t, w.play(t, "0 moves to a spare machine"))
		w.recoverWith(0, 1)
		led, err = w.leadAll([]int{1, 0})
		require.True(t, led == isFenced && err == nil)

		require.True(t, w.play(t, "0 returns to its former machine", "1 is wiped"))
		healed, err := w.heal(0, 1, 2)
		require.NoError(t, err)
		require.Equal(t, !isFenced, healed)
	}
}

// Node 0 moves to a spare machine. At some point of its claim, node 1 is wiped and asks node 2. Node 0 then returns to its former machine.
func TestAWipeDuringTheClaimOfASpareMachineForgetsNothing(t *testing.T) {
	const questions = 7
	committed := 0
	for order := range 1 << questions {
		for wipedAt := range questions {
			w := founded(budget{elections: 2, spares: 1, badDisks: 1})
			require.True(t, w.play(t, "0 moves to a spare machine"))
			for n := range questions {
				if n == wipedAt {
					require.True(t, w.play(t, "1 is wiped"))
					w.probe(1, 2, Recover, false)
				}
				w.probe(0, 1+order>>n&1, Recover, false)
			}
			if w.play(t, "0 is elected by 2", "0 replicates to 2") {
				committed++
			}
			require.True(t, w.play(t, "0 returns to its former machine"))
			w.recoverWith(1, 0)
			w.play(t, "0 is elected by 1")
		}
	}
	require.NotZero(t, committed)
}

// Only node 2 knows of a claim from a spare machine, and node 0 recovers without it by its fence.
func TestAReplicaIsSupersededOnlyOnce(t *testing.T) {
	w := founded(budget{spares: 1})
	require.True(t, w.play(t, "0 moves to a spare machine"))
	w.probe(0, 1, Recover, false)
	w.recoverWith(0, 2)
	require.True(t, w.play(t, "0 returns to its former machine"))
	require.True(t, w.probe(1, 0, RequestFence, false))
	require.True(t, w.rebuff(0, 2))
	w.recoverWith(0, 1)
	require.True(t, w.nodes[0].machine.MayRun())
	require.False(t, w.rebuff(0, 2))
}

// Both processes restart, so the holder has forgotten the promise and cannot stand in for node 2.
func TestAFenceKeepsNoRestartedPairFromGoingOn(t *testing.T) {
	w := fenced(t, budget{restarts: 2})
	require.True(t, w.play(t, "0 restarts", "1 restarts"))
	healed, err := w.heal(0, 1)
	require.NoError(t, err)
	require.True(t, healed)
}
