package calltrees

import (
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A preempting input is a timer, a cancellation or a termination. This file decides when one goes ahead although a wait
// is unconfirmed, which means that another shard may still owe that wait a message.
//
// The problem: a timer must not wait for a shard that is down. But a correlation buffer that is up may owe any number
// of acknowledged messages, as after an outage, and a deadline must come after them all.
//
// The invariant: an input passes a wait only if the wait's shard has stopped answering. The input has been queued for
// PreemptionTimeout, and each wait that blocks it has had no answer from its correlation buffer for as long. A late
// wait for a signal is not passed, since no later wait could be given what it has missed. The way out is to suspend the
// instance and cancel it.

const (
	// PreemptionTimeout is how long a preempting input waits for a shard that says nothing, beyond what State.ForAnswer adds.
	PreemptionTimeout = state.Second
	// maxSilences keeps the silences of one wait after another from adding up. Once a call tree has waited out so
	// many for its preempting inputs, a further question gets no time of its own.
	maxSilences = 2
)

// preemptionDeadline counts the time that a preempting input has spent behind others, so that their waits do not add
// up.
func (f *callTree) preemptionDeadline(in queued, timeout int64) int64 {
	return max(in.At-in.Overdue, f.PreemptingSince) + timeout
}

// askedAt returns Unconfirmed.heard_at for a new question to a slot. One that has just been passed gets no more time.
func (ft *Table) askedAt(f *callTree, slot uint32) int64 {
	if ft.Causal.HasPreempted && (slot == f.SilentSlot || f.Silences >= maxSilences) {
		return 0
	}
	return ft.Meta.Now
}

// mayPass reports whether an input is to pass the waits that block it, for the sake of a preempting one. If not, the
// call tree is woken when that may have changed.
func (ft *Table) mayPass(f *callTree, in *record.Input, preempting queued) bool {
	var heardAt int64
	var slot uint32
	visited := 0
	awaitsSignal := false
	ft.visitBlockers(f, in, func(u *unconfirmed) bool {
		if u.HeardAt >= heardAt {
			heardAt = u.HeardAt
			slot = u.Slot
		}
		visited++
		awaitsSignal = ft.isPendingSignalWait(u) && !ft.isWayOut(in, preempting)
		return visited < maxNotes && !awaitsSignal
	})
	if awaitsSignal {
		return false
	}
	timeout := ft.ForAnswer(PreemptionTimeout)
	halfWay := heardAt + timeout/2
	if heardAt > f.PreemptingSince && f.Silences == 0 {
		// The answers may have stopped because this shard was down itself. So it looks half-way, and the second half counts from that.
		if !ft.giveUpAt(f, halfWay) {
			return false
		}
		if f.SilenceSeenAt < halfWay {
			f.SilenceSeenAt = ft.Meta.Passed
		}
		halfWay = f.SilenceSeenAt
	}
	if !ft.giveUpAt(f, max(halfWay+timeout/2, f.preemptionDeadline(preempting, timeout))) {
		return false
	}
	f.SilentSlot = slot
	if heardAt > f.SilencePassed {
		f.SilencePassed = heardAt
		f.Silences++
	}
	return true
}

func (ft *Table) isPendingSignalWait(u *unconfirmed) bool {
	instance, wait := rows.InstanceAndWait(u.key)
	i := ft.Instances.Get(instance)
	return u.BlocksThrough == 0 && i != nil && i.Wait(wait) != nil && i.Wait(wait).Pending
}

// isWayOut reports whether an input passes for the sake of a suspended instance's cancellation, or is such an instance's timer, which will not fire.
func (ft *Table) isWayOut(in *record.Input, preempting queued) bool {
	i := ft.Instances.Get(preempting.Instance)
	return i != nil && i.Suspended() && (preempting.Timer == 0 || in == preempting.Input)
}
