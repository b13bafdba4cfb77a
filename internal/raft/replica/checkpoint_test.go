package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPressureRisesAsRowsGatherBehindACheckpoint(t *testing.T) {
	const full = 100
	require.Zero(t, checkpointPressure(0, full))
	require.Zero(t, checkpointPressure(hurriedPercent, full))
	require.InDelta(t, 0.25, checkpointPressure(180, full), 0.1)
	require.EqualValues(t, 1, checkpointPressure(backedUpPercent-1, full), "all of the core is given before starts are refused")
	require.EqualValues(t, 1, checkpointPressure(10*full, full))
}
