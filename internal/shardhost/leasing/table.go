package leasing

import (
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// maxLeases bounds the leader's memory. Jobs beyond it wait on disk. As many leases again are kept for the job types
	// that have fewer than typeShare.
	maxLeases, typeShare = 200_000, 2 * maxJobs
	// The last of those are kept for the types that have fewer than lastShare, so that it takes very many to use them up.
	lastLeases, lastShare = maxLeases / 4, 4
	// A model can compute any number of types, but each process has to be deployed. So each can be assured of processShare.
	processShare = 64
)

// A lease reserves a job for one worker until a time on the runtime's clock.
type lease struct {
	jobType  string
	position shard.JobPosition
	until    time.Duration
	// worker is the name that it gave, if any. It is empty too for a lease that a renewal has restored.
	worker string
	// holder names the job stream that has the job, if any.
	holder uint64
	// fetch names the activation, until the lease is renewed.
	fetch uint64
	// process is the job's; see term.Replica.ProcessOf.
	process uint64
}

// A Table has the leased jobs of a shard.
type Table struct {
	runtime loop.Runtime
	byJob   map[uint64]packedLease
	// terms has what many leases share, by its number and the other way round.
	terms   map[uint64]*sharedTerms
	numbers map[leaseTerms]uint64
	// lastTerms is the last of those numbers.
	lastTerms uint64
	// ofType and ofProcess count them.
	ofType    map[string]int
	ofProcess map[uint64]int
	// recent is kept until the replica leads and has the leases of earlier leaders.
	recent recentChanges
	// lines has those of the leased jobs that are not in the zero line.
	lines map[uint64]shard.JobLine
}

// A packedLease is small, and has no pointers for the collector to follow. Slow workers can hold very many.
type packedLease struct {
	since        int64
	until        time.Duration
	fetch, terms uint64
}

type leaseTerms struct {
	jobType, worker string
	holder, process uint64
}

type sharedTerms struct {
	leaseTerms
	leases int
}

// NewTable returns an empty one.
func NewTable(runtime loop.Runtime) *Table {
	return &Table{
		runtime: runtime,
		byJob:   map[uint64]packedLease{}, terms: map[uint64]*sharedTerms{}, numbers: map[leaseTerms]uint64{},
		ofType: map[string]int{}, ofProcess: map[uint64]int{},
		lines: map[uint64]shard.JobLine{},
	}
}

func (t *Table) unpack(job uint64, p packedLease) lease {
	terms := t.terms[p.terms]
	return lease{terms.jobType, shard.JobPosition{Since: p.since, Key: job, JobLine: t.lines[job]}, p.until, terms.worker, terms.holder, p.fetch, terms.process}
}

// of returns the lease of a job, if it has one.
func (t *Table) of(job uint64) (_ lease, leased bool) {
	p, leased := t.byJob[job]
	if !leased {
		return lease{}, false
	}
	return t.unpack(job, p), true
}

// holds reports whether the job at a position is leased.
func (t *Table) holds(position shard.JobPosition) bool {
	p, leased := t.byJob[position.Key]
	return leased && p.since == position.Since
}

// all yields the leases in no order.
func (t *Table) all(yield func(lease) bool) {
	for job, p := range t.byJob {
		if !yield(t.unpack(job, p)) {
			return
		}
	}
}

// put adds a lease, or replaces that of the same job.
func (t *Table) put(l lease) {
	t.remove(l.position.Key)
	terms := leaseTerms{l.jobType, l.worker, l.holder, l.process}
	number, known := t.numbers[terms]
	if !known {
		t.lastTerms++
		number = t.lastTerms
		t.numbers[terms] = number
		t.terms[number] = &sharedTerms{leaseTerms: terms}
	}
	t.terms[number].leases++
	t.byJob[l.position.Key] = packedLease{l.position.Since, l.until, l.fetch, number}
	if l.position.JobLine != (shard.JobLine{}) {
		t.lines[l.position.Key] = l.position.JobLine
	}
	t.ofType[l.jobType]++
	t.ofProcess[l.process]++
}

// move follows a job to its new position, so that it is offered there when its lease ends.
func (t *Table) move(to shard.JobPosition) {
	if t.holds(to) {
		t.lines[to.Key] = to.JobLine
	}
}

func (t *Table) remove(job uint64) {
	p, ok := t.byJob[job]
	if !ok {
		return
	}
	delete(t.byJob, job)
	delete(t.lines, job)
	terms := t.terms[p.terms]
	term.CountDown(t.ofType, terms.jobType)
	term.CountDown(t.ofProcess, terms.process)
	terms.leases--
	if terms.leases == 0 {
		delete(t.terms, p.terms)
		delete(t.numbers, terms.leaseTerms)
	}
}

// admits reports whether one more job may be leased.
func (t *Table) admits(jobType string, process uint64) bool {
	return t.roomFor(jobType) > 0 || t.ofProcess[process] < processShare
}

// roomFor returns how many more jobs of a type may be leased, whatever their processes.
func (t *Table) roomFor(jobType string) int {
	own := t.ofType[jobType]
	free := 2*maxLeases - len(t.byJob)
	return max(0, free-maxLeases, min(typeShare-own, free-lastLeases), min(lastShare-own, free))
}
