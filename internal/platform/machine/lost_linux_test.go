package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACoreIsFreeWhileItIdlesWaitsForTheDiskOrDoesLowPriorityWork(t *testing.T) {
	const stat = `cpu  9 9 9 9 9 9 9 9 0 0
cpu0 9 9 9 9 9 9 9 9 0 0
cpu1 1 1000 2 1000 1000 4 8 16 0 0
cpu12 32 1000 0 1000 1000 0 0 0 0 0
intr 1 2 3 4 5 6 7 8 9
`
	require.Equal(t, coreTimes{taken: 630 * time.Millisecond, stolen: 160 * time.Millisecond}, takenTime(stat, func(core int) bool { return core > 0 }))
}
