package sim

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	stored "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// spoilTwoDisks gives two replicas of one shard bad disks, in quick succession. The shard may
// then wait, until the second disk is put back as an operator would. It must never forget.
//
// A copy that is restored during a reboot goes unnoticed. Package recovery says why nothing can make up for
// two such disks. So the marks are kept if both disks are older copies.
func (w *world) spoilTwoDisks() {
	first := w.anyNode()
	groupPeers := w.groupPeers(first)
	// A disk that is put back is an older copy for the shards that did not wait, which --trust-disks rules out.
	if len(groupPeers) < 2 || w.trustDisks {
		return
	}
	second := oneOf(w.rand, groupPeers...)
	if w.anyDiskInTrouble() {
		return
	}
	pair := []*node{first, second}
	kinds := []record.Kind{oneOf(w.rand, badDisks...), oneOf(w.rand, badDisks...)}
	var older []*inode
	for _, n := range pair {
		n.spoil()
		n.keepsMark = kinds[0] == record.Rollback && kinds[1] == record.Rollback
		older = append(older, n.backUp())
	}
	second.awaitsDisk = true
	// The third replica falls behind, so that the other two have the only copies of something.
	if w.chance(0.7) {
		w.block(record.Partition, pair, w.others(pair...), w.faultDuration())
	} else {
		w.sleep(w.faultDuration())
	}
	w.loseDisk(first, kinds[0], older[0])
	w.sleep(w.between(0, oneOf(w.rand, 200*time.Millisecond, time.Second, 3*time.Second)))
	sound := w.loseDisk(second, kinds[1], older[1])

	if !w.eventually(10*time.Second, func() bool { return first.ready() && second.ready() }) {
		// For the shards in which the second node has gone on, its former disk is an older copy by now. Putting
		// that back while the first still lacks one of those would lose two disks for good.
		w.eventually(time.Minute, first.hasCaughtUpOrWaits)
		if !second.hasLostNothing() {
			w.putBack(second, sound)
			second.hasDiskBack = true
		}
	}
	second.awaitsDisk = false
	for _, n := range pair {
		n.diskFaulty = false
		n.keepsMark = false
	}
}

var badDisks = []record.Kind{record.Wipe, record.Wipe, record.Rollback, record.Rollback, record.Tear}

func (w *world) anyDiskInTrouble() bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { return n.unsound || n.diskFaulty || n.outages > 0 })
}

// swapFolders reboots the three nodes of a cluster, each on its neighbour's data folder. All replicas are then blank,
// and must wait until the folders are put right.
func (w *world) swapFolders() {
	if len(w.nodes) != 3 || w.reshapes || w.anyDiskInTrouble() {
		return
	}
	defer w.logFault(record.Reboot, "folders swapped", w.nodes, nil)()
	for _, n := range w.nodes {
		n.diskFaulty = true
	}
	w.rotateFolders(1, true)
	w.sleep(w.faultDuration())
	w.rotateFolders(2, w.chance(0.5))
	for _, n := range w.nodes {
		n.diskFaulty = false
	}
}

// rotateFolders restarts each node on the data folder of the node that comes so many places after it.
func (w *world) rotateFolders(places int, reboot bool) {
	var folders []*inode
	for _, n := range w.nodes {
		n.kill()
		if reboot {
			n.losePower()
		}
		folders = append(folders, n.backUp())
	}
	for i, n := range w.nodes {
		n.disk.replace(dataDir, folders[(i+places)%len(folders)])
	}
	for _, n := range w.nodes {
		n.revive()
	}
}

// hasCaughtUpOrWaits reports whether a running node has no replicas yet, or only some that are verified or need an operator.
func (n *node) hasCaughtUpOrWaits() bool {
	health, ok := n.health()
	return ok && !slices.ContainsFunc(health.Replicas, func(r replica.Status) bool {
		return !r.Verified && !r.Wait.Answered && !n.world.isStranded(r.Group)
	})
}

