package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// startGrowing starts an instance whose journal grows quickly, and returns its shard's nodes, of which the first leads.
func (w *world) startGrowing() (key uint64, nodes []*node) {
	w.deploy(sketched("loop", "nap: intermediateCatchEvent; duration PT1S\ncopy: scriptTask; script copy =document\nstart -> nap -> copy -> nap"))
	key = w.startWith("loop", fmt.Sprintf(`{"document":%q}`, strings.Repeat("x", 20_000)))
	w.sleep(10 * time.Second)
	return key, w.shardOf(record.Key(key)).nodes
}

// startPacker starts an instance that waits for a job, and returns its shard's nodes, of which the first leads.
func (w *world) startPacker() (key uint64, nodes []*node) {
	w.deploy(sketched("packer", "pack: serviceTask; job pack\nstart -> pack -> end"))
	key = w.startWith("packer", "{}")
	w.sleep(10 * time.Second)
	return key, w.shardOf(record.Key(key)).nodes
}

func (w *world) isStoppedForDisk(key uint64) bool {
	waits := w.describe(key).GetWaits()
	w.must(len(waits) == 1, "instance %d waits for %v", key, waits)
	return waits[0].Name == "DISK_NEARLY_FULL"
}

func (w *world) resumeStopped(key uint64) {
	w.must(w.isStoppedForDisk(key), "instance %d was not stopped", key)
	w.command(&api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: w.describe(key).Waits[0].Key}}})
}

func (w *world) setDocument(key uint64, size int) *api.Response {
	op := &api.SetVariables{ScopeKey: key, Variables: fmt.Appendf(nil, `{"document":%q}`, w.fresh(strings.Repeat("x", size)))}
	_, response := w.exchange(w.anyNode(), &api.Request{RequestId: w.fresh("id"), Op: &api.Request_SetVariables{SetVariables: op}})
	return response
}

func (w *world) slowSyncs(n *node, each, lasting time.Duration) {
	n.slowSync = each
	n.slowUntil = w.now + lasting
}

// hangDisk also writes something, since an idle node does not notice that its disk has died.
func (w *world) hangDisk(n *node) {
	w.slowSyncs(n, time.Hour, time.Hour)
	w.deploy(sketched("empty", "start -> end"))
	w.sleep(10 * time.Second)
}

func isRefusedForDisk(response *api.Response) bool {
	return strings.Contains(response.GetDetail(), "its disk is nearly full")
}

// Such a follower stores nothing, so stopping the instance would spare it nothing.
func TestAFollowerWhoseLowDiskHasDiedStopsNoInstance(t *testing.T) {
	t.Parallel()
	eachSeed(t, "dead", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			key, nodes := w.startGrowing()
			nodes[1].space.low = true
			w.sleep(5 * time.Second)
			w.hangDisk(nodes[1])
			w.resumeStopped(key)
			w.sleep(20 * time.Second)
			w.must(!w.isStoppedForDisk(key), "the instance was stopped again")
		})
	})
}

func TestTheRoomOnADeadDiskDoesNotCount(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		key, nodes := w.startPacker()
		nodes[1].space.scarce = true
		w.hangDisk(nodes[2])
		w.must(isRefusedForDisk(w.setDocument(key, 40_000)), "large writes go on filling the disk that the quorum needs")
	})
}

// The node is heard some time before its replica is.
func TestAFollowerThatReturnsWithANewDiskStopsNoInstance(t *testing.T) {
	t.Parallel()
	eachSeed(t, "replaced", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			key, nodes := w.startGrowing()
			nodes[1].space.low = true
			w.sleep(5 * time.Second)
			restart := w.stop(record.Kill, nodes[1])
			w.sleep(3 * time.Second)
			w.resumeStopped(key)
			nodes[1].space = space{}
			nodes[1].disk.replace(dataDir, nil)
			w.slowSyncs(nodes[1], 700*time.Millisecond, 20*time.Second)
			restart()
			w.sleep(30 * time.Second)
			w.must(!w.isStoppedForDisk(key), "the instance was stopped for the disk that is gone")
		})
	})
}

// Either follower is enough for a quorum, and the shard would stop if both disks became full.
func TestLargeWritesAreRefusedOnlyWhileNoFollowerHasRoom(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		key, nodes := w.startPacker()
		nodes[1].space.scarce = true
		w.sleep(3 * time.Second)
		w.must(w.setDocument(key, 40_000).Code == api.Code_OK, "a large write was refused for one follower's disk")
		nodes[2].space.scarce = true
		w.sleep(3 * time.Second)
		w.must(isRefusedForDisk(w.setDocument(key, 40_000)), "a large write was not refused for both")
		w.must(w.setDocument(key, 100).Code == api.Code_OK, "a small write was refused")
		nodes[1].space.scarce = false
		nodes[2].space.scarce = false
		w.sleep(3 * time.Second)
		w.must(w.setDocument(key, 40_000).Code == api.Code_OK, "a large write was refused although there is room")
	})
}

func TestTheLastOfTheFollowersDisksIsKeptForGivingSpaceBack(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		key, nodes := w.startPacker()
		var others []uint64
		for range 600 {
			others = append(others, w.startWith("packer", "{}"))
		}
		nodes[1].space.scarce = true
		nodes[2].space.scarce = true
		w.sleep(3 * time.Second)
		for _, other := range others {
			if w.shardOf(record.Key(other)).nodes[0] == nodes[0] {
				w.setDocument(other, 30_000)
			}
		}
		w.sleep(3 * time.Second)
		w.must(isRefusedForDisk(w.setDocument(key, 100)), "small writes go on filling both disks")
		w.command(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
		w.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}})
	})
}

// Each of the three nodes stores every shard, so any start takes room on the disk that refuses the write.
func TestStartsAreRefusedBeforeWritesWhenOneDiskIsNearlyFull(t *testing.T) {
	t.Parallel()
	var writeRefused, startAccepted bool
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		key, nodes := w.startPacker()
		nodes[0].space.scarce = true
		w.sleep(time.Minute)
		writeRefused = isRefusedForDisk(w.setDocument(key, 40_000))
		for range 30 {
			_, response := w.exchange(nodes[1], &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "packer"}}})
			startAccepted = startAccepted || response.Code == api.Code_OK
		}
	})
	require.False(t, writeRefused && startAccepted)
}
