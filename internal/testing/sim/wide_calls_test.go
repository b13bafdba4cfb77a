package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The calls are more than the envelopes that may be under way. Where the children end at once, the
// replies to their updates are held for the calls that still have to get past that.
func TestAStartWaitsForThousandsOfChildren(t *testing.T) {
	t.Parallel()
	const fleet = `
ships: callActivity; call ship propagateAllParentVariables false; each item =for i in 1..7500 return i
home: intermediateCatchEvent; signal sail
start -> ships -> home`
	for name, test := range map[string]struct {
		ship      string
		listeners uint64
	}{
		"that listen": {"news: intermediateCatchEvent; signal sail\nstart -> news -> end", 7500},
		"that end":    {"start -> end", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
				w.open()
				w.awaitReady()
				w.deploy(sketched("fleet", fleet), sketched("ship", test.ship))
				_, started := w.exchange(w.nodes[0], &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "fleet"}}})
				w.must(started.Code == api.Code_OK, "the start got %v", started)
				signal := w.command(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "sail"}}})
				w.sleep(5 * time.Second)
				status := w.command(&api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: signal.Key}}}).GetSignal()
				w.must(status.GetDelivered() == test.listeners, "the signal's status is %v", status)
			})
			require.Empty(t, w.failures)
		})
	}
}
