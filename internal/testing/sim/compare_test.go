package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func plantingPlan(seed uint64) plan {
	p := plainPlan(seed, 3)
	p.plantsRows = true
	p.sizes.CompareEvery = 2 * time.Second
	return p
}

// plant stops a node and changes one of its stores, leaving every checksum right.
func (w *world) plant(n *node, group uint64, change func(*store.Store)) (restart func()) {
	restart = w.stop(record.Corrupt, n)
	rows := w.openStore(n, n.disk, int(group))
	change(rows)
	w.must(rows.Freeze(rows.Durable()).Write() == nil && rows.Close() == nil, "cannot plant a row")
	return restart
}

func strayRow(value string) func(*store.Store) {
	return func(rows *store.Store) { rows.Put([]byte("\x3Fstray"), []byte(value)) }
}

// alterJournal changes one byte of the request id with which an instance was started.
func (w *world) alterJournal(start *record.Call) func(*store.Store) {
	const tableInstance = 12
	return func(rows *store.Store) {
		key := keys.AppendByAge([]byte{tableInstance}, uint64(start.Key))
		journal := bytes.Clone(rows.Get(key))
		at := bytes.Index(journal, []byte(start.ID))
		w.must(at >= 0, "the journal of instance %d lacks its request id: %q", start.Key, journal)
		journal[at] ^= 1
		rows.Put(key, journal)
	}
}

func (w *world) shardOf(key record.Key) group {
	shards := w.groups()[1:]
	return shards[slices.IndexFunc(shards, func(g group) bool {
		return catalog.Slots(w.catalog().Placement(g.id)).Contains(keys.Slot(uint64(key)))
	})]
}

func (n *node) replica(group uint64) replica.Status {
	health, _ := n.health()
	for _, r := range health.Replicas {
		if r.Group == group {
			return r
		}
	}
	return replica.Status{}
}

// mustOutvote demands that one replica of a group is rebuilt, once, and that the dispute then ends.
func (w *world) mustOutvote(g group, wrong *node) {
	w.must(w.eventually(time.Minute, func() bool { return wrong.replica(g.id).Outvoted > 0 }), "%s is not outvoted", wrong)
	w.awaitReady()
	w.sleep(10 * time.Second)
	for _, n := range g.nodes {
		r := n.replica(g.id)
		w.must(r.Agreement == replica.Agreeing && (r.Outvoted == 1) == (n == wrong), "%s ends with %+v", n, r.Comparisons)
	}
}

func TestAReplicaWithARowThatNobodyReadsIsOutvoted(t *testing.T) {
	t.Parallel()
	for place, role := range []string{"leader", "follower"} {
		eachSeed(t, role, func(t *testing.T, seed uint64) {
			p := plantingPlan(seed)
			p.length = 30 * time.Second
			p.sizes.CompareEvery = 8 * time.Second // It has the lead back before the first.
			mustHold(t, p, func(w *world) {
				starts := w.startWaiters()
				w.sleep(2 * w.sizes.CheckpointEvery)
				g := w.groups()[1]
				w.plant(g.nodes[place], g.id, strayRow("row"))()
				w.meanwhile(0, w.tellStories)
				w.mustOutvote(g, g.nodes[place])
				w.mustKeep(starts)
			})
		})
	}
}

// Without routine comparisons or audits, only the write set's checksum can show the difference.
func TestAFollowerDoesNotExtendARowThatDiffersFromItsLeaders(t *testing.T) {
	t.Parallel()
	eachSeed(t, "journal", func(t *testing.T, seed uint64) {
		p := plantingPlan(seed)
		p.sizes.WriteSetEvery = 100 * time.Millisecond
		p.sizes.CompareEvery = 0
		p.sizes.AuditOneIn = 0
		mustHold(t, p, func(w *world) {
			start := w.insist(w.waiter())
			w.sleep(2 * w.sizes.CheckpointEvery)
			g := w.shardOf(start.Key)
			// After a checkpoint the leader sends the whole row again, which mends the follower's. So the rest begins just after one.
			stored := func() uint64 { return g.nodes[0].replica(g.id).Store.DiskBytes }
			before := stored()
			w.send(start.Key, false)
			w.must(w.eventually(time.Minute, func() bool { return stored() != before }), "the leader writes no checkpoint")
			// The leader sends only the new step of a journal that it has in memory.
			w.send(start.Key, false)
			// That first write set has the whole row, which would mend the follower's. So it comes before the damage.
			w.sleep(2 * p.sizes.WriteSetEvery)
			w.plant(g.nodes[1], g.id, w.alterJournal(start))()
			for range 8 {
				w.sleep(300 * time.Millisecond)
				w.send(start.Key, false)
			}
			w.mustOutvote(g, g.nodes[1])
		})
	})
}

// A row that the leader reads from its disk is sent whole. Followers that merely wrote it would
// all agree on the wrong one from then on.
func TestFollowersThatAuditAWriteSetOutvoteALeaderWithAWrongRow(t *testing.T) {
	t.Parallel()
	eachSeed(t, "journal", func(t *testing.T, seed uint64) {
		p := plantingPlan(seed)
		p.sizes.WriteSetEvery = 100 * time.Millisecond
		p.sizes.CompareEvery = 0
		p.sizes.AuditOneIn = 1
		mustHold(t, p, func(w *world) {
			start := w.insist(w.waiter())
			w.sleep(2 * w.sizes.CheckpointEvery)
			g := w.shardOf(start.Key)
			leader := g.nodes[0]
			w.plant(leader, g.id, w.alterJournal(start))()
			w.must(w.eventually(time.Minute, func() bool { return leader.replica(g.id).Leading }), "%s does not lead again", leader)
			w.startWaiters() // Followers wait for patches only while those keep coming.
			w.send(start.Key, false)
			w.mustOutvote(g, leader)
		})
	})
}

func TestAShardWhoseReplicasAllDifferStopsUntilAnOperatorRemovesOne(t *testing.T) {
	t.Parallel()
	eachSeed(t, "stray-rows", func(t *testing.T, seed uint64) {
		mustHold(t, plantingPlan(seed), func(w *world) {
			start := w.insist(w.waiter())
			w.sleep(2 * w.sizes.CheckpointEvery)
			g := w.shardOf(start.Key)
			end := w.logFault(record.Corrupt, "", w.nodes, nil)
			restarts := []func(){w.plant(g.nodes[1], g.id, strayRow("one")), w.plant(g.nodes[2], g.id, strayRow("another"))}
			w.sleep(5 * time.Second) // Digests from before the damage may be under way, and would form a quorum.
			for _, restart := range restarts {
				restart()
			}
			for _, n := range g.nodes {
				stopped := func() bool { return strings.Contains(n.replica(g.id).Trouble, "no quorum of them agrees") }
				w.must(w.eventually(time.Minute, stopped), "%s has not stopped", n)
			}
			for _, n := range g.nodes {
				read, _ := w.readJournal(n, start.Key, 1)
				write := w.call(n, w.identify(record.Request{Op: record.Send, Target: start.Key, Name: mail}))
				w.must(!read.Conclusive() && !write.Conclusive(), "a stopped shard answers %s and %s", read.Exchange, write.Exchange)
				w.must(n.replica(g.id).Outvoted == 0, "%s has discarded its rows", n)
			}

			restart := w.stop(record.Kill, g.nodes[1])
			g.nodes[1].disk.find(g.nodes[1].disk.nodeDir()+"/groups").replace(fmt.Sprint(g.id), nil)
			restart()
			w.mustOutvote(g, g.nodes[2])
			end()
			w.mustKeep(append(w.startWaiters(), start))
		})
	})
}
