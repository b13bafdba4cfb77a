package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// flipBit damages the largest file of a kind in one of a node's folders. The bit is near the
// file's start, which in a table is a block of rows that opening the store does not read.
func (w *world) flipBit(disk *inode, folder, suffix string) {
	files := disk.find(disk.nodeDir() + "/" + folder).entries
	largest := new(inode)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if strings.HasSuffix(name, suffix) && len(files[name].data) > len(largest.data) {
			largest = files[name]
		}
	}
	w.must(len(largest.data) > 0, "%s has no file that ends in %s", folder, suffix)
	largest.data[len(largest.data)/4] ^= 1
}

func (n *node) damagedFiles() uint64 {
	health, _ := n.health()
	return health.DamagedFiles
}

// followedShard returns a shard that the node holds and does not usually lead.
func (w *world) followedShard(n *node) uint64 {
	groups := w.groups()[1:]
	return groups[slices.IndexFunc(groups, func(g group) bool { return slices.Index(g.nodes, n) > 0 })].id
}

// An operator takes a node's readiness as leave to replace the next disk.
func TestANodeThatReturnsWithADamagedTableIsNotReadyUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	eachSeed(t, "then-wipe", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			damaged := w.nodes[2]
			wiped := w.nodes[1]
			starts := slices.Concat(w.startWaiters(), w.startWaiters(), w.startWaiters(), w.startWaiters())
			w.sleep(2 * w.sizes.CheckpointEvery)
			restart := w.stop(record.Corrupt, damaged)
			w.flipBit(damaged.disk, fmt.Sprint("groups/", w.followedShard(damaged)), ".sst")
			restart()
			w.awaitReady()
			setAside := fmt.Sprint(damaged.process.files.root.nodeDir(), "/groups/", w.followedShard(damaged), ".damaged")
			w.must(damaged.process.files.root.find(setAside) != nil, "%s is ready with a damaged store", damaged)

			restart = w.stop(record.Wipe, wiped)
			wiped.disk.replace(dataDir, nil)
			restart()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func TestARunningNodeFindsDamageThatNoRequestReads(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".sst", ".log"} {
		eachSeed(t, suffix[1:], func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 3), func(w *world) {
				n := w.nodes[2]
				starts := w.startWaiters()
				w.sleep(2 * w.sizes.CheckpointEvery)
				folder := "log"
				if suffix == ".sst" {
					folder = fmt.Sprint("groups/", w.followedShard(n))
				}
				end := w.logFault(record.Corrupt, "", []*node{n}, nil)
				w.flipBit(n.process.files.root, folder, suffix)
				w.must(w.eventually(30*time.Second, func() bool { return n.damagedFiles() == 1 }), "%s has not found the damage", n)
				w.awaitReady()
				end()

				// Had the damage stayed, the node would now lose its log or store, and wait for node 1.
				w.sleep(2 * w.sizes.CheckpointEvery)
				restartFirst := w.stop(record.Kill, w.nodes[0])
				w.stop(record.Kill, n)()
				w.must(w.eventually(10*time.Second, n.ready), "%s is not ready after a restart", n)
				w.must(n.damagedFiles() == 0, "%s still had a damaged file", n)
				w.mustKeep(starts)
				restartFirst()
			})
		})
	}
}
