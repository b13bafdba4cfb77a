package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The catalog acknowledges the deployment while the shard that is to fire its timers has no quorum.
func TestTurnsThatPassBeforeTheShardHearsOfADeploymentFireLate(t *testing.T) {
	t.Parallel()
	eachSeed(t, "7-nodes", func(t *testing.T, seed uint64) {
		var processID string
		var first record.Time
		w := simulate(t, reliablePlan(seed, 7), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			m := w.catalog()
			var away []uint64
			for n := 0; len(away) < 2; n++ {
				processID = fmt.Sprint("report", n)
				replicas := slices.Clone(m.Owner(keys.SlotOf(m.Salt, processID)).Replicas)
				away = slices.DeleteFunc(replicas, func(id uint64) bool { return slices.Contains(m.Catalog.Replicas, id) })
			}
			var restarts []func()
			for _, id := range away[:2] {
				restarts = append(restarts, w.stop(record.Kill, w.byAddress[m.Member(id).PeerAddress]))
			}

			first = record.At(w.moment().Add(10 * time.Second).UTC().Truncate(time.Second))
			sketch := fmt.Sprintf("start: startEvent; cycle R3/%s/PT2S\nstart -> end", first.UTC().Format(time.RFC3339))
			w.deploy(sketched(processID, sketch))
			w.must(w.moment() < first, "the deployment took too long")
			w.sleep(20 * time.Second)
			for _, restart := range restarts {
				restart()
			}
			w.awaitReady()
			w.sleep(10 * time.Second)
			w.close()
		})
		require.Empty(t, w.failures)
		var dueTimes []record.Time
		for _, tick := range ticksOf(w.history.Instances, processID) {
			dueTimes = append(dueTimes, tick.DueAt)
		}
		require.Equal(t, []record.Time{first, first.Add(2 * time.Second), first.Add(4 * time.Second)}, dueTimes)
	})
}

// Three more versions are deployed while some shards are down, and the last has no timer. Only a deletion cancels what is due.
func TestEachVersionFiresTheOccurrencesOfItsTimeAfterAnOutage(t *testing.T) {
	t.Parallel()
	const processes = 12
	for seed := range uint64(6) {
		deletesThird := seed%2 == 0
		var lastSent, lastAcknowledged record.Time
		w := simulate(t, reliablePlan(1+seed/2, 9), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			keepers := w.groups()[0].nodes
			deploy := func(sketch string) []*api.Definition {
				files := new(api.Deploy)
				for n := range processes {
					files.Resources = append(files.Resources, sketched(fmt.Sprint("cron", n), sketch))
				}
				return w.commandVia(keepers[0], &api.Request{Op: &api.Request_Deploy{Deploy: files}}).GetDeployment().GetDefinitions()
			}
			tickFor := func(version int) []*api.Definition {
				defer w.sleep(4 * time.Second)
				return deploy(fmt.Sprintf("v%d: startEvent; cycle * * * * * *\nv%[1]d -> end", version))
			}
			tickFor(1)
			restart := w.stopAll(record.Kill, w.others(keepers...)...)
			w.sleep(4 * time.Second)
			tickFor(2)
			third := tickFor(3)
			lastSent = w.moment()
			deploy("start -> end")
			lastAcknowledged = w.moment()
			if !deletesThird {
				third = nil
			}
			deletion := func(d *api.Definition) *api.Request {
				return &api.Request{RequestId: fmt.Sprint("delete", d.Key), Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: d.Key}}}
			}
			for _, d := range third {
				// A deletion takes effect at once, but is acknowledged only if the shard of its timer has a majority.
				down := slices.DeleteFunc(slices.Clone(w.shardOfBox(d.ProcessId).nodes), func(n *node) bool { return slices.Contains(keepers, n) })
				_, reply := w.exchange(keepers[0], deletion(d))
				w.must(len(down) < 2 && reply.GetCode() == api.Code_OK || len(down) >= 2 && reply.GetCode() == api.Code_UNKNOWN, "with %v down, a deletion got %v", down, reply)
			}
			w.sleep(4 * time.Second)
			restart()
			w.awaitReady()
			for _, d := range third {
				w.sendUntilAnswered(deletion(d), keepers[0])
			}
			w.sleep(5 * time.Second)
			w.close()
		})
		require.Empty(t, w.failures)
		var lastVersions []string
		for n := range processes {
			ticks := ticksOf(w.history.Instances, fmt.Sprint("cron", n))
			require.Empty(t, judgeTicks(ticks, time.Second))
			last := ticks[len(ticks)-1]
			require.Equal(t, time.Duration(len(ticks)-1)*time.Second, last.DueAt.Sub(ticks[0].DueAt), "a gap")
			require.True(t, slices.ContainsFunc(ticks, func(e record.Event) bool { return e.Element == "v2" }))
			require.Less(t, last.DueAt, lastAcknowledged.Add(time.Second))
			require.True(t, deletesThird || last.DueAt >= lastSent.Add(-time.Second))
			lastVersions = append(lastVersions, last.Element)
		}
		require.Equal(t, deletesThird, slices.Contains(lastVersions, "v2"))
	}
}
