package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

var booking = sketched("booking", "rate: businessRuleTask; with calledDecision decisionId fee resultVariable fee\ncall: callActivity; call label\nstart -> rate -> call")

func label(edition int) *api.Resource {
	return sketched("label", fmt.Sprintf("print: scriptTask; script label =%d\nstart -> print", edition))
}

// rateAndLabel starts a booking through a node. If that is acknowledged, it must have used one edition of its decision and its child.
func (w *world) rateAndLabel(via *node, edition int) (acknowledged bool) {
	e, response := w.exchange(via, &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "booking", Await: new(api.Await)}}})
	got := string(response.GetInstance().GetVariables())
	isRight := strings.Contains(got, fmt.Sprintf(`"edition":%d,`, edition)) && strings.Contains(got, fmt.Sprintf(`"label":%d}`, edition))
	w.must(!e.OK() || isRight, "a booking after the deployment of edition %d has %s", edition, got)
	return e.OK()
}

func TestARequestAfterADeploymentGetsItsDecisionAndItsChild(t *testing.T) {
	t.Parallel()
	eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 5), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			w.deploy(booking)
			for edition := 1; edition <= 6; edition++ {
				w.deploy(feeFile(edition), label(edition))
				all(w, make([]int, 10), func(int) { w.must(w.rateAndLabel(w.anyNode(), edition), "a booking has failed") })
			}
		})
		require.Empty(t, w.failures)
	})
}

// The cell's shards have used neither before, and a deployment does not wait for them.
func TestACellThatIsCutOffFromTheCatalogDecidesAndCalls(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 12), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			o := w.newOutpost()
			w.deploy(booking, feeFile(1), label(1))
			heal := w.sever(o.cell, w.others(o.cell...))
			deployed, _ := w.exchange(o.keepers[0], &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{
				feeFile(2), label(2), sketched("catcher", "take: receiveTask; message unheard-of =key\nstart -> take"),
			}}}})
			w.must(deployed.OK(), "the deployment got %s", deployed)
			acknowledged := 0
			all(w, make([]int, 40), func(int) {
				if w.rateAndLabel(o.cell[0], 1) {
					acknowledged++
				}
			})
			w.must(acknowledged > 0, "the cell finishes no booking while it is cut off")
			heal()
			w.sleep(10 * time.Second)
			all(w, make([]int, 40), func(int) { w.must(w.rateAndLabel(o.cell[0], 2), "a booking has failed") })
		})
		require.Empty(t, w.failures)
	})
}
