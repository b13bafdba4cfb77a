package instances

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Trimming the change log.
//
// The problem: the feed must give the events of every journal that is kept, and an instance can outlive the retention by years.
// But the log must not grow with the instances that are gone.
//
// The invariant: a change is dropped only after its lifetime, and only once its instance is gone. An erased one counts as kept
// for the lifetime of its tombstone, which still gives its first and last event. A gap takes its place, so the
// other changes of its row keep their places, which cursors name. A row that has only gaps is deleted.
//
// So a first sweep goes through the rows in order. Where it leaves any, it schedules another for those rows, and so on.
// A sweep passes over the rows of which a sample shows that most must stay, since it would rewrite them for little.

const (
	// minChangeLife is the least time that a change is kept, however short the retention.
	minChangeLife = int64(time.Minute / time.Millisecond)
	// A range ends after trimEvery, or with changesPerTrim. Its look-ups then hold up an entry for a few milliseconds.
	trimEvery, changesPerTrim = 10 * state.Second, 512
	// So many changes take about as long as the expiry of one instance.
	changesPerSweep = 4
	// A sample has sampledChanges, and is taken from a range that has at least as many.
	sampledChanges = 16
)

func (cl *ChangeLog) lifetime() int64 { return max(cl.Meta.Settings.Retention, minChangeLife) }

func (cl *ChangeLog) scheduleTrim() {
	cl.Meta.TrimScheduledAt = cl.Meta.Now
	cl.Meta.ChangesSinceTrim = 0
	cl.Sweeps.At(cl.Meta.Now+cl.lifetime(), state.SweepChanges, rows.NumberValue(cl.Meta.LastChange))
}

// Trim is the first sweep of the rows up to a number. It schedules itself again for those that it has no time for.
func (cl *ChangeLog) Trim(argument []byte) (visited int) {
	through := rows.Number(argument)
	if through > cl.Meta.LastChange {
		panic(fmt.Sprintf("shard: the change log is to be trimmed through row %d, but ends at %d", through, cl.Meta.LastChange))
	}
	if cl.Meta.TrimmedChange < through {
		cl.Meta.TrimmedChange, visited = cl.trimSome(cl.Meta.TrimmedChange, through, cl.lifetime())
	}
	if cl.Meta.TrimmedChange < through {
		cl.Sweeps.Soon(state.SweepChanges, argument)
	}
	// A shard that has fallen idle saves no more changes, so nothing else would schedule the trimming of
	// its last rows.
	if through < cl.Meta.LastChange && cl.Meta.TrimScheduledAt+cl.lifetime() < cl.Meta.Passed {
		cl.scheduleTrim()
	}
	return visited
}

// TrimAgain is a later sweep of some rows. The pauses double, so a long-lived instance costs few of them.
func (cl *ChangeLog) TrimAgain(argument []byte) (visited int) {
	through := rows.Number(argument[8:])
	pause := int64(rows.Number(argument[16:]))
	reached, visited := cl.trimSome(rows.Number(argument), through, 2*pause)
	if reached < through {
		cl.Sweeps.Soon(state.SweepOldChanges, oldRows(reached, through, pause))
	}
	return visited
}

func oldRows(after, through uint64, pause int64) []byte {
	return rows.Key(nil).Number(after).Number(through).Number(uint64(pause))
}

// trimSome trims the first rows of a range, and returns the last of them. What is left of them is swept again after a pause.
func (cl *ChangeLog) trimSome(after, through uint64, pause int64) (reached uint64, visited int) {
	var firstLeft, lastLeft uint64
	cl.Meta.LastLostChange = new(cl.LastLostChange())
	isKept := cl.lookUpOnce()
	end := min(through, after+state.RowsPerItem)
	if cl.isMostlyKept(after, end, isKept) {
		if after < cl.Meta.TrimmedChange {
			cl.Sweeps.At(cl.Meta.Now+pause, state.SweepOldChanges, oldRows(after, end, pause))
			return end, sampledChanges
		}
		isKept = nil // The first sweep has tombstones to delete.
	} else {
		cl.expectInstances(after, end)
	}
	changes := 0
	for reached = after; reached < end && (reached == after || !cl.Meter.Exhausted()); {
		reached++
		hasAny, count := cl.trimRow(reached, isKept)
		if hasAny {
			lastLeft = reached
		}
		changes += count
		if firstLeft == 0 {
			firstLeft = lastLeft
		}
	}
	if lastLeft != 0 {
		cl.Sweeps.At(cl.Meta.Now+pause, state.SweepOldChanges, oldRows(firstLeft-1, lastLeft, pause))
	}
	return reached, max(int(reached-after), changes/changesPerSweep)
}

