package leasing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// countEvery is how often the counting goes on. Each time it reads up to rowsPerCount, which takes a few
	// milliseconds, and up to rowsPerTurn of one queue.
	countEvery                = time.Second
	rowsPerCount, rowsPerTurn = 16384, 4096
	// rowsPerSeek is what it costs to begin reading a queue.
	rowsPerSeek = 64
	// maxReportedQueues bounds a tenant's part of a shard's report. It has so many queues with the oldest jobs, and
	// as many others of which workers hold jobs.
	maxReportedQueues = 100
)

// A queueCounter counts the jobs that wait for a worker, by type.
//
// A stored counter would cost every job two more writes, and would be wrong after a split. So the leader
// counts the rows instead, in the background, and only those of queues that have jobs without a lease. A long
// queue takes several turns, and its count is then as old as its last whole pass.
type queueCounter struct {
	leader *Leaser
	counts map[string]*queueCount
	// lastType is the type that had the last turn, and nextAt is when the counting goes on.
	lastType string
	nextAt   time.Duration
}

type queueCount struct {
	// cursor is where the pass under way goes on, and soFar is what that pass has counted.
	cursor shard.JobPosition
	soFar  uint64
	// whole is the count of the last whole pass, and passed says that there has been one.
	whole  uint64
	passed bool
	// oldest is when the oldest job without a lease was queued, or zero if there is none.
	oldest int64
}

// CountQueues goes on counting if it is time for that, and then returns a new report.
func (j *Leaser) CountQueues(now time.Duration) (report []*api.JobQueue, counted bool) {
	c := &j.counter
	if now < c.nextAt {
		return nil, false
	}
	c.nextAt = now + countEvery
	queues := c.leader.queues
	maps.DeleteFunc(c.counts, func(jobType string, _ *queueCount) bool { return queues[jobType] == nil })
	types := slices.Sorted(maps.Keys(queues))
	first, _ := slices.BinarySearch(types, c.lastType+"\x00")
	for turn, rows := 0, 0; turn < len(types) && rows < rowsPerCount; turn++ {
		c.lastType = types[(first+turn)%len(types)]
		rows += c.takeTurn(c.lastType, queues[c.lastType])
	}
	return c.report(now), true
}

// takeTurn goes on counting one queue, and returns how many rows that was worth.
func (c *queueCounter) takeTurn(jobType string, q *jobQueue) int {
	count := c.counts[jobType]
	if count == nil {
		count = new(queueCount)
		c.counts[jobType] = count
	}
	fromHead := count.cursor.Compare(q.from) <= 0
	if fromHead {
		count.cursor = q.from
		count.soFar = 0
		count.oldest = 0
	} else if q.roundRobin == nil {
		count.oldest = max(count.oldest, q.from.Since)
	}
	rows := 0
	c.leader.Shard.Jobs(jobType, count.cursor, func(position shard.JobPosition, _ uint64) bool {
		count.cursor = position
		rows++
		if _, leased := c.leader.leases.byJob[position.Key]; !leased && rows <= rowsPerTurn {
			count.oldest = min(cmp.Or(count.oldest, position.Since), position.Since)
			count.soFar++
		}
		return rows <= rowsPerTurn
	})
	if rows <= rowsPerTurn {
		count.whole = count.soFar
		count.passed = true
		count.cursor = shard.JobPosition{}
	}
	return rowsPerSeek + rows
}

func (c *queueCounter) report(now time.Duration) []*api.JobQueue {
	var report []*api.JobQueue
	held := maps.Clone(c.leader.leases.ofType)
	for _, jobType := range slices.Sorted(maps.Keys(c.counts)) {
		count := c.counts[jobType]
		if count.oldest == 0 {
			continue
		}
		age := max(0, c.leader.Env.Now()-count.oldest)
		q := c.leader.queues[jobType]
		idle := min(age, (now - max(q.offeredAt, q.askedAt)).Milliseconds())
		unasked := (now - q.askedAt).Milliseconds()
		if q.askedAt == c.leader.electedAt {
			// An election is no sign of a worker. One that asked an earlier leader is reported by the node that it polled,
			// but only for a minute or so. Of any time before that and before the election, nothing is known.
			idle = min(age, max(unasked, time.Minute.Milliseconds()))
			unasked = max(age, unasked)
		}
		report = append(report, &api.JobQueue{
			Type: jobType, Waiting: max(count.whole, count.soFar), Counting: !count.passed, OldestAge: age, Idle: idle, Unasked: unasked,
			Held: uint64(held[jobType]),
		})
		delete(held, jobType)
	}
	for _, jobType := range slices.Sorted(maps.Keys(held)) {
		report = append(report, &api.JobQueue{Type: jobType, Held: uint64(held[jobType])})
	}
	slices.SortStableFunc(report, func(a, b *api.JobQueue) int { return cmp.Compare(b.OldestAge, a.OldestAge) })
	oldest, rest := api.CutForEachTenant(report, (*api.JobQueue).GetType, maxReportedQueues)
	// A worker that is busy with a long job shows only by its lease.
	rest = slices.DeleteFunc(rest, func(q *api.JobQueue) bool { return q.Held == 0 })
	busy, _ := api.CutForEachTenant(rest, (*api.JobQueue).GetType, maxReportedQueues)
	return append(oldest, busy...)
}
