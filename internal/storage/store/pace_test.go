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

func TestACheckpointThatIsBehindDoesNotHurryCompactions(t *testing.T) {
	compactions := new(notingPacer)
	s, err := Open(testDir, Options{FS: vfs.NewMem(), CompactionPacer: compactions})
	require.NoError(t, err)
	defer s.Close()
	s.Freeze(Position{1, 1})
	s.Put(numbered(plain, 1), make([]byte, smallCheckpointBytes))
	require.NoError(t, s.Health().Err)
	require.Zero(t, compactions.pressure)
	require.EqualValues(t, 1, compactionPressure(MaxSublevels), "all of the core is given before starts are refused")
}
