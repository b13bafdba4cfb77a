package process

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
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
	inEachPause(t, endedTrip+"\nstart -> trip", func(h *harness, take func(input), catchUp func()) {
		sendEach(take, "ab")
		catchUp()
		require.Equal(h.t, `["B"]`, h.route())
		h.checkHistory()
	})
}

func TestAMessageFromTheInboxGoesToNoWaitThatAnEarlierOneWillEnd(t *testing.T) {
	inEachPause(t, endedTrip+"\nc: receiveTask; message c k\nstart -> c -> trip", func(h *harness, take func(input), catchUp func()) {
		sendEach(take, "cab")
		catchUp()
		require.Equal(h.t, `["B"]`, h.route())
		h.checkHistory()
	})
}

func TestAGatewayWhoseMessageReturnsIsJournalledAsTerminated(t *testing.T) {
	racedTrip := strings.NewReplacer(
		"early: receiveTask; message b k", "race: eventBasedGateway\n  early: intermediateCatchEvent; message b k\n  other: intermediateCatchEvent; message c k",
		"inner-start -> early", "inner-start -> race -> early\n  race -> other",
	).Replace(endedTrip)
	stateOfGateway := func(suspends bool) string {
		h, _ := started(t, racedTrip+"\nstart -> trip", `{"route":[]}`)
		if suspends {
			h.must(suspend(false))
		}
		sendEach(func(in input) { h.must(in) }, "ab")
		if suspends {
			h.must(suspend(true))
		}
		h.catchUp()
		require.Equal(t, `["B"]`, h.route())
		records, err := h.live.History(api.Search_ELEMENTS, [][]byte{h.journal})
		require.NoError(t, err)
		return records[slices.IndexFunc(records, func(r *Record) bool { return r.Item.Element.ElementId == "race" })].Item.State
	}
	require.Equal(t, "TERMINATED", stateOfGateway(false))
	suspended := stateOfGateway(true)
	knownissue.Expect(t, "message-goes-to-ending-wait", func(t testing.TB) { require.Equal(t, "TERMINATED", suspended) })
}

// scannedTrip ends when it has the message a. Until then each b begins a path that logs "during".
const scannedTrip = `
trip: subProcess
  a: receiveTask; message a k
  inner-start -> a -> inner-end
scan: boundaryEvent; on trip; message b k; non-interrupting
during: scriptTask; script route =append(route, "during")
b: receiveTask; message b k` + logDepot + "start -> trip -> b -> log -> b\nscan -> during"

func TestAMessageBeginsNoPathOnAnActivityThatAnEarlierOneWillEnd(t *testing.T) {
	inEachPause(t, scannedTrip, func(h *harness, take func(input), catchUp func()) {
		sendEach(take, "ba")
		take(send("b", `{"depot":"Leeds"}`))
		take(send("b", `{"depot":"Hull"}`))
		catchUp()
		require.Equal(h.t, `["during","Leeds","Hull"]`, h.route())
		h.checkHistory()
	})
}

