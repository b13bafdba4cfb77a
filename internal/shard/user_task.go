package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// TaskEnded implements process.Host. The row saves searching the journal for the task. It names the
// definition that has the rest, because the instance may yet be migrated.
func (it *instanceTable) TaskEnded(inst *process.Instance, task *api.UserTask) {
	task.Definition = &api.Definition{Key: inst.DefinitionKey}
	it.rows.Insert(annex(task.InstanceKey, annexTask).Number(task.Key), it.encode(task))
}

// userTask returns a task, open or ended, or nil if its instance is not kept.
func (it *instanceTable) userTask(key uint64) *api.UserTask {
	_, i := it.owner(key)
	if i == nil {
		return nil
	}
	task := i.UserTask(key)
	if task == nil {
		task = it.endedTask(i.Key, key)
	}
	if task != nil {
		task.Definition = it.models.Definition(i.DefinitionKey)
		task.Tags = i.Tags()
		task.BusinessId = i.BusinessID
		task.RootInstanceKey = i.RootKey()
		task.ProcessName = i.Model.Name
		task.JournalVersion = i.Version
	}
	return task
}

func (it *instanceTable) endedTask(instance, key uint64) *api.UserTask {
	task := rows.Load[api.UserTask](it.rows, annex(instance, annexTask).Number(key))
	if task == nil {
		return nil
	}
	return process.DescribeEndedTask(task, it.models.processOf(task.Definition.Key))
}
