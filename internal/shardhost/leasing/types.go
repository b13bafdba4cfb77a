package leasing

import (
	"maps"
	"time"

	"github.com/millrace-io/millrace/internal/shard"
)

// A model can compute its job types, so a shard can have millions of them.
//
// The problem: each type that is offered costs memory and regular work, on the leader and in its node's dispatcher.
//
// The invariant: a type with a free job is offered if a worker waits for it.
//
// The steps:
//
//  1. A leader offers at most maxUnwanted types of its own accord.
//  2. If that leaves some out, it offers AnyJobType instead.
//  3. Its node then keeps telling it the types for which workers wait anywhere. It offers those that have jobs, and for wantedFor those that get some.
//  4. Once it has room again, it lists the stored types anew.
const (
	maxUnwanted = 1024
	wantedFor   = time.Minute
	// AnyJobType stands for the types that a leader has left out. No job has it.
	AnyJobType = ""
)

// listTypes offers the stored types, as far as there is room.
func (j *Leaser) listTypes() {
	types := j.Shard.JobTypes(maxUnwanted + 1)
	j.setOverflowed(len(types) > maxUnwanted)
	for _, jobType := range types {
		if j.queues[jobType] == nil {
			j.offer(jobType, shard.JobPosition{})
		}
	}
}

func (j *Leaser) setOverflowed(overflowed bool) {
	if overflowed != j.overflowed {
		j.overflowed = overflowed
		j.Node.Supply(j.ID, AnyJobType, overflowed, 0)
	}
}

// admits reports whether a type that is not on offer may be.
func (j *Leaser) admits(jobType string) bool {
	if _, wanted := j.wantedAt[jobType]; wanted || len(j.queues) < maxUnwanted {
		return true
	}
	j.setOverflowed(true)
	return false
}

// want notes that a worker waits for a type, and offers it if it has jobs that may have been left out.
func (j *Leaser) want(jobType string) {
	_, known := j.wantedAt[jobType]
	j.wantedAt[jobType] = j.Runtime.Now()
	if known {
		return
	}
	j.Shard.Jobs(jobType, shard.JobPosition{}, func(shard.JobPosition, uint64) bool {
		j.offer(jobType, shard.JobPosition{})
		return false
	})
}

// reviewTypes forgets the types that are no longer wanted, and looks whether all would fit now.
func (j *Leaser) reviewTypes(now time.Duration) {
	if now < j.nextReview {
		return
	}
	j.nextReview = now + wantedFor/4
	maps.DeleteFunc(j.wantedAt, func(_ string, at time.Duration) bool { return now-at > wantedFor })
	if j.overflowed && len(j.queues) < maxUnwanted/2 {
		j.listTypes()
	}
}
