package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/store"
)

func storeInFormat(t *testing.T, number uint32) *store.Store {
	cache := store.NewCache(1 << 20)
	t.Cleanup(cache.Close)
	stored, err := store.Open("shard", store.Options{FS: vfs.NewMem(), Cache: cache})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	meta, err := (&record.Meta{Format: number, Now: 7, Passed: 5, Settings: &record.Settings{}, SweepFloor: Never, Width: 1}).MarshalVT()
	require.NoError(t, err)
	stored.Put(rows.In(rows.TableMeta), meta)
	return stored
}

func TestRowsOfAnEarlierFormatAreConvertedOnce(t *testing.T) {
	var ran []string
	defer func(real []conversion) { conversions = real }(conversions)
	conversions = []conversion{
		{before: format, apply: func(s *Shard) {
			require.EqualValues(t, 7, s.Meta.Now)
			ran = append(ran, "apply")
		}},
		{before: format, rewrite: func(*store.Store) { ran = append(ran, "rewrite") }},
		{before: oldestFormat, rewrite: func(*store.Store) { ran = append(ran, "needless") }},
	}
	stored := storeInFormat(t, oldestFormat)
	for range 2 {
		_, err := Open(stored, Config{Slots: keys.Range{}})
		require.NoError(t, err)
		require.Equal(t, []string{"rewrite", "apply"}, ran)
	}
}

func TestAPositionFromBeforeTheUpgradeHasSeenTheRollbacksOfThatTime(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		stored := storeInFormat(t, 3)
		meta := rows.Parse[record.Meta](stored.Get(rows.In(rows.TableMeta)))
		meta.LastChange = 40
		meta.Losses = &record.LossRepair{Rollbacks: []uint64{10}}
		stored.Put(rows.In(rows.TableMeta), marshal(meta))
		config := Config{}
		if isRestored {
			config.Generation = 1
		}
		s, err := Open(stored, config)
		require.NoError(t, err)
		_, tookBack := s.TookBack((&api.Progress{Change: 40}).Cursor())
		require.False(t, tookBack)
		if kept, tookBack := s.TookBack((&api.Progress{Change: 41}).Cursor()); isRestored {
			require.True(t, tookBack)
			require.EqualValues(t, 40, kept)
		}
	}
}

func TestRowsOfAnUnknownFormatAreRefused(t *testing.T) {
	_, err := Open(storeInFormat(t, format+1), Config{})
	require.ErrorContains(t, err, "run a newer build")
	_, err = Open(storeInFormat(t, oldestFormat-1), Config{})
	require.ErrorContains(t, err, "reads none before")
}
