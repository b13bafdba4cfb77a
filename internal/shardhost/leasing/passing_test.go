package leasing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/shard"
)

func TestPassedLeasesGiveWayToWhatTheLogHasSaidSince(t *testing.T) {
	former := newRig(t)
	position := func(job uint64) shard.JobPosition { return shard.JobPosition{Since: 7, Key: job} }
	const kept, ended, given, extended = 1, 2, 3, 4
	for job := range uint64(4) {
		former.leases.put(lease{jobType: "t", position: position(job + 1), until: former.clock.Now() + time.Hour, worker: "w", fetch: 9})
	}
	next := newRig(t)
	now := next.clock.Now()
	next.commitChanges([]shard.JobChange{
		{Type: "t", Position: position(ended)},
		{Type: "t", Position: position(given), Lease: new(int64(0))},
		{Type: "t", Position: position(extended), Lease: new(2 * time.Hour.Milliseconds())},
	})
	next.leaser.Take(former.leases.Pass())
	next.leaser.expire(now)
	require.ElementsMatch(t, []lease{
		{jobType: "t", position: position(kept), until: now + time.Hour, worker: "w", fetch: 9},
		{jobType: "t", position: position(extended), until: now + 2*time.Hour, worker: "w", fetch: 9},
	}, slices.Collect(next.leases.all))

	next.leaser.abandon([]uint64{9})
	require.Empty(t, next.leases.byJob)
	require.Empty(t, next.leases.numbers)
}
