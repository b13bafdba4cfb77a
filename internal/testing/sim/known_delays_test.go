package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestAKilledLeaderStallsItsShardOnlyBriefly(t *testing.T) {
	t.Parallel()
	var stall time.Duration
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.sleep(10 * time.Second)
		shard := w.groups()[1]
		w.must(shard.nodes[0].leads(shard.id), "%s does not lead its shard", shard.nodes[0])
		w.stop(record.Kill, shard.nodes[0])
		began := w.now
		w.readShard(shard.nodes[1], w.catalog().Placement(shard.id).FirstSlot)
		stall = w.now - began
	})
	// The simulated network has no connections to reset, so this is the limit for a leader that only falls silent.
	knownissue.Expect(t, "slow-failover", func(t testing.TB) { require.LessOrEqual(t, stall, 700*time.Millisecond) })
}

// timeToPay starts an instance for each box, and returns how long it takes to publish a message to each at once.
func (w *world) timeToPay(boxes []string) time.Duration {
	all(w, boxes, func(box string) {
		w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "payee", Variables: fmt.Appendf(nil, `{"box":%q}`, box)}}})
	})
	began := w.now
	all(w, boxes, func(box string) {
		key := w.command(publication("paid", box, time.Hour)).Key
		for w.messageState(key) != api.MessageStatus_DELIVERED {
			w.sleep(50 * time.Millisecond)
		}
	})
	return w.now - began
}

func TestInstancesThatShareAKeyAreServedInParallel(t *testing.T) {
	t.Parallel()
	var apart, together time.Duration
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("payee", "wait: receiveTask; message paid =box\nstart -> wait"))
		var own, shared []string
		for range 200 {
			own = append(own, w.fresh("box"))
			shared = append(shared, "vessel")
		}
		apart = w.timeToPay(own)
		together = w.timeToPay(shared)
	})
	knownissue.Expect(t, "shared-key-serial", func(t testing.TB) { require.LessOrEqual(t, together, 3*apart) })
}
