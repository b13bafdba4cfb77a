package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
