package shardhost

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// maxLeases bounds the leader's memory. Jobs beyond it wait on disk.
	maxLeases = 200_000
	// These bound one activation.
	maxJobs, maxJobBytes = 512, 2 << 20
)

// A jobLeaser leases a shard's queued jobs to workers. Leases are not logged, so a job is promised to one
// worker only until the shard has another leader.
type jobLeaser struct {
	*leaderState
	// queues has the types that may have a job without a lease.
	queues map[string]*jobQueue
	// nextExpiry is no later than the end of any lease.
	nextExpiry time.Duration
	electedAt  time.Duration
}

// A jobQueue is the leader's cursor into the stored jobs of one type.
type jobQueue struct {
	// from is where an activation begins to read. All jobs before it are leased.
	from shard.JobPlace
	// offeredAt is when the first of these jobs was offered. askedAt is when a worker last asked for them since, or
	// else when the leader was elected.
	offeredAt, askedAt time.Duration
	// rateLimit is nil unless a burst has added to the queue. withheld says that the limit is used up, and that
	// no worker is told of the queue meanwhile.
	rateLimit *jobRateLimit
	withheld  bool
}

// A lease reserves a job for one worker until a time on the runtime's clock.
type lease struct {
	jobType string
	place   shard.JobPlace
	until   time.Duration
	// worker is the name that it gave, if any. It is empty too for a lease that a renewal has restored.
	worker string
}

func newJobLeaser(l *leaderState) *jobLeaser {
	j := &jobLeaser{leaderState: l, queues: map[string]*jobQueue{}, electedAt: l.Runtime.Now()}
	for _, jobType := range l.shard.JobTypes() {
		j.offer(jobType, shard.JobPlace{})
	}
	return j
}

func (j *jobLeaser) end() {
	for _, jobType := range slices.Sorted(maps.Keys(j.queues)) {
		j.Node.Supply(j.ID, jobType, false)
	}
}

// offer records that the job at a place has no lease.
func (j *jobLeaser) offer(jobType string, place shard.JobPlace) {
	if q := j.queues[jobType]; q == nil {
		j.queues[jobType] = &jobQueue{from: place, offeredAt: j.Runtime.Now(), askedAt: j.electedAt}
		j.Node.Supply(j.ID, jobType, true)
	} else if place.Compare(q.from) < 0 {
		q.from = place
	}
}

// jobsChanged brings the leases and the queues up to date with a commit.
func (h *Host) jobsChanged(changes []shard.JobChange) {
	for _, c := range changes {
		switch {
		case c.Withheld:
		case c.Lease == nil && !c.Queued:
			h.endLease(c.Place)
		case h.leader == nil:
		case c.Lease != nil:
			h.leader.jobs.renew(c)
		default:
			h.leader.jobs.offer(c.Type, c.Place)
			if c.Batch != nil && h.leader.timers.isOfBurst(c.Batch) {
				h.leader.jobs.limitRate(h.leader.jobs.queues[c.Type])
			}
		}
	}
}

// endLease drops the lease of a job that has left a place in its queue. A lease for another place stays, because
// a replica that has been reopened replays the failures that came before the leases that it holds.
func (h *Host) endLease(place shard.JobPlace) {
	if h.leases[place.Key].place == place {
		delete(h.leases, place.Key)
	}
}

// renew sets a lease's timeout as its worker has asked. It also restores a lease that was lost with an
// earlier leader.
func (j *jobLeaser) renew(c shard.JobChange) {
	if earlier, leased := j.leases[c.Place.Key]; leased || len(j.leases) < maxLeases {
		until := j.Runtime.Now() + time.Duration(*c.Lease)*time.Millisecond
		j.leases[c.Place.Key] = lease{c.Type, c.Place, until, earlier.worker}
		j.nextExpiry = min(j.nextExpiry, until)
	}
}

// lease serves a LEASE call, which gives jobs back, asks for jobs, or both.
func (j *jobLeaser) lease(req *wire.Lease) *wire.Reply {
	for _, key := range req.Release {
		j.release(key)
	}
	found := new(api.Jobs)
	if ask := req.Activate; ask != nil && j.onOffer(ask.Type) {
		found.Jobs = j.activate(ask, j.queues[ask.Type])
	}
	return &wire.Reply{
		Response: &api.Response{Result: &api.Response_Jobs{Jobs: found}},
		More:     len(found.Jobs) > 0 && j.onOffer(req.Activate.Type),
	}
}

func (j *jobLeaser) onOffer(jobType string) bool {
	q := j.queues[jobType]
	return q != nil && !q.withheld
}

// activate leases the first free jobs of a queue, and drops the queue if none is left.
func (j *jobLeaser) activate(ask *api.ActivateJobs, q *jobQueue) (found []*api.Job) {
	until := j.Runtime.Now() + time.Duration(ask.Timeout)*time.Millisecond
	q.askedAt = j.Runtime.Now()
	deadline := j.env.Now() + ask.Timeout
	limit := min(int(ask.MaxJobs), j.allowance(q), maxLeases-len(j.leases))

	var instances []uint64
	var places []shard.JobPlace
	drained := true
	j.shard.Jobs(ask.Type, q.from, func(place shard.JobPlace, instance uint64) bool {
		if l, leased := j.leases[place.Key]; leased && l.place == place {
			return true
		}
		drained = len(places) < limit
		if drained {
			instances = append(instances, instance)
			places = append(places, place)
		} else {
			q.from = place
		}
		return drained
	})

	size := 0
	parsedBefore := j.shard.ParseWork()
	for i, place := range places {
		if size > maxJobBytes || j.shard.ParseWork()-parsedBefore >= shard.SliceParseWork {
			drained = false
			q.from = place
			break
		}
		job := j.shard.Job(instances[i], place.Key, ask.FetchVariables)
		if job == nil {
			continue
		}
		// The factor keeps a job type that is named after its process from cancelling out.
		j.sources.note(place.Key, 3*j.processOf(job.Definition.Key)^xxhash.Sum64String(ask.Type))
		job.Worker = ask.Worker
		job.Deadline = deadline
		found = append(found, job)
		size += job.SizeVT()
		j.leases[place.Key] = lease{ask.Type, place, until, ask.Worker}
		j.nextExpiry = min(j.nextExpiry, until)
	}
	if drained {
		delete(j.queues, ask.Type)
		j.Node.Supply(j.ID, ask.Type, false)
	} else {
		j.spend(ask.Type, q, len(found))
	}
	return found
}

// showHolders adds to an instance's job waits who holds them. The instance may be nil.
func (j *jobLeaser) showHolders(instance *api.Instance) {
	now := j.Runtime.Now()
	for _, w := range instance.GetWaits() {
		if l, leased := j.leases[w.Key]; leased && w.Kind == "JOB" && l.until > now {
			w.Worker = l.worker
			w.LeasedUntil = j.env.Now() + (l.until - now).Milliseconds()
		}
	}
}

func (j *jobLeaser) release(key uint64) {
	if l, ok := j.leases[key]; ok {
		delete(j.leases, key)
		j.offer(l.jobType, l.place)
	}
}

// expire offers again the jobs whose leases have timed out.
func (j *jobLeaser) expire(now time.Duration) {
	if now < j.nextExpiry {
		return
	}
	j.nextExpiry = math.MaxInt64
	var ended []uint64
	for key, l := range j.leases {
		if l.until <= now {
			ended = append(ended, key)
		} else {
			j.nextExpiry = min(j.nextExpiry, l.until)
		}
	}
	slices.Sort(ended)
	for _, key := range ended {
		j.release(key)
	}
}
