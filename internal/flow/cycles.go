package flow

import "time"

// The problem: the work of a start ends, so a shard that has taken on too much catches up once it refuses starts. The work
// of a cycle does not end. By the time that a queue shows it, the cycles need the whole shard for good.
//
// So the cycles of all processes together have a budget, cycleShare, and starts that would add to them are refused beyond it.

// A cycleRate is how many occurrences of a process's cycles fall due in a tick.
//
// An occurrence stands for its cycle until the next one is expected. So a new cycle counts in full from its first occurrence,
// one that has ended drops out by itself, and a storm of hourly ones counts for little.
type cycleRate struct {
	perTick float64
	// ending has what drops out at each tick to come, from the place next on. It is nil until a cycle has fired.
	ending []float64
	next   int
}

func (r *cycleRate) add(occurrences int, period time.Duration) {
	if r.ending == nil {
		r.ending = make([]float64, longestPeriod/Tick)
	}
	ticks := int(min(max(period+Tick/2, shortestPeriod), longestPeriod) / Tick)
	rate := float64(occurrences) / float64(ticks)
	r.perTick += rate
	r.ending[(r.next+ticks-1)%len(r.ending)] += rate
}

func (r *cycleRate) tick() {
	if r.ending != nil {
		r.perTick -= r.ending[r.next]
		r.ending[r.next] = 0
		r.next = (r.next + 1) % len(r.ending)
	}
}

// cycleWork is what the process's cycles take in a tick, with the steps that follow them.
func (c *account) cycleWork(speed float64) float64 {
	return max(c.predictedCycles*speed, c.cycles.perTick*c.timerWork/max(1, c.timersFired-c.turns))
}

// predictCycles keeps the highest forecast for a while, since a commit reports only on the cycles that it has touched.
func (c *account) predictCycles(share float64, now time.Duration) {
	if share >= c.predictedCycles || now > c.predictedUntil {
		c.predictedCycles = share
		c.predictedUntil = now + 2*shortestPeriod
	}
}

// limitCycles refuses the starts of the processes that have a real part in the cycles, if those exceed their budget.
func (a *admission) limitCycles(speed float64, now time.Duration) {
	var total, processes float64
	for _, c := range a.all {
		c.predictCycles(0, now)
		if work := c.cycleWork(speed); work >= 1 {
			total += work
			processes++
		}
	}
	budget := cycleShare * speed
	for _, c := range a.all {
		if total > budget && c.cycleWork(speed) > minPart*budget/processes {
			a.suspend(c.process, CyclesFull, now)
		}
		c.cycles.tick()
	}
}
