package sim

import (
	"fmt"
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
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// backUpAroundARollback takes a backup, sets all disks back together, which no node can tell, and takes another.
// It returns the files of the first as they were and as they are, and those of the second.
func backUpAroundARollback(t *testing.T, p plan) (first, firstNow, second map[string]string) {
	mustRecover(t, p, func(w *world) {
		w.deploy(sketched("order", "start -> end"))
		w.sleep(5 * time.Second)
		older := copiesOf(w.nodes)
		folder := backupDir + "/" + w.awaitBackup(w.beginBackup()).Name
		first = w.filesOfBackup(folder)
		w.exchangeDisks(record.Reboot, w.nodes, older)
		w.awaitReady()
		for range 60 {
			w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "order"}}})
		}
		later := w.awaitBackup(w.beginBackup())
		w.mustBeWhole(later)
		firstNow = w.filesOfBackup(folder)
		second = w.filesOfBackup(backupDir + "/" + later.Name)
	})
	return first, firstNow, second
}

func TestABackupIsWrittenAlthoughAllDisksWereSetBack(t *testing.T) {
	t.Parallel()
	first, _, second := backUpAroundARollback(t, reliablePlan(1, 3))
	require.Len(t, second, len(first))
	for name, content := range second {
		require.False(t, content == first[name], "the backup reads as whole, but its file %s is that of the earlier one", name)
	}
}

func TestABackupIsKeptAlthoughAllDisksWereSetBack(t *testing.T) {
	t.Parallel()
	first, firstNow, _ := backUpAroundARollback(t, blindPlan(1, 3))
	require.True(t, maps.Equal(first, firstNow))
}

// loseABackupUnawares sets the catalog's disks back to before a backup whose barrier the other nodes' shards keep.
// Those nodes lose power before they have saved the catalog's change, so that nobody can log it again.
// It loses so many backups, returns the id of the last, and calls meanwhile before those nodes are back.
func (w *world) loseABackupUnawares(backups int, meanwhile func(keeper *node)) (lost uint64) {
	keepers := w.groups()[0].nodes
	outsiders := w.others(keepers...)
	older := copiesOf(keepers)
	for _, n := range outsiders {
		n.process.loopsOf(loop.Sync)[0].stall(time.Hour)
	}
	for range backups {
		lost = w.commandVia(keepers[0], beginningBackup("")).Key
	}
	w.sleep(5 * time.Second)
	restart := w.stopAll(record.Reboot, outsiders...)
	w.exchangeDisks(record.Reboot, keepers, older)
	meanwhile(keepers[0])
	restart()
	w.sleep(5 * time.Second)
	w.recoverGroups(func(group uint64) bool { return !firstCatalog(group) })
	w.awaitReady()
	return lost
}

// The catalog cannot go beyond a barrier that only absent nodes know of. The schedule begins no backup until this one has ended.
func TestABackupEndsIfAbsentShardsHaveALaterBarrierThatTheCatalogLostUnawares(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 6), func(w *world) {
			w.sleep(5 * time.Second)
			var id uint64
			lost := w.loseABackupUnawares(20, func(keeper *node) { id = w.sendUntilAnswered(beginningBackup(""), keeper).Key })
			w.must(0 < id && w.catalog().StampOf(id) < lost, "backup %d is not below the lost %d", id, lost)
			w.must(w.awaitBackup(id).Failure != "", "the backup reads as whole")
			w.mustBeWhole(w.awaitBackup(w.beginBackup()))
		})
	})
}

// A shard that has ended a lost backup with the same stamp has its part in that backup's folder.
func TestABackupDoesNotCountThePartsOfALostOneWithTheSameStamp(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 5), func(w *world) {
			w.sleep(5 * time.Second)
			var id uint64
			lost := w.loseABackupUnawares(1, func(keeper *node) { id = w.sendUntilAnswered(beginningBackup(""), keeper).Key })
			w.must(w.catalog().StampOf(id) == lost, "backup %d has not the stamp of the lost %d", id, lost)
			w.sleep(10 * time.Second)
			taken := w.awaitBackup(id)
			names, _ := w.archive.List(backupDir + "/" + taken.Name)
			w.must(int(taken.ShardsDone) < len(names), "%v has only the files %v", taken, names)
			w.mustBeWhole(w.awaitBackup(w.beginBackup()))
		})
	})
}

