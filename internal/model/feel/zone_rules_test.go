package feel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestZonesFollowTheChangesOf2026(t *testing.T) {
	for name, hours := range map[string]int{"America/New_York": -5, "America/Vancouver": -7, "America/Edmonton": -6, "America/Winnipeg": -5, "Africa/Casablanca": 0} {
		zone, ok := LoadZone(name)
		require.True(t, ok)
		_, offset := time.Date(2030, time.November, 15, 0, 0, 0, 0, zone).Zone()
		require.Equal(t, hours*3600, offset, name)
	}
}
