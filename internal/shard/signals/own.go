package signals

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A resumed family's own signals.
//
// The problem: the hold of a reply puts a thrown signal before the sender's next input. An input that was queued during a
// suspension has had its reply, and the next is queued already.
//
// The invariant: the family takes such a signal at the place of the input that threw it.
//
// The steps:
//
//  1. The signal carries that place, and the run gets a task.
//  2. If a member waits for the name as the run ends, the family's earlier inputs are blocked, as by an unconfirmed wait.
//  3. The receipt of the throw ends that. It has a copy of the signal, so that this is queued first.
//
// So a family waits for no delivery and no other family, and two that signal each other cannot deadlock.

func placeOf(own *record.OwnSignal) state.Moment { return state.Moment{At: own.At, Serial: own.Serial} }

// AwaitOwn is the task of a throw. i may be nil.
func (sd *Directory) AwaitOwn(i *instances.Instance, thrown *record.Envelope) {
	a := thrown.BroadcastRequest
	if sd.Outbox.Pending(thrown) == nil {
		sd.catchUpListeners(a)
	} else if i != nil && len(sd.listenersOf(a)) > 0 {
		sd.Families.AwaitThrow(i.Instance, a.Own, thrown.Slot)
	}
}

func (sd *Directory) listenersOf(a *record.BroadcastRequest) []*instances.Instance {
	members, _ := sd.Families.MembersAround(a.Own.Thrower)
	return slices.DeleteFunc(members, func(i *instances.Instance) bool {
		return !i.Awaits(process.SignalWait) || !sd.Rows.Any(subscriptionsOf(a.Name, i.Key))
	})
}

func (sd *Directory) catchUpListeners(a *record.BroadcastRequest) {
	if !sd.Fanouts.Delivering() {
		return
	}
	for _, i := range sd.listenersOf(a) {
		if !sd.Fanouts.CatchUp(i) || sd.Meter.Exhausted() {
			return
		}
	}
}

// receiptOfOwn has a copy of a signal if that is on its way to its thrower.
func (sd *Directory) receiptOfOwn(a *record.BroadcastRequest, key uint64) *record.Receipt {
	if a.Own == nil {
		return nil
	}
	b := sd.BroadcastRow(key)
	slot := keys.Slot(a.Thrower)
	if !slices.ContainsFunc(b.GetDelivering(), func(span *record.Span) bool { return span.First <= slot && slot <= span.Last }) {
		return nil
	}
	return &record.Receipt{Signal: signalOf(key, a, b)}
}

func (sd *Directory) confirmOwn(thrown *record.Envelope, signal *record.Signal) {
	a := thrown.BroadcastRequest
	if signal != nil {
		sd.CausedBy(sd.Outbox.ArrivedWith(thrown), func() { sd.Fanouts.onSignal(&record.Envelope{Signal: signal, Variables: a.Variables}) })
		sd.catchUpListeners(a)
	}
	sd.Families.Answer(a.Own.Family, nil, a.Own.Thrower, a.Own.Version, nil)
}

// placeIfOwn gives a family's own signal its place in the queue, and returns its cause there.
func placeIfOwn(inst *process.Instance, in *record.Input, c state.Cause) state.Cause {
	own := in.Signal.Signal.Own
	switch {
	case own.GetFamily() != inst.Family():
		return c
	case inst.Suspended() || in.Signal.Missed != nil:
		in.At = own.At
		in.Serial = own.Serial
	default: // All before that place has been taken, and only a backlog has room for two inputs at one.
		in.At = own.At - 1
	}
	return c.At(placeOf(own))
}

// followsOwn reports whether an input that was queued behind a throw has led its family to a wait with some cause.
func followsOwn(own *record.OwnSignal, inst *process.Instance, w *process.Wait, c state.Cause) bool {
	if own.GetFamily() != inst.Family() || own.Thrower == inst.Key && w.ID < own.Version {
		return false
	}
	return c.Late && w.OpenedAt >= own.ThrownAt && placeOf(own).Before(c.Since())
}
