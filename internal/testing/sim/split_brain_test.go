package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// These are the steps in docs/troubleshooting.md.
func TestWhatASplitBrainAcknowledgedCanBeBackedUpAndRestored(t *testing.T) {
	t.Parallel()
	for name, founders := range map[string]int{"lone-founder": 1, "loopback-seeds": 3} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := movingPlan(seed, founders)
			restored := reliablePlan(seed, 1)
			restored.archive = p.archive
			var started []uint64
			runScript(t, p, func(w *world) {
				strays := w.nodes[:founders]
				var heal func()
				if founders == 1 {
					_, heal = w.returnOutOfReach(strays[0].backUp())
				} else {
					w.onLoopback = true
					_, heal = w.wipeSeedsOutOfReach(record.Reboot)
				}
				ask := func(req *api.Request) *api.Response {
					for _, n := range strays {
						w.must(w.eventually(20*time.Second, n.ready), "%s does not go on", n)
					}
					e, response := w.exchange(strays[0], req)
					w.must(e.OK(), "%v got %s", req, e)
					return response
				}
				ask(&api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{sketched("long", "work: serviceTask; job long\nstart -> work -> end")}}}})
				for range 12 {
					started = append(started, ask(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long"}}}).Key)
				}

				for _, n := range strays {
					n.mayStop = true
				}
				heal()
				w.logFault(record.Kill, "", strays, nil)
				all(w, strays, func(n *node) { w.mustStop(n, 10*time.Second, "went on alone") })
				w.sever(strays, w.others(strays...))
				for _, n := range strays {
					n.disk.find(dataDir).replace("SPLIT_BRAIN", nil)
					n.mayStop = false
					n.revive()
				}
				id := ask(&api.Request{Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}}).Key
				w.sleep(10 * time.Second)
				restored.restore = backupDir + "/" + ask(&api.Request{Op: &api.Request_GetBackup{GetBackup: &api.GetBackup{Id: id}}}).GetBackup().GetName()
			})
			runScript(t, restored, func(w *world) {
				for _, key := range started {
					e, _ := w.journal(record.Key(key))
					w.must(e.OK(), "instance %d answers %s", key, e)
				}
			})
		})
	}
}
