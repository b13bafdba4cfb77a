package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A sleeper's timer leads to a call that spreads, to one within its call tree, and to a signal that starts an echo and that a
// listener waits for. An alarm is started by a timer of its own.
var postponedModels = map[string]string{
	"sleeper": `
nap: intermediateCatchEvent; duration PT4S
call: callActivity; call child; each item =[1]
step: callActivity; call step
shout: endEvent; signal awake
start -> nap -> call
nap -> step
nap -> shout`,
	"child":    "start -> end",
	"step":     "start -> end",
	"echo":     "start: startEvent; signal awake\nstart -> end",
	"listener": "news: intermediateCatchEvent; signal awake\nstart -> news",
	"alarm":    "start: startEvent; cycle R1/PT4S\nstart -> end",
}

func TestStartsThatNobodyAskedForWaitForRoomOnTheDisk(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		var roomAt record.Time
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			var resources []*api.Resource
			for _, id := range []string{"sleeper", "child", "step", "echo", "listener", "alarm"} {
				resources = append(resources, sketched(id, postponedModels[id]))
			}
			w.deploy(resources...)
			for _, id := range []string{"listener", "sleeper"} {
				w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: id}}})
			}
			for _, scarce := range []bool{true, false} {
				roomAt = w.moment()
				for _, n := range w.nodes {
					n.space.scarce = scarce
				}
				w.sleep(15 * time.Second)
			}
			w.close()
		})
		require.Empty(t, w.failures)
		began := map[string][]record.Time{}
		ended := map[string]record.Time{}
		for _, in := range w.history.Instances {
			require.Len(t, eventsOf(in, record.InstanceCompleted), 1, in.Process)
			began[in.Process] = append(began[in.Process], in.Events[0].Time)
			ended[in.Process] = in.Events[len(in.Events)-1].Time
		}
		require.Less(t, ended["listener"], roomAt, "a live instance has waited for its signal")
		require.Len(t, began["step"], 1)
		require.Less(t, ended["step"], roomAt, "a family's run has waited for room")
		for _, id := range []string{"child", "echo", "alarm"} {
			require.Len(t, began[id], 1, id)
			require.Greater(t, began[id][0], roomAt, id)
		}
	})
}
