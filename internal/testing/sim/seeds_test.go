package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/testing/spread"
)

var (
	onlySeed  = flag.Uint64("seed", 0, "run only this seed")
	firstSeed = flag.Uint64("first-seed", 1, "the first seed to run")
	seedCount = flag.Uint64("seeds", 500, "how many seeds to run without write sets, and with them")
	showLogs  = flag.Bool("log", false, "print the logs of the nodes and the faults")
)

func logs() io.Writer {
	if *showLogs {
		return os.Stdout
	}
	return nil
}

// seeds returns so many from -first-seed on and as many with write sets, or the one that -seed names.
// In a test that is run in parts, it returns this part's.
func seeds(count uint64) (all []uint64) {
	if *onlySeed != 0 {
		return []uint64{*onlySeed}
	}
	for i := range count {
		all = append(all, *firstSeed+i, writeSetSeeds+*firstSeed+i)
	}
	return spread.Share(all)
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, drawPlan, *seedCount)
}

// A run with moves has more nodes and lasts longer.
func TestSeedsWithMoves(t *testing.T) {
	t.Parallel()
	runSeeds(t, drawMovingPlan, max(1, *seedCount/3))
}

func TestSeedsWithRepairs(t *testing.T) {
	t.Parallel()
	runSeeds(t, drawRepairPlan, max(1, *seedCount/20))
}

func TestSeedsWithRelays(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	runSeeds(t, drawRelayingPlan, max(1, *seedCount/8))
}

func TestSeedsWithArbiters(t *testing.T) {
	t.Parallel()
	runSeeds(t, drawArbitratedPlan, max(1, *seedCount/8))
}

func runSeeds(t *testing.T, draw func(seed uint64) plan, count uint64) {
	name := t.Name()
	var mu sync.Mutex
	cases := map[string]int{}
	struck := map[string]int{}
	var latest, longest int64
	t.Run("all", func(t *testing.T) {
		for _, seed := range seeds(count) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := simulate(t, draw(seed), logs(), (*world).storm)
				v := w.judge()
				if v.details != "" {
					t.Fatalf("%s\n%s\nreplay: go test ./internal/testing/sim -run %s$ -seed %d -log -v", w.plan, v.details, name, seed)
				}
				mu.Lock()
				defer mu.Unlock()
				for name, rule := range v.rules {
					cases[name] += rule.Cases
				}
				for _, f := range v.report.Faults {
					struck[string(f.Kind)] += f.Injected
				}
				latest = max(latest, v.report.TimerLateMaxMs)
				longest = max(longest, v.report.LongestWaitMs)
			})
		}
	})
	t.Logf("faults: %v\ncases: %v\nwith a live majority, the latest timer: %d ms, the longest wait: %d ms", struck, cases, latest, longest)
	if cases, whole := spread.Total(t, cases); whole && *onlySeed == 0 && count >= 100 {
		maps.DeleteFunc(cases, func(_ string, n int) bool { return n > 0 })
		require.Subset(t, slices.Concat(scriptedRules, rulesOutOfReach), slices.Collect(maps.Keys(cases)), "these rules had no case")
	}
}

// These get a handful of cases in 500 seeds, or none, so a script of their own
// makes sure of them: TestLiveShardsDeliverASignalPastADeadOne.
var scriptedRules = []string{"live-shards-deliver", "live-shards-keep-pace", "dead-shard-refuses-nothing", "dead-shard-means-unknown"}

// The simulation's clients record nothing for these. It has rules of its own for most
// of the same promises: judgeCallTrees, and those of the viewChecker.
var rulesOutOfReach = []string{
	"signal-starts-once", "throw-broadcast-once", "rate-kept", "former-token-refused",
	"timer-start-once", "timer-start-never-early", "timer-start-within-5s", "timer-start-replaced",
	"search-finds-all-once", "count-exact", "count-never-falls", "position-never-falls", "position-waited-for",
	"missing-shards-named", "every-shard-answers", "feed-once-in-order", "feed-complete",
	"call-starts-one-child", "child-has-its-call", "result-meets-call", "result-reaches-parent",
	"error-reaches-parent", "no-child-left-behind", "only-call-ends-child",
	// These judge the episodes of verify's aimed schedule. The simulation has scripts and rules of its own for each.
	"busy-key-loses-nothing", "definitions-name-position", "definitions-never-go-back",
	"message-starts-deployed", "signal-starts-deployed", "no-false-alarm", "ready-does-not-blink",
	"disks-back-end-wait", "waiting-says-why", "reboot-beside-dead-goes-on",
	// These judge verify's batch operations. The simulation checks its own in batch_operations_test.go.
	"batch-changes-each-once", "batch-ends-with-true-count",
}

func TestASeedGivesTheSameRunEveryTime(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(max(1, *seedCount/20)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			draw := []func(uint64) plan{drawPlan, drawMovingPlan}[seed%2]
			trace := func() uint64 { return simulate(t, draw(seed), logs(), (*world).storm).trace.Sum64() }
			require.Equal(t, trace(), trace())
		})
	}
}
