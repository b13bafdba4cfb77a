package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The leader goes on in the same term. The id's time ends during the longer freeze, and just after the shorter one.
func TestRequestIDsOutlastAFreezeOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, frozen := range []time.Duration{70 * time.Second, 50 * time.Second} {
		eachSeed(t, frozen.String(), func(t *testing.T, seed uint64) {
			runScript(t, reliablePlan(seed, 3), func(w *world) {
				w.command(&api.Request{Op: &api.Request_ChangeSettings{ChangeSettings: &api.Settings{DedupWindow: new(int64(60_000)), Retention: new(int64(1000))}}})
				w.deploy(&api.Resource{Name: "brief.bpmn", Content: bpmntest.Sketch("brief", "start -> end")})
				w.sleep(time.Second)
				start := func() uint64 {
					return w.sendUntilAnswered(&api.Request{RequestId: "brief", Op: &api.Request_Start{Start: &api.Start{ProcessId: "brief"}}}, w.nodes...).Key
				}
				first := start()
				w.sleep(5 * time.Second)
				all(w, w.nodes, func(n *node) { w.pause(n, frozen) })
				w.sleep(15 * time.Second)
				w.must(start() == first, "the repeat has made a second instance")
				w.sleep(time.Minute)
				w.must(start() != first, "the id is never forgotten")
			})
		})
	}
}