// expectInstances has the disk begin to fetch what the look-ups for the first changes of a range will need. It charges nothing.
func (cl *ChangeLog) expectInstances(after, through uint64) {
	disk := cl.Rows.Unmetered
	var changes []Change
	for row := after + 1; row <= through && len(changes) < 2*changesPerTrim && disk.WaitsForDisk(); row++ {
		changes = appendDecoded(changes, disk.Get(changeKey(row)))
	}
	for _, c := range changes {
		if c.Version > 0 {
			keptBitmap{cl.State}.expect(c.Instance)
		}
	}
}

// lookUpOnce returns a function that reports whether an instance is kept, and remembers its answers.
func (cl *ChangeLog) lookUpOnce() func(instance uint64) bool {
	known := map[uint64]bool{}
	return func(instance uint64) bool {
		isKept, found := known[instance]
		if !found {
			isKept = keptBitmap{cl.State}.has(instance) || cl.owesErasure(instance)
			known[instance] = isKept
		}
		return isKept
	}
}

// owesErasure reports whether an instance has a tombstone whose lifetime is not over.
func (cl *ChangeLog) owesErasure(instance uint64) bool {
	tombstone := cl.Tombstone(instance)
	return tombstone != nil && max(cl.RetentionEnd(tombstone.ErasedAt), tombstone.ErasedAt+minChangeLife) > cl.Meta.Passed
}

// isMostlyKept goes by a sample of the changes in a range of rows, which differs from one sweep to the next.
func (cl *ChangeLog) isMostlyKept(after, through uint64, isKept func(uint64) bool) bool {
	if !cl.hasChanges(after, through, sampledChanges) {
		return false
	}
	lead := 0
	for n := 0; n < sampledChanges && !cl.Meter.Exhausted(); n++ {
		draw := xxhash.Sum64(rows.Key(nil).Number(after).Time(cl.Meta.Now).Number(uint64(n)))
		changes := cl.AppendChanges(nil, after+1+draw%(through-after))
		changes = slices.DeleteFunc(changes, func(c Change) bool { return c.Instance == 0 })
		if len(changes) == 0 {
			continue
		}
		if c := changes[draw>>32%uint64(len(changes))]; c.Version > 0 && isKept(c.Instance) {
			lead++
		} else {
			lead--
		}
	}
	return lead > 0
}

// hasChanges reports whether a range of rows has at least so many rows or changes.
func (cl *ChangeLog) hasChanges(after, through uint64, count int) bool {
	if through-after >= uint64(count) {
		return true
	}
	var changes []Change
	for row := after + 1; row <= through && len(changes) < count; row++ {
		changes = cl.AppendChanges(changes, row)
	}
	return len(changes) >= count
}

// trimRow drops the changes of the instances that are gone. It reports whether any are left, and how many the row had.
// Without isKept, it changes only a row that has an erasure, and drops only deletions.
func (cl *ChangeLog) trimRow(number uint64, isKept func(uint64) bool) (hasAny bool, count int) {
	row := cl.Rows.Get(changeKey(number))
	if row == nil {
		return false, 0
	}
	row = bytes.Clone(row)
	var left []byte
	gap := uint64(0)
	changes := appendDecoded(nil, row)
	if isKept == nil && !slices.ContainsFunc(changes, func(c Change) bool { return c.Erased }) {
		return true, len(changes)
	}
	for _, c := range changes {
		isOwed := c.Erased && cl.owesErasure(c.Instance)
		if c.Erased && !isOwed {
			cl.Rows.Delete(tombstoneKey(c.Instance))
		}
		if c.Version == 0 && !isOwed || isKept != nil && !isKept(c.Instance) {
			switch {
			case c.Instance == 0:
			case !cl.Slots.Contains(keys.Slot(c.Instance)):
				keptBitmap{cl.State}.remove(c.Instance)
			case c.Events > 0 || c.Erased:
				*cl.Meta.LastLostChange = max(*cl.Meta.LastLostChange, number)
			}
			gap++
			continue
		}
		left = appendEncoded(appendGap(left, gap), c)
		gap = 0
	}
	if left == nil {
		cl.Rows.Delete(changeKey(number))
		return false, len(changes)
	}
	left = appendGap(left, gap)
	if !bytes.Equal(left, row) {
		cl.Rows.Put(changeKey(number), left)
	}
	return true, len(changes)
}
