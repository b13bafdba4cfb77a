package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/jobs"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// newState returns what a part needs to run without a Shard.
func newState(t *testing.T) *state.State {
	stored, err := store.Open("shard", store.Options{FS: vfs.NewMem(), Strict: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	meter := rows.NewMeter(process.NewRunner(nil), Budget)
	return &state.State{
		Rows:  &rows.Store{Unmetered: stored, Meter: meter},
		Meter: meter,
		Meta:  &record.Meta{Settings: &record.Settings{}, SweepFloor: Never, TaskFloor: Never},
	}
}

func countRows(s *state.State, table byte) int {
	return len(s.Rows.FirstKeys(rows.In(table), rows.In(table).End(), 1<<20))
}

func TestSweepItemsOfOneSecondShareARowAndAreNotDueEarly(t *testing.T) {
	s := newState(t)
	sweeps := state.SweepQueue{State: s}
	for _, at := range []int64{5000, 1000, 1999} {
		sweeps.At(at, state.SweepJournal, rows.NumberValue(1))
	}
	sweeps.Save()
	require.Equal(t, 2, countRows(s, rows.TableSweep))

	s.Meta.Passed = 1999
	require.Empty(t, sweeps.TakeDue(rows.TableSweep, 10))
	s.Meta.Passed = 2000
	require.Len(t, sweeps.TakeDue(rows.TableSweep, 10), 1)
	require.EqualValues(t, 6000, s.Meta.SweepFloor)
}

func TestDeferredStartsDoNotWaitBehindExpiry(t *testing.T) {
	s := newState(t)
	sweeps := state.SweepQueue{State: s}
	sweeps.At(1000, state.SweepJournal, rows.NumberValue(1))
	s.Meta.Passed = 60_000
	deferred := []byte{state.SweepMessageStarts, state.SweepSignalStarts, state.SweepConditionalStarts}
	for _, kind := range deferred {
		sweeps.Soon(kind, rows.NumberValue(1))
	}
	sweeps.Save()

	var swept []byte
	sweeps.RunBatch(&record.Work{Sweeps: 16, TasksOnly: true}, func(kind byte, _ []byte) int {
		swept = append(swept, kind)
		return 0
	})
	require.Equal(t, deferred, swept)
	require.EqualValues(t, Never, s.Meta.TaskFloor)
	require.EqualValues(t, 2000, s.Meta.SweepFloor)
}

func TestTheChangeLogIsTrimmedInBatchesAndNeverPastItsEnd(t *testing.T) {
	s := newState(t)
	s.Sweeps = state.SweepQueue{State: s}
	changes := instances.ChangeLog{State: s}
	table := instances.NewTable(&instances.Models{State: s}, &changes, 0, nil)
	for range state.RowsPerItem + 3 {
		table.Remove(1, nil)
		changes.Save()
		changes.Save() // A commit without changes writes no row.
	}

	require.Equal(t, state.RowsPerItem, changes.Trim(rows.NumberValue(state.RowsPerItem+2)))
	require.Equal(t, 2, changes.Trim(rows.NumberValue(state.RowsPerItem+2)))
	require.Equal(t, 1, countRows(s, rows.TableChange))
	require.Panics(t, func() { changes.Trim(rows.NumberValue(state.RowsPerItem + 4)) })
}

func TestOneSweepTrimsFewChangesHoweverBusyTheShardWas(t *testing.T) {
	const commits, changesPerCommit = 200, 100
	s := newState(t)
	s.Sweeps = state.SweepQueue{State: s}
	changes := instances.ChangeLog{State: s}
	table := instances.NewTable(&instances.Models{State: s}, &changes, 0, nil)
	for range commits {
		for n := range uint64(changesPerCommit) {
			table.Remove(n+1, nil)
		}
		changes.Save()
		s.Sweeps.Save()
	}

	s.Sweeps.Visit(nil, state.Never, commits, func(kind byte, argument []byte) {
		require.EqualValues(t, state.SweepChanges, kind)
		require.Less(t, (rows.Number(argument)-changes.TrimmedChange())*changesPerCommit, uint64(1000))
		s.Meta.TrimmedChange = rows.Number(argument)
	})
	require.Greater(t, changes.TrimmedChange(), uint64(commits-10))
}

func TestAJobIsQueuedWhileItsWaitIsOpen(t *testing.T) {
	s := newState(t)
	jobs := jobs.Queues{State: s}
	wait := &process.Wait{Name: "pack", OpenedAt: 5, Key: 9}

	jobs.Enqueue(new(process.Instance), wait)
	require.Equal(t, 1, countRows(s, rows.TableJob))
	jobs.Dequeue(new(process.Instance), wait)
	require.Zero(t, countRows(s, rows.TableJob))

	place := JobPosition{Since: 5, Key: 9}
	require.Equal(t, []JobChange{{Type: "pack", Position: place, Queued: true}, {Type: "pack", Position: place}}, s.Effects.Jobs)
}

func TestASettledRowIsReadAnewAfterAnyWrite(t *testing.T) {
	r := newReplica(t, slotsOf(0), 0)
	key := rows.In(rows.TableBinding).Text("a")
	require.Nil(t, r.Rows.Get(key))
	r.Rows.Insert(key, []byte("own"))
	require.Equal(t, "own", string(r.Rows.Get(key)))

	r.store.Put(key, []byte("from a write set"))
	r.Reload()
	require.Equal(t, "from a write set", string(r.Rows.Get(key)))
	r.Rows.Delete(key)
	require.Nil(t, r.Rows.Get(key))
}
