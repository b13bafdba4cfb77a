package admission

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// A timer fits if the shard, at its assured speed, is no more than fireWithin behind when it has fired.
	// The rest of the 5 s is for a change of leader.
	fireWithin = 3 * time.Second
	// If the stores do not fit in memory, timers that were set long before they are due take coldSlowdown times as long.
	coldSlowdown = 8
	// A review looks so far before and after a due time.
	reviewSpan = 8 * time.Second
	// There is a review whenever one part in reviewsPerStorm of the largest storm that fits has been added to the histogram.
	reviewsPerStorm = 32
	// A process is no cause of a hot spot unless it has minSamples in it, and one part in minShare of an equal share of
	// what fits. Its few timers fire on time, because each process has its own flow.
	minSamples, minShare = 2, 8
	// However costly their steps are, it takes more than fewestInHotSpot samples to make a hot spot. Fewer can meet by chance.
	fewestInHotSpot = 5
	// A timer that is due up to hotSpotMargin before or after a hot spot counts as part of it.
	hotSpotMargin = time.Second
	// One hot spot is reviewed again in each recheckEvery, since its timers may have been cancelled.
	recheckEvery = time.Second
	// maxHotSpots bounds their memory. One that has been forgotten is found again if it grows.
	maxHotSpots = 4096
)

// A HotSpotDetector finds the times at which more timers are due than the shard can fire in time.
//
// The problem: a start is cheap, and its timer may be due in a month, together with a million others. Once that timer is set
// it must fire within 5 s, and cannot be taken back. So the start has to be refused.
//
// The steps:
//
//  1. A firing has a fixed cost, and the shard keeps a histogram of its timers, made of samples.
//     The costEstimator adds the steps that follow.
//  2. As samples are added, the leader reviews the seconds around the latest one. It works out how far behind the
//     shard would fall there, on a node that has taken over as many shards again.
//  3. If that is too far, and the sample's process has a real part in it, those seconds are a hot spot for that process.
//     The Gate refuses the starts that would add to it.
//
// All this is the leader's own opinion, and decides only what is logged. The next leader forms its own from the histogram.
type HotSpotDetector struct {
	leader        *term.Term
	gate          *Gate
	costEstimator costEstimator
	// unreviewed is the work that has been added to the histogram since the last review.
	unreviewed int64
	// hotSpots has the one first that was reviewed longest ago.
	hotSpots  []*hotSpot
	recheckAt time.Duration
}

// A hotSpot is the due times at which a process is to set no more timers. They are in Unix milliseconds, and inclusive.
type hotSpot struct {
	process     uint64
	first, last int64
	// cause is the sample that led to it.
	cause shard.TimerSample
	// The gate keeps these, for the timers that are added to the hot spot all the same.
	graceEnds, nextClosure time.Duration
}

func (c *hotSpot) covers(due int64) bool { return c.first <= due && due <= c.last }

// NewHotSpotDetector reviews the first sample of the term, which may add to a hot spot that an earlier leader knew.
func NewHotSpotDetector(t *term.Term, gate *Gate) *HotSpotDetector {
	return &HotSpotDetector{leader: t, gate: gate, costEstimator: costEstimator{leader: t, gate: gate}, unreviewed: shard.Never / 2}
}

// Committed learns from the timers that a commit has set, and adds their predicted cost to its usage.
func (a *HotSpotDetector) Committed(effects *shard.Effects) {
	a.costEstimator.committed(effects)
	a.addSamples(effects.Sampled)
}

// Tick renews the estimates and the hot spots.
func (a *HotSpotDetector) Tick(now time.Duration) {
	a.costEstimator.tick(now)
	a.recheck(now)
}

// addSamples takes those that a commit has added to the timer histogram.
func (a *HotSpotDetector) addSamples(sampled []shard.TimerSample) {
	speed := a.speed()
	if speed == 0 {
		return
	}
	var latest *shard.TimerSample
	for n, b := range sampled {
		if !a.gate.sampled(a.leader.ProcessOf(b.Definition), b, a.leader.Shard.CachedModel) {
			a.unreviewed += a.firing(b) + a.stepsAfter(b, speed)
			latest = &sampled[n]
		}
	}
	if latest != nil && a.unreviewed >= workIn(fireWithin, speed)/reviewsPerStorm {
		a.unreviewed = 0
		if c := a.review(*latest, speed); c != nil {
			a.add(c)
		}
	}
}

// speed returns the work in a second that the shard can count on.
func (a *HotSpotDetector) speed() int64 { return int64(a.leader.Env.Pace().Assured) }

