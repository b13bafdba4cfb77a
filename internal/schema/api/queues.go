package api

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// unservedAfter is how long jobs may wait with no worker asking for them, in milliseconds.
	unservedAfter = 60_000
	// maxNamedWorkers bounds the workers that a queue names.
	maxNamedWorkers = 20
	// UnlistedTypes stands for the job types whose workers a node has had no room to remember. No job or poll has it.
	UnlistedTypes = ""
)

// Unserved reports whether jobs have been waiting for a while, and no worker has asked for them meanwhile.
// A lease is no sign of a worker, since most that die do so in the middle of a job.
func (q *JobQueue) Unserved() bool { return q.Idle >= unservedAfter }

// knowsUnasked reports whether Unasked is set. A shard knows it only while it has jobs, so a worker that has taken
// a shard's last job is known only to the node that it polled.
func (q *JobQueue) knowsUnasked() bool { return q.Waiting > 0 || len(q.Workers) > 0 }

// MergeQueues adds up what several shards or nodes report of each job type. It changes none of the parts.
// The queue with the oldest job comes first.
func MergeQueues(parts []*JobQueue) []*JobQueue {
	byType := map[string]*JobQueue{}
	for _, part := range parts {
		q := byType[part.Type]
		if q == nil {
			q = &JobQueue{Type: part.Type}
			byType[part.Type] = q
		}
		if part.knowsUnasked() && (!q.knowsUnasked() || part.Unasked < q.Unasked) {
			q.Unasked = part.Unasked
		}
		// A worker that asks one shard is at work for all. A job that reaches another shard is no sign of a worker.
		q.Idle = min(max(q.Idle, part.Idle), q.Unasked)
		q.Waiting += part.Waiting
		q.Held += part.Held
		q.Counting = q.Counting || part.Counting
		q.OldestAge = max(q.OldestAge, part.OldestAge)
		q.Workers = append(q.Workers, part.Workers...)
	}
	merged := slices.SortedFunc(maps.Values(byType), func(a, b *JobQueue) int {
		return cmp.Or(cmp.Compare(b.OldestAge, a.OldestAge), cmp.Compare(a.Type, b.Type))
	})
	for _, q := range merged {
		slices.Sort(q.Workers)
		q.Workers = slices.Compact(q.Workers)
		q.Workers = q.Workers[:min(len(q.Workers), maxNamedWorkers)]
	}
	return merged
}

// CreditUnlisted takes the queue of UnlistedTypes out of some merged queues, and returns it too, or else nil.
// Its latest poll may have been for any of the others, so it counts for them all.
func CreditUnlisted(merged []*JobQueue) (listed []*JobQueue, unlisted *JobQueue) {
	at := slices.IndexFunc(merged, func(q *JobQueue) bool { return q.Type == UnlistedTypes })
	if at < 0 {
		return merged, nil
	}
	unlisted = merged[at]
	listed = slices.Delete(merged, at, at+1)
	for _, q := range listed {
		q.Idle = min(q.Idle, unlisted.Unasked)
	}
	return listed, unlisted
}

// IsSignOfLife reports whether a poll only says that a job stream is open, although its worker has no room for another job.
func (a *ActivateJobs) IsSignOfLife() bool { return a.Holder != 0 && a.MaxJobs == 0 }
