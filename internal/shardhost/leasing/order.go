package leasing

import (
	"slices"

	"github.com/millrace-io/millrace/internal/shard"
)

// A queue's rows are in the order of priorities, then of fairness keys, and then of age. The leader gives the keys of
// the highest priority their turns by seeking past the key that had the last one. So it keeps nothing for each key, and a job
// costs one seek however many there are. A queue with neither priorities nor keys is read in one scan.

// These bound what a queue remembers. Forgetting a span costs a scan, and forgetting a turn begins that round anew.
const maxSpans, maxTurns = 1024, 1024

type queuedJob struct {
	position shard.JobPosition
	instance uint64
}

// A roundRobin is the state of a queue that has priorities or fairness keys.
type roundRobin struct {
	// turns has for each priority the group at which its round goes on.
	turns map[int32]uint64
	taken spans
}

// restart has a queue forget what it knows, and finds its first job.
func (j *Leaser) restart(jobType string, q *jobQueue) {
	q.from = shard.JobPosition{}
	if q.roundRobin != nil {
		q.roundRobin.taken = nil
	}
	for _, from := range []shard.JobPosition{{JobLine: shard.JobLine{Group: 1}}, {}} {
		j.Shard.Jobs(jobType, from, func(position shard.JobPosition, _ uint64) bool {
			q.from = position
			q.reopen(position)
			return false
		})
	}
}

// reopen records that the job at a position is free.
func (q *jobQueue) reopen(position shard.JobPosition) {
	if position.Compare(q.from) < 0 {
		q.from = position
	}
	switch {
	case q.roundRobin != nil:
		q.roundRobin.taken.cut(position)
	case position.JobLine != shard.JobLine{}:
		q.roundRobin = &roundRobin{turns: map[int32]uint64{}}
	}
}

// served records that a job has had the turn of its key.
func (q *jobQueue) served(position shard.JobPosition) {
	if q.roundRobin != nil {
		q.roundRobin.turns[position.Priority] = position.Group + 1
	}
}

// next returns the free jobs that are to go next, down to some priority, and whether no others are left. The
// caller must reopen those that it does not lease.
func (j *Leaser) next(jobType string, q *jobQueue, limit int, least int32) (jobs []queuedJob, drained bool) {
	if q.roundRobin != nil {
		return j.nextInTurn(jobType, q, limit, least)
	}
	if least > 0 {
		limit = 0
	}
	drained = true
	j.Shard.Jobs(jobType, q.from, func(position shard.JobPosition, instance uint64) bool {
		if j.leases.holds(position) {
			return true
		}
		drained = len(jobs) < limit
		if drained {
			jobs = append(jobs, queuedJob{position, instance})
		} else {
			q.from = position
		}
		return drained
	})
	return jobs, drained
}

func (j *Leaser) nextInTurn(jobType string, q *jobQueue, limit int, least int32) (jobs []queuedJob, drained bool) {
	r := q.roundRobin
	if len(r.taken) > maxSpans {
		r.taken = nil
	}
	if len(r.turns) > maxTurns {
		clear(r.turns)
	}
	head := j.firstFree(jobType, r, q.from)
	turn := shard.JobLine{Priority: head.position.Priority, Group: r.turns[head.position.Priority]}
	for head.position != shard.EndOfJobs && len(jobs) < limit && turn.Priority >= least {
		job := head
		if turn.Group > head.position.Group {
			if later := j.firstFree(jobType, r, shard.JobPosition{JobLine: turn}); later.position != shard.EndOfJobs && later.position.Priority == turn.Priority {
				job = later
			}
		}
		jobs = append(jobs, job)
		r.taken.add(job.position, job.position.Next())
		turn.Group = job.position.Group + 1
		if job == head {
			head = j.firstFree(jobType, r, head.position)
		}
		if head.position.Priority != turn.Priority {
			turn = shard.JobLine{Priority: head.position.Priority, Group: r.turns[head.position.Priority]}
		}
	}
	q.from = head.position
	return jobs, head.position == shard.EndOfJobs
}

// isContended reports whether a queue's highest priority has free jobs of more than one key.
func (j *Leaser) isContended(jobType string) bool {
	q := j.queues[jobType]
	if q.roundRobin == nil {
		return false
	}
	other := j.firstFree(jobType, q.roundRobin, shard.JobPosition{JobLine: shard.JobLine{Priority: q.from.Priority, Group: q.from.Group + 1}}).position
	return other != shard.EndOfJobs && other.Priority == q.from.Priority
}

// firstFree returns the first free job from a position on, or else one at shard.EndOfJobs.
func (j *Leaser) firstFree(jobType string, r *roundRobin, from shard.JobPosition) queuedJob {
	s := &j.search
	if s.visitor == nil {
		s.leases = j.leases
		s.visitor = s.visit
	}
	s.taken = r.taken
	s.found = queuedJob{position: shard.EndOfJobs}
	for s.resumeAt = r.taken.skip(from); s.resumeAt != shard.EndOfJobs; {
		start := s.resumeAt
		s.resumeAt = shard.EndOfJobs
		j.Shard.Jobs(jobType, start, s.visitor)
	}
	r.taken.add(from, s.found.position)
	return s.found
}

// A freeSearch is the state of firstFree. A leaser keeps one, because a closure would cost each job several allocations.
type freeSearch struct {
	leases  *Table
	visitor func(shard.JobPosition, uint64) bool
	taken   spans
	found   queuedJob
	// resumeAt is the end of a span that the scan has run into.
	resumeAt shard.JobPosition
}

func (s *freeSearch) visit(position shard.JobPosition, instance uint64) bool {
	if beyond := s.taken.skip(position); beyond != position {
		s.resumeAt = beyond
		return false
	}
	if s.leases.holds(position) {
		return true
	}
	s.found = queuedJob{position, instance}
	return false
}

// spans are the stretches of a queue that have no free job, in order. Without them, each turn of a key would read all
// its leased jobs again.
type spans []span

// A span begins at from, and ends before to.
type span struct{ from, to shard.JobPosition }

// find returns the index of the first span that does not end before a position, or at it.
func (s spans) find(position shard.JobPosition) int {
	i, endsThere := slices.BinarySearchFunc(s, position, func(s span, p shard.JobPosition) int { return s.to.Compare(p) })
	if endsThere {
		i++
	}
	return i
}

// skip returns the first position from some position on that is in no span.
func (s spans) skip(position shard.JobPosition) shard.JobPosition {
	if i := s.find(position); i < len(s) && s[i].from.Compare(position) <= 0 {
		return s[i].to
	}
	return position
}

// add merges the new span with those that it touches.
func (s *spans) add(from, to shard.JobPosition) {
	if from == to {
		return
	}
	all := *s
	first := all.find(from)
	if first > 0 && all[first-1].to == from {
		first--
	}
	end := first
	for ; end < len(all) && all[end].from.Compare(to) <= 0; end++ {
		if all[end].from.Compare(from) < 0 {
			from = all[end].from
		}
		if all[end].to.Compare(to) > 0 {
			to = all[end].to
		}
	}
	*s = slices.Replace(all, first, end, span{from, to})
}

// cut takes one position out.
func (s *spans) cut(position shard.JobPosition) {
	i := s.find(position)
	if i == len(*s) || (*s)[i].from.Compare(position) > 0 {
		return
	}
	parts := []span{{(*s)[i].from, position}, {position.Next(), (*s)[i].to}}
	*s = slices.Replace(*s, i, i+1, slices.DeleteFunc(parts, func(s span) bool { return s.from == s.to })...)
	if len(*s) > 2*maxSpans {
		*s = nil
	}
}
