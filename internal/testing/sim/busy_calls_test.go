package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// The reply to a parent's start waits for its spread children, which their shards admit like starts.
var busyCallModels = map[string]string{
	"child":       scriptOf10ms + "start -> work -> end",
	"parent":      "each: callActivity; call child; each item =for i in 1..6 return i\nstart -> each -> end",
	"grandparent": "one: callActivity; call parent\nstart -> one -> end",
}

// offerCalls offers so many starts a second of a caller, and of the child itself. It returns the longest
// that an accepted start of the caller has waited, and how many of each process were refused.
func offerCalls(t *testing.T, caller string, callers, children int) (longest time.Duration, refused map[string]int) {
	const seconds = 8
	refused = map[string]int{}
	w := simulate(t, slowPlan(), logs(), func(w *world) {
		w.awaitReady()
		for _, id := range []string{"child", "parent", "grandparent"} {
			w.deploy(sketched(id, busyCallModels[id]))
		}
		// The shards log the models, and learn what they cost.
		for range 12 {
			w.command(startOf(caller))
			w.command(startOf("child"))
		}
		offer := func(process string, perSecond int) {
			for range perSecond * seconds {
				w.meanwhile(seconds*time.Second, func() {
					sent := w.now
					_, response := w.exchange(w.anyNode(), startOf(process))
					if response.Code == api.Code_RESOURCE_EXHAUSTED {
						refused[process]++
						return
					}
					timedOut := process == caller && response.Code == api.Code_UNKNOWN && w.now-sent >= router.Timeout
					w.must(response.Code == api.Code_OK || timedOut, "a start of %s got %s after %s: %s", process, response.Code, w.now-sent, response.Detail)
					if process == caller {
						longest = max(longest, w.now-sent)
					}
				})
			}
		}
		offer(caller, callers)
		offer("child", children)
		w.must(w.eventually(time.Minute, w.storyTasks.idle), "the load does not end")
	})
	require.Empty(t, w.failures)
	require.Positive(t, longest, "no caller was accepted")
	t.Logf("the longest wait was %s, and these were refused: %v", longest, refused)
	return longest, refused
}

func TestCallsDoNotWaitBehindAFloodOfTheProcessThatTheyCall(t *testing.T) {
	t.Parallel()
	longest, refused := offerCalls(t, "parent", 2, 400)
	require.Positive(t, refused["child"], "the flood was no overload")
	require.Zero(t, refused["parent"])
	require.Less(t, longest, 500*time.Millisecond)
}

func TestAFloodOfParentsIsRefusedAloneAndThoseAcceptedGetTheirChildren(t *testing.T) {
	t.Parallel()
	longest, refused := offerCalls(t, "parent", 100, 4)
	require.Positive(t, refused["parent"], "the flood was no overload")
	require.Zero(t, refused["child"])
	require.Less(t, longest, promisedDelay)
}

func TestAFloodOfGrandparentsIsRefusedAndThoseAcceptedGetTheirChildren(t *testing.T) {
	t.Parallel()
	longest, refused := offerCalls(t, "grandparent", 100, 4)
	require.Zero(t, refused["child"])
	require.Less(t, longest, promisedDelay)
	require.Positive(t, refused["grandparent"], "none of the flood was refused")
}

func TestAFloodOfThrowersIsRefusedAndThoseAcceptedStartTheirInstances(t *testing.T) {
	t.Parallel()
	answers := map[api.Code]int{}
	w := simulate(t, slowPlan(), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("started", "start: startEvent; signal go\n"+scriptOf10ms+"start -> work -> end"))
		w.deploy(sketched("thrower", "throw: intermediateThrowEvent; signal go\nstart -> throw -> end"))
		for range 4000 {
			w.meanwhile(10*time.Second, func() {
				_, response := w.exchange(w.anyNode(), startOf("thrower"))
				answers[response.Code]++
			})
		}
		w.must(w.eventually(time.Minute, w.storyTasks.idle), "the load does not end")
	})
	t.Log(answers)
	require.Empty(t, w.failures)
	require.Positive(t, answers[api.Code_OK])
	require.Positive(t, answers[api.Code_RESOURCE_EXHAUSTED], "the flood was no overload")
	require.Zero(t, answers[api.Code_UNKNOWN], "an accepted start has timed out")
}
