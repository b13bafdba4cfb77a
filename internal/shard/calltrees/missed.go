package calltrees

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A journal says so, once for each wait, wherever a wait may not get a message or a signal that it is owed. Either an input
// passes it while its correlation buffer is silent, or it asks so late that what it was owed is no longer kept.

// maxNotes bounds the waits at which one input says that a message may have been missed.
const maxNotes = 256

// noteMissed has the journals say which message waits an input is about to pass.
func (ft *Table) noteMissed(f *callTree, in *record.Input) {
	var passed []*unconfirmed
	ft.visitBlockers(f, in, func(u *unconfirmed) bool {
		if !slices.ContainsFunc(passed, func(other *unconfirmed) bool { return bytes.Equal(other.key, u.key) }) {
			passed = append(passed, u)
		}
		return len(passed) < maxNotes
	})
	for _, u := range passed {
		if u.Noted || u.BlocksThrough != 0 {
			continue
		}
		ft.noteUnconfirmed(f, u)
		if ft.Meter.Exhausted() {
			return
		}
	}
}

func (ft *Table) noteUnconfirmed(f *callTree, u *unconfirmed) {
	instance, wait := rows.InstanceAndWait(u.key)
	if i := ft.Instances.Get(instance); i != nil && i.Wait(wait).Kind == process.MessageWait {
		ft.Instances.Record(i, ft.Runner.NoteMissed(i.Instance, process.Cause{Time: ft.Meta.Now}, wait))
	}
	u.Noted = true
	ft.putWait(f, u.key, u.Unconfirmed)
}

// OutlivesMessages reports whether a message that was alive at some time may have been deleted by now.
func (ft *Table) OutlivesMessages(since int64) bool {
	return ft.Meta.Now-since > ft.Meta.Settings.DedupWindow
}

// NoteIfAnsweredLate must be called before Answer, for a message wait that OutlivesMessages.
func (ft *Table) NoteIfAnsweredLate(callTree uint64, path []byte, instance, wait uint64) {
	f := ft.peek(callTree)
	if f == nil {
		return
	}
	key := bytes.Clone(ft.waitKey(callTree, path, instance, wait))
	if u := ft.unconfirmedAt(f, key); u != nil && !u.Noted && u.Owed == nil && ft.OutlivesMessages(u.Causal.From) {
		ft.noteUnconfirmed(f, &unconfirmed{u, key})
	}
}

// NoteOpenedLate adds the task of saying that a wait, which the running step has opened, may have missed something.
func (ft *Table) NoteOpenedLate(inst *process.Instance, w *process.Wait) {
	ft.AddTask(inst, w.ID, &record.Input{Instance: inst.Key, OpenedLate: w.ID})
}

// TakeOpenedLate takes that task. i may be nil.
func (ft *Table) TakeOpenedLate(i *instances.Instance, wait uint64) {
	if i == nil || i.Wait(wait) == nil {
		return
	}
	f := ft.change(i.Instance)
	key := bytes.Clone(ft.waitKey(f.key, []byte(i.PathOf(i.Wait(wait))), i.Key, wait))
	if u := ft.unconfirmedAt(f, key); u != nil {
		ft.noteUnconfirmed(f, &unconfirmed{u, key})
	} else {
		ft.Instances.Record(i, ft.Runner.NoteMissed(i.Instance, process.Cause{Time: ft.Meta.Now}, wait))
	}
}
