package shard

import "github.com/millrace-io/millrace/internal/schema/api"

// TaskEnded implements process.Host. The row saves searching the journal for the task.
func (x *processHost) TaskEnded(task *api.UserTask) {
	x.rows.Insert(annex(task.InstanceKey, annexTask).number(task.Key), (*Shard)(x).encode(task))
}

// userTask returns a task, open or ended, or nil if its instance is not kept.
func (s *Shard) userTask(key uint64) *api.UserTask {
	_, i := s.owner(key)
	if i == nil {
		return nil
	}
	task := i.UserTask(key)
	if task == nil {
		task = load[api.UserTask](s.rows, annex(i.Key, annexTask).number(key))
	}
	if task != nil {
		task.Definition = s.Definition(i.DefinitionKey)
	}
	return task
}
