package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func notingPlan(seed uint64) plan {
	p := reliablePlan(seed, 3)
	p.keepsNotes = true
	return p
}

// backUpStateDir copies a node's external commit records, and returns the function that sets them back.
func (w *world) backUpStateDir(n *node) (restore func()) {
	m := w.catalog()
	disks := identity.Disks{StateFS: w.archive, StateDir: stateDir}
	path := disks.ExternalRecordsPath(identity.FolderName(m, m.MemberAt(n.address).Id))
	w.must(vfs.Copy(w.archive, path, path+".copy") == nil, "cannot copy %s", path)
	return func() { w.must(w.archive.Rename(path+".copy", path) == nil, "cannot restore %s", path) }
}

// A and B acknowledge starts without C, and reboot. A has lost its data folder, and B's whole machine is set back.
func TestALostFolderBesideAnOlderMachineStillWaits(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stop  record.Kind
		stale bool
	}{{record.Reboot, false}, {record.Reboot, true}, {record.Kill, true}} {
		eachSeed(t, fmt.Sprintf("%s-stale-state-dir-%t", c.stop, c.stale), func(t *testing.T, seed uint64) {
			w := simulate(t, notingPlan(seed), logs(), func(w *world) {
				w.open()
				w.awaitReady()
				a := w.nodes[0]
				b := w.nodes[1]
				w.startWaiters()
				restartC := w.stop(record.Kill, w.nodes[2])
				w.sleep(5 * time.Second)
				older := b.backUp()
				restoreStateOfA := w.backUpStateDir(a)
				restoreStateOfB := w.backUpStateDir(b)
				starts := w.startWaiters()
				restartA := w.stop(c.stop, a)
				restartB := w.stop(record.Reboot, b)
				a.disk.replace(dataDir, nil)
				if c.stale {
					restoreStateOfA()
				}
				b.disk.replace(dataDir, older)
				restoreStateOfB()
				restartA()
				restartC()
				restartB()
				w.sleep(20 * time.Second)
				w.mustNotDeny(b, starts)
				w.mustSay(a, "has lost its data")
			})
			require.Empty(t, w.failures)
		})
	}
}

// The damage may hit a batch without a commit record, and the shards then go on.
func TestALostFolderBesideADamagedLastBatchLosesNothing(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			starts, _ := w.loseFolderBesideReboot(func(b *node, _ *inode) { b.damageEndOfLog() })
			w.mustNotDeny(w.nodes[0], starts)
		})
	})
}

// The catalog has lost nothing, but must not go on with the wrong disks while the shards wait.
func TestBothTrueDisksCanBePutBackAtOnce(t *testing.T) {
	t.Parallel()
	var ready bool
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		starts, sound := w.loseFolderBesideReboot(func(b *node, older *inode) { b.disk.replace(dataDir, older) })
		w.exchangeDisks(record.Kill, w.nodes[:2], sound)
		ready = w.eventually(time.Minute, w.nodes[0].ready)
		w.mustKeep(starts)
	})
	require.True(t, ready)
}

// loseFolderBesideReboot has A and B acknowledge starts without C. A then loses its folder, and B reboots with some harm.
func (w *world) loseFolderBesideReboot(harm func(b *node, older *inode)) (starts []*record.Call, sound []*inode) {
	a := w.nodes[0]
	b := w.nodes[1]
	restartC := w.stop(record.Kill, w.nodes[2])
	w.startWaiters()
	w.sleep(3 * time.Second)
	older := b.backUp()
	starts = w.startWaiters()
	restartA := w.stop(record.Kill, a)
	restartB := w.stop(record.Reboot, b)
	sound = copiesOf(w.nodes[:2])
	a.disk.replace(dataDir, nil)
	harm(b, older)
	restartA()
	restartB()
	restartC()
	w.sleep(5 * time.Second)
	return starts, sound
}

// C hears nothing of A's time on a spare machine, and B's older copy knows nothing of it.
func TestALostFolderOnAFormerMachineStillWaits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			a := w.nodes[0]
			b := w.nodes[1]
			w.startWaiters()
			restartC := w.stop(record.Kill, w.nodes[2])
			w.sleep(3 * time.Second)
			restartA := w.stopAsPlanned(record.Kill, a)
			older := b.backUp()
			former := a.disk
			folder := a.backUp()
			a.disk = newDir()
			a.disk.replace(dataDir, folder)
			restartA()
			w.must(w.eventually(time.Minute, a.ready), "A does not serve on the spare machine")
			starts := w.startWaiters()
			restartA = w.stop(record.Kill, a)
			restartB := w.stop(record.Reboot, b)
			a.disk = former
			a.disk.replace(dataDir, nil)
			b.disk.replace(dataDir, older)
			restartA()
			restartB()
			restartC()
			w.sleep(20 * time.Second)
			w.mustNotDeny(b, starts)
			w.mustSay(a, "has lost its data")
		})
		require.Empty(t, w.failures)
	})
}
