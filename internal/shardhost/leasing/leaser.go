// Package leasing hands a shard's queued jobs to workers, each for a limited time.
//
// A Leaser serves one term: it decides which jobs go next, tells the node which types have jobs, and enforces the limits
// of job types. It begins with the leases of the term before, and leaves its own Table to the next.
package leasing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/admission"
	"github.com/millrace-io/millrace/internal/shardhost/scheduler"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// These bound one activation.
	maxJobs, maxJobBytes = 512, 2 << 20
	// abandonedFor is longer than a call can be on its way.
	abandonedFor = time.Minute
	// mostLapsed bounds the jobs whose lapsed leases are counted.
	mostLapsed = 1 << 14
)

// A Leaser leases a shard's queued jobs to workers. Leases are not logged, so a job is promised to one
// worker only until the shard has another leader. One that is still running passes them on; see passing.go.
type Leaser struct {
	*term.Term
	leases     *Table
	classifier *admission.Classifier
	timers     *scheduler.Scheduler
	counter    queueCounter

	claim term.Claim
	// settled says that it has the leases of earlier leaders. Until then it offers no job, and takes none back.
	settled bool

	// queues has the types that may have a job without a lease.
	queues map[string]*jobQueue
	// nextExpiry is no later than the end of any lease.
	nextExpiry time.Duration
	electedAt  time.Duration
	// abandonedAt has the activations that their nodes have lately given up. One that arrives after that gets no jobs.
	abandonedAt map[uint64]time.Duration
	// lapsed counts the leases that have run out, by job.
	lapsed map[uint64]uint32
	// limiters has the limits that this shard owns and has been asked about; see limits.go.
	limiters map[string]*limiter
	search   freeSearch
	// restored says that the stored leases have been read.
	restored bool
	// linesMayBeStale says that a lease which another leader has passed on may name a line that its job has left.
	linesMayBeStale bool

	// overflowed says that queues may lack a type that is not in wantedAt; see types.go.
	overflowed bool
	wantedAt   map[string]time.Duration
	nextReview time.Duration
}

// A jobQueue is the leader's cursor into the stored jobs of one type.
type jobQueue struct {
	// from is where an activation begins to read. All jobs before it are leased.
	from shard.JobPosition
	// roundRobin is nil until the queue has a job with a priority or a fairness key; see order.go.
	roundRobin *roundRobin
	// priority is what the node was last told.
	priority int32
	// offeredAt is when the first of these jobs was offered. askedAt is when a worker last asked for them since, or
	// else when the leader was elected.
	offeredAt, askedAt time.Duration
	// rateLimit is nil unless a burst has added to the queue. withheld says that the limit is used up, and that
	// no worker is told of the queue meanwhile.
	rateLimit *jobRateLimit
	withheld  bool
}

// NewLeaser returns the Leaser of a term, which tells the node of the stored jobs once it knows which of them are leased.
func NewLeaser(t *term.Term, parent term.Parent, leases *Table, classifier *admission.Classifier, timers *scheduler.Scheduler) *Leaser {
	j := &Leaser{Term: t, leases: leases, classifier: classifier, timers: timers, electedAt: t.Runtime.Now()}
	j.counter = queueCounter{leader: j, counts: map[string]*queueCount{}}
	j.queues = map[string]*jobQueue{}
	j.abandonedAt = map[uint64]time.Duration{}
	j.lapsed = map[uint64]uint32{}
	j.limiters = map[string]*limiter{}
	j.wantedAt = map[string]time.Duration{}
	j.listTypes()
	j.collect(parent)
	return j
}

// Tick ends the leases that have timed out, and forgets the types that no worker wants.
func (j *Leaser) Tick(now time.Duration) {
	j.expire(now)
	j.reviewTypes(now)
	j.reviewLimits(now)
}

// withdraw tells the node that the shard has no more jobs for it, at the end of the term.
func (j *Leaser) withdraw() {
	j.setOverflowed(false)
	for _, jobType := range slices.Sorted(maps.Keys(j.queues)) {
		j.Node.Supply(j.ID, jobType, false, 0)
	}
}

// offer records that the job at a position has no lease. The zero position stands for any.
func (j *Leaser) offer(jobType string, position shard.JobPosition) {
	q := j.queues[jobType]
	isNew := q == nil
	if isNew {
		if !j.admits(jobType) {
			return
		}
		if j.overflowed {
			position = shard.JobPosition{} // Earlier jobs of the type may have been left out.
		}
		q = &jobQueue{from: position, offeredAt: j.Runtime.Now(), askedAt: j.electedAt}
		j.queues[jobType] = q
	}
	if position == (shard.JobPosition{}) {
		j.restart(jobType, q)
	} else {
		q.reopen(position)
	}
	if isNew || q.from.Priority != q.priority {
		j.supply(jobType, q)
	}
}

