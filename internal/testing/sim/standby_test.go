package sim

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A world has one cluster. So the primary runs first, and its points are then hidden, to appear one by one in the standby's world.
type recording struct {
	archive vfs.FS
	folder  backup.Points
	// points are oldest first, and the first shown of them have appeared. names has their files.
	points []backup.Point
	names  []string
	shown  int
}

// recordPrimary runs a primary that prunes nothing.
func recordPrimary(t *testing.T, p plan, script func(*world)) *recording {
	r := &recording{archive: p.archive}
	require.Empty(t, simulate(t, p, logs(), func(w *world) {
		script(w)
		r.folder = w.pointsFolder()
	}).failures)
	var err error
	r.points, err = r.folder.List()
	require.NoError(t, err)
	require.NoError(t, r.archive.Rename(r.path("points"), r.path("hidden")))
	require.NoError(t, r.archive.MkdirAll(r.path("points"), 0o700))
	for _, point := range r.points {
		r.names = append(r.names, fmt.Sprintf("%016d-%d-%d", point.Number, point.Began, point.Until))
	}
	return r
}

// recordWaiters has a new instance in each point, and returns their keys.
func recordWaiters(t *testing.T, seed uint64, points int) (*recording, []record.Key) {
	var keys []record.Key
	r := recordPrimary(t, pointsPlan(seed, 1, time.Second, 0), func(w *world) {
		w.open()
		for range points {
			keys = append(keys, w.mustStart(w.waiter()))
			w.awaitPoint()
		}
	})
	return r, keys
}

func (r *recording) path(name string) string { return r.folder.Place.Sub(name).String() }

// show lets some more points appear, and returns the last.
func (r *recording) show(w *world, count int) backup.Point {
	for ; count > 0 && r.shown < len(r.points); count-- {
		name := r.names[r.shown]
		w.must(r.archive.Rename(r.path("hidden/"+name), r.path("points/"+name)) == nil, "point %s cannot be shown", name)
		r.shown++
	}
	return r.points[r.shown-1]
}

func (r *recording) showAll(w *world) backup.Point { return r.show(w, len(r.points)) }

func (r *recording) standbyPlan(seed uint64, size int) plan {
	p := pointsPlan(^seed, size, time.Minute, 0)
	p.archive = r.archive
	p.restore = backupDir
	p.standby = true
	p.clockShift = time.Hour
	return p
}

func (n *node) promotion(order bool) engine.Promotion {
	if n.process == nil {
		return engine.Promotion{}
	}
	e := n.process.engine
	p, _ := await(&n.world.scheduler, time.Second, func(give func(engine.Promotion)) {
		e.Promote(order, give)
	})
	return p
}

func (w *world) awaitStandbyAt(point backup.Point) {
	for _, n := range w.nodes {
		reached := w.eventually(time.Minute, func() bool { return n.promotion(false).Began == point.Began })
		w.must(reached, "%s is at %+v, not at %+v", n, n.promotion(false), point)
	}
}

// promote is the operator's command, which ends once the cluster serves or the promotion is refused.
func (w *world) promote() (p engine.Promotion) {
	w.must(w.eventually(3*time.Minute, func() bool {
		p = w.anyNode().promotion(true)
		return p.Serves || p.Refusal != ""
	}), "the promotion does not end")
	return p
}

func (w *world) mustPromoteAt(point backup.Point) {
	p := w.promote()
	w.must(p.Serves && p.Began == point.Began, "the promotion has ended with %+v, not at %+v", p, point)
}

func (w *world) mustHaveOnly(keys []record.Key) {
	w.awaitReady()
	w.awaitRestoredShardsAtRest()
	w.persist(w.survey)
	listed := slices.Sorted(maps.Keys(w.list()))
	w.must(slices.Equal(listed, slices.Sorted(slices.Values(keys))), "it has the instances %v, not %v", listed, keys)
	for _, g := range w.groups() {
		w.compareReplicas(g)
	}
}

