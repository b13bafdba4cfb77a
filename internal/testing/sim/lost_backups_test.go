package sim

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/verify/record"
)

// backUpAroundASetback takes a backup, sets all disks back together, which no node can tell, and takes another.
// It returns the files of the first as they were and as they are, and those of the second.
func backUpAroundASetback(t *testing.T, p plan) (first, firstNow, second map[string]string) {
	mustRecover(t, p, func(w *world) {
		w.deploy(sketched("order", "start -> end"))
		w.sleep(5 * time.Second)
		var older []*inode
		for _, n := range w.nodes {
			older = append(older, n.backUp())
		}
		folder := backupDir + "/" + w.awaitBackup(w.beginBackup()).Name
		first = w.filesOfBackup(folder)
		w.exchangeDisks(record.Reboot, w.nodes, older)
		w.awaitReady()
		for range 60 {
			w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "order"}}})
		}
		later := w.awaitBackup(w.beginBackup())
		w.must(later.Failure == "", "the second backup fails: %s", later.Failure)
		firstNow = w.filesOfBackup(folder)
		second = w.filesOfBackup(backupDir + "/" + later.Name)
	})
	return first, firstNow, second
}

func TestABackupIsWrittenAlthoughAllDisksWereSetBack(t *testing.T) {
	t.Parallel()
	first, _, second := backUpAroundASetback(t, reliablePlan(1, 3))
	require.Len(t, second, len(first))
	for name, content := range second {
		require.False(t, content == first[name], "the backup reads as whole, but its file %s is that of the earlier one", name)
	}
}

func TestABackupIsKeptAlthoughAllDisksWereSetBack(t *testing.T) {
	t.Parallel()
	first, firstNow, _ := backUpAroundASetback(t, reliablePlan(1, 3))
	require.True(t, maps.Equal(first, firstNow))
}

// withStrayFolder is storage that lists, beside each backup, a folder of the same cluster with some other number.
type withStrayFolder struct {
	vfs.FS
	number string
}

func (s withStrayFolder) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	for _, name := range names {
		if cluster, _, found := strings.Cut(name, "-"); found && dir == backupDir {
			names = append(names, cluster+"-"+s.number)
		}
	}
	return names, err
}

func TestAStrayFolderDoesNotHideTheBackupFromBeforeASetback(t *testing.T) {
	t.Parallel()
	for _, number := range []string{"20270102", "10000000000000000000", "18446744073709551615", "99999999999999999999", "copy"} {
		p := reliablePlan(1, 3)
		p.archive = withStrayFolder{p.archive, number}
		first, firstNow, _ := backUpAroundASetback(t, p)
		require.True(t, maps.Equal(first, firstNow), number)
	}
}

func TestAnEraThatAStrayFolderBeginsChangesNothingElse(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	p.archive = withStrayFolder{p.archive, "20270102"}
	mustRecover(t, p, func(w *world) {
		w.deploy(sketched("paused", "start -> end"), sketched("listening", "start: startEvent; message order\nstart -> end"),
			sketched("once", "start: startEvent; cycle R1/PT1S\nstart -> end"))
		once := w.catalog().Process("once", 0).Definition.Key
		ticker := w.deployTicker("ticker")
		w.command(suspending("paused"))
		first := w.awaitBackup(w.beginBackup())
		w.sleep(5 * time.Second)

		req := &api.Request{RequestId: "second", Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}}
		second := w.sendUntilAnswered(req, w.nodes[0]).GetBackup()
		w.must(len(second.Name) > len(first.Name), "no era has begun before %v", second)
		w.must(w.awaitBackup(second.Id).Failure == "", "the second backup fails")
		repeated := w.sendUntilAnswered(req, w.nodes[1]).GetBackup()
		w.must(repeated.Name == second.Name, "the repeat of %v is %v", second, repeated)
		third := w.awaitBackup(w.beginBackup())
		w.must(w.catalog().StampOf(third.Id)>>32 == w.catalog().StampOf(second.Id)>>32, "the folder has begun another era")

		before := w.completedInstances()
		w.sleep(5 * time.Second)
		after := w.completedInstances()
		w.must(after[once] == 1 && after[ticker] > before[ticker], "the completed instances were %v and are %v", before, after)
		code := w.codeOf(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "paused"}}})
		w.must(code == api.Code_INVALID_STATE, "a start of the suspended process gets %v", code)
		takers := w.takersOf(w.command(publication("order", "key", 0)).Key)
		w.must(slices.Equal(takers, []string{"listening"}), "the message has started %v", takers)
		w.must(w.catalog().EraRollout() == nil, "deployments still need every shard")
	})
}

