package leasing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

func (r *rig) askPermit(id uint64) uint32 {
	return r.leaser.permit(&wire.Permit{Type: "call", Id: id, Wanted: 100}).Granted
}

func (r *rig) settlePermit(id uint64, jobs int) {
	r.leaser.permit(&wire.Permit{Type: "call", Id: id, Slots: make([]uint32, jobs)})
}

func (r *rig) answerCount(leases int, counted bool) {
	require.Len(r.t, r.counts, 1)
	r.counts[0](leases, counted)
	r.counts = nil
	r.clock.Advance(leastCountPause)
}

func TestAPermitCountsUntilASecondAfterItsLatestPossibleUse(t *testing.T) {
	r := newRig(t)
	r.limit = &api.JobLimit{PerSecond: 1}
	r.clock.Advance(PermitLife + time.Second)
	require.Zero(t, r.askPermit(1), "an earlier leader's permit may have been used less than a second ago")
	r.clock.Advance(time.Second)
	require.EqualValues(t, 1, r.askPermit(2))

	r.clock.Advance(1500 * time.Millisecond)
	require.Zero(t, r.askPermit(3))
	r.settlePermit(2, 1)
	r.clock.Advance(time.Second)
	require.Zero(t, r.askPermit(4))
	r.clock.Advance(10 * time.Millisecond)
	require.EqualValues(t, 1, r.askPermit(5))

	r.settlePermit(5, 0)
	require.EqualValues(t, 1, r.askPermit(6), "one that was not used is given back")
	for range 30 { // Its node has died.
		r.clock.Advance(100 * time.Millisecond)
		require.Zero(t, r.askPermit(7))
	}
	r.clock.Advance(200 * time.Millisecond)
	require.EqualValues(t, 1, r.askPermit(8))
}

func TestOnlyAShardsCountMakesRoomUnderMaxActive(t *testing.T) {
	r := newRig(t)
	r.limit = &api.JobLimit{MaxActive: 5}
	r.clock.Advance(4 * time.Second)
	require.Zero(t, r.askPermit(1))
	r.answerCount(0, false)
	require.Zero(t, r.askPermit(2), "the shard that is silent may have leases")
	r.answerCount(2, true)
	require.EqualValues(t, 3, r.askPermit(3))

	r.settlePermit(3, 3)
	r.answerCount(1, true) // This was counted before the three were leased.
	require.EqualValues(t, 1, r.askPermit(4))
}

func TestARenewedPermitCountsForAsLongAsItIsRenewed(t *testing.T) {
	r := newRig(t)
	r.limit = &api.JobLimit{PerSecond: 1}
	r.clock.Advance(4 * time.Second)
	require.EqualValues(t, 1, r.askPermit(1))
	renew := func() uint32 { return r.leaser.permit(&wire.Permit{Type: "call", Id: 1, Renew: true}).Granted }
	for range 10 {
		r.clock.Advance(PermitLife)
		require.EqualValues(t, 1, renew())
		require.Zero(t, r.askPermit(2))
	}
	r.clock.Advance(permitCounts)
	require.Zero(t, renew())
}

func TestCountsLastForAsLongAsTheTypeHasMaxActive(t *testing.T) {
	r := newRig(t)
	r.limit = &api.JobLimit{MaxActive: 5}
	r.clock.Advance(4 * time.Second)
	r.askPermit(1)
	r.answerCount(2, true)
	mustGrant := func(limit *api.JobLimit, jobs uint32) {
		r.limit = limit
		r.clock.Advance(time.Hour)
		r.leaser.Tick(r.clock.Now())
		require.Equal(t, jobs, r.askPermit(2))
		r.settlePermit(2, 0)
		r.answerCount(0, false) // The shard is down.
	}
	mustGrant(r.limit, 3)
	mustGrant(&api.JobLimit{MaxActive: 5}, 3)
	mustGrant(&api.JobLimit{MaxActive: 9}, 7)
	r.limit = nil
	r.leaser.Tick(r.clock.Now())
	mustGrant(&api.JobLimit{MaxActive: 9}, 0)
}
