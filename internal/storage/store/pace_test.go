package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type notingPacer struct {
	unpaced
	pressure float64
}

func (p *notingPacer) Press(pressure float64) { p.pressure = pressure }

func TestPressureRisesAsRowsGatherBehindACheckpoint(t *testing.T) {
	pacer := new(notingPacer)
	s, err := Open(testDir, Options{FS: vfs.NewMem(), Pacer: pacer})
	require.NoError(t, err)
	defer s.Close()
	pressureAfter := func(row, bytes int) float64 {
		s.Put(numbered(plain, row), noise(bytes))
		require.NoError(t, s.Health().Err)
		return pacer.pressure
	}
	const quarter = smallCheckpointBytes / 4
	require.Zero(t, pressureAfter(0, 4*quarter))
	c := s.Freeze(Position{1, 1})
	require.Zero(t, pressureAfter(1, quarter))
	require.InDelta(t, 0.5, pressureAfter(2, 2*quarter), 0.2)
	require.EqualValues(t, 1, pressureAfter(3, 2*quarter))
	require.NoError(t, c.Write())
	s.Finish(c)
	require.Zero(t, pressureAfter(4, 0))
}

func TestACheckpointThatIsBehindDoesNotHurryCompactions(t *testing.T) {
	checkpoints := new(notingPacer)
	compactions := new(notingPacer)
	s, err := Open(testDir, Options{FS: vfs.NewMem(), Pacer: checkpoints, CompactionPacer: compactions})
	require.NoError(t, err)
	defer s.Close()
	s.Freeze(Position{1, 1})
	s.Put(numbered(plain, 1), make([]byte, smallCheckpointBytes))
	require.NoError(t, s.Health().Err)
	require.Equal(t, []float64{1, 0}, []float64{checkpoints.pressure, compactions.pressure})
	require.EqualValues(t, 1, compactionPressure(MaxSublevels), "all of the core is given before starts are refused")
}
