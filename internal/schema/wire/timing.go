package wire

import (
	"math"
	"time"
)

// Microseconds converts a duration for a field of Timing.
func Microseconds(d time.Duration) uint32 {
	return uint32(min(max(0, d.Microseconds()), math.MaxUint32))
}
