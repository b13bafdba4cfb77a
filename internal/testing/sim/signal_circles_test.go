package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// circlesEnd throws a burst of each of some signals. Each starts a process that passes a step and throws the next, until three have.
func circlesEnd(t *testing.T, circles int, step string, names ...string) (ended bool) {
	const again = "start: startEvent; signal %s\nstep: %s\nchoice: exclusiveGateway\ncry: endEvent; signal %s; input n =n + 1\n" +
		"start -> step -> choice\nchoice -> end if =n = 3\nchoice -> cry by default"
	const burst = "nap: intermediateCatchEvent; duration PT1S\neach: subProcess; each x =for i in 1..%d return i\n  begin: startEvent\n" +
		"  cry: endEvent; signal %s; input n =1\n  begin -> cry\nstart -> nap -> each"
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.awaitReady()
		for n, name := range names {
			w.deploy(sketched(name, fmt.Sprintf(again, name, step, names[(n+1)%len(names)])), sketched("burst-"+name, fmt.Sprintf(burst, circles, name)))
		}
		for _, name := range names {
			w.command(startOf("burst-" + name))
		}
		ended = w.eventually(time.Minute, func() bool {
			w.sleep(time.Second)
			counts, _ := w.countsAndPosition()
			var completed int
			for _, count := range counts.Definitions {
				completed += int(count.Completed)
			}
			return completed == len(names)*(3*circles+1)
		})
	})
	require.Empty(t, w.failures)
	return ended
}

func TestABurstOfSignalsThatStartTheirOwnThrowerComesToAnEnd(t *testing.T) {
	t.Parallel()
	require.True(t, circlesEnd(t, 1000, "task", "again"))
	require.True(t, circlesEnd(t, 1000, "intermediateCatchEvent; duration PT1S", "again"), "through a timer")
	require.True(t, circlesEnd(t, 1000, "task", "ping", "pong"), "through two names")
}

// Each name is new, so the shard registers for it in the run that throws it.
func TestAWaitGetsASignalThatItsOwnRunThrows(t *testing.T) {
	t.Parallel()
	const hear, cry = "hear: intermediateCatchEvent; signal =name\n", "cry: endEvent; signal =name\n"
	runScript(t, plainPlan(1, 5), func(w *world) {
		w.deploy(sketched("crier", cry+"start -> cry"), sketched("fork", hear+cry+"start -> hear\nstart -> cry"),
			sketched("caller", hear+"call: callActivity; call crier\nstart -> hear\nstart -> call"))
		all(w, slices.Repeat([]string{"fork", "caller"}, 40), func(processID string) {
			key := w.startWith(processID, fmt.Sprintf(`{"name":%q}`, w.fresh("signal")))
			w.must(w.describe(key).Summary.State == api.State_COMPLETED, "an instance of %s has missed its own signal", processID)
		})
	})
}
