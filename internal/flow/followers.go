package flow

import (
	"cmp"
	"sort"
	"time"
)

// Followers that lose ground.
//
// The problem: a commit needs only the quicker follower's disk, and no follower's apply loop. So a leader could take on work
// for ever that a slower machine never catches up with. That one could then not take over, and would need one snapshot after another.
//
// The invariant: starts are refused only for a follower that is applying the log, and has fallen further behind than it was. One that
// is dead, hangs, crawls or waits for a snapshot holds up nothing, and neither does one that is catching up.
//
// The steps:
//
//  1. The leader marks in each tick how far it has applied the log, and how much work that was.
//  2. From how far a follower has come, it reads off that follower's lag and speed.
//  3. Once a follower has lost maxLoss, all starts together may take on only as much work as it does. That is
//     less while the loss exceeds targetLoss, and more while it is smaller.
//
// A new leader has no marks for the entries of earlier terms. It takes a steady follower that is still applying those for a slow one.
// If another leader on its node is limited by a follower, it begins with that limit. It would otherwise learn it by overloading that follower.
//
// An observer must do more than keep its ground, because its move ends only once it is level. So it has to regain its lag
// at a least pace, and is then held closer than a follower is.

// A Follower is what a leader knows of another replica.
type Follower struct {
	ID uint64
	// Applied is the last entry that it is known to have applied.
	Applied uint64
	// RoundTrip is the time by which that knowledge lags, and Sync how long its disk takes for a write.
	RoundTrip, Sync time.Duration
	// Steady says that it has lately been level, and has not been away since.
	Steady bool
	// Waits says that its apply loop has lately been idle for much of the time.
	Waits bool
	// Observes says that it is no member, and is to take the shard over.
	Observes bool
}

type followers struct {
	// work is that of all the entries that the leader has applied in its term.
	work  Work
	marks []mark
	each  map[uint64]*progress
}

// A mark says that the leader had applied the log up to an index at some time, and what followers.work was then.
type mark struct {
	at    time.Duration
	index uint64
	work  Work
}

// A progress is the record of one follower.
type progress struct {
	// work is how much of followers.work it has done. That last grew, or was all there is, at movedAt.
	work    float64
	movedAt time.Duration
	stalled bool
	// speed is the average of its work in a tick, and pace that of the leader's ticks which it gets through in one.
	speed, pace float64
	lag         time.Duration
	applied     uint64
	// needs is how long it will take for what it has yet to apply. That is less than its lag once starts have been refused.
	needs time.Duration
	// excused is the part of its lag that it has not lost, but came back with.
	excused time.Duration
	// It limits the starts until limitsUntil.
	limitsUntil time.Duration
	// adopted is the speed that another leader had measured when this one began, or zero.
	adopted float64
}

// tick returns the work that all starts together may take on in a tick, or zero if no follower limits that.
func (f *followers) tick(applied uint64, reports []Follower, leaderSpeed float64, now time.Duration) (limit float64) {
	if n := len(f.marks); n == 0 || f.marks[n-1].index < applied {
		f.marks = append(f.marks, mark{now, applied, f.work})
	}
	needed := len(f.marks) - 1
	observed := false
	for _, report := range reports {
		observed = observed || report.Observes
		p := f.each[report.ID]
		if p == nil {
			p = &progress{movedAt: now, pace: 1}
			f.each[report.ID] = p
		}
		next := sort.Search(len(f.marks), func(i int) bool { return f.marks[i].index > report.Applied })
		needed = min(needed, next-1)
		work, lag := f.position(report.Applied, next, now)
		if next == 0 && report.Steady {
			p.assumeSlow(report.Applied, lag, leaderSpeed, now)
		} else {
			p.advance(work, lag, now)
			p.needs = time.Duration((float64(f.work) - work) / max(1, p.speed) * float64(Tick))
		}
		own := p.limit(report, lag, leaderSpeed, now)
		if own > 0 && (limit == 0 || own < limit) {
			limit = own
		}
	}
	first := max(0, needed, len(f.marks)-maxMarks)
	if observed {
		f.marks[first] = f.marks[max(0, needed)] // A copy can take any time, and its observer is measured from where that began.
	}
	f.marks = f.marks[first:]
	return limit
}

