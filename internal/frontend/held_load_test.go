package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

func TestHeldWritesAreBoundedByRefusingNewOnes(t *testing.T) {
	// The loop never runs, so every call that is not refused stays under way.
	clock := new(looptest.Manual)
	calls := newCaller(&core{Config: Config{Runtime: clock}}, new(bounds), Lane{Loop: new(looptest.Manual)})
	body := make([]byte, 1<<20)
	var held []*call
	holdUntilRefused := func(kind wire.Call_Kind) {
		for range 1000 {
			var refusal *api.Response
			c := newCall(func(response *api.Response) { refusal = response })
			calls.begin(c, router.Slot(0), kind, body, clock.Now()+router.Timeout)
			if refusal != nil {
				require.Equal(t, api.Code_RESOURCE_EXHAUSTED, refusal.Code)
				return
			}
			for range 2 {
				clock.Advance(2 * heldAfter)
				c.stepAside()
			}
			held = append(held, c)
		}
	}
	weight := int(weigh(len(body)))
	holdUntilRefused(wire.Call_START)
	require.Equal(t, maxHeldLoad/weight+maxLoadForStarts/weight, len(held))
	holdUntilRefused(wire.Call_WRITE)
	require.Equal(t, maxHeldLoad/weight+maxLoad/weight, len(held))

	for _, c := range held {
		c.finish(new(api.Response))
	}
	require.Zero(t, calls.load.Load())
	require.Zero(t, calls.heldLoad.Load())
}

func TestOnlyASmallEnvelopeWaitsForAShardThatIsDown(t *testing.T) {
	calls := newCaller(&core{Config: Config{Runtime: new(looptest.Manual)}}, new(bounds), Lane{Loop: new(looptest.Manual)})
	for size, waits := range map[int]bool{1 << 10: true, 60 << 10: false} {
		c := newCall(nil)
		c.isEnvelope = true
		calls.begin(c, router.Slot(0), wire.Call_START, make([]byte, size), router.Timeout)
		require.Equal(t, waits, !c.FailFast)
		require.False(t, c.HearsNotYet || c.TakesDirectReply)
	}
}
