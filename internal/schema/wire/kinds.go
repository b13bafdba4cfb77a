package wire

import "math"

// HasEffect reports whether serving a call of the kind may change something, so that it matters whether that has happened.
func (k Call_Kind) HasEffect() bool {
	return k == Call_WRITE || k == Call_START || k == Call_LEASE || k == Call_OVERRIDE
}

// Floor returns the lowest priority of the jobs that a call asks for.
func (l *Lease) Floor() int32 {
	if l.LeastPriority == nil {
		return math.MinInt32
	}
	return *l.LeastPriority
}
