package leasing

import (
	"time"
)

const (
	// A job type is limited once a burst creates a job of it, until its queue is empty or limitFor has passed.
	limitFor = 30 * time.Second
	// These are jobs per second: while the node has room, and while it is crowded.
	fullRate, crowdedRate = 40_000, 1000
	// The token bucket holds mostSaved. Once it is empty, workers hear of the jobs again when it has
	// leastOffered.
	mostSaved, leastOffered = 1024, 128
	refillEvery             = 10 * time.Millisecond
)

// A jobRateLimit hands out the jobs of a burst of timers or a fan-out only as fast as the node can take
// their results. Otherwise workers would take all at once, and the results would queue ahead of the timers
// that are still due, and of all other requests.
type jobRateLimit struct {
	until time.Duration
	// jobs may be handed out, as of asOf.
	jobs float64
	asOf time.Duration
}

func (r *jobRateLimit) refill(now time.Duration, crowded bool) {
	rate := float64(fullRate)
	if crowded {
		rate = crowdedRate
	}
	r.jobs = min(r.jobs+rate*(now-r.asOf).Seconds(), mostSaved)
	r.asOf = now
}

// limitRate is called for each job that a burst queues. A new limit has nothing saved up, because it
// ends with the queue, and a slow burst's queue may be emptied after every commit.
func (j *Leaser) limitRate(q *jobQueue) {
	now := j.Runtime.Now()
	if q.rateLimit == nil {
		q.rateLimit = &jobRateLimit{asOf: now}
	}
	q.rateLimit.until = now + limitFor
}

// allowance returns how many of a queue's jobs may be handed out now.
func (j *Leaser) allowance(q *jobQueue) int {
	now := j.Runtime.Now()
	if q.rateLimit != nil && now >= q.rateLimit.until {
		q.rateLimit = nil
	}
	if q.rateLimit == nil {
		return maxJobs
	}
	q.rateLimit.refill(now, j.Env.Crowded())
	return min(int(q.rateLimit.jobs), maxJobs)
}

// spend counts jobs against a queue's rate limit, and withholds the queue if that is used up.
func (j *Leaser) spend(jobType string, q *jobQueue, handedOut int) {
	if q.rateLimit == nil {
		return
	}
	q.rateLimit.jobs -= float64(handedOut)
	if q.rateLimit.jobs < 1 {
		q.withheld = true
		j.Node.Supply(j.ID, jobType, false, 0)
		j.awaitRefill(jobType, q)
	}
}

func (j *Leaser) awaitRefill(jobType string, q *jobQueue) {
	j.After(refillEvery, func() {
		q.withheld = j.allowance(q) < leastOffered
		if q.withheld {
			j.awaitRefill(jobType, q)
		} else {
			j.supply(jobType, q)
		}
	})
}
