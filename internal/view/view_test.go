package view

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/store"
)

func (f *fixture) startOrders(count int) (started []uint64) {
	for range count {
		f.now++
		started = append(started, f.start(order, fmt.Sprint("S-", f.requests), ""))
	}
	return started
}

func (f *fixture) active() uint64 { return f.Count(new(api.Count), f.now).Definitions[0].Active }

func (f *fixture) indexRows() (rows [][]byte) {
	f.store.Scan([]byte{store.Local | store.Ordered | 1}, nil, func(key, _ []byte) bool {
		rows = append(rows, append([]byte(nil), key...))
		return true
	})
	return rows
}

func TestViewIsNoPartOfTheShardsState(t *testing.T) {
	f := newFixture(t)
	f.cancel(f.startOrders(3)[0])
	before, err := f.store.Digest()()
	require.NoError(t, err)
	f.Rebuild()
	f.settle()
	after, err := f.store.Digest()()
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestAStalledViewHoldsLittleAndCatchesUp(t *testing.T) {
	f := newFixture(t)
	key := f.startOrders(1)[0]
	for range maxPending {
		f.onStep(key, nil, 0)
	}
	f.startOrders(2 * foldsPerSlice)
	require.Empty(t, f.pending.steps)

	f.Follow()
	require.False(t, f.Reflects(f.shard.LastChange()))
	f.settle()
	require.EqualValues(t, 1+2*foldsPerSlice, f.active())
}

func TestARebuildMendsTheIndexWhileTheOldOneAnswers(t *testing.T) {
	f := newFixture(t)
	started := f.startOrders(4 * foldsPerSlice)
	f.Follow()
	rows := f.indexRows()
	f.store.Delete(rows[len(rows)-1])
	damaged := len(f.find(api.Search_INSTANCES, where(api.FieldStartDate, api.Condition_ABOVE, f.now-100)))
	require.Less(t, damaged, 100)

	cancelled := 0
	for f.Rebuild(); f.Rebuilding(); f.Advance() {
		f.cancel(started[cancelled])
		cancelled++
		if cancelled == 2 {
			f.Follow()
			f.reopen()
		}
		f.Follow()
		require.True(t, f.Reflects(f.shard.LastChange()))
		require.EqualValues(t, len(started)-cancelled, f.active())
	}
	require.Greater(t, cancelled, 3)
	f.settle()
	require.Len(t, f.find(api.Search_INSTANCES, where(api.FieldStartDate, api.Condition_ABOVE, f.now-100)), 100)
	require.EqualValues(t, len(started)-cancelled, f.active())
	require.NotSubset(t, f.indexRows(), rows[:1], "the old generation is still there")
}

func TestAnIndexOfAnotherFormatIsMadeAnew(t *testing.T) {
	f := newFixture(t)
	f.startOrders(5)
	f.state.Format++
	f.Follow()
	f.reopen()
	require.False(t, f.Reflects(0))
	f.settle()
	require.EqualValues(t, 5, f.active())
}

func TestNothingIsLeftOfInstancesThatAreNoLongerKept(t *testing.T) {
	f := newFixture(t)
	for _, key := range f.startOrders(200) {
		f.complete(f.jobs(key)[0])
	}
	for range 3 {
		f.Follow()
		f.pass(retention)
	}
	f.settle()
	require.Empty(t, f.indexRows())
}
