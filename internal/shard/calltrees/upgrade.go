package calltrees

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The upgrade of a call tree that cluster version 3 or an earlier one has stored. This file owns the auxiliary rows of
// the kind rows.AuxUpgrade.
//
// The problem: a conversion may not visit every instance, but a member's snapshot may lack data (instances/refold.go), its timers
// are not listed (timers/call_tree.go), and a suspended one has a backlog (thaw.go). The run of any member can reach the others.
//
// The invariant: an old call tree does nothing else until all its members are up to date. That work is done once, from
// the top down and in bounded pieces. A sweep begins it, unless an input or the call tree's own work comes first.

// The kinds of those rows, with the rest of each key and, after the arrow, the value.
const (
	upgradeBegun  = 'b' // → a mark on the instance at the call tree's top
	upgradeCursor = 'c' // → the key of the next input of a backlog
	upgradeWrite  = 'w' // scope, variable → a hash of its value at the thaw, the key of the input that writes it last
)

func upgradeKey(instance uint64, kind byte) rows.Key {
	return rows.Aux(instance, rows.AuxUpgrade).Kind(kind)
}

// BeginToUpgrade is the conversion of a shard.
func (ft *Table) BeginToUpgrade() {
	ft.Meta.OldBlocks = ft.Meta.Block
	ft.Sweeps.Soon(state.SweepFrozen, instances.FirstRow())
}

func (ft *Table) awaitsUpgrade(callTree uint64) bool {
	return keys.Block(callTree) <= ft.Meta.OldBlocks && !ft.hasBegun(callTree)
}

func (ft *Table) hasBegun(top uint64) bool { return ft.Rows.Get(upgradeKey(top, upgradeBegun)) != nil }

// topOf returns the first instance of a member's call tree. If that has been erased or set aside, it returns the
// highest that is left above the member.
func (ft *Table) topOf(i *instances.Instance) uint64 {
	if ft.Instances.Get(i.CallTree()) != nil {
		return i.CallTree()
	}
	for {
		parent := ft.Instances.Get(i.Caller.Instance)
		if parent == nil {
			return i.Key
		}
		i = parent
	}
}

// UpgradeIfOld begins the upgrade of an instance's call tree, if that needs one, and reports whether one is under way.
func (ft *Table) UpgradeIfOld(i *instances.Instance) (isUpgrading bool) {
	switch {
	case i.State != api.State_ACTIVE:
		return false
	case ft.isFrozen(i.Instance):
		ft.beginUpgrade(i)
	case keys.Block(i.CallTree()) > ft.Meta.OldBlocks:
		return false
	case (i.Caller.CallTree != 0 || i.Awaits(process.ChildWait) || ft.Instances.NeedsRefold(i)) && ft.awaitsUpgrade(i.CallTree()) && !ft.hasBegun(ft.topOf(i)):
		ft.beginUpgrade(i)
	}
	f := ft.peek(i.CallTree())
	return f != nil && len(f.Upgrading) > 0
}

// upgradeCallTreeIfOld is UpgradeIfOld for a call tree that was at work when its shard was converted.
func (ft *Table) upgradeCallTreeIfOld(f *callTree) {
	if len(f.Upgrading) == 0 && (f.Run != nil || f.hasQueue()) && ft.awaitsUpgrade(f.key) {
		if i := ft.Instances.Get(f.key); i != nil {
			ft.UpgradeIfOld(i)
		}
	}
}

// beginUpgrade names the member too, because one whose call is over cannot be found from the top.
func (ft *Table) beginUpgrade(member *instances.Instance) {
	f := ft.change(member.Instance)
	if len(f.Upgrading) > 0 {
		return
	}
	top := ft.topOf(member)
	if member.Key != top {
		f.Upgrading = append(f.Upgrading, member.Key)
	}
	f.Upgrading = append(f.Upgrading, top)
	ft.Rows.Put(upgradeKey(top, upgradeBegun), []byte{1})
}

// upgradeNext does one piece of the upgrade of the next member.
func (ft *Table) upgradeNext(f *callTree) {
	last := len(f.Upgrading) - 1
	i := ft.Instances.Get(f.Upgrading[last])
	if i == nil || i.State != api.State_ACTIVE {
		f.Upgrading = f.Upgrading[:last]
		return
	}
	isFrozen := ft.isFrozen(i.Instance)
	if isFrozen && !ft.listOutOfOrderWrites(i) {
		return
	}
	times := i.TimesOfArrivals()
	if ft.Instances.NeedsRefold(i) || isFrozen && ft.lacksTimes(i) {
		var isDone bool
		times, isDone = ft.Instances.Refold(i)
		if !isDone {
			return
		}
		i = ft.Instances.Get(i.Key)
	}
	f.Upgrading = f.Upgrading[:last]
	ft.Timers.ListAll(i.Instance)
	for w := range i.Waits() {
		if w.InCallTree && w.Child != 0 {
			f.Upgrading = append(f.Upgrading, w.Child)
		}
	}
	if isFrozen {
		ft.thaw(i, times)
	}
}
