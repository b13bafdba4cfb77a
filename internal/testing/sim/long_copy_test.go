package sim

import (
	"bytes"
	"cmp"
	"io"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// copyingPlan keeps a log that is tiny beside the stores.
func copyingPlan(seed uint64) plan {
	p := reliablePlan(seed, 3)
	p.sizes.CheckpointBytes = 1 << 20
	p.sizes.WriteSetEvery = 0
	return p
}

// copiesIn runs a script, and returns how many snapshots of each shard were fetched.
func copiesIn(t *testing.T, p plan, script func(*world)) map[string]int {
	var log bytes.Buffer
	w := simulate(t, p, io.MultiWriter(&log, cmp.Or(logs(), io.Discard)), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		script(w)
	})
	require.Empty(t, w.failures)
	copies := map[string]int{}
	for _, match := range regexp.MustCompile(`fetching a snapshot.* group=([1-9]\d*)`).FindAllStringSubmatch(log.String(), -1) {
		copies[match[1]]++
	}
	return copies
}

// startLarge starts instances with some KiB of variables, and waits after each.
func (w *world) startLarge(count, kib int, gap time.Duration) {
	for range count {
		w.exchange(w.nodes[0], &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long", Variables: w.noise(kib << 10)}}})
		w.sleep(gap)
	}
}

func (w *world) snapshotRepeats(n *node) uint64 {
	health, _ := n.health()
	return health.SnapshotRepeats
}

// The log that gathers during the copy is a hundred times the spare log, and takes long to fetch too.
func TestALongCopyUnderLoadIsMadeOnce(t *testing.T) {
	t.Parallel()
	eachSeed(t, "wiped", func(t *testing.T, seed uint64) {
		copies := copiesIn(t, copyingPlan(seed), func(w *world) {
			w.startLarge(600, 10, 0)
			n := w.nodes[2]
			restart := w.stop(record.Wipe, n)
			n.disk.replace(dataDir, nil)
			restart()
			n.narrow.bytesPerSecond = 300 << 10
			for began := w.now; !n.ready(); w.startLarge(15, 10, 60*time.Millisecond) {
				if w.now-began > 3*time.Minute {
					w.must(false, "%s does not catch up", n)
					return
				}
			}
			w.must(w.snapshotRepeats(n) == 0, "a copy is reported to have repeated")
		})
		require.Equal(t, map[string]int{"1": 1, "2": 1, "3": 1}, copies)
	})
}

func TestACopyThatRepeatsIsCounted(t *testing.T) {
	t.Parallel()
	copiesIn(t, copyingPlan(*firstSeed), func(w *world) {
		w.startLarge(30, 10, 0)
		w.sleep(10 * time.Second)
		n := w.nodes[2]
		restart := w.stop(record.Wipe, n)
		n.disk.replace(dataDir, nil)
		n.space.cramped = true
		restart()
		w.must(w.eventually(20*time.Second, func() bool { return w.snapshotRepeats(n) > 0 }), "no repeat is counted")
		n.space.cramped = false
		w.awaitReady()
	})
}