// supply tells the node of a queue's jobs, and of their highest priority.
func (j *Leaser) supply(jobType string, q *jobQueue) {
	if j.settled && !q.withheld {
		q.priority = q.from.Priority
		j.Node.Supply(j.ID, jobType, true, q.priority)
	}
}

// Committed brings the leases up to date with a log entry, and the leader's queues too. j is nil on a follower.
func (t *Table) Committed(index uint64, changes []shard.JobChange, j *Leaser) {
	for _, c := range changes {
		if j == nil || !j.settled {
			t.recent.note(index, c, t.runtime.Now(), j == nil)
		}
		switch {
		case c.Withheld:
		case c.Moved:
			t.move(c.Position)
		case c.Lease == nil && !c.Queued:
			t.endLease(c.Position, j)
		case j == nil:
		case c.Lease != nil:
			j.renew(c)
		default:
			j.offer(c.Type, c.Position)
			if q := j.queues[c.Type]; q != nil && c.Batch != nil && j.timers.IsOfBurst(c.Batch) {
				j.limitRate(q)
			}
		}
	}
}

// endLease drops the lease of a job that has left a position in its queue. A lease for another position stays.
func (t *Table) endLease(position shard.JobPosition, j *Leaser) {
	if j != nil {
		delete(j.lapsed, position.Key)
	}
	if t.holds(position) {
		t.remove(position.Key)
	}
}

// renew sets a lease's timeout as its worker has asked. It also restores a lease that was lost with an
// earlier leader. Such a lease names no fetch, so its node can end it only by revoking what it has stored.
func (j *Leaser) renew(c shard.JobChange) {
	process := j.ProcessOf(c.Definition)
	earlier, leased := j.leases.of(c.Position.Key)
	revoked := c.Stored && *c.Lease <= 0
	if leased && (!c.Stored || revoked && earlier.fetch == 0) || !leased && !revoked && j.leases.admits(c.Type, process) {
		until := j.Runtime.Now() + time.Duration(*c.Lease)*time.Millisecond
		j.leases.put(lease{c.Type, c.Position, until, earlier.worker, earlier.holder, 0, process}) // Somebody has the job, whatever became of its fetch.
		j.nextExpiry = min(j.nextExpiry, until)
	}
}

// Lease serves a LEASE call. It hands out nothing without the time, since it could neither name a deadline nor store a result.
func (j *Leaser) Lease(req *wire.Lease) *wire.Reply {
	if !j.restored && j.Env.HasTime() {
		j.restored = true
		j.Shard.StoredLeases(j.Env.Now(), j.renew)
	}
	switch {
	case req.Permit != nil:
		return &wire.Reply{Allowance: j.permit(req.Permit)}
	case req.Count != "" && j.restored && j.settled:
		return &wire.Reply{Allowance: &wire.Allowance{Leases: uint32(j.leases.ofType[req.Count]), FirstSlot: j.Shard.Slots.First, LastSlot: j.Shard.Slots.Last}}
	case !j.settled && len(req.Abandoned)+len(req.Undelivered) > 0:
		return new(wire.Reply) // The node repeats the call, and the leases may by then have gone to another leader.
	}
	j.abandon(req.Abandoned)
	j.shorten(req.Fetch, req.Undelivered)
	for _, jobType := range req.Wanted {
		j.want(jobType)
	}
	found := new(api.Jobs)
	reply := &wire.Reply{Response: &api.Response{Result: &api.Response_Jobs{Jobs: found}}}
	if _, abandoned := j.abandonedAt[req.Fetch]; !abandoned && req.Activate != nil && j.onOffer(req.Activate.Type) && j.Env.HasTime() {
		var tooLarge bool
		found.Jobs, tooLarge = j.activate(req)
		if j.onOffer(req.Activate.Type) {
			next := j.queues[req.Activate.Type].from
			reply.More = len(found.Jobs) > 0 || tooLarge || next.Priority < req.Floor()
			reply.NextPriority = next.Priority
			reply.Contended = j.isContended(req.Activate.Type)
		}
	}
	return reply
}

// abandon ends the leases that some activations have got.
func (j *Leaser) abandon(fetches []uint64) {
	if len(fetches) == 0 {
		return
	}
	now := j.Runtime.Now()
	maps.DeleteFunc(j.abandonedAt, func(_ uint64, at time.Duration) bool { return now-at > abandonedFor })
	for _, fetch := range fetches {
		j.abandonedAt[fetch] = now
	}
	j.release(func(l lease) bool {
		_, abandoned := j.abandonedAt[l.fetch]
		return abandoned
	})
}