func TestALaterRepairTakesNoMessageAwayFromItsWait(t *testing.T) {
	stuckTrip := strings.NewReplacer("receiveTask; message a k", "exclusiveGateway", "a -> inner-end", "a\n  a -> inner-end if =ready").Replace(scannedTrip)
	h, _ := started(t, stuckTrip+"\nc: receiveTask; message c k\nstart -> c -> end", `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "cb")
	h.must(h.set([]byte(`{"ready":true}`)))
	stuck := h.live.tokens[slices.IndexFunc(h.live.tokens, func(t *token) bool { return t.incident != nil })]
	h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: stuck.incident.key}))
	require.Equal(t, `{"route":["during"]}`, h.finalVariables("route"))
}

func TestALoopDoesNotReturnAMessageForEver(t *testing.T) {
	h, _ := started(t, `
trip: subProcess
  b: receiveTask; message b k
  first: task
  stop: endEvent; terminate
  inner-start -> b
  inner-start -> first -> stop
more: exclusiveGateway
c: receiveTask; message c k
start -> c -> trip -> more
more -> trip if =depot != "B"
more -> end by default`, "")
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "cb")
	h.must(suspend(true))
	h.spinFor(10)
	require.Equal(t, api.State_COMPLETED, h.live.State)
}

func TestAPublishedMessageGoesToNoWaitThatAPostponedResultWillEnd(t *testing.T) {
	h, _ := started(t, endedTrip+"\nstart -> trip", `{"route":[]}`)
	h.must(suspend(false))
	h.must(send("a", ""))
	h.must(end(h.waitAt("early"), []byte(`{"depot":"B"}`)))
	route := h.finalVariables("route")
	knownissue.Expect(t, "message-goes-to-ending-wait", func(t testing.TB) { require.Equal(t, `{"route":["B"]}`, route) })
}

// The first b is for the wait beside the subprocess, which the second has ended by then.
func TestAMessageWhoseWaitEndsTakesTheWaitOfTheNextOne(t *testing.T) {
	h, _ := started(t, endedTrip+`
first: task
second: task
beside: receiveTask; message b k
note: scriptTask; script route =append(route, depot)
start -> trip
start -> first -> second -> beside -> note`, `{"route":[]}`)
	h.must(suspend(false))
	h.must(send("a", ""))
	h.must(send("b", `{"depot":"Leeds"}`))
	h.must(send("b", `{"depot":"Hull"}`))
	require.Equal(t, `{"route":["Leeds","Hull"]}`, h.finalVariables("route"))
	h.checkHistory()
}

func TestAMessageWhoseVariablesAreOnDiskReturns(t *testing.T) {
	h, _ := started(t, endedTrip+"\nwork: serviceTask; job work\nscan: boundaryEvent; on work; message d k; non-interrupting\nstart -> trip\nstart -> work", `{"route":[]}`)
	h.must(suspend(false))
	h.must(send("a", ""))
	large := func(depot string) string {
		return fmt.Sprintf(`{"depot":%q,"notes":%q}`, depot, strings.Repeat("x", 900<<10))
	}
	for i := range 4 {
		h.must(send("d", large(fmt.Sprint(i))))
	}
	h.must(send("b", large("B")))
	require.Equal(t, toBacklogOnDisk, h.live.backlog.results[4].destination)
	require.Equal(t, `{"route":["B"]}`, h.finalVariables("route"))
}

func TestMessagesFromTheInboxKeepTheirVariablesAtAFork(t *testing.T) {
	for messages, want := range map[string]string{"cab": `["aA","bB"]`, "cba": `["bB","aA"]`} {
		inEachPause(t, forkAfterC+branch("a", 1)+branch("b", 1), func(h *harness, take func(input), catchUp func()) {
			sendEach(take, messages)
			catchUp()
			require.Equal(h.t, want, h.route())
		})
	}
}

func TestMessagesThatCameBeforeAForkKeepTheirVariables(t *testing.T) {
	h, _ := started(t, forkAfterC+branch("a", 1)+branch("b", 1), `{"route":[]}`)
	sendEach(func(in input) { h.must(in) }, "abc")
	knownissue.Expect(t, "inbox-variables-at-fork", func(t testing.TB) { require.Equal(t, `["aA","bB"]`, h.route()) })
}

// If a waited until the other path had come to rest, that would end the instance first.
func TestAMessageThatCameBeforeAForkGoesOnBesideTheOtherPaths(t *testing.T) {
	h, _ := started(t, forkAfterC+logDepot+`
a: receiveTask; message a k
first: task
second: task
stop: endEvent; terminate
fork -> a -> log
fork -> first -> second -> stop`, `{"route":[]}`)
	sendEach(func(in input) { h.must(in) }, "ac")
	require.Equal(t, `["A"]`, h.route())
}

func TestALongInboxDoesNotFillTheInstanceWithPostponedPaths(t *testing.T) {
	h := newHarness(t, sketch(t, `
c: receiveTask; message c k
d: receiveTask; message d k
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
scan: boundaryEvent; on trip; message b k; non-interrupting
start -> c -> trip
start -> d -> end`))
	h.loadLimit = 40
	h.configured(h.replayed)
	h.start(nil)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "cd"+strings.Repeat("b", 100))
	h.must(suspend(true))
	var postponed, most int
	for h.live.paused() {
		for _, e := range h.must(end(h.live.pause, nil)) {
			if e.ElementId == "scan" {
				postponed += int(bit(e.Type == "MESSAGE_CONSUMED" && e.Local)) - int(bit(e.Type == "RESULT_RESUMED"))
				most = max(most, postponed)
			}
		}
	}
	require.Empty(t, h.live.inbox)
	require.Less(t, most, h.loadLimit/2)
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

// In a pause the first b does wait for its turn, so the second is still in the inbox when its wait's timer falls due.
func TestATimerDoesNotBeatAnEarlyMessageBehindAnInterruptingOneOfItsName(t *testing.T) {
	const model = forkAfterC + `
guarded: receiveTask; message b k
alarm: boundaryEvent; on guarded; when =alarm = true
b: receiveTask; message b k
late: boundaryEvent; on b; duration PT5S
replied: scriptTask; script outcome ="replied"
missed: scriptTask; script outcome ="missed"
fork -> guarded
fork -> b -> replied
late -> missed`
	for _, beside := range []string{strings.Replace(counting, "1500", "15000", 1), "\nspin: task\nfork -> spin -> spin"} {
		h, _ := started(t, model+beside, "")
		h.must(suspend(false))
		sendEach(func(in input) { h.must(in) }, "cbb")
		h.must(suspend(true))
		require.Equal(t, `"replied"`, h.outcomeOfRaceWithTimer())
	}
}

func TestMessagesFromTheInboxDoNotHoldUpATimerBesideALongPath(t *testing.T) {
	h, _ := started(t, forkAfterC+`
b: receiveTask; message b k; each x =for i in 1..10 return i
price: scriptTask; script m =count(for i in 1..4000 return i); each x =for i in 1..2000 return i; sequential
late: intermediateCatchEvent; duration PT5S
ring: scriptTask; script outcome ="rang"
fork -> b
fork -> price
start -> late -> ring`, "")
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "c"+strings.Repeat("b", 10))
	h.must(suspend(true))
	require.Equal(t, `"rang"`, h.outcomeOfRaceWithTimer())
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

// It tries every sequence of up to five messages of four names.
func TestADecisionChangesNoOutcomeOfAnySequenceInTheInbox(t *testing.T) {
	const model = `
gate: serviceTask; job gate
trip: subProcess
  leg: subProcess
    a: receiveTask; message a k
    price: @
    note: scriptTask; script route =append(route, depot)
    leg-start: startEvent
    leg-start -> a -> price -> note -> a
  c: boundaryEvent; on leg; message c k
  turned: scriptTask; script route =append(route, depot)
  rest: serviceTask; job rest
  inner-start -> leg
  c -> turned -> rest
b: boundaryEvent; on trip; message b k; non-interrupting
weigh: @
d: boundaryEvent; on trip; message d k
stopped: scriptTask; script route =append(route, depot)` + logDepot + "start -> gate -> trip\nb -> weigh -> log\nd -> stopped"
	route := func(task, messages string) string {
		h, _ := started(t, strings.ReplaceAll(model, "@", task), `{"route":[]}`)
		sendEach(func(in input) { h.quickly(in) }, messages)
		h.must(end(h.waitAt("gate"), nil))
		h.answerAll()
		return h.route()
	}
	sequences := []string{""}
	for i := 0; len(sequences[i]) < 5; i++ {
		for _, name := range "abcd" {
			sequences = append(sequences, sequences[i]+string(name))
		}
	}
	var differing []string
	for _, messages := range sequences {
		plain := route("task", messages)
		if decided := route(decideDepot, messages); plain != decided {
			differing = append(differing, messages+": "+plain+" "+decided)
		}
	}
	require.Empty(t, differing, len(differing))
}

// The backlog has no room for the variables of the first b, so that joins its end. It has room for the second.
func TestASmallMessageDoesNotPassALargeOneOfItsNameInAFullBacklog(t *testing.T) {
	const others = "c: receiveTask; message c k\nother: serviceTask; job other; each x =[1,2,3,4]\nstart -> other" + logDepot
	for name, model := range map[string]string{
		"on a boundary": `
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
scan: boundaryEvent; on trip; message b k; non-interrupting
start -> c -> trip
scan -> log`,
		"at a wait that opens later": `
b: receiveTask; message b k
second: receiveTask; message b k
start -> c -> b -> log
other -> second -> log`,
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, others+model, `{"route":[]}`)
			padding := strings.Repeat("x", 900_000)
			h.quickly(suspend(false))
			h.quickly(send("c", ""))
			for i := range 4 {
				h.quickly(end(h.waitAt("other"), fmt.Appendf(nil, `{"padding":"%d%s"}`, i, padding)))
			}
			h.quickly(send("b", fmt.Sprintf(`{"depot":"Leeds","padding":%q}`, padding)))
			h.quickly(send("b", `{"depot":"Hull"}`))
			require.Equal(t, `{"route":["Leeds","Hull"]}`, h.finalVariables("route"))
		})
	}
}

// Each return moves the messages that are in the inbox already.
func TestAStepReturnsOnlySoManyMessages(t *testing.T) {
	const messages = 5000
	h, _ := started(t, scannedTrip, `{"route":[]}`)
	h.quickly(suspend(false))
	h.quickly(send("a", ""))
	for range messages {
		h.quickly(send("b", ""))
	}
	h.quickly(suspend(true))
	returned := count(h.quickly(end(h.live.pause, nil)), "MESSAGE_RETURNED")
	require.Greater(t, returned, 1000)
	require.LessOrEqual(t, returned*returned/2, maxWork)
	h.hurry(func() {})
	require.Equal(t, messages-returned, strings.Count(h.route(), "during"))
	require.Equal(t, returned, strings.Count(h.route(), "null"))
}

// The second b is behind the first, which waits for its turn to interrupt.
func TestALaterMessageDoesNotWinARaceAgainstOneBehindAnInterruption(t *testing.T) {
	inEachPause(t, forkAfterC+`
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
stop: boundaryEvent; on trip; message b k
first: task
race: eventBasedGateway
a: intermediateCatchEvent; message a k
b: intermediateCatchEvent; message b k
fork -> trip
rest: serviceTask; job rest
fork -> first -> race
stop -> rest
race -> a -> log
race -> b -> log`+logDepot, func(h *harness, take func(input), catchUp func()) {
		sendEach(take, "cbba")
		catchUp()
		require.Equal(h.t, `["B"]`, h.route())
	})
}

func TestAMessageStartsNoEventSubprocessInAScopeThatAnEarlierOneWillComplete(t *testing.T) {
	const model = `
trip: subProcess
  a: receiveTask; message a k
  scans: eventSubProcess
    scan: startEvent; message b k; non-interrupting
    during: scriptTask; script route =append(route, "during")
    scan -> during
  inner-start -> a -> inner-end
b: receiveTask; message b k` + logDepot + "trip -> b -> log -> b\n"
	for first, way := range map[string]string{"": "start -> trip", "c": "c: receiveTask; message c k\nstart -> c -> trip"} {
		inEachPause(t, model+way, func(h *harness, take func(input), catchUp func()) {
			sendEach(take, first+"ba")
			take(send("b", `{"depot":"Leeds"}`))
			take(send("b", `{"depot":"Hull"}`))
			catchUp()
			require.Equal(h.t, `["during","Leeds","Hull"]`, h.route())
			h.checkHistory()
		})
	}
}

// The first b was to interrupt the subprocess, which ends before that. If the others waited behind its
// entry in the backlog, both would be taken before the second could meet the condition.
func TestAnInterruptionThatHasLapsedPostponesNoMessageFromTheInbox(t *testing.T) {
	h, _ := started(t, `
c: receiveTask; message c k
trip: subProcess
  price: `+decideDepot+`
  inner-start -> price
stop: boundaryEvent; on trip; message b k
b: receiveTask; message b k
rest: receiveTask; message a k; each x =[1,2]
scan: boundaryEvent; on rest; message b k; non-interrupting
arrived: boundaryEvent; on rest; when =depot = "Hull"
start -> c -> trip -> b -> rest
scan -> log`+logDepot, `{"route":[]}`)
	for _, depot := range []string{"Leeds", "Hull", "Kiel"} {
		h.must(send("b", fmt.Sprintf(`{"depot":%q}`, depot)))
	}
	h.must(send("c", ""))
	h.answerAll()
	require.Equal(t, `["Hull"]`, h.route())
}

// If the first b moved to the boundary event, the second would return, and find that c has closed that wait.
func TestAMessageDoesNotDisplaceALaterOneFromANonInterruptingEvent(t *testing.T) {
	h, _ := started(t, endedTrip+`
first: task
second: task
rest: receiveTask; message c k
scan: boundaryEvent; on rest; message b k; non-interrupting
note: scriptTask; script route =append(route, depot)
start -> trip
start -> first -> second -> rest
scan -> note`, `{"route":[]}`)
	h.must(suspend(false))
	h.must(send("a", ""))
	h.must(send("b", `{"depot":"Leeds"}`))
	h.must(send("b", `{"depot":"Hull"}`))
	h.must(send("c", ""))
	route := h.finalVariables("route")
	require.Contains(t, route, "Hull")
	require.Empty(t, h.live.inbox)
	require.NotNil(t, h.waitAt("b"), "without a pause, neither message gets there")
	knownissue.Expect(t, "message-goes-to-ending-wait", func(t testing.TB) { require.Equal(t, `{"route":["Leeds","Hull"]}`, route) })
}

// Each message moves to the next entry of the backlog, so the entries no longer name the tokens that are to end.
func TestAMessageForAnEventSubprocessThatIsTakenBackGoesToTheWaitOfTheNextOne(t *testing.T) {
	h, _ := started(t, `
trip: subProcess
  a: receiveTask; message a k
  scans: eventSubProcess
    scan: startEvent; message b k; non-interrupting
    during: scriptTask; script route =append(route, "during")
    scan -> during
  inner-start -> a -> inner-end
stop: boundaryEvent; on trip; message d k
c: receiveTask; message c k
b: receiveTask; message b k`+logDepot+"start -> trip\nstart -> c -> b -> log -> b", `{"route":[]}`)
	h.must(send("c", ""))
	h.must(suspend(false))
	h.must(send("a", ""))
	h.must(send("b", `{"depot":"Leeds"}`))
	h.must(send("d", "")) // It comes too late to interrupt, but closes the wait of the event subprocess.
	h.must(send("b", `{"depot":"Hull"}`))
	require.Equal(t, `{"route":["Leeds","Hull"]}`, h.finalVariables("route"))
	h.checkHistory()
}

// Each return moves all the later messages, which must count as work.
func TestAStepMovesOnlySoManyMessages(t *testing.T) {
	const waits = 1000
	each := fmt.Sprintf("receiveTask; message b k; each x =for i in 1..%d return i", waits)
	model := strings.Replace(endedTrip, "early: receiveTask; message b k", "early: "+each, 1)
	r := NewRunner(quietHost{})
	c := Cause{Time: epoch}
	inst := New(testKey, sketch(t, model+"\nc: receiveTask; message c k\nlate: "+each+"\nstart -> trip\nstart -> c -> late"))
	returned := 0
	catchUp := func() {
		for inst.paused() {
			from := inst.Version + 1
			events, err := inst.Events(r.FireTimer(inst, c, inst.pause.ID), from)
			require.NoError(t, err)
			returned += count(events, "MESSAGE_RETURNED")
		}
	}
	r.Start(inst, testDefinition, c, &api.Start{})
	catchUp()
	send("c", "")(r, inst, c)
	catchUp()
	suspend(false)(r, inst, c)
	send("a", "")(r, inst, c)
	for range 2 * waits {
		send("b", "")(r, inst, c)
	}
	suspend(true)(r, inst, c)
	catchUp()
	require.Positive(t, returned)
	require.LessOrEqual(t, returned*waits, 100_000, "the number of moves")
}

// Each step begins with a look into the inbox, which passes over the whole backlog if that has an interruption.
func TestALookIntoTheInboxDoesNotUseUpEveryStep(t *testing.T) {
	r := NewRunner(quietHost{})
	c := Cause{Time: epoch}
	inst := New(testKey, sketch(t, `
c: receiveTask; message c k
d: receiveTask; message d k
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
stop: boundaryEvent; on trip; message b k
start -> c -> end
start -> d
start -> trip`))
	must := func(in input) {
		_, _, refusal := in(r, inst, c)
		require.Nil(t, refusal)
	}
	r.Start(inst, testDefinition, c, &api.Start{})
	must(suspend(false))
	must(send("c", ""))
	must(send("b", ""))
	for i := range stepWork {
		must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: fmt.Appendf(nil, `{"a":%d}`, i%2)}))
	}
	require.Greater(t, len(inst.backlog.results), stepWork)
	must(suspend(true))
	for range 10 {
		results := len(inst.backlog.results)
		r.FireTimer(inst, c, inst.pause.ID)
		require.Less(t, len(inst.backlog.results), results)
	}
}

// At a turn of a loop, a step first looks for a message that the loop has kept from its wait.
func TestALookForAnOverdueMessageDoesNotUseUpEveryStep(t *testing.T) {
	r := NewRunner(quietHost{})
	c := Cause{Time: epoch}
	inst := New(testKey, sketch(t, `
spin: task
c: receiveTask; message c k
d: receiveTask; message d k
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
stop: boundaryEvent; on trip; message b k
start -> spin -> spin
start -> c -> end
start -> d
start -> trip`))
	must := func(in input) {
		_, _, refusal := in(r, inst, c)
		require.Nil(t, refusal)
	}
	r.Start(inst, testDefinition, c, &api.Start{})
	must(suspend(false))
	must(send("c", ""))
	must(send("b", ""))
	for i := range stepWork {
		must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: fmt.Appendf(nil, `{"a":%d}`, i%2)}))
	}
	must(suspend(true))
	for range 4 * maxWaitedSteps {
		c.Time += 1000
		r.FireTimer(inst, c, inst.pause.ID)
	}
	require.Nil(t, inst.newestTokenAt("c"), "the first result has not had its turn")
}

// watchedProcess starts an event subprocess for each b, until a ends the process.
const watchedProcess = `
a: receiveTask; message a k
stop: endEvent; terminate%s
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
abort: boundaryEvent; on trip; message b k
watch: eventSubProcess
  on: startEvent; message b k; non-interrupting
  note: serviceTask; job note
  on -> note
start -> a -> stop
start -> trip`

// The message b comes too late to interrupt the subprocess, and so stays in the inbox.
func TestNoEventSubprocessStartsAfterATerminateEndEvent(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, ""), `{}`)
	h.must(suspend(false))
	h.must(send("a", ""))
	abort := h.waitAt("abort")
	h.must(func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
		return inst, r.Correlate(inst, c, abort.ID, Message{Key: 5, Name: "b", CorrelationKey: "k", TimeToLive: 60_000}), nil
	})
	h.must(suspend(true))
	h.catchUp()
	require.Equal(t, api.State_COMPLETED, h.live.State)
	h.checkHistory()
}

func TestNoEventSubprocessStartsDuringTheListenerOfATerminateEndEvent(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, "; listen end audit"), `{}`)
	h.must(send("a", ""))
	h.must(send("b", ""))
	h.must(end(h.waitAt("stop"), nil))
	require.Equal(t, api.State_COMPLETED, h.live.State)
	h.checkHistory()
}

func TestNoEventSubprocessOutlivesATerminateEndEventWithAnIncident(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, "; listen end =kind"), `{}`)
	h.must(send("a", ""))
	incident := h.live.newestToken().incident.key
	h.must(send("b", ""))
	h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: []byte(`{"kind":"audit"}`)}))
	h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: incident}))
	h.must(end(h.waitAt("stop"), nil))
	require.Equal(t, api.State_COMPLETED, h.live.State)
	h.checkHistory()
}

// Terminating so many elements uses up the step, so the instance pauses before it completes.
func TestAModificationDoesNotReviveAProcessWhoseEventSubprocessesHaveStopped(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, "")+"\nmany: serviceTask; job many; each item =for i in 1..1000 return i\nstart -> many", `{}`)
	h.catchUp()
	h.must(suspend(false))
	h.must(send("a", ""))
	h.must(send("c", ""))
	h.must(suspend(true))
	for h.live.root.children > 0 {
		h.resume()
	}
	require.Equal(t, api.State_ACTIVE, h.live.State)
	_, refusal := h.do(request((*Runner).Modify, &api.Modify{Activate: []*api.Activation{{ElementId: "a"}}}))
	require.NotNil(t, refusal)
	require.Equal(t, api.Code_INVALID_STATE, refusal.Code)
}
