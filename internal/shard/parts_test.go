package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// newState returns what a part needs to run without a Shard.
func newState(t *testing.T) *state {
	stored, err := store.Open("shard", store.Options{FS: vfs.NewMem(), Strict: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	meter := rows.NewMeter(process.NewRunner(nil), Budget)
	return &state{
		rows:  &rows.Store{Unmetered: stored, Meter: meter},
		meter: meter,
		meta:  &record.Meta{Settings: &record.Settings{}, SweepFloor: Never},
	}
}

func countRows(s *state, table byte) int {
	return len(s.rows.FirstKeys(rows.In(table), rows.In(table).End(), 1<<20))
}

func TestSweepItemsOfOneSecondShareARowAndAreNotDueEarly(t *testing.T) {
	s := newState(t)
	sweeps := sweepQueue{state: s}
	for _, at := range []int64{5000, 1000, 1999} {
		sweeps.at(at, sweepJournal, rows.NumberValue(1))
	}
	sweeps.save()
	require.Equal(t, 2, countRows(s, tableSweep))

	s.meta.Passed = 1999
	require.Empty(t, sweeps.takeDue(10))
	s.meta.Passed = 2000
	require.Len(t, sweeps.takeDue(10), 1)
	require.EqualValues(t, 6000, s.meta.SweepFloor)
}

func TestTheChangeLogIsTrimmedInBatchesAndNeverPastItsEnd(t *testing.T) {
	s := newState(t)
	s.sweeps = sweepQueue{state: s}
	changes := changeLog{state: s}
	for version := range uint64(rowsPerItem + 3) {
		changes.add(Change{Instance: 1, Version: version + 1, Events: 1}, nil)
		changes.save()
		changes.save() // A commit without changes writes no row.
	}

	require.Equal(t, rowsPerItem, changes.trim(rowsPerItem+2))
	require.Equal(t, 2, changes.trim(rowsPerItem+2))
	require.Equal(t, 1, countRows(s, tableChange))
	require.Panics(t, func() { changes.trim(rowsPerItem + 4) })
}

func TestAJobIsQueuedWhileItsWaitIsOpen(t *testing.T) {
	s := newState(t)
	jobs := jobQueues{state: s}
	wait := &process.Wait{Name: "pack", OpenedAt: 5, JobKey: 9}

	jobs.enqueue(new(process.Instance), wait)
	require.Equal(t, 1, countRows(s, tableJob))
	jobs.dequeue(new(process.Instance), wait)
	require.Zero(t, countRows(s, tableJob))

	place := JobPlace{Since: 5, Key: 9}
	require.Equal(t, []JobChange{{Type: "pack", Place: place, Queued: true}, {Type: "pack", Place: place}}, s.effects.Jobs)
}