// firing returns what it takes to fire a sample's timers.
func (a *HotSpotDetector) firing(b shard.TimerSample) int64 {
	if a.leader.Env.Pace().Cold && !b.Soon {
		return b.Work * coldSlowdown
	}
	return b.Work
}

// stepsAfter returns the work of the steps after them, which cold stores do not slow.
func (a *HotSpotDetector) stepsAfter(b shard.TimerSample, speed int64) int64 {
	return min(a.costEstimator.stepsAfter(b), workIn(fireWithin, speed)/fewestInHotSpot)
}

func workIn(span time.Duration, speed int64) int64 { return speed * span.Milliseconds() / 1000 }

func (a *HotSpotDetector) add(c *hotSpot) {
	if len(a.hotSpots) == maxHotSpots {
		a.gate.remove(a.hotSpots[0])
		a.hotSpots = a.hotSpots[1:]
	}
	a.hotSpots = append(a.hotSpots, c)
	a.gate.add(c, a.leader.Shard.CachedModel(c.cause.Definition))
}

// recheck drops the hot spots that have passed or have thinned out.
func (a *HotSpotDetector) recheck(now time.Duration) {
	if len(a.hotSpots) == 0 || now < a.recheckAt {
		return
	}
	a.recheckAt = now + recheckEvery
	oldest := a.hotSpots[0]
	a.hotSpots = append(a.hotSpots[1:], oldest)
	thinned := a.review(oldest.cause, a.speed()) == nil
	passed := a.leader.Env.Now()
	a.hotSpots = slices.DeleteFunc(a.hotSpots, func(c *hotSpot) bool {
		gone := c.last < passed || c == oldest && thinned
		if gone {
			a.gate.remove(c)
		}
		return gone
	})
}

// review returns the hot spot that a sample is part of, or nil.
func (a *HotSpotDetector) review(cause shard.TimerSample, speed int64) *hotSpot {
	process := a.leader.ProcessOf(cause.Definition)
	var found *hotSpot
	var period busyPeriod
	isCostly := a.costEstimator.stepsAfter(cause) >= costlyStep*shard.TimersPerSample
	endPeriod := func() {
		c := &hotSpot{process: process, first: period.first - hotSpotMargin.Milliseconds(), last: period.lastUnfit + hotSpotMargin.Milliseconds(), cause: cause}
		if period.lastUnfit != 0 && c.covers(cause.Due) && a.hasPartIn(process, &period, speed) {
			found = c
		}
	}
	from := max(cause.Due-reviewSpan.Milliseconds(), a.leader.Shard.Passed()-fireWithin.Milliseconds())
	a.leader.Shard.VisitTimerSamples(from, cause.Due+reviewSpan.Milliseconds(), func(b shard.TimerSample) {
		if period.samples == nil || b.Due > period.doneAt(speed) {
			endPeriod()
			period = busyPeriod{first: b.Due, samples: map[uint64]sampled{}}
		}
		b.Work = a.firing(b)
		if steps := a.stepsAfter(b, speed); steps > 0 && (isCostly || a.leader.ProcessOf(b.Definition) == process) {
			b.Work += steps // Those of other processes give way to a process with modest steps.
		}
		period.add(b, speed)
	})
	endPeriod()
	return found
}

func (a *HotSpotDetector) hasPartIn(process uint64, period *busyPeriod, speed int64) bool {
	var own sampled
	processes := map[uint64]bool{}
	for definition, b := range period.samples {
		of := a.leader.ProcessOf(definition)
		processes[of] = true
		if of == process {
			own = sampled{own.count + b.count, own.work + b.work}
		}
	}
	return own.count >= minSamples && own.work >= workIn(fireWithin, speed)/int64(minShare*len(processes))
}

// A busyPeriod is a run of samples, each of which is due before those ahead of it have fired.
type busyPeriod struct {
	first, work int64
	// lastUnfit is the latest due time at which a timer would not fit, or zero if all do.
	lastUnfit int64
	// samples is by definition.
	samples map[uint64]sampled
}

type sampled struct{ count, work int64 }

func (p *busyPeriod) doneAt(speed int64) int64 { return p.first + p.work*1000/speed }

func (p *busyPeriod) add(b shard.TimerSample, speed int64) {
	p.work += b.Work
	before := p.samples[b.Definition]
	p.samples[b.Definition] = sampled{before.count + 1, before.work + b.Work}
	if fitsFrom := p.doneAt(speed) - fireWithin.Milliseconds(); fitsFrom > b.Due {
		p.lastUnfit = fitsFrom
	}
}
