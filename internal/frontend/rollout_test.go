package frontend

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A loneLeader is node 1, which leads every group and has no peers.
type loneLeader struct{ answer func() *wire.Reply }

func (l loneLeader) Serve(call *wire.Call, reply func(*wire.Reply)) {
	if call.Kind == wire.Call_PING {
		reply(&wire.Reply{Leader: 1, Term: 1})
	} else {
		reply(l.answer())
	}
}

func (loneLeader) Leader(uint64) uint64                                               { return 1 }
func (loneLeader) LeadsIn(uint64) uint64                                              { return 1 }
func (loneLeader) SendTo(uint64, mesh.Target, mesh.Kind, mesh.Priority, mesh.Message) {}
func (loneLeader) Suspect(uint64) bool                                                { return false }
func (loneLeader) Silence(uint64) time.Duration                                       { return 0 }
func (loneLeader) Unanswered(uint64) time.Duration                                    { return 0 }
func (loneLeader) LostSince(uint64, time.Duration) bool                               { return false }
func (loneLeader) RoundTrip(uint64) (time.Duration, bool)                             { return 0, false }

// The switch to the next cluster version asks for version 0, which a refusal's missing progress must not pass for.
func TestARefusalConfirmsNoRollout(t *testing.T) {
	for _, refuseFor := range []time.Duration{time.Second, time.Hour} {
		f, _ := stalledFrontend(t)
		clock := new(looptest.Manual)
		leader := loneLeader{func() *wire.Reply {
			if clock.Now() < refuseFor {
				return &wire.Reply{Status: wire.Reply_OVERLOADED}
			}
			return &wire.Reply{Ack: &record.Ack{LossRepair: &record.StartEventsProgress{LastSlot: keys.Slots - 1}}}
		}}
		f.Loop = clock
		f.Router = router.New(router.Config{
			Self: 1, Lanes: router.NewLanes(1), Runtime: clock, Loop: clock, Transport: leader, Replicas: leader, Rand: rand.New(rand.NewPCG(1, 2)),
			ShardMap: func() router.ShardMap { return f.Catalog.Map() }, Neighbours: func() []uint64 { return nil },
		})
		var endedAt time.Duration
		var behind []uint64
		f.AwaitLossRepair(0, router.Timeout, func(shards []uint64) {
			endedAt = clock.Now()
			behind = shards
		})
		clock.Advance(2 * router.Timeout)

		require.GreaterOrEqual(t, endedAt, min(refuseFor, router.Timeout))
		require.Equal(t, refuseFor > router.Timeout, len(behind) > 0)
	}
}
