package sim

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// loseChangesThatShardsKeep has the catalog of four nodes lose the change that f returns, and many before it. The node
// outside the catalog logs the shards' entries, but loses power before it has saved those changes in its cache.
//
// f and the caller get a name whose shard keeps those entries.
func (w *world) loseChangesThatShardsKeep(f func(name string) *api.Request) (name string) {
	keepers := w.groups()[0].nodes
	outsider := w.others(keepers...)[0]
	var restart func()
	w.loseWrites(keepers, func() {
		outsider.process.loopsOf(loop.Sync)[0].stall(time.Hour)
		w.sleep(5 * time.Second)
		all(w, make([]int, 40), func(int) { w.commandVia(keepers[0], deploying(w.fresh("filler"), "start -> end")) })
		w.commandVia(keepers[0], deploying("lost", "start -> end"))
		name = w.nameOnShardFollowedBy(outsider)
		w.exchange(keepers[0], f(name))
		w.sleep(time.Second)
		restart = w.stop(record.Reboot, outsider)
	})
	restart()
	w.sleep(5 * time.Second)
	w.recoverGroups(anyGroup)
	w.awaitReady()
	w.must(w.catalog().Process("lost", 0) == nil, "the catalog has lost nothing")
	return name
}

func deploying(processID, sketch string) *api.Request {
	return &api.Request{Op: deployment(sketched(processID, sketch).Content)}
}

func (w *world) commandVia(via *node, req *api.Request) *api.Response {
	req.RequestId = w.fresh("id")
	return w.sendUntilAnswered(req, via)
}

func (w *world) nameOnShardFollowedBy(nodes ...*node) string {
	for range 1000 {
		name := w.fresh("name")
		g := w.shardOfBox(name)
		if !slices.ContainsFunc(nodes, func(n *node) bool { return !slices.Contains(g.nodes, n) || n.replica(g.id).Leading }) {
			return name
		}
	}
	panic("the nodes follow no shard")
}

func suspending(processID string) *api.Request {
	return &api.Request{Op: &api.Request_SuspendProcess{SuspendProcess: &api.SuspendProcess{ProcessId: processID}}}
}

var lostVersionScripts = map[string]func(w *world){
	"message start events": func(w *world) {
		const model = "start: startEvent; message order\nstart -> end"
		name := w.loseChangesThatShardsKeep(func(string) *api.Request { return deploying("before", model) })
		w.sleep(2 * time.Second)
		takers := w.takersOf(w.command(publication("order", name, 0)).Key)
		w.must(len(takers) == 0, "with nothing deployed, the message has started %v", takers)
		w.deploy(sketched("after", model))
		takers = w.takersOf(w.command(publication("order", name, 0)).Key)
		w.must(slices.Equal(takers, []string{"after"}), "the message has started %v", takers)
	},
	"suspensions": func(w *world) {
		w.deploy(sketched("before", "start -> end"), sketched("after", "start -> end"))
		mustAnswerStarts := func(processID string, want api.Code) {
			for range 20 {
				code := w.codeOf(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: processID}}})
				w.must(code == want, "a start of %q gets %v", processID, code)
			}
		}
		w.loseChangesThatShardsKeep(func(string) *api.Request { return suspending("before") })
		w.sleep(2 * time.Second)
		mustAnswerStarts("before", api.Code_OK)
		w.command(suspending("after"))
		mustAnswerStarts("after", api.Code_INVALID_STATE)
	},
	"backups": func(w *world) {
		w.loseChangesThatShardsKeep(beginningBackup)
		taken := w.awaitBackup(w.beginBackup())
		_, err := backup.Open(backup.OnDisk(w.archive, backupDir+"/"+taken.Name))
		w.must(err == nil, "the backup %v is not whole: %v", taken, err)
	},
	"a timer start event that is replaced": func(w *world) {
		name := w.loseChangesThatShardsKeep(func(name string) *api.Request { return deploying(name, tickerModel) })
		key := w.deployTicker(name)
		w.sleep(5 * time.Second)
		w.must(w.completedInstances()[key] > 0, "the new version never starts")
	},
	"a timer start event that is dropped": func(w *world) {
		name := w.loseChangesThatShardsKeep(func(name string) *api.Request { return deploying(name, tickerModel) })
		w.deploy(sketched(name, "start -> end"))
		w.sleep(5 * time.Second)
		_, before := w.countsAndPosition()
		w.sleep(5 * time.Second)
		_, after := w.countsAndPosition()
		w.must(after == before, "the journals have grown in %d commits", after-before)
	},
}

