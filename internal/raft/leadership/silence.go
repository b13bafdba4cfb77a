package leadership

import "time"

// The silence of a busy leader.
//
// The problem: the election timeout must outlast several heartbeats, and all of a group's requests wait for that long when its
// leader freezes. But a busy leader sends entries every few milliseconds, so its silence is telling much sooner.
//
// The rule: a follower gives its leader up when that node has sent nothing at all for three times the longest gap that the
// group's leaders have lately left, and for as long again as an election would take. An idle group, a busy host, a long
// link and a slow disk thus keep the election timeout. One follower alone still deposes nobody.
//
// The silence is counted in checks, which like ticks stop while the process does.
const (
	// CheckInterval is how often Elector.Check is called while the elector Watches.
	CheckInterval = 20 * time.Millisecond
	// leastSilence is longer than a tick, since only heartbeats come when the load suddenly ends.
	leastSilence = 140 * time.Millisecond
	// Beyond longestSilence the election timeout is about as quick.
	longestSilence = 260 * time.Millisecond
	gapFactor      = 3
)

type silenceWatch struct {
	// longestGap is between two messages of one leader.
	longestGap recentLateness
	// checks counts those since the leader's node was heard. The follower gives the leader up at checkLimit, unless that is zero.
	checks, checkLimit int
}

// setCheckLimit runs at each tick of a follower.
func (s *Elector) setCheckLimit(f *Facts) {
	s.longestGap.fade()
	s.checkLimit = 0
	// Raft has forgotten the leader a check before the follower campaigns, so this does not go by f.Leader.
	if s.former == 0 || s.attempts > 0 || s.balloted || len(f.Peers) < 2 {
		return
	}
	other := f.Peers[0]
	if other.ID == s.former {
		other = f.Peers[1]
	}
	usual := time.Duration(max(s.longestGap, s.machine.lateTick, s.machine.lateLeader))
	election := 2 * (other.RoundTrip + max(f.UsualSync, other.Sync))
	if limit := max(leastSilence, gapFactor*usual+election); limit <= longestSilence {
		s.checkLimit = int(limit / CheckInterval)
	}
}

// Watches reports whether the replica follows a busy leader.
func (s *Elector) Watches() bool { return s.checkLimit > 0 }

// Watched returns the latest leader that the replica has followed, or zero.
func (s *Elector) Watched() uint64 { return s.former }

// Check is told whether anything has come from the leader's node since the last check.
func (s *Elector) Check(heard bool) (d Decision) {
	s.checks++
	if heard {
		s.checks = 0
	}
	// The followers take their turns as at the election timeout, and both have forgotten the leader by the first.
	d.Forget = s.checks == s.checkLimit-1
	if s.checks >= s.checkLimit+s.turnAfter(s.former) {
		s.giveUpLeader(&d)
	}
	return d
}

// HasJustWoken reports whether the node has just stood still for so long that the others may have gone on without it. It has yet to
// hear of that.
func (s *Elector) HasJustWoken(now time.Duration) bool {
	m := s.machine
	return len(s.members) > 1 && m.cores != 0 && (now-m.now > minElectionTimeout*Tick || now < m.wakingUntil)
}
