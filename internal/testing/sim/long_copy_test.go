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
	p.sizes.KeepLogFor = 15 * time.Minute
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

func TestACopyResumesAfterItsReceiverRestarts(t *testing.T) {
	t.Parallel()
	for _, kind := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, string(kind), func(t *testing.T, seed uint64) {
			copies := copiesIn(t, copyingPlan(seed), func(w *world) {
				starts := w.startWaiters()
				w.startLarge(120, 100, 0)
				w.sleep(10 * time.Second)
				n := w.nodes[2]
				restart := w.stop(record.Wipe, n)
				n.disk.replace(dataDir, nil)
				restart()
				n.narrow.bytesPerSecond = 300 << 10
				for _, away := range []time.Duration{time.Second, time.Minute} {
					w.startLarge(20, 1, 500*time.Millisecond)
					restart = w.stop(kind, n)
					w.startLarge(20, 1, away/20)
					restart()
				}
				n.narrow.bytesPerSecond = 0
				w.awaitReady()
				w.mustKeep(starts)
				w.mustBeIdentical()
			})
			require.Equal(t, map[string]int{"1": 1, "2": 1, "3": 1}, copies)
		})
	}
}

// The write sets that gather are several times what is kept in memory.
func TestANodeThatWasAwayTakesWriteSets(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"all":                  func(*world) {},
		"after a longer pause": func(w *world) { w.sleep(10 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := slowPlan()
			p.sizes.KeepLogFor = 15 * time.Minute
			p.sizes.LogSpare = 1 << 20
			copies := copiesIn(t, p, func(w *world) {
				w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
				n := w.nodes[2]
				restart := w.stop(record.Reboot, n)
				all(w, make([]int, 3000), func(int) {
					w.sleep(w.between(0, time.Minute))
					w.exchange(w.nodes[0], w.withNoise(startOf("heavy"), 15<<10))
				})
				meanwhile(w)
				restart()
				// Running the entries would take 30 s.
				w.must(w.eventually(10*time.Second, n.ready), "%s is not ready 10 s after its restart", n)
				w.mustBeIdentical()
			})
			require.Empty(t, copies)
		})
	}
}

func TestTheLogIsKeptForANodeThatIsAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		away           time.Duration
		scarce, copies bool
	}{
		"for ten minutes":         {away: 10 * time.Minute},
		"not for twenty":          {away: 20 * time.Minute, copies: true},
		"not without room for it": {away: time.Minute, scarce: true, copies: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := copyingPlan(*firstSeed)
			copies := copiesIn(t, p, func(w *world) {
				w.startLarge(60, 100, 0)
				w.sleep(15 * time.Second)
				restart := w.stop(record.Kill, w.nodes[2])
				// Such a disk has 76 MiB of room.
				w.nodes[0].space.low = c.scarce
				w.nodes[1].space.low = c.scarce
				if c.scarce {
					w.startLarge(800, 100, 0)
				}
				w.startLarge(200, 10, c.away/200)
				restart()
				w.awaitReady()
			})
			require.Equal(t, c.copies, len(copies) > 0, "the copies are %v", copies)
		})
	}
}

func TestAQuorumDoesNotWaitForALongLog(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		copiesIn(t, copyingPlan(seed), func(w *world) {
			b := w.nodes[1]
			c := w.nodes[2]
			restartC := w.stop(record.Kill, c)
			w.startLarge(600, 100, 20*time.Millisecond)
			w.sleep(10 * time.Second)
			restartB := w.stop(record.Kill, b)
			restartC()
			c.narrow.bytesPerSecond = 2 << 20
			began := w.now
			starts := w.startWaitersVia(w.nodes[0], c)
			t.Logf("the starts took %s", w.now-began)
			// Fetching the log would take 45 s.
			w.must(w.now-began < 15*time.Second, "the starts took %s", w.now-began)
			restartB()
			c.narrow.bytesPerSecond = 0
			w.awaitReady()
			w.mustKeep(starts)
		})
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
		repeated := func() bool { return w.snapshotRepeats(n) > 0 }
		w.must(!w.eventually(19*time.Second, repeated), "a copy that has not fitted is repeated at once")
		w.must(w.eventually(6*time.Second, repeated), "no repeat is counted")
		n.space.cramped = false
		w.awaitReady()
	})
}

func (w *world) mustBeIdentical() {
	for _, g := range w.groups() {
		w.compareReplicas(g)
	}
}