// The primary's shards split and move. The standby skips points, and its nodes crash, reboot and are wiped, also while it is promoted.
func TestAPromotedStandbyFinishesEveryShipmentOnce(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(*backupSeeds / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &backupClients{}
			p := pointsPlan(seed, 3, []time.Duration{300, 1000, 500}[seed%3]*time.Millisecond, 0)
			r := recordPrimary(t, p, func(w *world) {
				h.work(w, 200*time.Millisecond, func() bool { return false })
				w.sleep(w.between(2*time.Second, 8*time.Second))
				for range 3 * (seed % 2) {
					w.addNode(w.nodes[0].join, w.size)
				}
				w.crash(record.Kill, w.anyNode())
				w.sleep(w.between(10*time.Second, 20*time.Second))
				w.awaitPoint()
			})
			h.forgetAfter(r.points[len(r.points)-1])
			require.Empty(t, simulate(t, r.standbyPlan(seed, []int{3, 1, 6, 4, 3}[seed%5]), logs(), func(w *world) {
				for r.shown < len(r.points) {
					r.show(w, 1+w.rand.IntN(8))
					w.sleep(w.between(0, 1500*time.Millisecond))
					switch n := w.anyNode(); w.rand.IntN(8) {
					case 0, 1:
						w.crash(oneOf(w.rand, record.Kill, record.Reboot), n)
					case 2:
						restart := w.stop(record.Kill, n)
						n.disk.replace(dataDir, nil)
						restart()
					}
				}
				w.must(w.catalog().Version() == 0, "a standby has been founded without a promotion")
				faults := taskGroup{scheduler: &w.scheduler}
				faults.spawn(func() {
					w.sleep(w.between(0, time.Second))
					w.crash(record.Kill, w.anyNode())
				})
				w.mustPromoteAt(r.points[len(r.points)-1])
				w.must(w.eventually(time.Minute, faults.idle), "the fault does not end")
				h.finish(w)
			}).failures)
		})
	}
}

// watched is storage that counts how often each file is opened, and can be cut off.
type watched struct {
	vfs.FS
	opened map[string]int
	cutOff *atomic.Bool
}

func watch(p *plan) watched {
	storage := watched{p.archive, map[string]int{}, new(atomic.Bool)}
	p.archive = storage
	return storage
}

func (s watched) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if s.cutOff.Load() {
		return nil, fs.ErrClosed
	}
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: file, read: func() { s.opened[name]++ }}, nil
}

func (s watched) List(dir string) ([]string, error) {
	if s.cutOff.Load() {
		return nil, fs.ErrClosed
	}
	return s.FS.List(dir)
}

func (s watched) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if s.cutOff.Load() {
		return nil, fs.ErrClosed
	}
	return s.FS.Create(name, category)
}

// A watchedFile counts only once it is read, since looking for a file opens it too.
type watchedFile struct {
	vfs.File
	read func()
}

func (f *watchedFile) Read(into []byte) (int, error) {
	if f.read != nil {
		f.read()
		f.read = nil
	}
	return f.File.Read(into)
}

// The chain's files are merged on the way. The standby skips that point, restarts, and is then promoted while it is behind.
func TestAStandbyReadsAllRowsOnlyOnce(t *testing.T) {
	t.Parallel()
	r, keys := recordWaiters(t, 1, 45)
	p := r.standbyPlan(1, 3)
	storage := watch(&p)
	require.Empty(t, simulate(t, p, logs(), func(w *world) {
		w.awaitStandbyAt(r.show(w, 5))
		w.awaitStandbyAt(r.show(w, 10))
		w.stopAll(record.Reboot, w.nodes...)()
		last := r.show(w, len(r.points)-r.shown-2)
		w.awaitStandbyAt(last)
		b, _ := r.folder.Open(last)
		chain := b.Chain(b.Parts[0]).Files
		w.must(chain[1].Merges == 1, "no files have been merged: %v", chain)
		w.mustPromoteAt(r.showAll(w))
		w.mustHaveOnly(keys)
		reads := storage.opened[r.path(fmt.Sprintf("rows/%016d-%016x", chain[0].Point, chain[0].Nonce))]
		w.must(reads == len(w.nodes), "the file with all rows has been read %d times", reads)
		for _, n := range w.nodes {
			w.must(n.process.files.root.find(dataDir+"/standby") == nil, "%s keeps its standby's folder", n)
		}

		storage.cutOff.Store(true) // The nodes keep their flags, but no longer need the storage.
		restart := w.stop(record.Kill, w.nodes[0])
		w.nodes[0].disk.replace(dataDir, nil)
		restart()
		w.awaitReady()
		w.stop(record.Kill, w.nodes[1])()
		w.mustHaveOnly(keys)
	}).failures)
}

