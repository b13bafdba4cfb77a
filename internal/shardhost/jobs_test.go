package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/shard"
)

// A replica whose store is rebuilt keeps its leases, and replays the entries from before it granted them.
func TestReplayingAJobsEarlierFailureDoesNotEndItsLease(t *testing.T) {
	r := newRig(t)
	r.store(1)
	r.clock.Advance(midnight + time.Second)
	require.Equal(t, 1, r.work(time.Millisecond))

	for _, l := range r.host.leases {
		earlier := shard.JobPlace{Since: l.place.Since - 1, Key: l.place.Key}
		r.host.jobsChanged([]shard.JobChange{{Type: l.jobType, Place: earlier}, {Type: l.jobType, Place: l.place, Queued: true}})
	}
	require.Zero(t, r.work(time.Millisecond))
}
