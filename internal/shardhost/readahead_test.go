package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// evict leaves the shard's rows on the disk only.
func (r *rig) evict() {
	for index := range uint64(2) {
		c := r.rows.Freeze(store.Position{Index: index + 1, Term: 1})
		require.NoError(r.t, c.Write())
		r.rows.Finish(c)
	}
}

func TestAColdMailboxIsReadWhenItsWaitHasClosedWithoutAMessage(t *testing.T) {
	r := newRig(t)
	update := func(closed bool, took uint64) *record.Command {
		return &record.Command{Envelope: &record.Envelope{Slot: 7, Wait: &record.SubscriptionUpdate{
			Name: "cleared", CorrelationKey: "a", ProcessId: "parcel", Subscription: &record.Subscription{Instance: 1, Wait: 1}, Closed: closed, Took: took,
		}}}
	}
	readsFor := func(cmd *record.Command) int {
		r.reads = 0
		r.host.Classify(encoded(cmd))
		r.clock.Advance(roundTrip)
		return r.reads
	}
	r.log(update(false, 0))
	r.clock.Advance(roundTrip)
	require.Zero(t, readsFor(update(true, 0)), "the row is in memory")

	r.evict()
	require.Equal(t, 1, readsFor(update(true, 0)))
	require.Zero(t, readsFor(update(true, 5)))
	require.Zero(t, readsFor(update(false, 0)))
}

func TestEachColdInstanceIsReadOnceShortlyBeforeItsTimer(t *testing.T) {
	const parcels = 3 * maxPendingReads * rowsPerRead
	r := newRig(t)
	r.store(parcels)
	r.evict()

	r.clock.Advance(midnight - readAheadBy - time.Second)
	require.Zero(t, r.reads)
	r.clock.Advance(2 * time.Second)
	require.Equal(t, parcels/rowsPerRead, r.reads)
	r.clock.Advance(midnight)
	require.Equal(t, parcels/rowsPerRead, r.reads)
	require.False(t, r.timersLeft())
}
