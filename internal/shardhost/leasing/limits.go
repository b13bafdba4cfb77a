package leasing

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// The problem: fifty jobs a second cannot be divided among hundreds of shards in advance.
//
// The invariant: no second has more activations than perSecond, and workers never get more leases than maxActive.
//
// The steps:
//
//  1. The leader of the shard that has the slot of a type's name owns its limit. It sees numbers, and no job.
//  2. A node that has a poll and a source asks it for a permit, and hands out no more jobs than that allows, within PermitLife of asking.
//     If that takes long, it keeps renewing the permit.
//  3. The node then settles the permit. One that is never settled counts as used at its end, in any of the shards that it was asked for.
//  4. A permit counts against the rate from its grant until a second after its settlement. So no delay can bunch activations.
//  5. It counts against maxActive until the shards of its jobs report fewer leases; see tally.go.
//  6. Nothing is logged. A new leader grants nothing until the permits of earlier ones have ceased to count.
const (
	// PermitLife is by the clock of the node that asks, and permitCounts by the owner's, which may be faster.
	PermitLife   = 2 * time.Second
	permitCounts = PermitLife + PermitLife/20
	rateWindow   = time.Second + time.Second/500
	// A second's jobs are spread over it. No more than those of smoothOver go at once.
	smoothOver = 100 * time.Millisecond
	// Nodes that are refused come back in a line, askApart from each other, and none after more than mostWait.
	askApart, mostWait = 10 * time.Millisecond, time.Second
	// idleLimitFor is far longer than a permit counts.
	idleLimitFor = time.Minute
)

// A limiter enforces the limit of one job type.
type limiter struct {
	limit *api.JobLimit
	// open has the permits that are not settled, and used those that still count against the rate.
	open, used permits
	// tokens is a token bucket as of asOf. It only spreads the jobs out.
	tokens float64
	asOf   time.Duration
	// lastAsker is when the last node in the line comes back.
	lastAsker time.Duration
	active    tallies
}

type permit struct {
	id    uint64
	jobs  int
	until time.Duration
	// sources has the first and the last slot of each shard that its jobs may come from.
	sources []uint32
}

// permits are in the order of their ends.
type permits struct {
	all  []permit
	jobs int
}

func (ps *permits) add(p permit) {
	ps.all = append(ps.all, p)
	ps.jobs += p.jobs
}

// take removes a permit and returns it. That has no jobs if it is not there.
func (ps *permits) take(id uint64) (taken permit) {
	if at := slices.IndexFunc(ps.all, func(p permit) bool { return p.id == id }); at >= 0 {
		taken = ps.all[at]
		ps.all = slices.Delete(ps.all, at, at+1)
		ps.jobs -= taken.jobs
	}
	return taken
}

// takeEnded removes the permits that are over, and returns them.
func (ps *permits) takeEnded(now time.Duration) []permit {
	n := 0
	for ; n < len(ps.all) && ps.all[n].until <= now; n++ {
		ps.jobs -= ps.all[n].jobs
	}
	ended := ps.all[:n]
	ps.all = ps.all[n:]
	return ended
}

// permit serves a call about a permit.
func (j *Leaser) permit(req *wire.Permit) *wire.Allowance {
	now := j.Runtime.Now()
	limit := j.Node.JobLimit(req.Type)
	if quiet := j.electedAt + permitCounts + rateWindow - now; quiet > 0 {
		return retryAfter(quiet)
	}
	if limit == nil { // This node or the caller is about to hear of a change.
		return retryAfter(smoothOver)
	}
	l := j.limiters[req.Type]
	if l == nil {
		l = &limiter{active: tallies{leaser: j, jobType: req.Type}}
		j.limiters[req.Type] = l
	}
	l.advance(limit, now)
	if req.Renew {
		return l.renew(req.Id, now)
	}
	if req.Wanted == 0 {
		l.settle(req, now)
		return nil
	}
	return l.grant(req, now)
}

func retryAfter(wait time.Duration) *wire.Allowance {
	return &wire.Allowance{RetryAfter: uint32(min(wait, mostWait).Milliseconds()) + 1}
}

// reviewLimits forgets the limits that are gone, and the idle ones that have no counts. Counts are kept however long a
// type is idle, because they could not be made again while any shard is down.
func (j *Leaser) reviewLimits(now time.Duration) {
	maps.DeleteFunc(j.limiters, func(jobType string, l *limiter) bool {
		limit := j.Node.JobLimit(jobType)
		l.follow(limit)
		return limit.GetMaxActive() == 0 && now-l.asOf > idleLimitFor
	})
}

// follow takes the type's present limit, which may be nil.
func (l *limiter) follow(limit *api.JobLimit) {
	switch counts := limit.GetMaxActive() > 0; {
	case counts != (l.limit.GetMaxActive() > 0):
		l.active.forget(counts)
	case limit != l.limit:
		l.active.makeDue() // This node may have missed a moment without the limit.
	}
	l.limit = limit
}

func (l *limiter) advance(limit *api.JobLimit, now time.Duration) {
	l.follow(limit)
	rate := float64(limit.PerSecond)
	l.tokens = min(l.tokens+rate*(now-l.asOf).Seconds(), 1+rate*smoothOver.Seconds())
	l.asOf = now
	l.used.takeEnded(now)
	for _, lost := range l.open.takeEnded(now) {
		l.used.add(permit{jobs: lost.jobs, until: now + rateWindow})
		l.active.addToEach(lost.sources, lost.jobs)
	}
}

func (l *limiter) renew(id uint64, now time.Duration) *wire.Allowance {
	p := l.open.take(id)
	if p.jobs > 0 {
		p.until = now + permitCounts
		l.open.add(p)
	}
	return &wire.Allowance{Granted: uint32(p.jobs)}
}

func (l *limiter) settle(req *wire.Permit, now time.Duration) {
	granted := l.open.take(req.Id).jobs
	if granted == 0 {
		return
	}
	used := len(req.Slots)
	l.tokens += float64(granted - used)
	l.used.add(permit{jobs: used, until: now + rateWindow})
	for _, slot := range req.Slots {
		l.active.add(slot)
	}
}

func (l *limiter) grant(req *wire.Permit, now time.Duration) *wire.Allowance {
	jobs := int(min(req.Wanted, maxJobs))
	apart := askApart
	if rate := int(l.limit.PerSecond); rate > 0 {
		jobs = min(jobs, int(l.tokens), rate-l.open.jobs-l.used.jobs)
		apart = min(max(apart, time.Second/time.Duration(2*rate)), smoothOver)
	}
	if most := int(l.limit.MaxActive); most > 0 {
		room := most - l.open.jobs - l.active.total
		l.active.recount(now, room <= jobs)
		jobs = min(jobs, room)
	}
	if jobs <= 0 {
		l.lastAsker = min(max(l.lastAsker, now)+apart, now+mostWait)
		return retryAfter(l.lastAsker - now)
	}
	l.tokens -= float64(jobs)
	l.open.add(permit{req.Id, jobs, now + permitCounts, req.Slots})
	return &wire.Allowance{Granted: uint32(jobs)}
}
