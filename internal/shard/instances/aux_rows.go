package instances

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// NextKey implements process.Host. An instance that has used up its block of keys, or may have done so
// in a lost history, gets another. An alias row leads from that block back to the instance.
func (it *Table) NextKey(instance, last uint64) uint64 {
	if next, ok := keys.Next(last); ok && !it.PredatesRollback(last) {
		return next
	}
	block := it.NewKey(keys.Slot(instance))
	it.Rows.Insert(rows.In(rows.TableAlias).Key(block), rows.NumberValue(instance))
	it.Rows.Insert(rows.Aux(instance, rows.AuxAlias).Key(block), []byte{})
	return block
}

// PredatesRollback implements process.Host.
func (it *Table) PredatesRollback(key uint64) bool { return keys.Block(key) <= it.Meta.SkippedBlock }

// AuxRows returns the keys of an instance's first auxiliary rows, and reports whether more may be left. Unless all is
// set, it leaves out the kinds that outlast the journal. Chunks can be large, so it also stops when the meter is
// exhausted.
func (it *Table) AuxRows(instance uint64, all bool) (found []rows.Key, more bool) {
	end := rows.Aux(instance, rows.AuxAlias)
	if all {
		end = rows.In(rows.TableAux).Key(instance).End()
	}
	it.Rows.Scan(rows.In(rows.TableAux).Key(instance), end, func(key, _ []byte) bool {
		found = append(found, bytes.Clone(key))
		more = len(found) == state.RowsPerItem || len(found) > 1 && it.Meter.Exhausted()
		return !more
	})
	return found, more
}

// DeleteAuxRow deletes one of those, and returns the children that it shows if it is a chunk.
func (it *Table) DeleteAuxRow(instance uint64, key rows.Key) (children []uint64) {
	switch key[rows.KindOfAuxAt] {
	case rows.AuxAlias:
		it.Rows.Delete(rows.In(rows.TableAlias).Key(keys.FromAge(key[rows.KindOfAuxAt+1:])))
	case rows.AuxChunk:
		children = slices.Collect(process.Children(instance, it.Rows.Get(key)[8:]))
	}
	it.Rows.Delete(key)
	return children
}

// These methods implement process.DeferredPaths in the auxiliary rows of kinds rows.AuxDeferredPath and
// rows.AuxPathPlaceholder. The rows of a holder that is terminated stay until the journal is deleted.

func pathPlaceholderKey(inst *process.Instance, scope uint64, element int) rows.Key {
	return rows.Aux(inst.Key, rows.AuxPathPlaceholder).Number(scope).Number(uint64(element))
}

// Placeholder implements process.Host.
func (it *Table) Placeholder(inst *process.Instance, scope uint64, element int) uint64 {
	if row := it.Rows.Get(pathPlaceholderKey(inst, scope, element)); row != nil {
		return rows.Number(row)
	}
	return 0
}

// SetPlaceholder implements process.Host.
func (it *Table) SetPlaceholder(inst *process.Instance, scope uint64, element int, holder uint64) {
	it.Rows.Put(pathPlaceholderKey(inst, scope, element), rows.NumberValue(holder))
}

// DeferPath implements process.Host.
func (it *Table) DeferPath(inst *process.Instance, holder uint64, variables []byte) {
	it.Rows.Insert(rows.Aux(inst.Key, rows.AuxDeferredPath).Number(holder).Number(inst.Version), append([]byte{}, variables...))
}

// TakePath implements process.Host.
func (it *Table) TakePath(inst *process.Instance, holder uint64) (variables []byte, more bool) {
	queue := rows.Aux(inst.Key, rows.AuxDeferredPath).Number(holder)
	first := it.Rows.FirstKeys(queue, queue.End(), 2)
	if len(first) == 0 {
		panic(fmt.Sprintf("shard: token %d of instance %d holds no deferred path", holder, inst.Key))
	}
	variables = bytes.Clone(it.Rows.Get(first[0]))
	it.Rows.Delete(first[0])
	return variables, len(first) > 1
}

// TaskEnded implements process.Host. The row saves searching the journal for the task. It names the
// definition that has the rest, because the instance may yet be migrated.
func (it *Table) TaskEnded(inst *process.Instance, task *api.UserTask) {
	task.Definition = &api.Definition{Key: inst.DefinitionKey}
	it.Rows.Insert(rows.Aux(task.InstanceKey, rows.AuxTask).Number(task.Key), it.Encode(task))
}

// UserTask returns a task, open or ended, or nil if its instance is not kept.
func (it *Table) UserTask(key uint64) *api.UserTask {
	_, i := it.OfMember(key)
	if i == nil {
		return nil
	}
	task := it.ForReading(i).OpenOrEndedTask(key)
	if task != nil {
		task.Definition = it.Models.Definition(i.DefinitionKey)
		task.Tags = i.Tags()
		task.BusinessId = i.BusinessID
		task.RootInstanceKey = i.RootKey()
		task.ProcessName = i.Model.Name
		task.Suspended = task.EndedAt == 0 && i.Suspended()
		task.JournalVersion = i.Version
	}
	return task
}

// InScope reports whether a scope reaches a key of an instance, which may be nil.
func (it *Table) InScope(scope *api.Scope, i *Instance, key uint64) bool {
	switch {
	case scope == nil || i == nil:
		return scope == nil
	case len(scope.TaskProcesses) == 0:
		return scope.HasProcess(i.Model.ID) || scope.HasJobType(i.JobType(key))
	}
	return scope.HasTask(i.Model.ID, it.ForReading(i).OpenOrEndedTask(key))
}

// HasWorkFor reports whether a scope has the instance's process, or one of its open jobs or user tasks.
// A paged instance is too wide to search, so any job or task of it counts for those who could have one there.
func (i *Instance) HasWorkFor(scope *api.Scope) bool {
	id := i.Model.ID
	switch {
	case scope.HasProcess(id):
		return true
	case i.PagedTokens() > 0:
		return len(scope.JobTypes) > 0 && i.Awaits(process.JobWait) || scope.MayHaveTasks(id) && i.Awaits(process.UserTaskWait)
	}
	for task := range i.UserTasks() {
		if scope.HasTask(id, task) {
			return true
		}
	}
	for w := range i.WaitsOf(process.JobWait) {
		if scope.HasJobType(i.JobType(w.Key)) {
			return true
		}
	}
	return false
}

// OpenOrEndedTask returns nil if the instance has had no such user task.
func (k Kept) OpenOrEndedTask(key uint64) *api.UserTask {
	if task := k.UserTask(key); task != nil {
		return task
	}
	return k.table.endedTask(k.Key, key)
}

func (it *Table) endedTask(instance, key uint64) *api.UserTask {
	task := rows.Load[api.UserTask](it.Rows, rows.Aux(instance, rows.AuxTask).Number(key))
	if task == nil {
		return nil
	}
	return process.DescribeEndedTask(task, it.Models.processOf(task.Definition.Key))
}
