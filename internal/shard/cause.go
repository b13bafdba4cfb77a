package shard

import "github.com/millrace-io/millrace/internal/schema/record"

// maxLinks ends a hold that follows a chain of consequences, which may have no end.
const maxLinks = 64

// throttledLinks ends it sooner where thrown signals are being throttled.
const throttledLinks = 6

// A cause says what has led to the steps that are running: which replies wait for them, and from when their
// waits count as open. It is a record.Cause that is passed by value.
//
// The problem: a client goes on as soon as it has its reply, or sees that a timer has fired. What it sends next
// must not miss a wait only because that was slow to open.
//
// The invariant: either a reply is held until the wait is open (see holdTable), or the cause is late. A late
// cause keeps its time from shard to shard, and its waits collect what they have missed since then.
type cause struct {
	holds   []uint64
	links   uint32
	from    int64
	late    bool
	hurried bool
	// arrival is when its input came to this shard.
	arrival moment
	thrown  nameSet
}

func causeOf(c *record.Cause) cause {
	arrival := moment{c.GetFrom() + c.GetArrivedAfter(), c.GetArrivalSerial()}
	return cause{c.GetHolds(), c.GetLinks(), c.GetFrom(), c.GetLate(), c.GetHurried(), arrival, nameSet(c.GetThrown())}
}

func (c cause) record() *record.Cause {
	return &record.Cause{
		Holds: c.holds, Links: c.links, From: c.from, Late: c.late, Hurried: c.hurried,
		ArrivedAfter: c.arrival.at - c.from, ArrivalSerial: c.arrival.serial, Thrown: uint64(c.thrown),
	}
}

// heldBy returns the cause of a request that has just arrived, and whose reply waits for a hold.
func (s *state) heldBy(hold uint64) cause {
	return cause{holds: []uint64{hold}, from: s.meta.Now, arrival: s.moment()}
}

// unheld returns the cause of something that begins now, and that no reply waits for.
func (s *state) unheld() cause { return cause{from: s.meta.Now, late: true, arrival: s.moment()} }

// released returns the cause without its holds.
func (c cause) released() cause {
	return cause{from: c.from, late: true, arrival: c.arrival, thrown: c.thrown}
}

// onward returns the cause one link further on.
func (c cause) onward() cause {
	if len(c.holds) == 0 || c.links >= maxLinks {
		return c.released()
	}
	c.links++
	c.hurried = false
	return c
}

// localTime converts a past time of an envelope's sender to this shard's clock.
func (s *state) localTime(m *record.Envelope, t int64) int64 { return min(t+m.ClockOffset, s.meta.Now) }

// maxUnmeasuredDelay is how long an envelope may seem to have been on its way, in milliseconds, before that is
// put down to the clocks.
const maxUnmeasuredDelay = 250

// knowsClockOffset reports whether the times in a command's envelope can be converted. If not, the sender is told
// to ask again, and the receipt lets it measure the offset; see shardhost/clock_offset.go.
func (s *state) knowsClockOffset(cmd *record.Command) bool {
	if m := cmd.Envelope; cmd.SentAt == 0 || m.Wait == nil && m.Offer == nil && !m.Cause.GetLate() {
		return true
	}
	delay := s.meta.Now - cmd.SentAt - cmd.GetClockOffset()
	return delay >= 0 && (!cmd.ClockUnchecked || delay <= maxUnmeasuredDelay)
}

// causedBy runs some steps.
func (s *state) causedBy(c cause, steps func()) {
	outer := s.cause
	s.cause = c
	steps()
	s.cause = outer
}
