package state

// The sender of a signal, or of a message that expires at once, waits out the doubt about the clocks.
//
// The problem: a client sees a wait on one shard, and then sends to another that has not heard of it. Or it does the reverse.
// Only the two clocks can tell those orders apart, and no round trip shows an offset that is less than its own length.
//
// The invariant: what is sent counts as sent for a margin after it was logged, and its reply leaves only after twice that
// margin. So with any offset within the margin, a wait from before the sending gets it, and none from after the reply does.
//
// The margin is the largest offset that a shard which has lately sent envelopes here could not rule out, and at least
// the doubt that the leader's node has about its peers' clocks. No shard is asked for it.

const (
	// MaxMargin bounds what a slow link costs the clients of a shard.
	MaxMargin = 750
	// A doubt counts for at least doubtLasts, and at most twice that.
	doubtLasts = 10 * Second
)

// NoteClockDoubt takes Command.clock_doubt.
func (s *State) NoteClockDoubt(doubt int64) {
	if doubt == 0 {
		return
	}
	if period := s.Meta.Now / doubtLasts; period != s.Meta.DoubtPeriod {
		s.Meta.EarlierDoubt = 0
		if period == s.Meta.DoubtPeriod+1 {
			s.Meta.EarlierDoubt = s.Meta.Doubt
		}
		s.Meta.Doubt = 0
		s.Meta.DoubtPeriod = period
	}
	s.Meta.Doubt = max(s.Meta.Doubt, min(doubt, MaxMargin))
}

// LacksClockDoubt reports whether it would change anything to note a doubt at some time.
func (s *State) LacksClockDoubt(doubt, now int64) bool {
	return now/doubtLasts > s.Meta.DoubtPeriod || s.Meta.Doubt < min(doubt, MaxMargin)
}

// Margin returns the margin of what is logged now, in milliseconds.
func (s *State) Margin() int64 {
	switch s.Meta.Now/doubtLasts - s.Meta.DoubtPeriod {
	case 0:
		return max(s.Meta.Doubt, s.Meta.EarlierDoubt)
	case 1:
		return s.Meta.Doubt
	default:
		return 0
	}
}

// Linger returns Result.Linger for what was logged at some time with a margin.
func (s *State) Linger(loggedAt, margin int64) int64 {
	if s.ClockMayStand {
		return 0
	}
	// A wait counts from the earliest time at which its shard may have opened it, and all times are whole milliseconds.
	leeway := s.Meta.Now - s.Meta.Passed + 1
	loggedAt = min(loggedAt, s.Meta.Now) // The earliest builds stored no time to live, so such a message seems to be logged at its expiry.
	return max(0, loggedAt+2*margin+leeway-s.Meta.Passed)
}
