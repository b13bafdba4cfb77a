package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func attestationPlan(seed uint64) plan {
	p := reliablePlan(seed, 3)
	p.keepsNotes = true
	p.trustsNotes = true
	return p
}

func TestATrustedStateDirLetsTwoSoundReplicasGoOn(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *world, a, b, c *node) (mend func()){
		"reboot-beside-dead": func(w *world, _, b, c *node) func() {
			restart := w.stop(record.Kill, c)
			w.sleep(3 * time.Second)
			w.stop(record.Reboot, b)()
			return restart
		},
		"two-return-from-a-blackout": func(w *world, a, b, c *node) func() {
			restart := w.stop(record.Reboot, c)
			w.stopAll(record.Reboot, a, b)()
			return restart
		},
		"lost-disk-beside-reboot": func(w *world, _, b, c *node) func() {
			restartB := w.stop(record.Reboot, b)
			restartC := w.stop(record.Wipe, c)
			c.disk.replace(dataDir, nil)
			restartB()
			restartC()
			w.must(w.eventually(time.Minute, c.ready), "%s is not rebuilt", c)
			return func() {}
		},
		"planned-stop-beside-dead": func(w *world, a, b, c *node) func() {
			restartC := w.stop(record.Kill, c)
			restartB := w.stopAsPlanned(record.Reboot, b)
			restartA := w.stop(record.Kill, a)
			restartB()
			restartC()
			return restartA
		},
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			runScript(t, attestationPlan(seed), func(w *world) {
				starts := w.startWaiters()
				b := w.nodes[1]
				mend := fault(w, w.nodes[0], b, w.nodes[2])
				w.must(w.eventually(10*time.Second, b.ready), "%s waits", b)
				w.must(w.call(b, w.waiter()).OK(), "a start fails")
				w.mustKeep(starts)
				mend()
				w.awaitReady()
			})
		})
	}
}

func TestATrustedStateDirAttestsNoOlderOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for _, s := range []lostWrites{{stop: record.Reboot, disk: record.Rollback}, {stop: record.Reboot, disk: record.Wipe}} {
		eachSeed(t, s.String(), func(t *testing.T, seed uint64) {
			mustHold(t, attestationPlan(seed), func(w *world) {
				starts, restartA := s.inject(w)
				all(w, w.nodes[1:], func(via *node) { w.mustNotAnswer(via, starts) })
				restartA()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}
