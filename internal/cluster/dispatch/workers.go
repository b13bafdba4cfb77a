package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// ListedFor is how long a worker is named after its last poll began. It outlasts the longest poll.
	ListedFor = 70 * time.Second
	// RememberedFor outlasts the two minutes without a poll after which an alert pages.
	RememberedFor = 130 * time.Second
	// These bound the list, because clients choose the names. Beyond maxWorkers it keeps only the latest worker of each
	// job type. Beyond maxPolledTypes it admits only the types that some shard has jobs of, which come from models.
	maxWorkers, maxPolledTypes, maxListedTypes = 256, 1024, 2048
)

// A workerList remembers who has lately polled this node. It is only for operators to look at.
type workerList struct {
	polledAt map[workerID]time.Duration
	// latest has the worker that last polled for each job type.
	latest map[string]workerID
	// unlistedAt is when jobs were last fetched for a type that found no room. It is valid if overflowed is set.
	unlistedAt time.Duration
	overflowed bool
	// prunedAt is when the silent workers were last forgotten.
	prunedAt time.Duration
}

type workerID struct{ jobType, name string }

func newWorkerList() workerList {
	return workerList{polledAt: map[workerID]time.Duration{}, latest: map[string]workerID{}}
}

// note records a poll as it begins.
func (l *workerList) note(ask *api.ActivateJobs, now time.Duration) { l.add(ask, now, maxPolledTypes) }

// NoteWorker lists the worker of a poll that asks for no job.
func (d *Dispatcher) NoteWorker(ask *api.ActivateJobs) {
	if len(ask.Tenants) == 0 {
		d.workers.note(ask, d.Runtime.Now())
	}
	tenants, _ := d.tenantsOf(ask)
	for _, tenant := range tenants {
		d.workers.note(&api.ActivateJobs{Type: api.Qualify(tenant, ask.Type), Worker: ask.Worker}, d.Runtime.Now())
	}
}

// noteFetch records a poll that is about to take jobs. The shard forgets it if they are its last, so this list must not.
func (l *workerList) noteFetch(ask *api.ActivateJobs, now time.Duration) {
	if !l.add(ask, now, maxListedTypes) {
		l.unlistedAt = now
		l.overflowed = true
	}
}

// add records a poll, unless its type is new and the list has so many types already.
func (l *workerList) add(ask *api.ActivateJobs, now time.Duration, maxTypes int) (added bool) {
	if now-l.prunedAt > RememberedFor {
		l.prune(now)
	}
	previous, known := l.latest[ask.Type]
	if !known && len(l.latest) >= maxTypes {
		return false
	}
	id := workerID{ask.Type, ask.Worker}
	if _, listed := l.polledAt[id]; known && !listed && len(l.polledAt) >= maxWorkers {
		delete(l.polledAt, previous)
	}
	l.polledAt[id] = now
	l.latest[ask.Type] = id
	return true
}

func (l *workerList) prune(now time.Duration) {
	l.prunedAt = now
	maps.DeleteFunc(l.latest, func(_ string, id workerID) bool { return now-l.polledAt[id] > RememberedFor })
	maps.DeleteFunc(l.polledAt, func(_ workerID, at time.Duration) bool { return now-at > RememberedFor })
}

// Workers returns one queue, without jobs, for each worker that has polled this node within a time.
// Those that may have taken jobs and are not listed share a queue of the type api.UnlistedTypes.
func (d *Dispatcher) Workers(within time.Duration) []*api.JobQueue {
	d.workers.prune(d.Runtime.Now())
	byName := func(a, b workerID) int { return cmp.Or(cmp.Compare(a.jobType, b.jobType), cmp.Compare(a.name, b.name)) }
	var polled []*api.JobQueue
	for _, id := range slices.SortedFunc(maps.Keys(d.workers.polledAt), byName) {
		if since := d.Runtime.Now() - d.workers.polledAt[id]; since <= within {
			polled = append(polled, &api.JobQueue{Type: id.jobType, Workers: []string{id.name}, Unasked: since.Milliseconds()})
		}
	}
	if since := d.Runtime.Now() - d.workers.unlistedAt; d.workers.overflowed && since <= within {
		polled = append(polled, &api.JobQueue{Type: api.UnlistedTypes, Workers: []string{""}, Unasked: since.Milliseconds()})
	}
	return polled
}
