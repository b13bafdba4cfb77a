package flow

import (
	"slices"
	"time"
)

const (
	// nominalNanoseconds is the time for a unit of work that the meter is calibrated to.
	nominalNanoseconds = 10
	// NominalSpeed is the work in a second that follows from it.
	NominalSpeed = float64(time.Second / nominalNanoseconds)
	// usualEntries is how many log entries a usualSpeed goes by.
	usualEntries = 64
	// entryOverhead is left out of each entry's time. A small entry on an idle machine takes many times as
	// long for its work as the large ones of a storm do.
	entryOverhead = 2 * time.Millisecond
)

// A usualSpeed is how fast this machine applies work when nothing is in its way. Decisions about work that is due
// much later go by this, and not by the speed of the moment, so that no hiccup gets a start refused.
type usualSpeed struct {
	// nanoseconds has the time for a unit of work in each of the last entries.
	nanoseconds [usualEntries]float64
	entries     int
}

func (u *usualSpeed) observe(report Report) {
	var work Work
	for _, cost := range report.Costs {
		work += cost
	}
	if work > 0 {
		u.nanoseconds[u.entries%usualEntries] = float64(report.Took-entryOverhead) / float64(work)
		u.entries++
	}
}

// perSecond goes by the lower quartile of the times, and is never above the nominal speed.
func (u *usualSpeed) perSecond() Work {
	sorted := u.nanoseconds
	slices.Sort(sorted[:])
	return Work(float64(time.Second) / max(nominalNanoseconds, sorted[usualEntries/4]))
}
