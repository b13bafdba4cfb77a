package sim

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func pointsPlan(seed uint64, nodes int, every, keep time.Duration) plan {
	p := reliablePlan(seed, nodes)
	p.backupEvery = every
	p.backupKeep = keep
	return p
}

func (w *world) pointsFolder() backup.Points {
	return backup.PointsOf(backup.OnDisk(w.archive, backupDir), w.catalog().Cluster)
}

func (w *world) points() []backup.Point {
	all, err := w.pointsFolder().List()
	w.must(err == nil, "%v", err)
	return all
}

// awaitPoint returns the first whole point that begins from now on.
func (w *world) awaitPoint() (next backup.Point) {
	now := w.trueTime().UnixMilli()
	w.must(w.eventually(3*time.Minute, func() bool {
		all := w.points()
		at := slices.IndexFunc(all, func(p backup.Point) bool { return p.Began >= now })
		if at >= 0 {
			next = all[at]
		}
		return at >= 0
	}), "no point becomes whole")
	return next
}

func (w *world) openPoint(p backup.Point) *backup.Backup {
	b, err := w.pointsFolder().Open(p)
	w.must(err == nil, "%v", err)
	return b
}

func (w *world) mustHaveOnlyWholePoints() {
	for _, p := range w.points() {
		err := w.openPoint(p).Verify()
		w.must(err == nil, "point %d is broken: %v", p.Number, err)
	}
}

// rowsOfBackup leaves out the tables that an idle shard changes.
func (w *world) rowsOfBackup(b *backup.Backup) map[string]string {
	const meta, control = 1, 0x3E
	all := map[string]string{}
	for _, slots := range b.Parts {
		part, err := b.OpenRows(slots, (&shard.Config{Slots: slots, Salt: w.catalog().Salt}).Keeps)
		w.must(err == nil, "%v", err)
		for chunk, err := part.Next(); err != io.EOF; chunk, err = part.Next() {
			w.must(err == nil, "%v", err)
			_ = store.VisitChunk(chunk, func(key, value []byte) error {
				if key[0] != meta && key[0] != control {
					all[fmt.Sprintf("%v %x", slots, key)] = string(value)
				}
				return nil
			})
		}
		part.Close()
	}
	return all
}

// mustEqualAFullBackup is for a cluster at rest.
func (w *world) mustEqualAFullBackup() {
	var ofPoint, ofFull map[string]string
	// A sweep may come between the two.
	w.must(w.eventually(time.Minute, func() bool {
		ofPoint = w.rowsOfBackup(w.openPoint(w.awaitPoint()))
		full, err := backup.Open(backup.OnDisk(w.archive, backupDir+"/"+w.awaitBackup(w.beginBackup()).Name))
		if err == nil {
			ofFull = w.rowsOfBackup(full)
		}
		return len(ofFull) > 0 && maps.Equal(ofPoint, ofFull)
	}), "a point has %d rows, and a full backup has %d or others", len(ofPoint), len(ofFull))
}

func (w *world) filesOfPoints() map[string]string {
	return w.filesOfBackup(w.pointsFolder().Place.String() + "/rows")
}

// Shards split and move and nodes fail while points are taken and pruned. Clients then repeat only what was not
// acknowledged before a point that is drawn at random.
func TestAnyPointUnderLoadAndFaultsRestoresEveryShipmentOnce(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(*backupSeeds / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &backupClients{}
			p := pointsPlan(seed, []int{6, 3, 3, 4}[seed%4], []time.Duration{300, 2000, 700}[seed%3]*time.Millisecond, 20*time.Second)
			p.linkLatency = 10 * time.Millisecond
			var chosen backup.Point
			require.Empty(t, simulate(t, p, logs(), func(w *world) { chosen = h.workThroughFaults(w) }).failures)

			h.forgetAfter(chosen)
			again := pointsPlan(^seed, []int{3, 1, 6, 4, 3}[seed%5], time.Minute, 0)
			again.archive = p.archive
			again.restore = backupDir
			again.restoreAt = time.UnixMilli(chosen.Began)
			require.Empty(t, simulate(t, again, logs(), h.finish).failures)
		})
	}
}

