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
