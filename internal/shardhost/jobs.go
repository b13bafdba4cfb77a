package shardhost

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// maxLeases bounds the leader's memory. Jobs beyond it wait on disk.
	maxLeases = 200_000
	// The most that one activation takes.
	maxJobs, maxJobBytes = 512, 2 << 20
)

// jobs leases a shard's queued jobs to workers. Leases are not logged: a job is
// promised to one worker only until the shard changes leader. The steward keeps them
// from term to term, since an election may bring the same leader back.
type jobs struct {
	*leaderState
	// queues has the types that may have a job without a lease.
	queues map[string]*queue
	// nextExpiry is no later than the end of any lease.
	nextExpiry time.Duration
}

// A queue's jobs before from are all leased.
type queue struct {
	from shard.JobPlace
	// ration is nil unless a burst has filled the queue. While it is withheld, no worker is told of it.
	ration   *ration
	withheld bool
	// counted jobs were queued by the change countedIn.
	counted   int
	countedIn uint64
}

type lease struct {
	jobType string
	place   shard.JobPlace
	until   time.Duration
}

func newJobs(l *leaderState) *jobs {
	j := &jobs{leaderState: l, queues: map[string]*queue{}}
	for _, jobType := range l.shard.JobTypes() {
		j.offer(jobType, shard.JobPlace{})
	}
	return j
}

func (j *jobs) end() {
	for _, jobType := range slices.Sorted(maps.Keys(j.queues)) {
		j.Node.Supply(j.ID, jobType, false)
	}
}

// offer notes that the job at a place has no lease.
func (j *jobs) offer(jobType string, place shard.JobPlace) {
	if q := j.queues[jobType]; q == nil {
		j.queues[jobType] = &queue{from: place}
		j.Node.Supply(j.ID, jobType, true)
	} else if place.Compare(q.from) < 0 {
		q.from = place
	}
}

func (s *Host) jobsChanged(changes []shard.JobChange) {
	for _, c := range changes {
		switch {
		case c.Lease == nil && !c.Queued:
			delete(s.leases, c.Place.Key)
		case s.lead == nil:
		case c.Lease != nil:
			s.lead.jobs.renew(c)
		default:
			s.lead.jobs.offer(c.Type, c.Place)
			if c.Unasked && s.lead.chores.bursting {
				s.lead.jobs.noteBurst(s.lead.jobs.queues[c.Type])
			}
		}
	}
}

// renew also serves a worker whose lease was lost with an earlier leader.
func (j *jobs) renew(c shard.JobChange) {
	if _, leased := j.leases[c.Place.Key]; leased || len(j.leases) < maxLeases {
		until := j.Runtime.Now() + time.Duration(*c.Lease)*time.Millisecond
		j.leases[c.Place.Key] = lease{c.Type, c.Place, until}
		j.nextExpiry = min(j.nextExpiry, until)
	}
}

func (j *jobs) lease(req *wire.Lease) *wire.Reply {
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

func (j *jobs) onOffer(jobType string) bool {
	q := j.queues[jobType]
	return q != nil && !q.withheld
}

func (j *jobs) activate(ask *api.ActivateJobs, q *queue) (found []*api.Job) {
	until := j.Runtime.Now() + time.Duration(ask.Timeout)*time.Millisecond
	deadline := j.seat.Now() + ask.Timeout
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
	for i, place := range places {
		if size > maxJobBytes {
			drained = false
			q.from = place
			break
		}
		job := j.shard.Job(instances[i], place.Key, ask.FetchVariables)
		if job == nil {
			continue
		}
		job.Worker = ask.Worker
		job.Deadline = deadline
		found = append(found, job)
		size = size + job.SizeVT()
		j.leases[place.Key] = lease{ask.Type, place, until}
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

func (j *jobs) release(key uint64) {
	if l, ok := j.leases[key]; ok {
		delete(j.leases, key)
		j.offer(l.jobType, l.place)
	}
}

func (j *jobs) expire(now time.Duration) {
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
