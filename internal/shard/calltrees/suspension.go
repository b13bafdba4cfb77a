package calltrees

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This file owns the auxiliary rows of the kind rows.AuxSuspension. An instance has one while it is suspended, so that
// the other members of its call tree need not load it to know that. Only a frozen one lacks it; see thaw.go.

func suspensionKey(instance uint64) rows.Key { return rows.Aux(instance, rows.AuxSuspension) }

// IsSuspended reports whether a member of a call tree is suspended.
func (ft *Table) IsSuspended(member uint64) bool { return ft.Rows.Get(suspensionKey(member)) != nil }

// ParentIsSuspended implements process.Host.
func (ft *Table) ParentIsSuspended(inst *process.Instance) bool {
	return inst.Caller.CallTree != 0 && ft.IsSuspended(inst.Caller.Instance)
}

// NoteSuspension is told of each instance that is suspended. A cancellation that is queued already may now take the way out; see preemption.go.
func (ft *Table) NoteSuspension(inst *process.Instance) {
	ft.Rows.Put(suspensionKey(inst.Key), []byte{1})
	if f := ft.peek(inst.CallTree()); f != nil && f.Preempting > 0 {
		ft.touch(f)
	}
}

// NoteEndOfSuspension is told of each suspended instance that is resumed or ends.
func (ft *Table) NoteEndOfSuspension(inst *process.Instance) { ft.Rows.Delete(suspensionKey(inst.Key)) }
