package loop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeDoesNotYieldItsCoreToBusyNeighbours(t *testing.T) {
	s := new(System)
	t.Cleanup(func() { giveUpCore = yieldCore })
	for lost, want := range map[float64]bool{0: true, 0.2: true, 0.5: false, 0.9: false} {
		yielded := false
		giveUpCore = func() { yielded = true }
		s.SetLostShare(lost)
		s.Yield()
		require.Equal(t, want, yielded, "having lost %v", lost)
	}
}
