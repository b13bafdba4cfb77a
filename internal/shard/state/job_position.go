package state

import (
	"cmp"
	"math"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A JobPosition is a job's place in the queue of its type. The zero value is before all jobs.
type JobPosition struct {
	Since int64
	Key   uint64
	JobLine
}

// A JobLine is the part of a queue that has one priority and one fairness key. A job with neither is in the zero line.
type JobLine struct {
	Priority int32
	// Group is a hash of the fairness key, or zero without one. It is never the highest number.
	Group uint64
}

// EndOfJobs is after all jobs.
var EndOfJobs = JobPosition{JobLine: JobLine{Priority: math.MinInt32, Group: math.MaxUint64}}

// Band is what a queue is ordered by first. In the zero line it is the job's time, as it was before there were other lines.
// Those take a time that is too early or too late for any job.
func (p JobPosition) Band() int64 {
	switch {
	case p.JobLine == JobLine{}:
		return p.Since
	case p.Priority > 0:
		return 1
	}
	return math.MaxInt64
}

// Compare orders places as the queue does. Of a line's jobs of one millisecond, those with older keys come first.
func (p JobPosition) Compare(q JobPosition) int {
	if p.JobLine != q.JobLine {
		return cmp.Or(cmp.Compare(p.Band(), q.Band()), cmp.Compare(q.Priority, p.Priority), cmp.Compare(p.Group, q.Group))
	}
	return cmp.Or(cmp.Compare(p.Since, q.Since), cmp.Compare(keys.Age(p.Key), keys.Age(q.Key)))
}

// Next returns the first place after that of a job.
func (p JobPosition) Next() JobPosition {
	p.Key = keys.OfAge(keys.Age(p.Key) + 1)
	return p
}
