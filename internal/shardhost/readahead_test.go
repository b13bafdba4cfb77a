package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// evict leaves the shard's rows on the disk only.
func (r *rig) evict() {
	for index := range uint64(2) {
		c := r.rows.Freeze(store.Position{Index: index + 1, Term: 1})
		require.NoError(r.t, c.Write())
		r.rows.Finish(c)
	}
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

func TestReadingAheadLeavesMostOfTheCoreToRequests(t *testing.T) {
	// rowTime is about what a profile of a night showed for one cold row, with its two followers' reads.
	const parcels, rowTime = 3 * maxPendingReads * rowsPerRead, 40 * time.Microsecond
	r := newRig(t)
	r.store(parcels)
	r.evict()

	var busiestTick time.Duration
	for range (midnight - time.Second) / flow.Tick {
		before := r.reads
		r.clock.Advance(flow.Tick)
		busiestTick = max(busiestTick, time.Duration((r.reads-before)*rowsPerRead)*rowTime)
	}
	require.Equal(t, parcels/rowsPerRead, r.reads, "all are read before they are due")
	knownissue.Expect(t, "read-ahead-starves", func(t testing.TB) { require.LessOrEqual(t, busiestTick, flow.Tick/3) })
}
