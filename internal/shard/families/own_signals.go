package families

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This is the family's side of signals/own.go.

// NoteThrow is told of each signal that a step throws. If its cause is from before a resumption, it becomes one of the family's own.
// Like a hold, that ends after state.MaxLinks, since a loop could otherwise keep the queue waiting for ever.
func (ft *Table) NoteThrow(inst *process.Instance, m *record.Envelope) {
	ft.threw = true
	f := ft.loaded.Get(inst.Family())
	if f == nil || !ft.Cause.Late || ft.Cause.From > f.ResumedAt || f.OwnSignals >= state.MaxLinks {
		return
	}
	f.OwnSignals++
	a := m.BroadcastRequest
	a.Own = &record.OwnSignal{Family: f.key, Thrower: inst.Key, Version: inst.Version, At: ft.Cause.From, Serial: ft.Cause.Serial, ThrownAt: ft.Meta.Now}
	ft.AddTask(inst, math.MaxUint64, &record.Input{Instance: inst.Key, Envelope: &record.Envelope{
		Slot: m.Slot, BroadcastRequest: &record.BroadcastRequest{Name: a.Name, RequestId: a.RequestId, Own: a.Own},
	}})
}

// AwaitThrow blocks the inputs from before the resumption until Answer is called, with the throw's version in place of a wait.
func (ft *Table) AwaitThrow(inst *process.Instance, own *record.OwnSignal, slot uint32) {
	ft.Ask(inst, nil, own.Version, state.Cause{}, slot)
	f := ft.change(inst)
	key := ft.waitKey(f.key, nil, inst.Key, own.Version)
	u := ft.unconfirmedAt(f, key)
	u.BlocksThrough = f.ResumedAt
	ft.putWait(f, key, u)
}

// maxMembersAround bounds the instances that MembersAround loads.
const maxMembersAround = 64

// MembersAround returns an instance and the nearest other members of its family, and whether there may be more.
func (ft *Table) MembersAround(instance uint64) (members []*instances.Instance, more bool) {
	found := []uint64{instance}
	add := func(key uint64) {
		if key != 0 && len(found) < maxMembersAround && !slices.Contains(found, key) {
			found = append(found, key)
		}
	}
	for n := 0; n < len(found) && (n == 0 || !ft.Meter.Exhausted()); n++ {
		i := ft.Instances.Get(found[n])
		if i == nil {
			continue
		}
		members = append(members, i)
		if i.Key != i.Family() {
			add(i.Caller.Instance)
		}
		if !i.Awaits(process.ChildWait) {
			continue
		}
		ft.Meter.ChargeWork(i.Breadth())
		for w := range i.Waits() {
			if w.InFamily {
				add(w.Child)
			}
		}
	}
	return members, len(members) < len(found) || len(found) == maxMembersAround
}
