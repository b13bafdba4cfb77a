package loop

import "time"

// mostCredit is how much quiet time a Cadence saves up. It covers the few rounds in a row of one request.
const mostCredit = 6 * time.Millisecond

// A Cadence spaces rounds of work, such as flushes, by an interval. That holds on average: a round that comes later than it
// could have lets the next ones come sooner. So nothing waits on a quiet node.
type Cadence struct {
	// from is when the present interval counts as having begun.
	from   time.Duration
	waited bool
}

// Wait returns how long work that is ready now must wait for its round, which is not positive if it need not.
func (c *Cadence) Wait(now, interval time.Duration) time.Duration {
	wait := c.from + interval - now
	c.waited = c.waited || wait > 0
	return wait
}

// Begin counts a round, and reports whether it had to wait.
func (c *Cadence) Begin(now, interval time.Duration) (waited bool) {
	waited = c.waited
	c.waited = false
	if waited {
		c.from = now
	} else {
		c.from = min(now, max(c.from+interval, now-mostCredit))
	}
	return waited
}
