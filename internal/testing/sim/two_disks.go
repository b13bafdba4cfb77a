package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/testing/verify/record"
)

// spoilTwoDisks gives two replicas of one shard bad disks, in quick succession. The shard may
// then wait, until the second disk is put back as an operator would. It must never forget.
//
// Both losses are of a kind that a node can notice. A copy that is restored during a reboot is not;
// package recovery says why nothing can make up for that beside a second bad disk.
func (w *world) spoilTwoDisks() {
	first := w.anyNode()
	groupPeers := w.groupPeers(first)
	// A disk that is put back is an older copy for the shards that did not wait, which --trust-disks rules out.
	if len(groupPeers) < 2 || w.trustDisks {
		return
	}
	second := oneOf(w.rand, groupPeers...)
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.unsound || n.diskFaulty || n.outages > 0 }) {
		return
	}
	pair := []*node{first, second}
	var older []*inode
	for _, n := range pair {
		n.diskFaulty = true
		n.unsound = true
		n.keepsMark = true
		older = append(older, n.backUp())
	}
	// The third replica falls behind, so that the other two have the only copies of something.
	if w.chance(0.7) {
		w.block(record.Partition, pair, w.others(pair...), w.faultDuration())
	} else {
		w.sleep(w.faultDuration())
	}
	w.loseNoticeably(first, older[0])
	w.sleep(w.between(0, oneOf(w.rand, 200*time.Millisecond, time.Second, 3*time.Second)))
	sound := w.loseNoticeably(second, older[1])

	if !w.eventually(10*time.Second, func() bool { return first.ready() && second.ready() }) {
		// If the second node has recovered and gone on, then its former disk is an older copy by now. Putting
		// that back while the first is still empty would lose two disks for good, and the shard must then wait.
		w.eventually(time.Minute, func() bool { return second.awaitsRecovery() || first.isStranded() || first.ready() })
		w.putBack(second, sound)
	}
	for _, n := range pair {
		n.diskFaulty = false
		n.keepsMark = false
	}
}

// awaitsRecovery reports whether a running node has no replicas yet, or has one that has lost its data and waits.
// A replica that only waits for answers after a reboot may have gone on since its disk was changed.
func (n *node) awaitsRecovery() bool {
	health, ok := n.health()
	waits := func(r replica.Status) bool { return r.Wait.Reason != "" && r.Wait.Lost }
	return ok && (len(health.Replicas) == 0 || slices.ContainsFunc(health.Replicas, waits))
}

// isStranded reports whether a running node has a replica that waits because it has only the end
// of the log. The rest is on the disk that was taken away.
func (n *node) isStranded() bool {
	health, _ := n.health()
	return slices.ContainsFunc(health.Replicas, func(r replica.Status) bool { return strings.Contains(r.Wait.Reason, "only the end of the log") })
}

// loseNoticeably restarts a node with an empty or an older disk, and returns the one that it had.
func (w *world) loseNoticeably(n *node, older *inode) (sound *inode) {
	n.kill()
	sound = n.backUp()
	kind := oneOf(w.rand, record.Wipe, record.Rollback)
	if kind == record.Wipe {
		older = nil
	}
	n.disk.replace(dataDir, older)
	w.keepDown(kind, "one of two", n, w.between(0, 500*time.Millisecond))
	return sound
}

// putBack restarts a node with the disk that it had lost.
func (w *world) putBack(n *node, sound *inode) {
	n.kill()
	n.disk.replace(dataDir, sound)
	w.keepDown(record.Rollback, "its own disk again", n, 0)
}
