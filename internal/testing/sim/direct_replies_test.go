package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMostRequestsThatWaitForASecondShardTakeADirectReply(t *testing.T) {
	t.Parallel()
	const payees = 200
	p := reliablePlan(1, 12)
	var directReplies uint64
	runScript(t, p, func(w *world) {
		w.deploy(sketched("payee", "wait: receiveTask; message paid =box\nstart -> wait"))
		pay := func() (soFar uint64) {
			for range payees {
				w.meanwhile(4*time.Second, func() {
					box := w.fresh("box")
					w.startWith("payee", fmt.Sprintf(`{"box":%q}`, box))
					w.command(publication("paid", box, time.Hour))
				})
			}
			w.must(w.eventually(time.Minute, w.storyTasks.idle), "the load does not end")
			for _, n := range w.nodes {
				health, _ := n.health()
				soFar += health.DirectReplies
			}
			return soFar
		}
		warmUp := pay()
		directReplies = pay() - warmUp
	})
	t.Logf("%d of %d requests", directReplies, 2*payees)
	require.Greater(t, directReplies, uint64(payees))
}