// forgetAfter has the clients repeat what a point may lack.
func (h *backupClients) forgetAfter(chosen backup.Point) {
	if h.deployedAt.UnixMilli() >= chosen.Began {
		h.deployedAt = time.Time{}
	}
	for _, c := range h.cargoes {
		if c.keyAt.UnixMilli() >= chosen.Began {
			c.key = 0
		}
		if c.clearanceAt.UnixMilli() >= chosen.Began {
			c.clearance = 0
		}
	}
	// A cargo that was sent after the point would be one instance too many.
	h.cargoes = slices.DeleteFunc(h.cargoes, func(c *cargo) bool { return c.sentAt.UnixMilli() > chosen.Until })
}

func (h *backupClients) workThroughFaults(w *world) backup.Point {
	stopped := false
	clients := h.work(w, 100*time.Millisecond, func() bool { return stopped })
	w.awaitPoint()
	for turn := range 4 {
		if turn == 1 {
			for range 3 { // Shards split and move to these.
				w.addNode(w.nodes[0].join, w.size)
			}
		}
		w.sleep(w.between(time.Second, 4*time.Second))
		w.drawOutPoint()
		if w.chance(0.5) {
			w.crash(record.Kill, w.anyNode())
		} else {
			oneOf(w.rand, upsets...)(w)
		}
		w.mustHaveOnlyWholePoints()
	}
	w.awaitPoint()
	if w.chance(0.5) {
		return oneOf(w.rand, w.points()...) // All nodes are destroyed under load.
	}
	stopped = true
	w.must(w.eventually(time.Minute, clients.idle), "the clients never end")
	w.sleep(5 * time.Second)
	w.mustEqualAFullBackup()
	w.mustHaveOnlyWholePoints()
	return oneOf(w.rand, w.points()...)
}

// drawOutPoint makes the writing take long enough to meet the next fault.
func (w *world) drawOutPoint() {
	for _, n := range w.nodes {
		if n.process != nil && n.process.engine.Joined() && w.chance(0.5) {
			n.process.archiveLoop().stall(w.between(0, 3*time.Second))
		}
	}
	w.sleep(w.between(0, 2*time.Second))
}

func addedBytes(before, after map[string]string) (bytes int) {
	for name, content := range after {
		if _, had := before[name]; !had {
			bytes += len(content)
		}
	}
	return bytes
}

func TestPointsUploadNoRowAgainAfterRestartsSplitsAndMoves(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		mustRecover(t, pointsPlan(seed, 3, 5*time.Second, 0), func(w *world) {
			for range 15 {
				w.startWaiters()
			}
			w.sleep(time.Minute)
			version := w.catalog().Version()
			loaded := w.filesOfPoints()
			w.sleep(30 * time.Second)
			w.must(len(w.filesOfPoints()) == len(loaded) && w.catalog().Version() == version, "the points of an idle cluster take files or changes of the catalog")

			w.stop(record.Kill, w.nodes[0])()
			w.awaitPoint()
			w.stopAll(record.Reboot, w.nodes...)()
			w.awaitReady()
			shards := len(w.catalog().Shards)
			for range 3 {
				w.addNode(w.nodes[0].join, w.size)
			}
			w.sleep(time.Minute)
			w.must(len(w.catalog().Shards) > shards, "no shard has split")
			w.mustEqualAFullBackup()
			added := addedBytes(loaded, w.filesOfPoints())
			all := addedBytes(nil, loaded)
			w.must(added < all/10, "%d bytes were uploaded after the first %d", added, all)
		})
	})
}

func TestOldPointsArePrunedAndChainsStayShort(t *testing.T) {
	t.Parallel()
	const keep = 10 * time.Second
	mustRecover(t, pointsPlan(1, 1, time.Second, keep), func(w *world) {
		for range 150 {
			w.insist(w.waiter())
			w.sleep(time.Second)
		}
		kept := w.points()
		span := time.Duration(kept[len(kept)-1].Began-kept[0].Began) * time.Millisecond
		w.must(keep <= span && span < keep+3*time.Second, "the points span %s", span)
		w.must(len(w.filesOfPoints()) < 50, "%d files are left", len(w.filesOfPoints()))
		w.mustHaveOnlyWholePoints()
		w.mustEqualAFullBackup()
	})
}

// breakable is storage that can be made to refuse new files in one folder.
type breakable struct {
	vfs.FS
	folder string
	broken *atomic.Bool
}

