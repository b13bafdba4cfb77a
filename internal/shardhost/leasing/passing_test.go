package leasing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

func TestPassedLeasesGiveWayToWhatTheLogHasSaidSince(t *testing.T) {
	former := newRig(t)
	position := func(job uint64) shard.JobPosition { return shard.JobPosition{Since: 7, Key: job} }
	const kept, ended, given, extended = 1, 2, 3, 4
	for job := range uint64(4) {
		former.leases.put(lease{jobType: "t", position: position(job + 1), until: former.clock.Now() + time.Hour, worker: "w", fetch: 9})
	}
	former.index = 5
	former.follow()
	next := newRig(t)
	next.follow()
	next.leases.Committed(4, []shard.JobChange{{Type: "t", Position: position(kept), Lease: new(int64(0))}}, nil) // The former leader has seen this.
	next.index = 5
	next.lead()
	now := next.clock.Now()
	next.commitChanges([]shard.JobChange{
		{Type: "t", Position: position(ended)},
		{Type: "t", Position: position(given), Lease: new(int64(0))},
		{Type: "t", Position: position(extended), Lease: new(2 * time.Hour.Milliseconds())},
	})
	next.settle(former.left)
	next.leaser.expire(now)
	require.ElementsMatch(t, []lease{
		{jobType: "t", position: position(kept), until: now + time.Hour, worker: "w", fetch: 9},
		{jobType: "t", position: position(extended), until: now + 2*time.Hour, worker: "w"},
	}, slices.Collect(next.leases.all))

	next.leaser.abandon([]uint64{9})
	require.Len(t, next.leases.byJob, 1, "a worker has renewed one, and so has got it")
	next.commitChanges([]shard.JobChange{{Type: "t", Position: position(extended)}})
	require.Empty(t, next.leases.byJob)
	require.Empty(t, next.leases.numbers)
}

func TestALeaderPassesOnAsManyLeasesAsItMayHold(t *testing.T) {
	r := newRig(t)
	for n := range uint64(2 * maxLeases) {
		r.leases.put(lease{jobType: "export", position: shard.JobPosition{Key: n << 12}, until: 1000 * time.Hour})
	}
	r.follow()
	require.Less(t, r.left.Stretch(r.Owner(0), 0).SizeVT(), 2*stretchBytes)
	r.lead()
	r.settle(r.left)
	require.Len(t, r.leases.byJob, 2*maxLeases)
}

func TestANewLeaderOffersNothingUntilItHasTheLeases(t *testing.T) {
	r := newRig(t)
	r.store(3)
	r.fetch(activation("release", 1))
	abandoned := r.fetch(activation("release", 2))
	undelivered := r.fetch(activation("release", 3))
	r.follow()
	r.lead()
	require.False(t, r.supplied["release"])
	require.Empty(t, r.fetch(activation("release", 4)))
	calls := []*wire.Lease{{Abandoned: []uint64{2}}, {Fetch: 3, Undelivered: undelivered}}
	for _, call := range calls {
		require.Nil(t, r.leaser.Lease(call).Response, "this leader may never get the leases, so the call has to be repeated")
	}

	r.settle(r.left)
	for _, call := range calls {
		r.fetch(call)
	}
	require.Equal(t, abandoned, r.fetch(activation("release", 5)))
	r.leaser.expire(r.clock.Now() + time.Second)
	require.Equal(t, undelivered, r.fetch(activation("release", 6)))
	require.Empty(t, r.fetch(activation("release", 7)))
}