// The shards would ignore a barrier whose stamp is no higher than their last, so the next backup begins an era.
func TestABackupAfterOneThatTheCatalogLostUnawaresIsWholeAndChangesNothingElse(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 6), func(w *world) {
		w.deploy(sketched("paused", "start -> end"), sketched("listening", "start: startEvent; message order\nstart -> end"),
			sketched("once", "start: startEvent; cycle R1/PT1S\nstart -> end"))
		once := w.catalog().Process("once", 0).Definition.Key
		ticker := w.deployTicker("ticker")
		w.command(suspending("paused"))
		w.sleep(5 * time.Second)
		lost := w.loseABackupUnawares(20, func(*node) {})
		w.must(w.catalog().Stamp() < lost, "the catalog has lost nothing, or knows that it has")

		req := &api.Request{RequestId: "second", Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}}
		second := w.sendUntilAnswered(req, w.nodes[0]).GetBackup()
		w.mustBeWhole(w.awaitBackup(second.Id))
		w.must(second.Id <= lost && w.catalog().StampOf(second.Id) > lost, "no era has begun before %v", second)
		repeated := w.sendUntilAnswered(req, w.nodes[1]).GetBackup()
		w.must(repeated.Name == second.Name, "the repeat of %v is %v", second, repeated)
		third := w.awaitBackup(w.beginBackup())
		w.must(w.catalog().StampOf(third.Id)>>32 == w.catalog().StampOf(second.Id)>>32, "the third backup has begun another era")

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
	p := blindPlan(1, 3)
	p.archive = unlistable{p.archive}
	first, firstNow, _ := backUpAroundARollback(t, p)
	require.True(t, maps.Equal(first, firstNow))
}

func copiesOf(nodes []*node) (copies []*inode) {
	for _, n := range nodes {
		copies = append(copies, n.backUp())
	}
	return copies
}

// setBackAShardAfterABackup reports whether the backup stays as it was. The shard's replicas cannot tell that they
// have logged the barrier before, and log it again. Only a large cluster has a shard apart from the catalog's nodes.
func setBackAShardAfterABackup(t *testing.T, p plan, confirmed bool) (kept bool) {
	mustRecover(t, p, func(w *world) {
		w.deploy(sketched("order", "start -> end"))
		w.sleep(5 * time.Second)
		keepers := w.groups()[0].nodes
		outsiders := w.others(keepers...)
		older := copiesOf(outsiders)
		for range 60 {
			w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "order"}}})
		}
		taken := w.awaitBackup(w.beginBackup())
		if confirmed {
			keepers[0].process.engine.ConfirmBackup(taken.Id, func(*api.Response) {})
			w.must(w.eventually(10*time.Second, func() bool { return w.catalog().LastWholeBackup == taken.Id }), "the backup is not confirmed")
		}
		before := w.filesOfBackup(backupDir + "/" + taken.Name)
		w.exchangeDisks(record.Reboot, outsiders, older)
		w.sleep(5 * time.Second)
		w.recoverGroups(anyGroup) // Those that have replicas elsewhere too can tell.
		w.awaitReady()
		w.sleep(10 * time.Second)
		kept = maps.Equal(before, w.filesOfBackup(backupDir+"/"+taken.Name))
		w.mustBeWhole(w.awaitBackup(w.beginBackup()))
	})
	return kept
}

// blind is storage that does not tell whether it has a part, like a bucket that a node may only write to.
type blind struct{ vfs.FS }

func (b blind) Stat(name string) (vfs.FileInfo, error) {
	if strings.Contains(name, "/slots-") {
		return nil, fs.ErrPermission
	}
	return b.FS.Stat(name)
}

// overwriting is storage that cannot refuse a name that is taken. If it is blind too, it shows whether a part would be written again.
type overwriting struct{ vfs.FS }

func (overwriting) Link(_, _ string) error { return fs.ErrPermission }

func blindPlan(seed uint64, nodes int) plan {
	p := reliablePlan(seed, nodes)
	p.archive = blind{p.archive}
	return p
}

func TestAWholeBackupIsKeptAlthoughAllDisksOfAShardWereSetBack(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		p := blindPlan(seed, 12)
		p.archive = overwriting{p.archive}
		require.True(t, setBackAShardAfterABackup(t, p, true))
	})
}

func TestAnUnconfirmedBackupIsKeptAlthoughAllDisksOfAShardWereSetBack(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		require.True(t, setBackAShardAfterABackup(t, reliablePlan(seed, 12), false))
	})
}

func TestAnUnconfirmedBackupThatCannotBeReadIsKeptAlthoughAllDisksOfAShardWereSetBack(t *testing.T) {
	t.Parallel()
	require.True(t, setBackAShardAfterABackup(t, blindPlan(1, 12), false))
}

