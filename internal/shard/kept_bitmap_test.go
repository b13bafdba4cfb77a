package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// dropBitmap leaves the rows as a release without the bitmap of kept instances would have written them.
func (r *replica) dropBitmap() {
	r.reopenInFormat(format, func() {
		for _, key := range r.Rows.FirstKeys(rows.In(rows.TableKeptBitmap), rows.In(rows.TableKeptBitmap).End(), 1<<20) {
			r.Rows.Delete(key)
		}
		r.Meta.BitmapFrom = 0
	})
}

// mustHaveTheChangesOfAllThatIsKept is what the feed relies on.
func (h *history) mustHaveTheChangesOfAllThatIsKept() {
	events := map[uint64]uint64{}
	for _, r := range h.shards {
		for row := uint64(1); row <= r.LastChange(); row++ {
			for _, c := range r.AppendChanges(nil, row) {
				if c.Instance != 0 && r.Slots.Contains(keys.Slot(c.Instance)) {
					events[c.Instance] += c.Events
				}
			}
		}
	}
	for _, run := range h.runs {
		if !run.gone {
			require.Equal(h.t, h.version(run.key), events[run.key], "instance %s", run.id)
		}
	}
}

func FuzzTheChangeLogKeepsExactlyTheInstancesThatAreKept(f *testing.F) {
	for seed := range short.Seeds(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		h := &history{cluster: newCluster(t), Rand: rand.New(rand.NewPCG(seed, 1)), retention: 70 * time.Second}
		h.configure(time.Minute, h.retention)
		h.deploy("p", "work: serviceTask; job work\nstart -> work")
		h.begin()
		for step := range 1200 {
			h.act()
			switch r := h.shards[h.IntN(len(h.shards))]; {
			case step == 300 && seed%2 == 0:
				for _, r := range h.shards {
					r.dropBitmap()
				}
			case step%400 == 350:
				h.splitAny()
			case step%10 == 0:
				r.Meta.Block += h.Uint64N(200) // Messages and signals take blocks too.
				h.commit(r)
			case step%100 == 1:
				h.mustHaveTheChangesOfAllThatIsKept()
			}
		}
		h.mustAnswer()
		h.mustHaveTheChangesOfAllThatIsKept()
		h.mustLeaveNothing()
	})
}

func TestTrimmingTheChangeLogReadsNoInstance(t *testing.T) {
	const count = 300
	c := newCluster(t)
	c.configure(24*time.Hour, 10*time.Second)
	c.deploy("p", "start -> end")
	r := c.shards[0]
	passOnDisk := func(span int64) {
		r.checkpoint()
		r.checkpoint()
		c.now += span
		c.settle()
	}
	for n := range count {
		c.must(fmt.Sprint(n), "k1", start("p", "", nil))
	}
	passOnDisk(20 * state.Second)
	require.Zero(t, c.rowCounts()["instance"])
	changeRows := c.rowCounts()["change"]
	require.GreaterOrEqual(t, changeRows, count)

	before := r.store.DiskReads()
	passOnDisk(2 * minute)
	require.Less(t, c.rowCounts()["change"], changeRows-count+1, "only the latest changes are left")
	require.Less(t, r.store.DiskReads()-before, changeRows+count/10)
}
