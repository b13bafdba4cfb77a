package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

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
	require.LessOrEqual(t, together, 3*apart)
}

func TestInstancesThatShareAKeyTakeItsBufferedMessagesInParallel(t *testing.T) {
	t.Parallel()
	var apart, together time.Duration
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("payee", "wait: receiveTask; message paid =box\nstart -> wait"))
		timeToCollect := func(box func() string) time.Duration {
			boxes := make([]string, 200)
			for n := range boxes {
				boxes[n] = box()
			}
			all(w, boxes, func(box string) { w.command(publication("paid", box, time.Hour)) })
			began := w.now
			var payees []uint64
			all(w, boxes, func(box string) {
				key := w.startWith("payee", fmt.Sprintf(`{"box":%q}`, box))
				payees = append(payees, key)
			})
			took := w.now - began
			for _, key := range payees {
				w.must(len(w.eventsOf(key, "MESSAGE_RECEIVED")) == 1, "instance %d has not taken one message", key)
			}
			return took
		}
		apart = timeToCollect(func() string { return w.fresh("box") })
		together = timeToCollect(func() string { return "vessel" })
	})
	require.LessOrEqual(t, together, promisedDelay, knownissue.Worse)
	knownissue.Expect(t, "shared-key-serial", "is not less than or equal to", func(t testing.TB) { require.LessOrEqual(t, together, 3*apart) })
}
