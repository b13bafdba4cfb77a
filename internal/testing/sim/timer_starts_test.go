package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
