package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A sealed shard stays until all its successors have leaders, and shares the node's log with those that have.
func TestAMoveThatCannotEndDoesNotFillTheLog(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-6", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.replaceAfter = 0
		mustHold(t, p, func(w *world) {
			w.startWaiters()
			founders := w.others()
			newcomers := w.join(3)
			_, ok := w.awaitHandOver(10 * time.Second)
			w.must(ok, "no shard is handed over")
			var restarts []func()
			for _, n := range newcomers {
				restarts = append(restarts, w.stop(record.Kill, n))
			}
			m := w.catalog()
			away := catalog.Slots(m.Moves[0].To[1])
			for range 150 {
				requests := make([]record.Request, 20)
				for i := range requests {
					requests[i] = w.waiter()
				}
				requests = slices.DeleteFunc(requests, func(r record.Request) bool { return away.Contains(keys.SlotOf(m.Salt, r.BusinessID)) })
				all(w, requests, func(r record.Request) { w.call(founders[0], r) })
				w.sleep(200 * time.Millisecond)
			}
			w.must(w.catalog().Move(catalog.MoveID(m.Moves[0])) != nil, "the move has ended")
			for _, n := range founders {
				disk := n.process.files.root
				segments := int64(len(disk.find(disk.nodeDir() + "/log").entries))
				w.must(segments <= 5*p.sizes.LogSpare/p.sizes.LogSegment, "the log of %s has %d segments", n, segments)
			}
			for _, restart := range restarts {
				restart()
			}
		})
	})
}
