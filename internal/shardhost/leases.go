package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// maxLeases bounds the leader's memory. Jobs beyond it wait on disk. As many leases again are kept for the job types
	// that have fewer than typeShare.
	maxLeases, typeShare = 200_000, 2 * maxJobs
	// The last of those are kept for the types that have fewer than lastShare, so that it takes very many to use them up.
	lastLeases, lastShare = maxLeases / 4, 4
)

// A lease reserves a job for one worker until a time on the runtime's clock.
type lease struct {
	jobType string
	place   shard.JobPlace
	until   time.Duration
	// worker is the name that it gave, if any. It is empty too for a lease that a renewal has restored.
	worker string
	// holder names the job stream that has the job, if any.
	holder uint64
	// fetch names the activation, until the lease is renewed.
	fetch uint64
}

// A leaseTable has the leased jobs of a shard.
type leaseTable struct {
	byJob map[uint64]lease
	// ofType counts them.
	ofType map[string]int
}

func newLeaseTable() *leaseTable {
	return &leaseTable{byJob: map[uint64]lease{}, ofType: map[string]int{}}
}

// put adds a lease, or replaces that of the same job.
func (t *leaseTable) put(l lease) {
	t.remove(l.place.Key)
	t.byJob[l.place.Key] = l
	t.ofType[l.jobType]++
}

func (t *leaseTable) remove(job uint64) {
	l, ok := t.byJob[job]
	if !ok {
		return
	}
	delete(t.byJob, job)
	t.ofType[l.jobType]--
	if t.ofType[l.jobType] == 0 {
		delete(t.ofType, l.jobType)
	}
}

func (t *leaseTable) clear() {
	clear(t.byJob)
	clear(t.ofType)
}

// roomFor returns how many more jobs of a type may be leased.
func (t *leaseTable) roomFor(jobType string) int {
	own := t.ofType[jobType]
	free := 2*maxLeases - len(t.byJob)
	return max(0, free-maxLeases, min(typeShare-own, free-lastLeases), min(lastShare-own, free))
}