func (b breakable) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if b.broken.Load() && strings.Contains(name, b.folder) {
		return nil, fs.ErrPermission
	}
	return b.FS.Create(name, category)
}

func TestOldPointsArePrunedWhileTheStorageTakesNoFiles(t *testing.T) {
	t.Parallel()
	const keep = 10 * time.Second
	p := pointsPlan(1, 1, time.Second, keep)
	storage := breakable{p.archive, backupDir, new(atomic.Bool)}
	p.archive = storage
	mustRecover(t, p, func(w *world) {
		for range 8 {
			w.insist(w.waiter())
			w.awaitPoint()
		}
		storage.broken.Store(true)
		w.sleep(2 * keep)
		w.must(len(w.points()) == 1, "%d points are left", len(w.points()))
		w.mustHaveOnlyWholePoints()
		storage.broken.Store(false)
		w.mustEqualAFullBackup()
	})
}

func TestStorageThatFailsOrHangsStopsNeitherWritesNorMoves(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		p := pointsPlan(1, 3, time.Second, time.Hour)
		storage := breakable{p.archive, backupDir, new(atomic.Bool)}
		p.archive = storage
		mustRecover(t, p, func(w *world) {
			w.startWaiters()
			last := w.awaitPoint()
			storage.broken.Store(!hangs)
			for _, n := range w.nodes {
				if health, _ := n.health(); hangs && !health.Replicas[0].Leading { // The catalog's leader goes on beginning points.
					n.process.archiveLoop().stall(3 * time.Minute)
				}
			}
			shards := len(w.catalog().Shards)
			for range 3 {
				w.addNode(w.nodes[0].join, w.size)
			}
			for range 50 {
				began := w.now
				w.insist(w.waiter())
				w.must(w.now-began < time.Second, "a start has taken %s", w.now-began)
				w.sleep(2 * time.Second)
			}
			w.must(len(w.catalog().Shards) > shards, "no shard has split")
			health, _ := w.nodes[1].health()
			w.must(hangs || health.BackedUpAt-last.Began < 3000 && health.BackedUpAt >= last.Began, "the last backup is said to be of %d, not %d", health.BackedUpAt, last.Began)
			storage.broken.Store(false)
			w.mustEqualAFullBackup()
			w.mustHaveOnlyWholePoints()
		})
	}
}

// Only the node that began the first point knew that its files were new.
func TestARestartBeforeTheFirstWholePointFailsNoPointAndUploadsNoRowAgain(t *testing.T) {
	t.Parallel()
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		p := pointsPlan(seed, 3, time.Minute, time.Hour)
		storage := breakable{p.archive, "/points/", new(atomic.Bool)}
		storage.broken.Store(true)
		p.archive = storage
		mustRecover(t, p, func(w *world) {
			for range 15 {
				w.startWaiters()
			}
			w.sleep(time.Minute)
			loaded := w.filesOfPoints()
			w.must(len(loaded) > 0 && len(w.points()) == 0, "the shards have written no parts, or a point is whole")

			restart := w.stopAll(oneOf(w.rand, record.Kill, record.Reboot), w.nodes...)
			storage.broken.Store(false)
			restart()
			w.awaitReady()
			w.must(w.eventually(5*time.Second, func() bool { return len(w.points()) > 0 }), "the first point after the restart has failed")
			w.mustHaveOnlyWholePoints()
			w.mustEqualAFullBackup()
			added := addedBytes(loaded, w.filesOfPoints())
			all := addedBytes(nil, loaded)
			w.must(added < all/10, "%d bytes were uploaded after the first %d", added, all)
		})
	})
}

func TestPointsBeginAnewWhenAFileIsGoneOrDamaged(t *testing.T) {
	t.Parallel()
	mustRecover(t, pointsPlan(1, 1, time.Second, 0), func(w *world) {
		w.startWaiters()
		broken := w.awaitPoint()
		folder := w.pointsFolder().Place.String() + "/rows/"
		first := slices.Min(slices.Collect(maps.Keys(w.filesOfPoints())))
		w.must(w.archive.Remove(folder+first) == nil, "%s stays", first)
		w.must(strings.Contains(fmt.Sprint(w.openPoint(broken).FindFiles()), first+" is missing"), "the file is not named")
		w.mustEqualAFullBackup()

		w.startWaiters()
		w.awaitPoint()
		last := slices.Max(slices.Collect(maps.Keys(w.filesOfPoints())))
		w.awaitPoint() // By then the scrub has read that file, and leaves it alone for a day.
		file, _ := w.archive.Create(folder+last, vfs.WriteCategoryUnspecified)
		w.must(file.Close() == nil && w.openPoint(w.awaitPoint()).Verify() != nil, "the file is not needed")
		for range 40 { // The file is read when it is merged.
			w.insist(w.waiter())
			w.sleep(time.Second)
		}
		w.mustEqualAFullBackup()
	})
}