// hasLostNothing reports whether a running node has replicas, which are all verified. No wait is for its former disk then.
func (n *node) hasLostNothing() bool {
	health, _ := n.health()
	return len(health.Replicas) > 0 && !slices.ContainsFunc(health.Replicas, func(r replica.Status) bool { return !r.Verified })
}

// isStranded reports whether some replica of a group says that it needs an operator, or that it has only the end of the
// log, whose rest is on the disk that was taken away. A replica that was catching up with it does not say so itself.
// A successor that is yet to begin is stranded with its parent.
func (w *world) isStranded(group uint64) bool {
	for _, move := range w.catalog().Moves {
		if slices.ContainsFunc(move.To, func(p *stored.Placement) bool { return p.Id == group }) && w.isStranded(move.From) {
			return true
		}
	}
	return slices.ContainsFunc(w.nodes, func(n *node) bool {
		health, _ := n.health()
		return slices.ContainsFunc(health.Replicas, func(r replica.Status) bool {
			return r.Group == group && (r.Wait.Answered || strings.Contains(r.Wait.Reason, "only the end of the log"))
		})
	})
}

// loseDisk restarts or reboots a node with an empty, an older or a torn disk, and returns the one that it had.
func (w *world) loseDisk(n *node, kind record.Kind, older *inode) (sound *inode) {
	n.kill()
	if w.chance(0.5) {
		n.losePower()
	}
	sound = n.backUp()
	switch kind {
	case record.Wipe:
		n.disk.replace(dataDir, nil)
	case record.Rollback:
		n.disk.replace(dataDir, older)
	default:
		n.damageEndOfLog()
	}
	w.keepDown(kind, "one of two", n, w.between(0, 500*time.Millisecond))
	return sound
}

// ownDir returns the folder of a disk that has a node's log and stores. After swapFolders, the disk has those of other members too.
func (n *node) ownDir(disk *inode) string {
	m := n.world.catalog()
	if member := m.MemberAt(n.address); member != nil {
		if dir := fmt.Sprintf("%s/%016x-node-%d", dataDir, m.Cluster, member.Id); disk.find(dir) != nil {
			return dir
		}
	}
	return disk.nodeDir()
}

// nodeDir returns the folder that has the log and the stores, on a disk that only one member has used.
func (n *inode) nodeDir() string {
	for _, name := range slices.Sorted(maps.Keys(n.find(dataDir).entries)) {
		if strings.Contains(name, "-node-") {
			return dataDir + "/" + name
		}
	}
	return ""
}

// damageEndOfLog flips a bit in the last record of the Raft log, which then looks like a torn write.
func (n *node) damageEndOfLog() { n.damageRecordBefore(math.MaxInt) }

// damageAcknowledgedEndOfLog does so to the last record that has a commit record.
func (n *node) damageAcknowledgedEndOfLog() {
	commitRecord := n.disk.find(n.ownDir(n.disk) + "/log/receipt").data
	n.damageRecordBefore(int(binary.LittleEndian.Uint64(commitRecord[8:])))
}

func (n *node) damageRecordBefore(offset int) {
	const segmentHeader, recordHeader, recordMagic = 24, 48, "\xf7rec"
	log := n.disk.find(n.ownDir(n.disk) + "/log")
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(log.entries)), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if len(names) == 0 {
		return // The node has joined, and has yet to be given a replica.
	}
	segment := log.entries[names[len(names)-1]]
	last := segmentHeader
	for at := last; at < offset && at+recordHeader <= len(segment.data) && string(segment.data[at:at+4]) == recordMagic; {
		last = at
		at += recordHeader + int(binary.LittleEndian.Uint32(segment.data[at+4:]))
	}
	segment.write(last+recordHeader-1, []byte{segment.data[last+recordHeader-1] ^ 1})
	segment.sync()
}

// putBack restarts a node with the disk that it had lost.
func (w *world) putBack(n *node, sound *inode) {
	n.kill()
	n.disk.replace(dataDir, sound)
	w.keepDown(record.Rollback, "its own disk again", n, 0)
}
