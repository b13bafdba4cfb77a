package process

import (
	"fmt"
	"slices"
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

// In endedTrip the message a ends a subprocess that waits for b too, so a later b is for the wait behind it.
const endedTrip = `
trip: subProcess
  a: receiveTask; message a k
  early: receiveTask; message b k
  stop: endEvent; terminate
  inner-start -> early
  inner-start -> a -> stop
b: receiveTask; message b k` + logDepot + "trip -> b -> log"

func TestAnOpenWaitTakesNoMessageIfAPostponedResultWillEndIt(t *testing.T) {
	h, _ := started(t, endedTrip+"\nstart -> trip", `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "ab")
	route := h.finalVariables("route")
	knownissue.Expect(t, "message-goes-to-ending-wait", func(t testing.TB) { require.Equal(t, `{"route":["B"]}`, route) })
}

func TestMessagesFromTheInboxKeepTheirVariablesAtAFork(t *testing.T) {
	h, _ := started(t, forkAfterC+branch("a", 1)+branch("b", 1), `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "cab")
	route := h.finalVariables("route")
	knownissue.Expect(t, "inbox-variables-at-fork", func(t testing.TB) { require.Equal(t, `{"route":["aA","bB"]}`, route) })
}

// counting is a path from the fork that takes several steps.
const counting = "\nadd: scriptTask; script n =if n = null then 1 else n + 1\nmore: exclusiveGateway\ndone: task\nfork -> add -> more\nmore -> add if =n < 1500\nmore -> done by default"

func TestATimerDoesNotBeatAMessageThatWasInTheInboxWhenItsWaitOpened(t *testing.T) {
	const model = `
gate: serviceTask; job gate
fork: parallelGateway
a: receiveTask; message a k
late: boundaryEvent; on a; duration PT5S
replied: scriptTask; script outcome ="replied"
missed: scriptTask; script outcome ="missed"
start -> gate -> fork -> a -> replied
late -> missed`
	const scans = "\nwork: serviceTask; job work\nd: boundaryEvent; on work; message d k; non-interrupting\nseen: task\nfork -> work\nd -> seen"
	const spin = "\nspin: task\nfork -> spin -> spin"
	for name, beside := range map[string]string{
		"older messages and an endless loop": scans + spin,
		"older messages with long paths":     scans + strings.NewReplacer("fork", "seen", "1500", "15000").Replace(counting),
		"a script that spends the budget":    "\nheavy: scriptTask; script s =count(for i in 1..100000000 return i)\nfork -> heavy" + spin,
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, model+beside, "")
			sendEach(func(in input) { h.must(in) }, "ddda")
			h.must(end(h.waitAt("gate"), nil))
			require.Equal(t, `"replied"`, h.outcomeOfRaceWithTimer())
		})
	}
}

// If the first b waited for its turn to interrupt, behind a, it would hide the second b from the wait for that.
func TestATimerDoesNotBeatAMessageBehindAnInterruptingOneOfItsName(t *testing.T) {
	h, _ := started(t, `
gate: serviceTask; job gate
fork: parallelGateway
a: receiveTask; message a k
guarded: receiveTask; message b k
alarm: boundaryEvent; on guarded; when =alarm = true
b: receiveTask; message b k
late: boundaryEvent; on b; duration PT5S
replied: scriptTask; script outcome ="replied"
missed: scriptTask; script outcome ="missed"
spin: task
start -> gate -> fork -> a
fork -> guarded
fork -> b -> replied
fork -> spin -> spin
late -> missed`, "")
	sendEach(func(in input) { h.must(in) }, "abb")
	h.must(end(h.waitAt("gate"), nil))
	require.Equal(t, `"replied"`, h.outcomeOfRaceWithTimer())
}

// outcomeOfRaceWithTimer lets a paused instance take two steps a second, and fires the timer "late" when that is due.
func (h *harness) outcomeOfRaceWithTimer() string {
	for steps := 0; steps < 150 && h.live.paused(); steps++ {
		h.now += 500
		next := h.live.pause
		if at := slices.IndexFunc(h.live.waits, func(w *Wait) bool { return w.element.ID == "late" && w.DueAt <= h.now }); at >= 0 {
			next = h.live.waits[at]
		}
		h.runner.FireTimer(h.live, Cause{Time: h.now}, next.ID)
	}
	return string(h.live.root.lookup("outcome"))
}
