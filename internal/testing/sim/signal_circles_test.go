package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// circlesEnd starts an instance that throws some signals. Each starts its own process again, twice, and is then done.
func circlesEnd(t *testing.T, circles int) (ended bool) {
	const again = "start: startEvent; signal again\nchoice: exclusiveGateway\ncry: endEvent; signal again; input n =n + 1\n" +
		"start -> choice\nchoice -> end if =n = 3\nchoice -> cry by default"
	burst := fmt.Sprintf("each: subProcess; each x =for i in 1..%d return i\n  begin: startEvent\n"+
		"  cry: endEvent; signal again; input n =1\n  begin -> cry\nstart -> each", circles)
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("again", again), sketched("burst", burst))
		w.exchange(w.anyNode(), startOf("burst"))
		ended = w.eventually(time.Minute, func() bool {
			w.sleep(time.Second)
			counts, _ := w.countsAndPosition()
			var completed int
			for _, count := range counts.Definitions {
				completed += int(count.Completed)
			}
			return completed == 3*circles+1
		})
	})
	require.Empty(t, w.failures)
	return ended
}

func TestABurstOfSignalsThatStartTheirOwnThrowerComesToAnEnd(t *testing.T) {
	t.Parallel()
	require.True(t, circlesEnd(t, 20))
	ended := circlesEnd(t, 1000)
	knownissue.Expect(t, "throttled-circle-stalls", func(t testing.TB) { require.True(t, ended) })
}