// setBackToTheBeginningOfABackup copies all disks when the catalog has begun a backup and no shard has heard of it.
// Messages are then delivered, the shards write their parts, and all disks are set back. If partial is set, one part is
// removed first, as if it had not been written yet. It returns how many of those deliveries a restored cluster has,
// and how many of them lack their message.
func setBackToTheBeginningOfABackup(t *testing.T, p plan, partial bool) (delivered, causeless int) {
	var taken *api.Backup
	messages := map[uint64]uint64{}
	mustRecover(t, p, func(w *world) {
		w.deploy(sketched("payment", "paid: receiveTask; message paid =box\nstart -> paid -> end"))
		var instances []uint64
		for box := range 30 {
			instances = append(instances, w.startWith("payment", fmt.Sprintf(`{"box":"%d"}`, box)))
		}
		w.sleep(5 * time.Second)
		id := w.catalog().Version() + 1
		for _, n := range w.nodes {
			n.process.loopsOf(loop.Sync)[0].stall(10 * time.Second)
		}
		operator := taskGroup{scheduler: &w.scheduler}
		operator.spawn(func() { w.commandVia(w.nodes[1], beginningBackup("")) })
		w.sleep(time.Second)
		older := copiesOf(w.nodes)
		for box, instance := range instances {
			messages[instance] = w.command(publication("paid", fmt.Sprint(box), day)).Key
		}
		w.must(w.eventually(time.Minute, operator.idle), "the backup does not begin")
		folder := backupDir + "/" + w.awaitBackup(id).Name
		if partial {
			last := slices.Max(slices.Collect(maps.Keys(w.filesOfBackup(folder))))
			w.must(w.archive.Remove(folder+"/"+last) == nil, "%s cannot be removed", last)
		}
		w.exchangeDisks(record.Reboot, w.nodes, older)
		w.awaitReady()
		taken = w.awaitBackup(id)
		w.mustBeWhole(taken)
	})
	inLife(t, p, 1, taken.Name, func(w *world) {
		w.sleep(5 * time.Second)
		for _, instance := range slices.Sorted(maps.Keys(messages)) {
			if len(w.eventsOf(instance, "MESSAGE_RECEIVED")) > 0 {
				delivered++
				if !slices.Equal(w.takersOf(messages[instance]), []string{"payment"}) {
					causeless++
				}
			}
		}
	})
	return delivered, causeless
}

// The catalog has forgotten that the backup ended, and the backup has the only copy of the lost writes.
func TestAWholeBackupIsKeptAlthoughAllDisksWereSetBackToItsBeginning(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		delivered, causeless := setBackToTheBeginningOfABackup(t, reliablePlan(seed, 3), false)
		require.Equal(t, 30, delivered)
		require.Zero(t, causeless)
	})
}

// The parts from before the rollback are kept, and the missing one is added from the older rows.
func TestAPartialBackupHasNoEffectWithoutItsCauseAfterAllDisksWereSetBackToItsBeginning(t *testing.T) {
	t.Parallel()
	delivered, causeless := setBackToTheBeginningOfABackup(t, reliablePlan(1, 3), true)
	require.Less(t, causeless, delivered, "the parts that were kept have lost their messages too")
	knownissue.Expect(t, "two-older-copies", "Should be zero", func(t testing.TB) { require.Zero(t, causeless) })
}

func TestALeaderThatSavesTheCatalogLateWritesItsPartThen(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			w.sleep(5 * time.Second)
			w.nodes[0].process.loopsOf(loop.Sync)[0].stall(20 * time.Second)
			id := w.commandVia(w.nodes[1], beginningBackup("")).Key
			w.sleep(2 * time.Second)
			_, response := w.exchange(w.nodes[1], &api.Request{Op: &api.Request_GetBackup{GetBackup: &api.GetBackup{Id: id}}})
			early := response.GetBackup()
			w.must(early.ShardsDone < early.Shards, "the late node leads no shard: %v", early)
			w.sleep(20 * time.Second)
			w.mustBeWhole(w.awaitBackup(id))
		})
	})
}

func (w *world) mustBeWhole(taken *api.Backup) {
	w.must(taken.Failure == "", "a backup fails: %s", taken.Failure)
	b, err := backup.Open(backup.OnDisk(w.archive, backupDir+"/"+taken.Name))
	w.must(err == nil && b.Verify() == nil, "the backup %v is not whole: %v", taken, err)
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
			w.mustBeWhole(taken)
			folder = backupDir + "/" + taken.Name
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
