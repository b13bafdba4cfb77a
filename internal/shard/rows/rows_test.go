package rows

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/storage/store"
)

func newStore(t *testing.T, budget Cost) *Store {
	stored, err := store.Open("shard", store.Options{FS: vfs.NewMem(), Strict: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	s := &Store{Unmetered: stored, Meter: NewMeter(process.NewRunner(nil), budget)}
	s.Meter.BeginEntry()
	return s
}

func TestKeysSortAsTheirFields(t *testing.T) {
	ordered := []Key{
		In(1).Slot(255).Number(1 << 63),
		In(1).Slot(256),
		In(1).Slot(256).Number(255),
		After(In(1).Slot(256).Number(255)),
		In(1).Slot(256).Number(256),
		In(1).Slot(256).Number(1<<64 - 1),
		In(1).Slot(256).End(),
		In(1).Slot(257),
		In(2),
	}
	require.True(t, slices.IsSortedFunc(ordered, func(a, b Key) int { return bytes.Compare(a, b) }))
}

func TestATextIsNoPrefixOfALongerOne(t *testing.T) {
	s := newStore(t, Cost{})
	key := In(store.Ordered | 1).Text("order-12").Number(7)
	s.Insert(key, []byte{})

	require.True(t, s.Any(In(store.Ordered|1).Text("order-12")))
	require.False(t, s.Any(In(store.Ordered|1).Text("order-1")))
	require.Equal(t, "order-12", TextAt(key, 1))
	require.EqualValues(t, 7, Number(key[SkipText(key, 1):]))
}

func TestEachClassHasItsOwnBudgetInEachEntry(t *testing.T) {
	s := newStore(t, Cost{Work: 1 << 20, Written: 1000, Loaded: 1 << 20})
	s.Meter.Bill(ClientRequests)
	s.Put(In(1), make([]byte, 998))
	require.False(t, s.Meter.Exhausted())
	s.Delete(In(1))
	require.True(t, s.Meter.Exhausted())

	s.Meter.Bill(OwnWork)
	require.False(t, s.Meter.Exhausted())
	s.Meter.Bill(ClientRequests)
	require.True(t, s.Meter.Exhausted())

	s.Meter.BeginEntry()
	s.Meter.Bill(ClientRequests)
	require.False(t, s.Meter.Exhausted())
}

func TestOnlyMeteredReadsAreCharged(t *testing.T) {
	s := newStore(t, Cost{})
	s.Put(In(1), make([]byte, 100))
	s.Meter.BeginEntry()

	s.Unmetered.Get(In(1))
	require.Zero(t, s.Meter.EntryCost())
	s.Get(In(1))
	require.Equal(t, 100, s.Meter.EntryCost().Loaded)
}

func TestFirstUseIsOnceInEachEntry(t *testing.T) {
	meter := newStore(t, Cost{}).Meter
	require.True(t, meter.FirstUse(1))
	require.False(t, meter.FirstUse(1))
	meter.BeginEntry()
	require.True(t, meter.FirstUse(1))
}
