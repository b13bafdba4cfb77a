package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// beginWithout begins a backup while one node's disk for backups hangs.
func (w *world) beginWithout(hung *node, d time.Duration) uint64 {
	hung.process.archiveLoop().stall(d)
	_, response := w.exchange(w.others(hung)[0], &api.Request{Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}})
	w.must(response.Code == api.Code_OK, "a backup got %v", response)
	w.sleep(2 * time.Second)
	b := w.readBackup(response.Key).GetBackup()
	w.must(b.ShardsDone < b.Shards && b.Failure == "", "the hung node leads no shard: %v", b)
	return response.Key
}

func TestABackupOutlivesALeader(t *testing.T) {
	t.Parallel()
	eachSeed(t, "killed", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			w.startWaiters()
			id := w.beginWithout(w.nodes[0], time.Hour)
			defer w.stop(record.Kill, w.nodes[0])()
			b := w.awaitBackup(id)
			w.must(b.Failure == "", "the next leader did not write its part: %s", b.Failure)
		})
	})
}

func TestABackupThatCannotEndFailsAndHindersNoOther(t *testing.T) {
	t.Parallel()
	eachSeed(t, "hung", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			b := w.awaitBackup(w.beginWithout(w.nodes[0], 70*time.Second))
			w.must(strings.Contains(b.Failure, "stuck"), "the backup ended as %v", b)
			w.sleep(15 * time.Second)

			overtaken := w.beginWithout(w.nodes[0], 10*time.Second)
			b = w.awaitBackup(w.beginBackup())
			w.must(b.Failure == "" && w.readBackup(overtaken).Code == api.Code_INVALID_STATE, "the later backup ended as %v", b)
			w.must(w.readBackup(b.Id+1).Code == api.Code_NOT_FOUND, "a backup that never began has a state")
		})
	})
}

func TestADamagedPartIsNeverServed(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	name := ""
	mustHold(t, p, func(w *world) {
		w.startWaiters()
		name = w.awaitBackup(w.beginBackup()).Name
	})
	p.restore = backupDir + "/" + name
	_, err := backup.Open(backup.OnDisk(p.archive, p.restore))
	require.NoError(t, err)
	files, err := p.archive.List(p.restore)
	require.NoError(t, err)
	part, err := p.archive.OpenReadWrite(p.restore+"/"+slices.Max(files), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = part.WriteAt([]byte("rot"), 200)
	require.NoError(t, errors.Join(err, part.Close()))

	require.Empty(t, simulate(t, p, logs(), func(w *world) {
		w.sleep(time.Minute)
		for _, n := range w.nodes {
			health, _ := n.health()
			w.must(strings.Contains(health.Trouble, "shard 3: waits for its rows"), "%s says %q", n, health.Trouble)
			w.must(strings.Contains(health.Trouble, slices.Max(files)+" is damaged"), "%s does not name the file: %q", n, health.Trouble)
			for range 10 {
				w.must(!w.call(n, w.waiter()).Conclusive(), "the sound shards serve")
			}
		}
	}).failures)
}

// Nothing confirms this backup, so its state comes from what the successors have inherited.
func TestABackupStillReadsAsWholeAfterSplitsMovesAndReboots(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		w.startWaiters()
		taken := w.awaitBackup(w.beginBackup())
		for range 3 {
			w.addNode(w.nodes[0].join, w.size)
		}
		w.sleep(time.Minute)
		w.stopAll(record.Reboot, w.nodes...)()
		w.awaitReady()
		later := w.awaitBackup(taken.Id)
		w.must(later.Shards > taken.Shards, "no shard has split: %v", later)
		w.mustBeWhole(later)
	})
}

func TestABackupWaitsForShardsWhoseNodesWereDownWhenItBegan(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 6), func(w *world) {
			w.sleep(5 * time.Second)
			keepers := w.groups()[0].nodes
			restart := w.stopAll(record.Kill, w.others(keepers...)...)
			id := w.commandVia(keepers[0], beginningBackup("")).Key
			w.sleep(5 * time.Second)
			restart()
			w.mustBeWhole(w.awaitBackup(id))
		})
	})
}
