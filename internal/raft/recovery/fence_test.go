package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// While node 2 is away, node 0 runs on a spare machine. It then returns to its former one, and node 1 is wiped.
func TestAFormerMachineBesideAWipeForgetsNothing(t *testing.T) {
	play := func(fenced bool) error {
		w := founded(budget{spares: 1, badDisks: 1})
		steps := allSteps()
		take := func(name string) {
			taken, err := steps[slices.IndexFunc(steps, func(s step) bool { return s.name == name })].take(&w)
			require.True(t, taken && err == nil, name)
		}
		led, err := w.leadAll([]int{0, 1, 2})
		require.True(t, led && err == nil)
		if fenced {
			require.True(t, w.probe(1, 0, RequestFence, Absent, false))
		}
		take("0 moves to a spare machine")
		for range 3 {
			w.probe(0, 1, Recover, Quiet, false)
		}
		led, err = w.leadAll([]int{1, 0})
		require.True(t, led == fenced && err == nil)

		take("0 returns to its former machine")
		take("1 is wiped")
		_, err = w.heal(0, 1, 2)
		return err
	}
	require.NoError(t, play(false))
	err := play(true)
	knownissue.Expect(t, "fence-hides-spare-machine", "without the acknowledged log", func(t testing.TB) { require.NoError(t, err) })
}
