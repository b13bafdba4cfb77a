package signals

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Which signals of a name an instance has had. This file owns the auxiliary rows of kinds rows.AuxSignalMark and
// rows.AuxSignalGap.
//
// The problem: an instance must get no signal twice. But a late wait can count from before the last one that it has had,
// and is then owed those that the instance had no wait for.
//
// The invariant: an instance has had the signals up to its mark, apart from those in its gaps. Gaps do not overlap.
// Most instances get one signal of a name, so the gap before a lone signal has no row.

// A gap is the moments after one and through another.
type gap struct{ after, through state.Moment }

// hasGapRows follows the place in the row of a mark, unless that is of a lone signal.
const hasGapRows = 1

func signalMarkKey(instance uint64, name string) rows.Key {
	return rows.Aux(instance, rows.AuxSignalMark).Text(name)
}

func gapsOf(instance uint64, name string) rows.Key {
	return rows.Aux(instance, rows.AuxSignalGap).Text(name)
}

func gapKey(instance uint64, name string, through state.Moment) rows.Key {
	return gapsOf(instance, name).Time(through.At).Number(through.Serial)
}

func justBefore(m state.Moment) state.Moment { return state.Moment{At: m.At, Serial: m.Serial - 1} }

// mark returns the moment of the latest signal of a name that an instance has been given, or a later one.
func (sw *Waits) mark(instance uint64, name string) state.Moment {
	return state.MomentAt(sw.Rows.Get(signalMarkKey(instance, name)))
}

// markGiven records that an instance is given the signal of a fan-out. It returns SignalInput.after.
func (sw *Waits) markGiven(instance uint64, f *fanout) (after []byte) {
	key := signalMarkKey(instance, f.Name)
	row := sw.Rows.Get(key)
	if row == nil {
		sw.Rows.Insert(key, f.moment().SortKey())
		return nil
	}
	since := state.MomentAt(row)
	if f.Previous == 0 || since.Serial < f.Previous {
		since = justBefore(f.moment())
	}
	sw.moveMark(instance, f.Name, row, gap{since, f.moment()})
	return since.SortKey()
}

// moveMark replaces the row of a mark, which may be nil. The instance has had the signals of a span, and none between the mark and that.
func (sw *Waits) moveMark(instance uint64, name string, row []byte, had gap) {
	mark := state.MomentAt(row)
	if row != nil && len(row) == len(mark.SortKey()) {
		sw.putGap(instance, name, gap{through: justBefore(mark)})
	}
	sw.putGap(instance, name, gap{mark, had.after})
	sw.Rows.Put(signalMarkKey(instance, name), append(had.through.SortKey(), hasGapRows))
}

// openGapThrough moves an instance's mark to a moment, if it is earlier, so that all that it has not had by then is in rows of gaps.
func (sw *Waits) openGapThrough(instance uint64, name string, through state.Moment) {
	row := sw.Rows.Get(signalMarkKey(instance, name))
	through = state.Later(through, state.MomentAt(row))
	sw.moveMark(instance, name, row, gap{through, through})
}

func (sw *Waits) putGap(instance uint64, name string, g gap) {
	if g.after.Before(g.through) {
		sw.Rows.Put(gapKey(instance, name, g.through), g.after.SortKey())
	}
}

// claimGap takes the first part of a gap that lies within a span out of an instance's gaps. It reports false if there is none.
// No gap may lie across the span's end.
func (sw *Waits) claimGap(instance uint64, name string, within gap) (claimed gap, found bool) {
	prefix := len(gapsOf(instance, name))
	var row rows.Key
	sw.Rows.Scan(rows.After(gapKey(instance, name, within.after)), rows.After(gapKey(instance, name, within.through)), func(key, value []byte) bool {
		row = bytes.Clone(key)
		claimed = gap{state.MomentAt(value), state.MomentAt(key[prefix:])}
		return false
	})
	if row == nil {
		return gap{}, false
	}
	sw.Rows.Delete(row)
	sw.putGap(instance, name, gap{claimed.after, within.after})
	claimed.after = state.Later(claimed.after, within.after)
	return claimed, true
}

// giveBack undoes the giving of a signal that has found no wait in its turn. A wait that counts from before it may yet open.
func (sw *Waits) giveBack(instance uint64, in *record.SignalInput, at state.Moment) {
	name := in.Signal.Name
	g := gap{justBefore(at), at}
	if in.After != nil {
		g.after = state.MomentAt(in.After)
	}
	sw.openGapThrough(instance, name, at)
	if before := sw.Rows.Get(gapKey(instance, name, g.after)); before != nil {
		joined := state.MomentAt(before)
		sw.Rows.Delete(gapKey(instance, name, g.after))
		g.after = joined
	}
	sw.putGap(instance, name, g)
}
