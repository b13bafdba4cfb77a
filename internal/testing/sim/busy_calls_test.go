package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The reply to a parent's start waits for its spread children, which their shards admit like starts.
func TestAnAcceptedStartGetsItsChildrenInAnOverload(t *testing.T) {
	t.Parallel()
	const seconds = 8
	for name, test := range map[string]struct {
		// These are the starts a second of each process.
		parents, children int
		// Only the process that floods may be refused.
		flood string
		limit time.Duration
	}{
		"of the process that it calls": {parents: 2, children: 400, flood: "child", limit: time.Second},
		"of its own process":           {parents: 100, children: 4, flood: "parent", limit: promisedDelay},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var waits []time.Duration
			refused := map[string]int{}
			w := simulate(t, slowPlan(), logs(), func(w *world) {
				w.awaitReady()
				w.deploy(sketched("child", scriptOf10ms+"start -> work -> end"),
					sketched("parent", "each: callActivity; call child; each item =for i in 1..6 return i\nstart -> each -> end"))
				// The shards log the models, and learn what they cost.
				for range 12 {
					w.command(startOf("parent"))
					w.command(startOf("child"))
				}
				offer := func(process string, perSecond int) {
					for range perSecond * seconds {
						w.meanwhile(seconds*time.Second, func() {
							sent := w.now
							switch _, response := w.exchange(w.anyNode(), startOf(process)); {
							case response.Code == api.Code_RESOURCE_EXHAUSTED:
								refused[process]++
							case process == "parent":
								waits = append(waits, w.now-sent)
							}
						})
					}
				}
				offer("parent", test.parents)
				offer("child", test.children)
				w.must(w.eventually(time.Minute, w.storyTasks.idle), "the load does not end")
			})
			require.Empty(t, w.failures)
			slices.Sort(waits)
			t.Log(len(waits), waits[len(waits)/2], waits[len(waits)-1], refused)
			require.Less(t, slices.Max(waits), test.limit, "an accepted parent has waited")
			require.Positive(t, refused[test.flood], "the flood was no overload")
			require.Len(t, refused, 1, "the light process was refused too: %v", refused)
		})
	}
}