// position returns the work up to an index, and how long ago the leader went beyond it. next is the first mark that is beyond it.
func (f *followers) position(index uint64, next int, now time.Duration) (work float64, lag time.Duration) {
	if next == len(f.marks) {
		return float64(f.marks[next-1].work), 0
	}
	after := f.marks[next]
	if next == 0 {
		return 0, now - after.at
	}
	before := f.marks[next-1]
	share := float64(index-before.index) / float64(after.index-before.index)
	return float64(before.work) + share*float64(after.work-before.work), now - after.at
}

func (p *progress) advance(work float64, lag, now time.Duration) {
	if lag == 0 || work > p.work {
		p.movedAt = now
	}
	p.speed += (max(0, work-p.work) - p.speed) / followerTicks
	p.work = work
	p.pace += (max(0, 1-float64(lag-p.lag)/float64(Tick)) - p.pace) / followerTicks
	p.lag = lag
}

func (p *progress) assumeSlow(applied uint64, lag time.Duration, leaderSpeed float64, now time.Duration) {
	if applied > p.applied {
		p.movedAt = now
	}
	p.applied = applied
	p.speed = cmp.Or(p.adopted, thirdLevel*leaderSpeed)
	p.needs = maxLoss + targetLoss
	p.lag = lag
}

// limit is step 3.
func (p *progress) limit(report Follower, lag time.Duration, leaderSpeed float64, now time.Duration) float64 {
	lag = max(0, lag-min(report.RoundTrip, longestRoundTrip))
	least := lightLevel * leaderSpeed
	p.excused = min(p.excused, lag)
	stalled := now-p.movedAt > stalledAfter || report.Observes && p.work == 0
	crawls := report.Sync > crawlingSync || p.pace < crawlingPace
	// Only its next report shows whether one that stalls has been away, or has merely had a long step.
	if crawls || p.stalled && !report.Steady {
		p.excused = lag
		p.limitsUntil = 0
	}
	p.stalled = stalled
	if stalled || crawls {
		return 0
	}
	loss := lag - p.excused
	needs := p.needs
	if report.Observes {
		loss += observerLoss
		needs += observerLoss
	}
	if report.Waits {
		loss -= waitingLoss
	}
	if loss > maxLoss || now < p.limitsUntil && loss > targetLoss/2 {
		p.limitsUntil = now + limitFor
	}
	// It is not enough that one which came back behind stays as far behind.
	if now < p.limitsUntil || report.Observes {
		p.excused = max(0, p.excused-regainedPerTick)
	}
	if now >= p.limitsUntil {
		return 0
	}
	behind := max(Tick, min(loss, max(needs, targetLoss)))
	return max(least, p.speed*max(leastOfFollower, float64(targetLoss)/float64(behind)))
}

// A SlowFollower limits a leader's starts. Speed is its work in a tick.
type SlowFollower struct {
	ID    uint64
	Speed float64
}

func (f *followers) appendSlow(slow []SlowFollower, now time.Duration) []SlowFollower {
	for id, p := range f.each {
		if now < p.limitsUntil && !p.stalled {
			slow = append(slow, SlowFollower{id, p.speed})
		}
	}
	return slow
}

// adopt goes by the highest speed, since a shard with little to do shows little of it.
func (f *followers) adopt(slow []SlowFollower, now time.Duration) {
	for _, s := range slow {
		if known := f.each[s.ID]; known == nil || s.Speed > known.speed {
			f.each[s.ID] = &progress{movedAt: now, pace: 1, speed: s.Speed, adopted: s.Speed, limitsUntil: now + limitFor}
		}
	}
}

// AppendSlowFollowers appends those that limit the starts, in no order.
func (s *Scheduler[T]) AppendSlowFollowers(slow []SlowFollower, now time.Duration) []SlowFollower {
	return s.followers.appendSlow(slow, now)
}

// Adopt gives a new scheduler the slow followers of its node's other leaders.
func (s *Scheduler[T]) Adopt(slow []SlowFollower, now time.Duration) { s.followers.adopt(slow, now) }

// Followed must be called before each Tick, with the last entry that the leader has applied.
func (s *Scheduler[T]) Followed(applied uint64, reports []Follower, now time.Duration) {
	s.admission.ofFollowers = s.followers.tick(applied, reports, s.speed.perTick(), now)
}