const tickerModel = "start: startEvent; cycle R/PT1S\nstart -> end"

func (w *world) countsAndPosition() (counts *api.Counts, changes uint64) {
	counts = w.command(&api.Request{Op: &api.Request_Count{Count: new(api.Count)}}).GetCounts()
	w.must(len(counts.Coverage.MissingShards) == 0, "the shards %v do not answer", counts.Coverage.MissingShards)
	for _, progress := range counts.Coverage.Position {
		changes += progress.Change
	}
	return counts, changes
}

func (w *world) completedInstances() map[uint64]uint64 {
	counts, _ := w.countsAndPosition()
	byDefinition := map[uint64]uint64{}
	for _, count := range counts.Definitions {
		byDefinition[count.Definition.GetKey()] = count.Completed
	}
	return byDefinition
}

func TestShardsThatHaveLostVersionsOfTheCatalogFollowItsNewOnes(t *testing.T) {
	t.Parallel()
	for name, script := range lostVersionScripts {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustRecover(t, reliablePlan(seed, 4), script)
		})
	}
}

func beginningBackup(string) *api.Request {
	return &api.Request{Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}}
}

func TestABackupWithTheIDOfALostOneGetsItsOwnFolder(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 4), func(w *world) {
			var lostID uint64
			w.loseChangesThatShardsKeep(func(name string) *api.Request {
				lostID = w.catalog().Version() + 1
				return beginningBackup(name)
			})
			w.sleep(5 * time.Second)
			lost, err := w.archive.List(backupDir)
			w.must(err == nil && len(lost) == 1, "the lost backup has left the folders %v: %v", lost, err)
			for w.catalog().Version()+1 < lostID {
				w.deploy(sketched(w.fresh("filler"), "start -> end"))
			}
			taken := w.awaitBackup(w.beginBackup())
			w.must(taken.Id == lostID, "the backups have the ids %d and %d", lostID, taken.Id)
			w.must(taken.Name != lost[0], "both backups are in the folder %s", taken.Name)
			_, err = backup.Open(backup.OnDisk(w.archive, backupDir+"/"+taken.Name))
			w.must(err == nil, "the backup %v is not whole: %v", taken, err)
		})
	})
}

// The schedule begins no backup until the catalog's latest has ended.
func TestABackupEndsIfALostOneHasTakenItsPlace(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 4), func(w *world) {
			kept := w.awaitBackup(w.beginBackup())
			w.loseChangesThatShardsKeep(beginningBackup)
			w.sleep(5 * time.Second)
			w.awaitBackup(kept.Id)
		})
	})
}

// The two nodes outside the catalog are the majority of a shard. They are cut off just as the catalog goes on.
func TestADeploymentWaitsForAShardThatMayHaveLostStartEvents(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 5), func(w *world) {
			keepers := w.groups()[0].nodes
			slices.Reverse(keepers) // The last is down during the deployment, and so cannot lead that shard.
			outsiders := w.others(keepers...)
			var key string
			var restart func()
			w.loseWrites(keepers, func() {
				for _, n := range outsiders {
					n.process.loopsOf(loop.Sync)[0].stall(time.Hour)
				}
				w.sleep(5 * time.Second)
				key = w.nameOnShardFollowedBy(outsiders...)
				w.exchange(keepers[0], deploying("orders", "start: startEvent; message order\nstart -> end"))
				restart = w.stopAll(record.Kill, outsiders...)
			})
			restart()
			w.sleep(5 * time.Second)
			w.orderRecovery(firstCatalog)
			heal := sync.OnceFunc(w.sever(keepers, outsiders))
			w.recoverGroups(firstCatalog)
			w.sleep(5 * time.Second)

			replacement := deploying("orders", "start -> end")
			replacement.RequestId = "replacement"
			if _, response := w.exchange(keepers[0], replacement); response.Code != api.Code_OK {
				heal()
				w.recoverGroups(anyGroup)
				w.command(replacement)
			}
			message := w.commandVia(outsiders[0], publication("order", key, 0)).Key
			heal()
			w.recoverGroups(anyGroup)
			takers := w.takersOf(message)
			w.must(len(takers) == 0, "after the deployment, the message has started %v", takers)

			// Once all shards have caught up, such a deployment needs none of them.
			w.sleep(15 * time.Second)
			heal = w.sever(keepers, outsiders)
			_, response := w.exchange(keepers[0], deploying("later", "start -> end"))
			w.must(response.Code == api.Code_OK, "a later deployment gets %v", response)
			heal()
		})
	})
}

