package flow

import "time"

// predictedSteps is one bucket for the steps that will follow the timers of all processes. Each process has a burst of its own, and
// no queue shows those steps before they are due. So many processes together could take on a minute of them before the level fell.
type predictedSteps struct {
	// surplus is how far the shard will be behind with them, if the timers fire at the pace at which they were set.
	surplus float64
	// small is the account.predicted up to which a process has no real part in that.
	small float64
}

func (f *predictedSteps) refuse(c *account, speed float64, now time.Duration) bool {
	return f.surplus > maxPredictedTicks*speed && (c.predicted*c.crowd > f.small || now < c.unpredictedUntil)
}

func (f *predictedSteps) tick(accounts []*account, speed float64) {
	// Running instances can set any number of timers. Those get starts refused for no longer than a few seconds.
	f.surplus = max(0, min(f.surplus, 3*maxPredictedTicks*speed)-maxLevel*speed)
	var total, shares float64
	for _, c := range accounts {
		if c.predicted >= 1 {
			total += c.predicted
			shares += 1 / c.crowd
		}
	}
	f.small = minPart * total / max(1, shares)
}