func TestAStandbyGoesOnAfterItsPointHasBeenPruned(t *testing.T) {
	t.Parallel()
	r, keys := recordWaiters(t, 1, 40)
	require.Empty(t, simulate(t, r.standbyPlan(1, 1), logs(), func(w *world) {
		w.awaitStandbyAt(r.show(w, 10))
		last := r.showAll(w)
		removals, err := r.folder.Prune(last.Until)
		w.must(err == nil, "nothing is pruned: %v", err)
		before, _ := r.archive.List(r.path("rows"))
		for _, remove := range removals {
			w.must(remove() == nil, "a file stays")
		}
		points, _ := r.folder.List()
		after, _ := r.archive.List(r.path("rows"))
		w.must(len(points) == 1 && len(after) < len(before)-1, "%d points and %d of %d files are left", len(points), len(after), len(before))
		w.awaitStandbyAt(last)
		w.mustPromoteAt(last)
		w.mustHaveOnly(keys)
	}).failures)
}

// The primary goes on from an earlier file of its chain, so the standby has instances that it must lose too.
func TestAStandbyFollowsAPrimaryWhoseDisksWereSetBack(t *testing.T) {
	t.Parallel()
	var keys []record.Key
	var beforeRollback int
	r := recordPrimary(t, pointsPlan(1, 3, time.Second, 0), func(w *world) {
		w.open()
		w.mustStart(w.waiter())
		w.awaitPoint()
		older := copiesOf(w.nodes)
		w.startWaiters()
		w.awaitPoint()
		beforeRollback = len(w.points())
		w.exchangeDisks(record.Reboot, w.nodes, older)
		w.awaitReady()
		w.mustStart(w.waiter())
		w.persist(w.survey)
		keys = slices.Collect(maps.Keys(w.list()))
		w.awaitPoint()
	})
	require.Empty(t, simulate(t, r.standbyPlan(1, 1), logs(), func(w *world) {
		w.awaitStandbyAt(r.show(w, beforeRollback))
		w.awaitStandbyAt(r.showAll(w))
		w.mustPromoteAt(r.showAll(w))
		w.mustHaveOnly(keys)
	}).failures)
}

func TestADamagedPointIsNamedAndClaimsNothing(t *testing.T) {
	t.Parallel()
	r, keys := recordWaiters(t, 1, 4)
	require.Empty(t, simulate(t, r.standbyPlan(1, 3), logs(), func(w *world) {
		sound := r.show(w, len(r.points)-1)
		w.awaitStandbyAt(sound)
		files, _ := r.archive.List(r.path("rows"))
		damaged := slices.Max(files)
		file, _ := r.archive.Create(r.path("rows/"+damaged), vfs.WriteCategoryUnspecified)
		w.must(file.Close() == nil, "the file stays whole")
		r.showAll(w)
		w.sleep(2 * time.Second)
		for _, n := range w.nodes {
			p := n.promotion(false)
			w.must(p.Began == sound.Began && strings.Contains(p.Trouble, damaged), "%s reports %+v", n, p)
		}
		refusal := w.promote().Refusal
		w.must(strings.Contains(refusal, damaged) && r.folder.CheckSuccession(0) == nil, "the promotion has claimed the primary's place, or says %q", refusal)
		w.sleep(10 * time.Second)
		w.must(w.catalog().Version() == 0, "the order has outlived its refusal")

		w.restoreAt = time.UnixMilli(sound.Began)
		w.stopAll(record.Kill, w.nodes...)()
		w.mustPromoteAt(sound)
		w.mustHaveOnly(keys[:len(keys)-1])
	}).failures)
}