// The shard's last replica lacks the barrier, and the catalog still names the backup as its latest.
func TestAShardThatHasLostWritesLeavesItsPartOfABackupAlone(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, blindPlan(seed, 4), func(w *world) {
			w.deploy(sketched("order", "start -> end"))
			var folder string
			var before map[string]string
			w.loseWrites(w.groups()[0].nodes, func() {
				for range 20 {
					w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "order"}}})
				}
				folder = backupDir + "/" + w.awaitBackup(w.beginBackup()).Name
				before = w.filesOfBackup(folder)
			})
			w.recoverGroups(anyGroup)
			w.awaitReady()
			w.sleep(5 * time.Second)
			for name, content := range w.filesOfBackup(folder) {
				w.must(content == before[name], "the file %s had %d bytes, and now has %d", name, len(before[name]), len(content))
			}
			next := w.awaitBackup(w.beginBackup())
			w.must(next.Failure == "", "the next backup fails: %s", next.Failure)
		})
	})
}

// The test removes the parts, as if none had been written when the writes were lost.
func TestAShardThatHasLostWritesAddsNoPartToAnEarlierBackup(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 4), func(w *world) {
			var taken *api.Backup
			w.loseWrites(w.groups()[0].nodes, func() { taken = w.awaitBackup(w.beginBackup()) })
			folder := backupDir + "/" + taken.Name
			w.must(w.archive.RemoveAll(folder) == nil, "%s cannot be removed", folder)
			w.recoverGroups(anyGroup)
			w.awaitReady()
			w.sleep(5 * time.Second)
			parts, _ := w.archive.List(folder)
			w.must(len(parts) == 0, "the backup has got the parts %v from after the loss", parts)
			w.must(w.awaitBackup(taken.Id).Failure != "", "the backup reads as whole")
		})
	})
}

func (w *world) filesOfBackup(folder string) map[string]string {
	names, err := w.archive.List(folder)
	w.must(err == nil, "%v", err)
	files := map[string]string{}
	for _, name := range names {
		file, err := w.archive.Open(folder + "/" + name)
		w.must(err == nil, "%v", err)
		content, err := io.ReadAll(file)
		w.must(errors.Join(err, file.Close()) == nil, "%s is unreadable", name)
		files[name] = string(content)
	}
	return files
}

// The replica with the longest log comes to lead, and its node is slow to save the news of the loss.
func TestAShardGoesOnOnlyUnderALeaderThatKnowsOfItsLoss(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 4), func(w *world) {
			var taken *api.Backup
			keepers := w.groups()[0].nodes
			w.loseWrites(keepers, func() { taken = w.awaitBackup(w.beginBackup()) })
			folder := backupDir + "/" + taken.Name
			w.must(w.archive.RemoveAll(folder) == nil, "%s cannot be removed", folder)
			w.recoverGroups(firstCatalog)
			w.sleep(3 * time.Second)
			keepers[2].process.loopsOf(loop.Sync)[0].stall(20 * time.Second)
			w.recoverGroups(anyGroup)
			w.awaitReady()
			w.sleep(25 * time.Second)
			parts, _ := w.archive.List(folder)
			w.must(len(parts) == 0, "the backup has got the parts %v from after the loss", parts)
		})
	})
}
