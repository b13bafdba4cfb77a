package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
)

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
	// The bounds above may be from before a link slowed down and a clock moved. These are the narrowest of the latest
	// round trips, and of those before them. The latest began when one of the others ended, at turnedAt.
	latest, earlier offsetBounds
	turnedAt        int64
}

type offsetBounds struct{ low, high int64 }

func (b offsetBounds) within(c offsetBounds) offsetBounds {
	return offsetBounds{max(b.low, c.low), min(b.high, c.high)}
}

// turnAfter is for how many milliseconds round trips are taken together. So one slow moment causes no doubt.
const turnAfter = 250

// noteRecent is told of each round trip, with the times of its sending and of its reply.
func (c *clockOffset) noteRecent(bounds offsetBounds, sentAt, now int64) {
	if sentAt < c.turnedAt+turnAfter {
		c.latest = c.latest.within(bounds)
		return
	}
	c.earlier = c.latest
	c.latest = bounds
	c.turnedAt = now
}

// doubt returns by how much outward may be wrong, as far as the recent round trips show. It is zero until there have been two in a row.
func (c clockOffset) doubt() int64 {
	if c.earlier == (offsetBounds{}) {
		return 0
	}
	recent := c.latest.within(c.earlier)
	return max(0, *c.outward()-recent.low, recent.high-*c.outward())
}

// measure adds the bounds of one round trip. If they contradict those so far, a clock has drifted or jumped, and they replace them.
func (c *clockOffset) measure(low, high int64) {
	if c.known && low <= c.high && c.low <= high {
		low = max(low, c.low)
		high = min(high, c.high)
	}
	c.low = low
	c.high = high
	c.known = true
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

// slowLink is the doubt from which a link is worth an entry in the log of an idle shard.
const slowLink = 10 * time.Millisecond

// pollLinks logs the doubt that the node's links leave about the clocks, for the sake of shards that have sent nothing here yet.
func (l *leaderState) pollLinks() {
	if l.ClockDoubt == nil || l.proposingDoubt {
		return
	}
	if doubt := l.ClockDoubt(); doubt >= slowLink && l.shard.LacksClockDoubt(doubt.Milliseconds()*3/4, l.env.Now()) {
		l.proposingDoubt = true
		l.propose(&record.Command{ClockDoubt: doubt.Milliseconds()}, func(bool) { l.proposingDoubt = false })
	}
}