// shorten ends soon the leases of jobs whose tokens could not be stored. At once, they would come back to be refused again.
func (j *Leaser) shorten(fetch uint64, jobs []uint64) {
	for _, job := range jobs {
		if l, leased := j.leases.of(job); leased && l.fetch == fetch {
			l.until = min(l.until, j.Runtime.Now()+time.Second)
			j.leases.put(l)
			j.nextExpiry = min(j.nextExpiry, l.until)
		}
	}
}

func (j *Leaser) onOffer(jobType string) bool {
	q := j.queues[jobType]
	return j.settled && q != nil && !q.withheld
}

// activate leases the first free jobs of a queue, and drops the queue if none is left. tooLarge says that it stopped
// at a job which does not fit the fetch's share of an activation.
func (j *Leaser) activate(req *wire.Lease) (found []*api.Job, tooLarge bool) {
	ask := req.Activate
	q := j.queues[ask.Type]
	until := j.Runtime.Now() + time.Duration(ask.Timeout)*time.Millisecond
	q.askedAt = j.Runtime.Now()
	deadline := j.Env.Now() + ask.Timeout
	limit := min(int(ask.MaxJobs), j.allowance(q), max(j.leases.roomFor(ask.Type), processShare))

	rest, drained := j.next(ask.Type, q, limit, req.Floor())
	instances := make([]uint64, len(rest))
	for i, job := range rest {
		instances[i] = job.instance
	}
	j.Shard.LookAheadAt(instances)
	size := 0
	parsedBefore := j.Shard.ParseWork()
	for ; len(rest) > 0; rest = rest[1:] {
		if size > maxJobBytes || j.Shard.ParseWork()-parsedBefore >= shard.SliceParseWork {
			break
		}
		position := rest[0].position
		job := j.Shard.Job(rest[0].instance, position.Key, ask.FetchVariables)
		if job == nil {
			continue
		}
		process := j.ProcessOf(job.Definition.Key)
		if !j.leases.admits(ask.Type, process) {
			break
		}
		job.Worker = ask.Worker
		job.Deadline = deadline
		if !ask.AcceptsPacked {
			job.SetDocument(variables.Plain(job.Document().JSON()))
		}
		size += job.UnpackedSize()
		tooLarge = req.Shares > 1 && size > maxJobBytes/int(req.Shares)
		if tooLarge {
			break
		}
		j.classifier.NoteJob(position.Key, process, ask.Type)
		found = append(found, job)
		q.served(position)
		j.leases.put(lease{ask.Type, position, until, ask.Worker, ask.Holder, req.Fetch, process})
		j.nextExpiry = min(j.nextExpiry, until)
	}
	for _, job := range rest {
		q.reopen(job.position)
	}
	if drained && len(rest) == 0 {
		delete(j.queues, ask.Type)
		j.Node.Supply(j.ID, ask.Type, false, 0)
		return found, tooLarge
	}
	j.spend(ask.Type, q, len(found))
	if q.from.Priority != q.priority {
		j.supply(ask.Type, q)
	}
	return found, tooLarge
}

// ShowHolders adds to the waits for jobs who holds them.
func (j *Leaser) ShowHolders(waits ...*api.Wait) {
	now := j.Runtime.Now()
	for _, w := range waits {
		w.LapsedLeases = j.lapsed[w.Key]
		if l, leased := j.leases.of(w.Key); leased && w.Kind == "JOB" && l.until > now {
			w.Worker = l.worker
			w.Holder = l.holder
			w.LeasedUntil = j.Env.Now() + (l.until - now).Milliseconds()
		}
	}
}

// release offers again the jobs whose leases have ended.
func (j *Leaser) release(hasEnded func(lease) bool) {
	j.nextExpiry = math.MaxInt64
	var ended []lease
	for l := range j.leases.all {
		if hasEnded(l) {
			ended = append(ended, l)
		} else {
			j.nextExpiry = min(j.nextExpiry, l.until)
		}
	}
	slices.SortFunc(ended, func(a, b lease) int { return cmp.Compare(a.position.Key, b.position.Key) })
	for _, l := range ended {
		j.leases.remove(l.position.Key)
		if j.linesMayBeStale {
			l.position = shard.JobPosition{}
		}
		j.offer(l.jobType, l.position)
	}
}

// expire ends the leases that have timed out.
func (j *Leaser) expire(now time.Duration) {
	if now >= j.nextExpiry {
		j.release(func(l lease) bool {
			if l.until <= now && (len(j.lapsed) < mostLapsed || j.lapsed[l.position.Key] > 0) {
				j.lapsed[l.position.Key]++
			}
			return l.until <= now
		})
	}
}
