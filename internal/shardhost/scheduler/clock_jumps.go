package scheduler

import (
	"time"

	"github.com/millrace-io/millrace/internal/flow"
)

// clockJumps notices when the wall clock is set forward, as `millrace dev` does on request. A timer that the jump
// has passed is late only from the jump on: nothing could have fired it sooner, so it is no sign of overload.
type clockJumps struct {
	// lead is how far the wall clock was ahead of the monotonic one at the last look, or zero before the first.
	// landedAt is where the last jump ended. Both are in milliseconds.
	lead, landedAt int64
}

const minClockJump = time.Second

func (j *clockJumps) observe(wall int64, monotonic time.Duration) {
	lead := wall - monotonic.Milliseconds()
	if j.lead != 0 && lead-j.lead >= minClockJump.Milliseconds() {
		j.landedAt = wall
	}
	j.lead = lead
}

// owedToLoad returns the part of a cycle's lag that neither an outage nor a jump of the clock explains.
func (t *Scheduler) owedToLoad(lag time.Duration) time.Duration {
	if !t.hadTimeToCatchUp() {
		return 0
	}
	return min(lag, time.Duration(max(0, t.Env.Now()-t.jumps.landedAt))*time.Millisecond)
}

// DiscountOutages takes out of a process's usage what its cycles owe to an outage or to a jump of the clock.
func (t *Scheduler) DiscountOutages(usage *flow.Usage) {
	if usage.CycleLag > 0 {
		usage.CycleLag = t.owedToLoad(usage.CycleLag)
	}
	if usage.Occurrences > 0 && !t.hadTimeToCatchUp() {
		usage.Occurrences = 0 // Those that an outage has left come faster than their cycles ask.
	}
}
