package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/verify/record"
)

// The older disk has the only replica of groups that have ended since, and so no fellow to ask.
func TestAFounderDoesNotReviveTheGroupsThatItHeldAlone(t *testing.T) {
	t.Parallel()
	for _, known := range []int{0, 3} {
		for _, stop := range []record.Kind{record.Kill, record.Reboot} {
			eachSeed(t, fmt.Sprint(stop, "-knowing-", known), func(t *testing.T, seed uint64) {
				p := movingPlan(seed, 1)
				p.linkLatency = 30 * time.Millisecond
				mustHold(t, p, func(w *world) {
					founder := w.nodes[0]
					w.join(known)
					w.must(w.eventually(10*time.Second, func() bool { return len(founder.process.engine.Catalog().Members) > known }), "nobody joins")
					older := founder.backUp()
					w.join(3 - known)
					w.sleep(time.Second)
					w.settle(time.Minute)
					starts := w.startWaiters()

					restart, endLoss := w.stop(stop, founder), w.logFault(record.Rollback, "", []*node{founder}, nil)
					founder.disk.replace(dataDir, older)
					endLoss()
					heal := w.sever([]*node{founder}, w.others(founder))
					restart()
					w.after(200*time.Millisecond, heal)
					all(w, starts, func(c *record.Call) {
						read := w.readInstance(founder, c.Key)
						w.must(read.OK() || !read.Conclusive(), "instance %d answers %s", c.Key, read.Exchange)
					})
					w.awaitReady()
					w.mustKeep(starts)
				})
			})
		}
	}
}
