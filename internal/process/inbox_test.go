package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// branch returns a path from the fork that receives a message, makes some turns of a loop, and logs the depot.
func branch(message string, turns int) string {
	return strings.ReplaceAll(fmt.Sprintf(`
@: receiveTask; message @ k
add-@: scriptTask; script n@ =if n@ = null then 1 else n@ + 1
more-@: exclusiveGateway
log-@: scriptTask; script route =append(route, "@" + depot)
fork -> @ -> add-@ -> more-@
more-@ -> add-@ if =n@ < %d
more-@ -> log-@ by default`, turns), "@", message)
}

const forkAfterC = "c: receiveTask; message c k\nfork: parallelGateway\nstart -> c -> fork"

// sendEach sends the messages that some letters name, each with its capital as the depot.
func sendEach(take func(input), names string) {
	for _, name := range strings.Split(names, "") {
		take(send(name, fmt.Sprintf(`{"depot":%q}`, strings.ToUpper(name))))
	}
}

func TestMessagesFromTheInboxKeepTheirVariablesAndOrderAtAFork(t *testing.T) {
	// The wait for d is open from the start, so a pause puts d into the backlog, and a and b into the inbox.
	const besideD = "\nd: receiveTask; message d k\nlog-d: scriptTask; script route =append(route, \"d\" + depot)\nstart -> d -> log-d"
	const pathOfC = "\nc0: task\nc1: task\nlog-c: scriptTask; script route =append(route, \"c\" + depot)\nfork -> c0 -> c1 -> log-c"
	for _, turns := range []int{1, 400} {
		for _, order := range []string{"cabd", "cbad", "cadb", "cbda", "cdab", "cdba", "dcba"} {
			t.Run(fmt.Sprint(order, " with ", turns, " turns"), func(t *testing.T) {
				inEachPause(t, forkAfterC+branch("a", turns)+branch("b", turns)+pathOfC+besideD, func(h *harness, take func(input), catchUp func()) {
					sendEach(take, order)
					catchUp()
					var want []string
					for _, name := range strings.Split(order, "") {
						want = append(want, `"`+name+strings.ToUpper(name)+`"`)
					}
					require.Equal(h.t, "["+strings.Join(want, ",")+"]", h.route())
				})
			})
		}
	}
}

// counting is a path from the fork that takes several steps.
const counting = "\nadd: scriptTask; script n =if n = null then 1 else n + 1\nmore: exclusiveGateway\ndone: task\nfork -> add -> more\nmore -> add if =n < 1500\nmore -> done by default"

func TestAPauseDoesNotLetALaterEventBeatAMessageInTheInbox(t *testing.T) {
	model := forkAfterC + branch("a", 1) + branch("b", 1) + counting + "\nlate: boundaryEvent; on a; signal late"
	h, _ := started(t, model, `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "cba")
	h.must(suspend(true))
	h.resume()
	require.True(t, h.live.paused())
	require.False(t, h.live.Awaits(SignalWait) || h.live.Awaits(MessageWait))
	h.catchUp()
	require.Equal(t, `["bB","aA"]`, h.route())
}

// In endedTrip the message a ends a subprocess that waits for b too, so a later b is for the wait behind it.
const endedTrip = `
trip: subProcess
  a: receiveTask; message a k
  early: receiveTask; message b k
  stop: endEvent; terminate
  inner-start -> early
  inner-start -> a -> stop
b: receiveTask; message b k` + logDepot + "trip -> b -> log"

func TestAMessageStaysInTheInboxIfAnEarlierOneEndsItsWait(t *testing.T) {
	inEachPause(t, endedTrip+"\nc: receiveTask; message c k\nstart -> c -> trip", func(h *harness, take func(input), catchUp func()) {
		sendEach(take, "cab")
		catchUp()
		require.Equal(h.t, `["B"]`, h.route())
	})
}

func TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt(t *testing.T) {
	h, _ := started(t, endedTrip+"\nstart -> trip", `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "ab")
	route := h.finalVariables("route")
	knownissue.Expect(t, "message-goes-to-ending-wait", func(t testing.TB) { require.Equal(t, `{"route":["B"]}`, route) })
}

func TestAnEndlessLoopBesideAForkStarvesNoMessageFromTheInbox(t *testing.T) {
	h, _ := started(t, forkAfterC+branch("a", 1)+branch("b", 1)+"\nspin: task\nfork -> spin -> spin", `{"route":[]}`)
	sendEach(func(in input) { h.quickly(in) }, "bac")
	for range 4 * maxWaitedSteps {
		h.now += 100
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	}
	require.Equal(t, `["bB","aA"]`, h.route())
}

func TestAMessageFromTheInboxTakesItsPlaceAmongRepeatedResults(t *testing.T) {
	const scans = "\nwork: serviceTask; job work\nd: boundaryEvent; on work; message d k; non-interrupting" + logDepot + "start -> work\nd -> log"
	inEachPause(t, forkAfterC+branch("a", 1)+branch("b", 1)+counting+scans, func(h *harness, take func(input), catchUp func()) {
		sendEach(take, "cbddad")
		catchUp()
		require.Equal(h.t, `["bB","D","D","aA","D"]`, h.route())
	})
}