// The standby has six nodes, so its founder holds only some shards.
func TestDamageThatOnlyAnotherNodeMeetsClaimsNothing(t *testing.T) {
	t.Parallel()
	r := recordPrimary(t, pointsPlan(1, 6, time.Second, 0), func(w *world) {
		w.open()
		w.awaitPoint()
	})
	require.Empty(t, simulate(t, r.standbyPlan(1, 6), logs(), func(w *world) {
		r.showAll(w)
		b, err := r.folder.Newest(nil)
		w.must(err == nil, "the point does not open: %v", err)
		first := b.Chain(b.Parts[len(b.Parts)-1]).Files[0]
		file, _ := r.archive.Create(r.path(fmt.Sprintf("rows/%016d-%016x", first.Point, first.Nonce)), vfs.WriteCategoryUnspecified)
		w.must(file.Close() == nil, "the file stays whole")
		w.sleep(10 * time.Second)
		w.must(slices.ContainsFunc(w.nodes, func(n *node) bool { return n.promotion(false).Trouble != "" }), "no node has met the damage")
		w.must(w.eventually(10*time.Second, func() bool { return w.anyNode().promotion(true).Refusal != "" }), "the promotion is not refused")
		w.must(r.folder.CheckSuccession(0) == nil, "the promotion has claimed the primary's place")
	}).failures)
}

func TestAStandbyThatHasLostTheClaimFoundsNothing(t *testing.T) {
	t.Parallel()
	r, _ := recordWaiters(t, 1, 2)
	require.Empty(t, simulate(t, r.standbyPlan(1, 3), logs(), func(w *world) {
		w.awaitStandbyAt(r.showAll(w))
		w.must(r.folder.ClaimSuccession(2) == nil, "the other standby cannot claim")
		for range 2 {
			refusal := w.promote().Refusal
			w.must(strings.Contains(refusal, backup.ErrSuperseded.Error()), "the promotion says %q", refusal)
			w.stopAll(record.Kill, w.nodes...)()
		}
		_, response := w.exchange(w.nodes[0], &api.Request{Op: &api.Request_Count{Count: new(api.Count)}})
		w.must(w.catalog().Version() == 0 && strings.Contains(response.GetDetail(), "standby"), "it answers %v", response)
	}).failures)
}

func TestAPromotionThatCannotReserveItsKeysClaimsNothing(t *testing.T) {
	t.Parallel()
	r, keys := recordWaiters(t, 1, 2)
	p := r.standbyPlan(1, 3)
	storage := failing{p.archive, ".restored", new(atomic.Bool)}
	p.archive = storage
	require.Empty(t, simulate(t, p, logs(), func(w *world) {
		last := r.showAll(w)
		storage.fails.Store(true)
		refusal := w.promote().Refusal
		w.must(strings.Contains(refusal, "cannot record this restore") && r.folder.CheckSuccession(0) == nil, "the promotion says %q", refusal)
		storage.fails.Store(false)
		w.stopAll(record.Reboot, w.nodes...)()
		w.mustPromoteAt(last)
		w.mustHaveOnly(keys)
	}).failures)
}

func TestRefusedPromotionsShareOneRangeOfKeys(t *testing.T) {
	t.Parallel()
	r, keys := recordWaiters(t, 1, 2)
	p := r.standbyPlan(1, 3)
	storage := failing{p.archive, ".promoting-", new(atomic.Bool)}
	p.archive = storage
	require.Empty(t, simulate(t, p, logs(), func(w *world) {
		last := r.showAll(w)
		storage.fails.Store(true)
		for range 3 {
			refusal := w.promote().Refusal
			w.must(strings.Contains(refusal, "cannot claim"), "the promotion says %q", refusal)
			w.sleep(time.Minute)
		}
		storage.fails.Store(false)
		w.mustPromoteAt(last)
		w.mustHaveOnly(keys)
		generation := w.catalog().Restored().Generation
		w.must(generation == 1, "the cluster has the generation %d", generation)
	}).failures)
}

// claimed is storage that runs a function as soon as it has a standby's claim.
type claimed struct {
	vfs.FS
	then *func()
}

func onClaim(p *plan) (then *func()) {
	then = new(func())
	p.archive = claimed{p.archive, then}
	return then
}

