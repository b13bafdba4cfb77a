package leadership

import "time"

// The measure.
//
// The problem: no fixed time tells a slow leader from a usual one. Where all replicas are alike, or the delay
// comes from the load, a new leader would only have the same trouble.
//
// The invariant: the lead moves for slowness only to a replica that is clearly quicker.
//
// The steps:
//
//  1. At each tick, a replica works out its delay. That is the time for its own sync, and the longer of the wait for its
//     node to wake and the wait for an answer from its nearest peer. Followers measure this just as leaders do.
//  2. Each Raft message carries the worst that the sender's delay has lately been.
//  3. A replica's excess is what its delay exceeds twice its rival's by. That is added up over time, and
//     when the sum reaches a limit, the replica is slow. So a long delay is acted on within a second, but one pause is
//     never enough. An excess of a few milliseconds counts once it has been there at every tick for some seconds.
const (
	// margin is a difference that is not worth an election, and quickSync a sync that is no delay.
	margin, quickSync = 5 * time.Millisecond, 10 * time.Millisecond
	// excessLimit is the sum at which a replica is slow. It is in seconds of delay times seconds of duration.
	excessLimit = 0.15
	// fewestSlowTicks is how many ticks it takes to reach that, at least.
	fewestSlowTicks = 4
	// steadyTicks is how many ticks in a row make a replica slow, however small their excess.
	steadyTicks = 30
	// After forgivenTicks without any excess, the sum is forgotten.
	forgivenTicks = 25
	// worstTicks is the time in which the memory of a delay fades to about a third.
	worstTicks = 10
	// longestDelay bounds what is remembered, so that it fades within seconds.
	longestDelay = 3 * time.Second
	// loadDelay is the most that load may add to a delay, apart from the disk's share.
	loadDelay = 250 * time.Millisecond
)

// A delay is how long a write would wait if the replica led.
type delay struct {
	// disk is for its sync, and rest for all else.
	disk, rest time.Duration
}

func (d delay) total() time.Duration { return d.disk + d.rest }

func diskDelay(sync time.Duration) time.Duration { return max(0, sync-quickSync) }

// unloaded returns the part that no load explains.
func (d delay) unloaded() delay { return delay{d.disk, max(0, d.rest-loadDelay)} }

// A gauge is a replica's record of its delay and its work.
type gauge struct {
	worst time.Duration
	// excess is the sum of step 3, and the two counts are of the ticks in a row without an excess and with one.
	excess               float64
	fairTicks, slowTicks int
	slow                 bool

	// work and busy are the group's shares of the Machine's. A follower has them from its leader. The others have been counted since the last tick.
	work, newWork uint64
	busy, newBusy time.Duration
}

// OnWork counts what an entry has cost the replica as the leader, by the state machine's meter and by the clock.
func (s *Elector) OnWork(work uint64, took time.Duration) {
	s.newWork += work
	s.newBusy += took
}

func (s *Elector) measure(f *Facts) delay {
	m := s.machine
	var link time.Duration
	for i, p := range f.Peers {
		if i == 0 || p.Link < link {
			link = p.Link
		}
	}
	// A write that came while the node was held up has waited for half of that, on average. A sync that
	// was under way seems longer by all of it, which is not the disk's doing.
	now := delay{disk: diskDelay(f.BestSync - max(0, m.lateness())), rest: max(link, m.lateness()/2)}
	s.worst = max(s.worst-s.worst/worstTicks, min(diskDelay(f.UsualSync)+now.rest, longestDelay))

	s.measureWork(f)
	return now
}

func (s *Elector) measureWork(f *Facts) {
	m := s.machine
	share := float64(Tick) / float64(m.elapsed)
	s.work = (s.work*(workTicks-1) + uint64(float64(s.newWork)*share)) / workTicks
	s.busy = (s.busy*(workTicks-1) + time.Duration(float64(s.newBusy)*share/float64(m.cores))) / workTicks
	s.newWork = 0
	s.newBusy = 0
	if leader, found := f.peer(f.Leader); found {
		// So a lead counts in full from the moment at which it moves.
		s.work = leader.Lead.Work
		s.busy = time.Duration(leader.Lead.on(s.standing(), leader.Standing).Busy * float64(Tick))
	}
	m.next.held += s.work
	if f.Leading {
		m.next.work += s.work
		m.next.busy += s.busy
	}
}

// credibleDelay returns a rival's delay, as far as the third replica bears it out.
//
// What comes over a long link is old, and may be from before that link slowed down. A rival that is quicker
// than its link to the leader must be near the third replica, which then has no longer to wait for an answer.
func (f *Facts) credibleDelay(rival Peer) time.Duration {
	for _, third := range f.Peers {
		nearest := min(rival.Link, third.Delay-diskDelay(third.Sync))
		if third.ID != rival.ID && third.Able && nearest > farLink {
			return max(rival.Delay, nearest)
		}
	}
	return rival.Delay
}

// excessOver returns what a delay adds to the sum in a tick that has taken some time. It is negative for a fair delay.
func excessOver(own, rival, elapsed time.Duration) float64 {
	return (own - 2*rival - margin).Seconds() * elapsed.Seconds()
}

// judge takes a tick's excess.
func (g *gauge) judge(excess float64) {
	g.excess = min(max(0, g.excess+min(excess, excessLimit/fewestSlowTicks)), excessLimit)
	g.fairTicks++
	g.slowTicks++
	if excess > 0 {
		g.fairTicks = 0
	} else {
		g.slowTicks = 0
	}
	if g.fairTicks >= forgivenTicks {
		g.excess = 0
	}
	g.slow = g.excess >= excessLimit || g.slowTicks >= steadyTicks || g.slow && g.excess > 0
}

// loadWouldFollow reports whether load may be what holds the elector's node up, so that a rival would fare no better.
func (s *Elector) loadWouldFollow(rival Peer) bool {
	own := s.standing()
	return s.isBusiestShard(rival) || own.Busy > comfortable && !s.lead().isSmall(own) && !s.wouldFit(rival)
}

// isBusiestShard reports whether the node has clearly more work than a rival's, and only because of this group. A shard
// beside a busy one thus moves away, and the busy one stays.
func (s *Elector) isBusiestShard(rival Peer) bool {
	m := s.machine
	return m.isLoaded() && m.work/m.cores > rival.Work*3/2 && !s.hasBusierNeighbours(rival)
}

// hasBusierNeighbours reports whether the node's other shards alone are clearly more work than all of a rival's.
func (s *Elector) hasBusierNeighbours(rival Peer) bool {
	m := s.machine
	return m.work/m.cores > s.work/m.cores+rival.Work*5/4
}
