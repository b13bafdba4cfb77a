package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// loseMajority has nodes 2 and 3 long silent.
func (r *rig) loseMajority() {
	r.suspects = map[uint64]bool{2: true, 3: true}
	r.silences = map[uint64]time.Duration{2: time.Minute, 3: time.Minute}
}

func TestInALargeClusterAReplicaThatIsAloneIsPingedOnceARound(t *testing.T) {
	const survivor, rounds = 4, 10
	r := newRig(t)
	r.nodeCount = 2 * pingsPerTick
	r.loseMajority()
	answerAlone := func() (pings int) {
		for range rounds * downPingInterval / tick {
			r.sent = nil
			r.clock.Advance(tick)
			for _, m := range r.sent {
				if m.to == survivor {
					pings++
					r.router.ReceiveReply(survivor, &wire.Reply{Id: r.router.pingID, Group: shard, Status: wire.Reply_NOT_LEADER, Alone: true})
				}
			}
		}
		return pings
	}
	r.router.Send((&Request{To: Slot(0), FailFast: true}).Regardless(func() {}))
	answerAlone()
	require.Equal(t, rounds, answerAlone())
	require.True(t, r.router.Down(Slot(0)))

	r.router.ReceiveReply(survivor, &wire.Reply{Id: r.router.pingID, Group: shard, Status: wire.Reply_NOT_LEADER})
	r.clock.Advance(tick)
	require.False(t, r.router.Down(Slot(0)))
}

func TestAReplicaSaysUnaskedThatItIsNoLongerAlone(t *testing.T) {
	r := newRig(t)
	r.loseMajority()
	r.holdPing()
	r.clock.Advance(downPingInterval)
	require.Empty(t, r.sent)

	delete(r.silences, 2)
	r.clock.Advance(2 * tick)
	require.Len(t, r.sent, 1)
	require.EqualValues(t, neighbour, r.sent[0].to)
	require.EqualValues(t, shard, r.sent[0].reply.Group)
	require.False(t, r.sent[0].reply.Alone)
}

// A runningClock moves on between two readings, as a real one does.
type runningClock struct {
	loop.Runtime
	readings time.Duration
}

func (c *runningClock) Now() time.Duration {
	c.readings++
	return c.Runtime.Now() + c.readings
}

func TestInASmallClusterOnlyOneShardOfADeadCellIsPingedAtEachTick(t *testing.T) {
	const shards, ticks = 48, int(downPingInterval / tick)
	r := newRig(t)
	r.router.Runtime = &runningClock{Runtime: r.clock}
	r.suspects = map[uint64]bool{3: true, 4: true}
	for id := uint64(100); id < 100+shards; id++ {
		r.groups[id] = &record.Placement{Id: id, Replicas: []uint64{2, 3, 4}}
		r.router.Send((&Request{To: Shard(id), FailFast: true}).Regardless(func() {}))
	}
	r.clock.Advance(2 * Timeout)
	r.sent = nil
	r.clock.Advance(downPingInterval)
	require.InDelta(t, 2*shards+ticks, len(r.sent), 2, "each shard's round goes to the survivor and a neighbour")
}
