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
	// job type. The workers of further types are served, but not listed.
	maxWorkers, maxPolledTypes = 256, 1024
)

// A workerList remembers who has lately polled this node. It is only for operators to look at.
type workerList struct {
	polledAt map[workerID]time.Duration
	// latest has the worker that last polled for each job type.
	latest map[string]workerID
	// prunedAt is when the silent workers were last forgotten.
	prunedAt time.Duration
}

type workerID struct{ jobType, name string }

func newWorkerList() workerList {
	return workerList{polledAt: map[workerID]time.Duration{}, latest: map[string]workerID{}}
}

func (l *workerList) note(ask *api.ActivateJobs, now time.Duration) {
	if now-l.prunedAt > RememberedFor {
		l.prune(now)
	}
	previous, known := l.latest[ask.Type]
	if !known && len(l.latest) >= maxPolledTypes {
		return
	}
	id := workerID{ask.Type, ask.Worker}
	if _, listed := l.polledAt[id]; known && !listed && len(l.polledAt) >= maxWorkers {
		delete(l.polledAt, previous)
	}
	l.polledAt[id] = now
	l.latest[ask.Type] = id
}

func (l *workerList) prune(now time.Duration) {
	l.prunedAt = now
	maps.DeleteFunc(l.latest, func(_ string, id workerID) bool { return now-l.polledAt[id] > RememberedFor })
	maps.DeleteFunc(l.polledAt, func(_ workerID, at time.Duration) bool { return now-at > RememberedFor })
}

// Workers returns one queue, without jobs, for each worker that has polled this node within a time.
func (d *Dispatcher) Workers(within time.Duration) []*api.JobQueue {
	d.workers.prune(d.Runtime.Now())
	byName := func(a, b workerID) int { return cmp.Or(cmp.Compare(a.jobType, b.jobType), cmp.Compare(a.name, b.name)) }
	var polled []*api.JobQueue
	for _, id := range slices.SortedFunc(maps.Keys(d.workers.polledAt), byName) {
		if since := d.Runtime.Now() - d.workers.polledAt[id]; since <= within {
			polled = append(polled, &api.JobQueue{Type: id.jobType, Workers: []string{id.name}, Unasked: since.Milliseconds()})
		}
	}
	return polled
}