// An idle shard merges nothing, so only the scrub reads its files.
func TestPointsBeginAnewWhenAFileRotsThatNothingElseReads(t *testing.T) {
	t.Parallel()
	mustRecover(t, pointsPlan(1, 3, time.Minute, 0), func(w *world) {
		rot := func(folder, name string) {
			file, _ := w.archive.Create(w.pointsFolder().Place.Sub(folder).Sub(name).String(), vfs.WriteCategoryUnspecified)
			w.must(file.Close() == nil, "%s stays", name)
		}
		isSound := func(p backup.Point) bool {
			b, err := w.pointsFolder().Open(p)
			return err == nil && b.Verify() == nil
		}
		damage := func() (count uint64) {
			for _, n := range w.nodes {
				count += n.process.engine.BackupCounters.Damaged.Load()
			}
			return count
		}
		restart := func() {
			w.exchangeDisks(record.Reboot, w.nodes, copiesOf(w.nodes))
			w.awaitReady()
		}
		w.startWaiters()
		w.awaitPoint()
		w.sleep(10 * time.Second)
		w.must(damage() == 0, "a sound file counts as damaged")

		rot("rows", slices.Max(slices.Collect(maps.Keys(w.filesOfPoints()))))
		w.must(!isSound(w.awaitPoint()), "the file is not needed")
		restart() // A new leader reads all files, which saves waiting for a day.
		w.must(w.eventually(3*time.Minute, func() bool { return damage() == 1 }), "the damage is not counted")
		w.must(isSound(w.awaitPoint()), "the next point is broken too")

		names, _ := w.pointsFolder().Place.Sub("catalog").List("")
		for _, name := range names {
			rot("catalog", name)
		}
		restart()
		w.must(w.eventually(3*time.Minute, func() bool { return damage() > 0 }), "the catalog's damage is not counted")
		for _, name := range names {
			w.must(w.pointsFolder().Place.Sub("catalog").Remove(name) == nil, "%s stays", name)
		}
		w.must(isSound(w.awaitPoint()), "deleting the files does not mend the next point")
	})
}

// The shards' chains then name files that have been merged and pruned since.
func TestPointsAreWholeAfterAllDisksWereSetBack(t *testing.T) {
	t.Parallel()
	mustRecover(t, pointsPlan(1, 3, time.Second, 2*time.Second), func(w *world) {
		w.deploy(sketched("order", "start -> end"))
		order := func(seconds int) {
			for range 10 * seconds {
				w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "order"}}})
				w.sleep(100 * time.Millisecond)
			}
		}
		order(5)
		older := copiesOf(w.nodes)
		order(45)
		w.exchangeDisks(record.Reboot, w.nodes, older)
		w.awaitReady()
		for range 5 {
			order(1)
			w.mustHaveOnlyWholePoints()
		}
		w.mustEqualAFullBackup()
	})
}

// A node keeps its flags, and its cluster's own points are the latest by now.
func TestARestoredClusterRestartsWithTheFolderThatItBacksUpTo(t *testing.T) {
	t.Parallel()
	p := pointsPlan(1, 3, time.Second, 0)
	var keys []record.Key
	for life := range uint64(3) {
		p.clockShift = time.Duration(life) * time.Hour
		inLife(t, p, life, "", func(w *world) {
			if life == 0 {
				w.open()
			}
			keys = append(keys, w.mustStart(w.waiter()))
			w.awaitPoint()
			restart := w.stop(record.Kill, w.nodes[0])
			w.nodes[0].disk.replace(dataDir, nil)
			restart()
			w.stop(record.Kill, w.nodes[1])()
			w.awaitReady()
			w.must(len(w.list()) == len(keys), "it has the instances %v, not %v", w.list(), keys)
		})
		p.restore = backupDir
	}
}