func (c claimed) Link(from, to string) error {
	err := c.FS.Link(from, to)
	if err == nil && c.PathBase(to) == "promoted" {
		(*c.then)()
	}
	return err
}

// The claim is made, but the founder cannot read it back. All nodes then restart.
func TestAPromotionThatHasFailedAfterItsClaimCanBeRepeated(t *testing.T) {
	t.Parallel()
	r, keys := recordWaiters(t, 1, 2)
	p := r.standbyPlan(1, 3)
	storage := watch(&p)
	*onClaim(&p) = func() { storage.cutOff.Store(true) }
	require.Empty(t, simulate(t, p, logs(), func(w *world) {
		last := r.showAll(w)
		refusal := w.promote().Refusal
		w.must(strings.Contains(refusal, "promote again") && r.folder.CheckSuccession(0) != nil, "the promotion says %q", refusal)
		storage.cutOff.Store(false)
		w.stopAll(record.Reboot, w.nodes...)()
		w.mustPromoteAt(last)
		w.mustHaveOnly(keys)
	}).failures)
}

// The standby has six nodes, and the damage is in a shard that its founder does not hold.
func TestAPointThatComesWithTheClaimIsTakenOnlyIfItIsSound(t *testing.T) {
	t.Parallel()
	for _, isSound := range []bool{true, false} {
		t.Run(fmt.Sprint(isSound), func(t *testing.T) {
			t.Parallel()
			var keys []record.Key
			var early int
			r := recordPrimary(t, pointsPlan(1, 6, time.Second, 0), func(w *world) {
				w.open()
				w.awaitPoint()
				early = len(w.points())
				for range 40 {
					keys = append(keys, w.mustStart(w.waiter()))
				}
				w.awaitPoint()
			})
			p := r.standbyPlan(1, 6)
			then := onClaim(&p)
			require.Empty(t, simulate(t, p, logs(), func(w *world) {
				want := r.show(w, early)
				w.awaitStandbyAt(want)
				*then = func() {
					b, _ := r.folder.Open(r.showAll(w))
					if files := b.Chain(b.Parts[len(b.Parts)-1]).Files; !isSound {
						last := files[len(files)-1]
						file, _ := r.archive.Create(r.path(fmt.Sprintf("rows/%016d-%016x", last.Point, last.Nonce)), vfs.WriteCategoryUnspecified)
						_ = file.Close()
					}
				}
				if isSound {
					want = r.points[len(r.points)-1]
				} else {
					keys = nil
				}
				w.mustPromoteAt(want)
				w.mustHaveOnly(keys)
			}).failures)
		})
	}
}

func TestAStandbyIsPromotedBesideAnotherClustersBackup(t *testing.T) {
	t.Parallel()
	r, keys := recordWaiters(t, 1, 2)
	p := pointsPlan(2, 1, time.Second, 0)
	p.archive = r.archive
	other := recordPrimary(t, p, func(w *world) { w.awaitPoint() })
	folder := other.folder.Place.String()
	require.NoError(t, r.archive.Rename(folder, folder+".hidden"))
	require.Empty(t, simulate(t, r.standbyPlan(1, 3), logs(), func(w *world) {
		last := r.showAll(w)
		w.awaitStandbyAt(last)
		w.must(r.archive.Rename(folder+".hidden", folder) == nil, "the other cluster's folder stays hidden")
		other.showAll(w)
		w.mustPromoteAt(last)
		w.mustHaveOnly(keys)
	}).failures)
}

// failing is storage that can be made to fail, rather than refuse, when some files are created.
type failing struct {
	vfs.FS
	name  string
	fails *atomic.Bool
}

func (f failing) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.fails.Load() && strings.Contains(name, f.name) {
		return nil, fs.ErrClosed
	}
	return f.FS.Create(name, category)
}