// unlistable is storage that does not tell which backups it has.
type unlistable struct{ vfs.FS }

func (u unlistable) List(dir string) ([]string, error) {
	if dir == backupDir {
		return nil, fs.ErrPermission
	}
	return u.FS.List(dir)
}

func TestABackupThatCannotBeListedIsKeptAlthoughAllDisksWereSetBack(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	p.archive = unlistable{p.archive}
	first, firstNow, _ := backUpAroundASetback(t, p)
	knownissue.Expect(t, "setback-overwrites-backup", func(t testing.TB) { require.True(t, maps.Equal(first, firstNow)) })
}

// The orders wait for the only replica with a log, whose node never saves the news of the loss.
func TestAnOrderDoesNotWaitForGoodForAPeerThatCannotHearOfTheLoss(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			w.loseWrites(w.nodes, func() {})
			w.recoverGroups(firstCatalog)
			w.sleep(3 * time.Second)
			w.nodes[2].process.loopsOf(loop.Sync)[0].stall(time.Hour)
			w.orderRecovery(anyGroup)
			w.sleep(10 * time.Second)
			w.must(!w.nodes[0].ready(), "the shards have gone on")
			w.stop(record.Kill, w.nodes[2])
			w.sleep(5 * time.Second)
			outcomes := w.orderRecovery(anyGroup)
			w.must(len(outcomes) > 0 && !slices.Contains(outcomes, nil), "the outcomes of the orders that name nobody are %v", outcomes)
			for range 5 {
				w.orderRecovery(anyGroup, w.nodes[2])
				w.sleep(5 * time.Second)
			}
			w.must(w.nodes[0].ready() && w.nodes[1].ready(), "the orders leave a shard waiting")
		})
	})
}

func TestAnOrderIsObeyedOnceAPeersFullDiskHasRoomForTheLoss(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			w.loseWrites(w.nodes, func() {})
			w.recoverGroups(firstCatalog)
			w.sleep(3 * time.Second)
			w.nodes[2].space = space{filling: true}
			w.orderRecovery(anyGroup)
			w.sleep(20 * time.Second)
			w.nodes[2].space = space{}
			w.recoverGroups(anyGroup)
			w.awaitReady()
		})
	})
}

// A restored cluster inherits the losses and the era of its origin, and those go into its own backups.
func TestARecoveredClusterCanBeRestoredAndBackedUpAgain(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	var folder string
	backUpTwice := func(w *world) {
		for range 2 {
			w.deploy(sketched(w.fresh("order"), "start -> end"))
			taken := w.awaitBackup(w.beginBackup())
			w.must(taken.Failure == "", "a backup fails: %s", taken.Failure)
			folder = backupDir + "/" + taken.Name
			b, err := backup.Open(backup.OnDisk(w.archive, folder))
			w.must(err == nil && b.Verify() == nil, "the backup %v is not whole: %v", taken, err)
		}
	}
	mustRecover(t, p, func(w *world) {
		w.loseWrites(w.nodes, func() {})
		w.recoverGroups(anyGroup)
		w.awaitReady()
		backUpTwice(w)
	})
	for range 2 {
		p.seed++
		p.restore = folder
		mustRecover(t, p, backUpTwice)
	}
}
