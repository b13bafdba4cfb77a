package shard

import (
	"bytes"
	"cmp"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A JobPlace is a job's place in the queue of its type.
type JobPlace struct {
	Since int64
	Key   uint64
}

// Compare orders places as the queue does.
func (p JobPlace) Compare(q JobPlace) int {
	return cmp.Or(cmp.Compare(p.Since, q.Since), cmp.Compare(p.Key, q.Key))
}

// A JobChange says that a job can be activated from now on, or no longer.
type JobChange struct {
	Type   string
	Place  JobPlace
	Queued bool
	// Unasked says that a Work command brought it about.
	Unasked bool
	// Lease, if set, says instead that the job's lease is to end in so many milliseconds.
	Lease *int64
}

func jobKey(jobType string, p JobPlace) rowKey {
	return in(tableJob).text(jobType).time(p.Since).number(p.Key)
}

func (s *Shard) queueJob(inst *process.Instance, w *process.Wait) {
	place := JobPlace{w.OpenedAt, w.JobKey}
	s.rows.Insert(jobKey(w.Name, place), numberValue(inst.Key))
	s.effects.Jobs = append(s.effects.Jobs, JobChange{Type: w.Name, Place: place, Queued: true})
}

func (s *Shard) unqueueJob(w *process.Wait) {
	place := JobPlace{w.OpenedAt, w.JobKey}
	s.rows.Delete(jobKey(w.Name, place))
	s.effects.Jobs = append(s.effects.Jobs, JobChange{Type: w.Name, Place: place})
}

func (s *Shard) updateJob(inst *process.Instance, cause process.Cause, op *api.UpdateJob) ([]byte, *process.Refusal) {
	step, refusal := s.runner.UpdateJob(inst, cause, op)
	if w := inst.JobWait(op.JobKey); refusal == nil && op.Timeout != nil && w != nil {
		s.effects.Jobs = append(s.effects.Jobs, JobChange{Type: w.Name, Place: JobPlace{w.OpenedAt, w.JobKey}, Lease: op.Timeout})
	}
	return step, refusal
}

// Jobs visits the queue of a type from a place on. Leases are not the shard's
// business, so it includes jobs that workers hold.
func (s *Shard) Jobs(jobType string, from JobPlace, visit func(place JobPlace, instance uint64) bool) {
	s.rows.Scan(jobKey(jobType, from), in(tableJob).text(jobType).end(), func(key, value []byte) bool {
		return visit(JobPlace{int64(number(key[len(key)-16:])), number(key[len(key)-8:])}, number(value))
	})
}

// Job describes a queued job for a worker. It returns nil if the instance has been set aside.
func (s *Shard) Job(instance, job uint64, fetch []string) *api.Job {
	defer s.instances.release()
	i := s.instance(instance)
	if i == nil {
		return nil
	}
	described := i.Job(job, fetch)
	described.Definition = s.Definition(i.DefinitionKey)
	described.Variables = bytes.Clone(described.Variables)
	return described
}

// JobTypes returns the types that have jobs, at the cost of one seek for each.
func (s *Shard) JobTypes() []string {
	var types []string
	for from := in(tableJob); ; {
		found := s.firstKeys(from, in(tableJob).end(), 1)
		if len(found) == 0 {
			return types
		}
		prefix := found[0][:skipText(found[0], 1)]
		types = append(types, textAt(prefix, 1))
		from = prefix.end()
	}
}
