package shardhost

import "time"

// clockCheckLasts is how long a receipt vouches for a clockOffset. Either clock may be set at any time.
const clockCheckLasts = time.Second

// A clockOffset bounds how far another shard's clock is ahead of this one's, in milliseconds.
//
// The problem: a mailbox compares a message's expiry with the time of a wait on another shard. If their clocks differ, a message
// that had a taker could expire.
//
// Each receipt says when its envelope was logged, which was between the sending and the reply. That bounds the offset on both
// sides, as in Cristian's algorithm. The clocks are trusted while the bounds allow that they agree, because they then tell
// more than the bounds do. Otherwise a time is converted to the earliest that it can be, which favours delivery.
type clockOffset struct {
	low, high int64
	known     bool
}

// measure adds the bounds of one round trip. If they contradict those so far, a clock has drifted or jumped, and they replace them.
func (c *clockOffset) measure(low, high int64) {
	if c.known && low <= c.high && c.low <= high {
		low = max(low, c.low)
		high = min(high, c.high)
	}
	*c = clockOffset{low, high, true}
}

func (c clockOffset) clocksMayAgree() bool { return c.low <= 0 && 0 <= c.high }

// outward returns what the other shard is to add to this one's times, or nil if nothing has been measured.
func (c clockOffset) outward() *int64 {
	switch {
	case !c.known:
		return nil
	case c.clocksMayAgree():
		return new(int64)
	default:
		return &c.low
	}
}

// inward returns what this shard is to take from the other's times, and by how much that may be too little.
func (c clockOffset) inward() (offset, doubt int64) {
	if c.clocksMayAgree() {
		return 0, c.high
	}
	return c.high, 0
}
