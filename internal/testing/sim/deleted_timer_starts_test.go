package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A slow leader briefly hears nothing from its followers, and a flood of starts fills its window, so the timer start
// stays in the queue. All nodes hear of the deletion meanwhile.
func TestATimerStartThatIsQueuedDoesNotOutlastItsDeletion(t *testing.T) {
	t.Parallel()
	eachSeed(t, "9-nodes", func(t *testing.T, seed uint64) {
		acknowledged := map[string]record.Time{}
		p := reliablePlan(seed, 9)
		p.timePerWork = 10 * slowTimePerWork
		p.cores = 3
		w := simulate(t, p, logs(), func(w *world) {
			w.open()
			w.awaitReady()
			keepers := w.groups()[0].nodes
			for round := range 4 {
				fillers := make([]*api.Resource, 100)
				for n := range fillers {
					fillers[n] = sketched(fmt.Sprint("filler", round, "-", n), "start -> end")
				}
				definitions := w.deploy(fillers...).Definitions
				id := w.boxWhere(func(g group) bool { return !slices.ContainsFunc(keepers, func(n *node) bool { return n.leads(g.id) }) })
				key := w.deploy(sketched(id, "start: startEvent; cycle * * * * * *\nstart -> end")).Definitions[0].Key
				now := w.trueTime()
				w.sleep(now.Truncate(time.Second).Add(3750 * time.Millisecond).Sub(now))

				shard := w.shardOfBox(id)
				leader := slices.DeleteFunc(slices.Clone(shard.nodes), func(n *node) bool { return !n.leads(shard.id) })
				via := w.others(shard.nodes...)[0]
				w.meanwhile(650*time.Millisecond, w.cut(shard.nodes, leader))
				for n, d := range definitions {
					start := &api.Start{ProcessId: d.ProcessId, BusinessId: w.boxWhere(func(g group) bool { return g.id == shard.id })}
					w.meanwhile(time.Duration(n)*2*time.Millisecond, func() { w.commandVia(via, &api.Request{Op: &api.Request_Start{Start: start}}) })
				}
				w.sleep(350 * time.Millisecond)
				reply := w.commandVia(via, &api.Request{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: key}}})
				acknowledged[id] = w.moment()
				w.must(len(reply.GetDeployment().GetUnreachedNodes()) == 0, "the deletion got %v", reply)
				w.sleep(5 * time.Second)
			}
			w.close()
		})
		require.Empty(t, w.failures)
		for id, at := range acknowledged {
			ticks := ticksOf(w.history.Instances, id)
			require.NotEmpty(t, ticks)
			require.LessOrEqual(t, ticks[len(ticks)-1].Time.Sub(at), time.Duration(0), "an instance started after the deletion")
		}
	})
}