func TestAPrimaryThatIsCutOffFromItsStorageServesUntilItSeesTheClaim(t *testing.T) {
	t.Parallel()
	p := pointsPlan(1, 3, time.Second, 0)
	bucket := backup.OnDisk(p.archive, backupDir)
	storage := watch(&p)
	var acknowledged bool
	mustRecover(t, p, func(w *world) {
		w.awaitPoint()
		for _, n := range w.nodes {
			n.mayStop = true
		}
		away := w.nodes[2]
		restart := w.stop(record.Kill, away)
		storage.cutOff.Store(true)
		w.must(backup.PointsOf(bucket, w.catalog().Cluster).ClaimSuccession(1) == nil, "the standby cannot claim")
		folder := backup.PointsOf(bucket, w.catalog().Cluster)
		points, _ := folder.List()
		w.sleep(30 * time.Second)
		w.mustStart(w.waiter())
		acknowledged = true

		storage.cutOff.Store(false)
		w.sleep(2100 * time.Millisecond)
		restart()
		mustHaveStopped := func() {
			for _, n := range w.nodes {
				w.must(strings.Contains(fmt.Sprint(n.stoppedBy), backup.ErrSuperseded.Error()), "%s has stopped with %v", n, n.stoppedBy)
			}
		}
		mustHaveStopped()
		later, _ := folder.List()
		w.must(len(later) == len(points), "it has added %d points", len(later)-len(points))

		w.sleep(time.Second)
		storage.cutOff.Store(true)
		for _, n := range w.nodes {
			n.stoppedBy = nil
			n.revive()
		}
		mustHaveStopped()
	})
	knownissue.Limit(t, "cut-off-primary-loses-writes", "after the claim", func(t testing.TB) {
		require.False(t, acknowledged, "a start is acknowledged 30 s after the claim")
	})
}

// The lost node would have been the founder. The others have not prepared all the shards that they then get.
func TestAStandbyThatHasLostANodeIsPromotedWithAShorterList(t *testing.T) {
	t.Parallel()
	var keys []record.Key
	r := recordPrimary(t, pointsPlan(1, 4, time.Second, 0), func(w *world) {
		w.open()
		for range 12 {
			keys = append(keys, w.mustStart(w.waiter()))
		}
		w.awaitPoint()
	})
	require.Empty(t, simulate(t, r.standbyPlan(1, 4), logs(), func(w *world) {
		last := r.showAll(w)
		w.awaitStandbyAt(last)
		lost := w.nodes[0]
		lost.kill()
		w.nodes = w.nodes[1:]
		w.sleep(3 * time.Second)
		p := w.nodes[0].promotion(true)
		w.must(strings.Contains(p.Trouble, lost.address), "it reports %+v", p)
		w.sleep(5 * time.Second)
		w.must(r.folder.CheckSuccession(0) == nil, "it has claimed the primary's place")

		for _, n := range w.nodes {
			n.join = []string{w.nodes[0].address, w.nodes[1].address}
			n.expect = len(w.nodes)
		}
		w.stopAll(record.Kill, w.nodes...)()
		w.mustPromoteAt(last)
		w.mustHaveOnly(keys)
	}).failures)
}

// The message was acknowledged in time, but after the last point. The promotion comes after the deadline.
func TestAnOverdueTimerFiresBeforeALostMessageIsSentAgain(t *testing.T) {
	t.Parallel()
	var key record.Key
	var message record.Request
	var before int
	r := recordPrimary(t, pointsPlan(1, 1, time.Second, 0), func(w *world) {
		w.open()
		start := w.waiter()
		start.Delay = time.Minute
		key = w.mustStart(start)
		w.awaitPoint()
		before = len(w.points())
		message = w.identify(record.Request{Op: record.Publish, Name: mail, Box: start.Box, TTL: time.Minute, Last: true})
		w.must(w.insist(message).OK() && w.countEvents(key, record.MessageReceived) == 1, "the primary has not taken the message")
	})
	var taken int
	require.Empty(t, simulate(t, r.standbyPlan(1, 1), logs(), func(w *world) {
		w.mustPromoteAt(r.show(w, before))
		w.awaitReady()
		w.sleep(5 * time.Second)
		w.insist(message)
		taken = w.countEvents(key, record.MessageReceived)
	}).failures)
	knownissue.Limit(t, "overdue-timers-beat-resends", "the deadline has won", func(t testing.TB) { require.Equal(t, 1, taken, "the deadline has won") })
}
