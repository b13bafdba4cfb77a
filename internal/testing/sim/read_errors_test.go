package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// outgrowLog starts instances until the log no longer reaches back to its first entry.
func (w *world) outgrowLog() (starts []*record.Call) {
	for range 10 {
		starts = append(starts, slices.Concat(w.startWaiters(), w.startWaiters(), w.startWaiters())...)
		w.sleep(w.sizes.CheckpointEvery)
	}
	return starts
}

func shortLogPlan(seed uint64, size int) plan {
	p := plainPlan(seed, size)
	p.sizes.LogSegment = 8 << 10
	p.sizes.LogSpare = 8 << 10
	return p
}

// No byte of any file changes. All the copies of each shard are struck, so none can be rebuilt from another.
func TestAReadErrorThatPassesLosesNoStore(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		eachSeed(t, fmt.Sprint(size, "-nodes"), func(t *testing.T, seed uint64) {
			mustHold(t, shortLogPlan(seed, size), func(w *world) {
				starts := w.outgrowLog()
				end := w.logFault(record.SlowDisk, "reads fail", w.nodes, nil)
				var restarts []func()
				for _, n := range w.nodes {
					restarts = append(restarts, w.stop(record.Kill, n))
					n.unreadable = func(name string, _ *inode) bool { return strings.Contains(name, "/groups/") }
				}
				for _, restart := range restarts {
					restart()
				}
				w.sleep(10 * time.Second)
				for _, n := range w.nodes {
					n.process.files.unreadable = func(name string, _ *inode) bool { return strings.HasSuffix(name, ".sst") }
				}
				w.sleep(2 * w.sizes.ScrubEvery)
				for _, n := range w.nodes {
					w.must(n.damagedFiles() > 0, "%s has met no error", n)
					n.unreadable = nil
					n.process.files.unreadable = nil
				}
				w.awaitReady()
				end()
				w.mustKeep(starts)
			})
		})
	}
}

func TestANodeWithABadSectorUnderASmallFileRecovers(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]func(*world, *node) string{
		"format": func(w *world, n *node) string {
			return fmt.Sprint(n.disk.nodeDir(), "/groups/", w.followedShard(n), "/FORMAT")
		},
		"founding-change": func(*world, *node) string { return dataDir + "/catalog/00000001" },
		"later-change":    func(*world, *node) string { return dataDir + "/catalog/00000002" },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, shortLogPlan(seed, 3), func(w *world) {
				n := w.nodes[2]
				starts := w.outgrowLog()
				restart := w.stop(record.Corrupt, n)
				bad := n.disk.find(path(w, n))
				w.must(bad != nil, "there is no file %s", path(w, n))
				n.unreadable = func(_ string, file *inode) bool { return file == bad }
				restart()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

func TestDamageThatIsFoundAtStartUpIsCounted(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*world, *node){
		"log": func(w *world, n *node) { w.flipBit(n.disk, "log", ".log") },
		"store": func(w *world, n *node) {
			w.flipBit(n.disk, fmt.Sprint("groups/", w.followedShard(n)), "FORMAT")
		},
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 3), func(w *world) {
				n := w.nodes[2]
				w.startWaiters()
				restart := w.stop(record.Corrupt, n)
				damage(w, n)
				restart()
				w.awaitReady()
				w.must(n.damagedFiles() == 1, "%s counts %d damaged files", n, n.damagedFiles())
			})
		})
	}
}
