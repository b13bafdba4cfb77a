package shardhost

import "time"

const (
	// A type of which one commit of a burst creates so many jobs is rationed, until its
	// queue is empty or rationFor has passed.
	burstJobs, rationFor = 256, 30 * time.Second
	// These are jobs a second: while the node has room, and while it is crowded.
	fullRation, shortRation = 40_000, 1000
	// What has not been used is saved up to mostSaved. Once it has run out, workers hear
	// of the jobs again when there are leastOffered.
	mostSaved, leastOffered = 1024, 128
	rationEvery             = 10 * time.Millisecond
)

// A ration hands out the jobs of a storm or a fan-out as fast as the node has room for
// their results. Workers would take all at once, and the results would then queue ahead of
// the timers that are still due, and of everybody else's requests.
type ration struct {
	until time.Duration
	// jobs may be handed out, as of asOf.
	jobs float64
	asOf time.Duration
}

func (r *ration) refill(now time.Duration, crowded bool) {
	rate := float64(fullRation)
	if crowded {
		rate = shortRation
	}
	r.jobs = min(r.jobs+rate*(now-r.asOf).Seconds(), mostSaved)
	r.asOf = now
}

// noteBurst counts a job that a burst's commit has queued.
func (j *jobs) noteBurst(q *queue) {
	if change := j.shard.LastChange(); q.countedIn != change {
		q.countedIn = change
		q.counted = 0
	}
	q.counted++
	if q.counted != burstJobs {
		return
	}
	now := j.Runtime.Now()
	if q.ration == nil {
		q.ration = &ration{jobs: leastOffered, asOf: now}
	}
	q.ration.until = now + rationFor
}

// allowance returns how many of a queue's jobs may be handed out now.
func (j *jobs) allowance(q *queue) int {
	now := j.Runtime.Now()
	if q.ration != nil && now >= q.ration.until {
		q.ration = nil
	}
	if q.ration == nil {
		return maxJobs
	}
	q.ration.refill(now, j.seat.Crowded())
	return min(int(q.ration.jobs), maxJobs)
}

// spend withholds a queue whose ration has run out.
func (j *jobs) spend(jobType string, q *queue, handedOut int) {
	if q.ration == nil {
		return
	}
	q.ration.jobs -= float64(handedOut)
	if q.ration.jobs < 1 {
		j.seat.ReportBurst()
		q.withheld = true
		j.Node.Supply(j.ID, jobType, false)
		j.awaitRation(jobType, q)
	}
}

func (j *jobs) awaitRation(jobType string, q *queue) {
	j.after(rationEvery, func() {
		q.withheld = j.allowance(q) < leastOffered
		if q.withheld {
			j.awaitRation(jobType, q)
		} else {
			j.Node.Supply(j.ID, jobType, true)
		}
	})
}
