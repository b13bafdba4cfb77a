package shard

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// TaskEnded implements process.Host. The row saves searching the journal for the task.
func (ph *processHost) TaskEnded(task *api.UserTask) {
	ph.rows.Insert(annex(task.InstanceKey, annexTask).Number(task.Key), ph.encode(task))
}

// userTask returns a task, open or ended, or nil if its instance is not kept.
func (it *instanceTable) userTask(key uint64) *api.UserTask {
	_, i := it.owner(key)
	if i == nil {
		return nil
	}
	task := i.UserTask(key)
	if task == nil {
		task = rows.Load[api.UserTask](it.rows, annex(i.Key, annexTask).Number(key))
	}
	if task != nil {
		task.Definition = it.models.process(i.DefinitionKey).definition
		task.Tags = i.Tags()
		task.BusinessId = i.BusinessID
	}
	return task
}
