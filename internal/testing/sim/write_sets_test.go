package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// writeSetShare runs f, and returns for how many of the entries that a node applied meanwhile
// as a follower of the shards it took rows.
func (n *node) writeSetShare(f func()) float64 {
	count := func() (written, applied float64) {
		health, _ := n.health()
		for _, r := range health.Replicas[1:] {
			if !r.Leading {
				written = written + float64(r.WriteSetEntries)
				applied = applied + float64(r.Applied)
			}
		}
		return written, applied
	}
	writtenBefore, appliedBefore := count()
	f()
	written, applied := count()
	return (written - writtenBefore) / (applied - appliedBefore)
}

func TestFollowersTakeRowsAgainAfterBeingCutOff(t *testing.T) {
	t.Parallel()
	eachSeed(t, "cut-off", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.sizes.WriteSetEvery = 100 * time.Millisecond
		p.storyGap = 50 * time.Millisecond
		p.length = 30 * time.Second
		mustHold(t, p, func(w *world) {
			w.sleep(5 * time.Second)
			w.meanwhile(0, w.tellStories)
			w.sleep(3 * time.Second) // The shards log their models meanwhile, which are too large for a write set.
			n := w.nodes[2]
			before := n.writeSetShare(func() { w.sleep(3 * time.Second) })
			w.block(record.Partition, []*node{n}, w.others(n), 3*time.Second)
			w.sleep(10 * time.Second) // It takes its own shard back meanwhile.
			after := n.writeSetShare(func() { w.sleep(5 * time.Second) })
			w.must(before > 0.9 && after > 0.9, "it took rows for %.2f of its entries, and afterwards for %.2f", before, after)
		})
	})
}
