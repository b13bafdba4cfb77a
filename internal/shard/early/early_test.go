package early

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// The backups in e2e/testdata/stored cover the usual rows. These are the ones that a backup has only by chance.

func newStore(t *testing.T) *store.Store {
	stored, err := store.Open("rows", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	return stored
}

func TestADeliveryAttemptOfTheOldestBuildGetsItsPosition(t *testing.T) {
	stored := newStore(t)
	offer := rows.In(tableOutbox).Slot(1).Kind('o')
	stored.Put(rows.In(tableMeta), message(nil).withNumber(10, 1))
	stored.Put(rows.In(tableMessage).Key(77), encode(&record.Message{Position: 3}))
	stored.Put(offer, encode(&record.Envelope{DeliveryAttempt: &record.DeliveryAttempt{Name: "paid", Message: 77}}))
	Rewrite(stored)
	rewritten := rows.Parse[record.Envelope](stored.Get(offer)).DeliveryAttempt
	require.EqualValues(t, 3, rewritten.Position)
	require.Equal(t, "paid", rewritten.Name)
}

func TestAnEarlierStartThatHasOutlivedTheLatestTakesItsPlace(t *testing.T) {
	stored := newStore(t)
	start := func(kind byte) rows.Key { return rows.In(tableStart).Slot(1).Kind(kind).Text("order").Text("42") }
	for _, id := range []string{"first", "second"} {
		stored.Put(start('e').Text(id), encode(&record.Answer{RequestId: id}))
	}
	Rewrite(stored)
	latest := rows.Parse[record.Answer](stored.Get(start('b')))
	require.Equal(t, "first", latest.RequestId)
	require.EqualValues(t, 1, latest.Earlier)
	require.Nil(t, stored.Get(start('e').Text("first")))
}

// A shard without models may be from the first release, so rewriting its rows a second time must change nothing.
func TestBuffersAreRewrittenOnlyIfTheyNeedIt(t *testing.T) {
	stored := newStore(t)
	box := rows.In(tableBuffer).Slot(1).Text("paid").Text("42")
	old := message(encode(&record.CorrelationBuffer{Last: 2, LongestLife: 9, Newest: &record.BufferedMessage{Position: 2}}))
	stored.Put(box, old.withNumber(bufferHasBarrier, 1))
	stored.Put(box.Under(tableBuffered).Number(1), encode(&record.BufferedMessage{Position: 1}))
	stored.Put(box.Under(tableLastTaken).Text("order").Key(5), rows.NumberValue(1))
	var digests []uint64
	for range 2 {
		Rewrite(stored)
		digest, err := stored.Digest()()
		require.NoError(t, err)
		digests = append(digests, digest)
	}
	require.Equal(t, digests[0], digests[1])
	require.Zero(t, message(stored.Get(box)).number(bufferHasBarrier))
	newest := rows.Parse[record.CorrelationBuffer](stored.Get(box)).Newest
	require.EqualValues(t, 2, newest.Position)
	require.EqualValues(t, 9, newest.SegmentLife)
	require.EqualValues(t, 9, rows.Parse[record.BufferedMessage](stored.Get(box.Under(tableBuffered).Number(1))).SegmentLife)
	require.NotNil(t, stored.Get(box.Under(tableLastTaken).Text("order").Key(5).Key(0)))
}
