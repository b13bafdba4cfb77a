package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// besideEndedTrip adds a path to endedTrip that reaches the element "beside" after the wait inside the subprocess has opened.
// The message d only puts a suspended instance behind.
const besideEndedTrip = endedTrip + `
d: receiveTask; message d k
start -> d -> end
first: task
second: task
replied: scriptTask; script outcome ="replied"
missed: scriptTask; script outcome ="missed"
start -> trip
start -> first -> second -> beside
`

// raceBeside has a wait for b, and the event "late" that would end it.
var raceBeside = map[string]string{
	"a boundary event": "beside: receiveTask; message b k\nlate: boundaryEvent; on beside; @\nbeside -> replied\nlate -> missed",
	"a gateway": "beside: eventBasedGateway\nreply: intermediateCatchEvent; message b k\nlate: intermediateCatchEvent; @\n" +
		"beside -> reply -> replied\nbeside -> late -> missed",
	"a subprocess": "beside: subProcess\n  reply: receiveTask; message b k\n  beside-start -> reply\nlate: boundaryEvent; on beside; @\n" +
		"beside -> replied\nlate -> missed",
}

// suspendedRace returns the outcome of raceBeside in a suspended instance that is sent some messages before "late" happens.
func suspendedRace(t *testing.T, race, trigger, messages string) string {
	h, _ := started(t, besideEndedTrip+strings.Replace(race, "@", trigger, 1), `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, messages)
	h.must(end(h.waitAt("late"), nil))
	h.must(send("b", ""))
	outcome := h.finalVariables("outcome")
	h.checkHistory()
	return outcome
}

func TestALaterTimerOrSignalDoesNotBeatAMessageThatReturns(t *testing.T) {
	for name, race := range raceBeside {
		for _, trigger := range []string{"duration PT5S", "signal late"} {
			t.Run(name+" with "+trigger, func(t *testing.T) {
				require.Equal(t, `{"outcome":"replied"}`, suspendedRace(t, race, trigger, "ab"))
				require.Equal(t, `{"outcome":"missed"}`, suspendedRace(t, race, trigger, "db"), "the first b stays taken, and the second is too late")
			})
		}
	}
}

func TestALaterMessageDoesNotBeatOneThatReturns(t *testing.T) {
	h, _ := started(t, besideEndedTrip+strings.Replace(raceBeside["a gateway"], "@", "message c k", 1), `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "abc")
	outcome := h.finalVariables("outcome")
	knownissue.Expect(t, "message-goes-to-ending-wait", func(t testing.TB) { require.Equal(t, `{"outcome":"replied"}`, outcome) })
}

func TestATimerThatWaitsForAMessageToReturnIsOnTimeBesideAnEndlessLoop(t *testing.T) {
	race := strings.Replace(raceBeside["a boundary event"], "@", "duration PT1S", 1)
	h, _ := started(t, besideEndedTrip+race+"\nspin: task\nstart -> spin -> spin", `{"route":[]}`)
	h.quickly(send("b", ""))
	late := *h.waitAt("late")
	h.now = late.DueAt
	require.Equal(t, 1, count(h.quickly(end(&late, nil)), "INTERRUPTION_POSTPONED"))
	for h.now < late.DueAt+5000 {
		h.now += 20
		h.runner.FireTimer(h.live, Cause{Time: h.now}, h.live.pause.ID)
	}
	require.Equal(t, `"missed"`, string(h.live.root.lookup("outcome")))
}

func TestASuspendedInstanceRefusesAResultThatAReturningMessageWillInterrupt(t *testing.T) {
	const race = "beside: serviceTask; job work\nreply: boundaryEvent; on beside; message b k\nreply -> replied\nbeside -> missed"
	for messages, want := range map[string]string{"ab": `{"outcome":"replied"}`, "db": `{"outcome":"missed"}`} {
		h, _ := started(t, besideEndedTrip+race, `{"route":[]}`)
		h.must(suspend(false))
		sendEach(func(in input) { h.must(in) }, messages)
		_, refusal := h.do(end(h.waitAt("beside"), nil))
		require.Equal(t, messages == "ab", refusal != nil)
		require.Equal(t, want, h.finalVariables("outcome"))
	}
}

// scannedAdHoc starts an event subprocess for each b. Its only path ends with the message a.
const scannedAdHoc = `
trip: adHocSubProcess; with adHoc activeElementsCollection =["a"]@
  a: receiveTask; message a k
  scans: eventSubProcess
    scan: startEvent; message b k; non-interrupting
    during: scriptTask; script route =append(route, "during")
    scan -> during
d: receiveTask; message d k
b: receiveTask; message b k` + logDepot + "start -> trip -> b -> log -> b\nstart -> d -> end"

func TestAMessageStartsNoEventSubprocessInAnAdHocSubprocessThatAnEarlierOneWillComplete(t *testing.T) {
	inEachPause(t, strings.Replace(scannedAdHoc, "@", "", 1), func(h *harness, take func(input), catchUp func()) {
		sendEach(take, "bab")
		catchUp()
		require.Equal(h.t, `["during","B"]`, h.route())
		h.checkHistory()
	})
}

// The subprocess outlasts its path, so b starts the event subprocess before the client completes it.
func TestALaterCompletionOfAnAdHocSubprocessTakesNoMessageFromItsEventSubprocess(t *testing.T) {
	inEachPause(t, strings.Replace(scannedAdHoc, "@", "; completes =false", 1), func(h *harness, take func(input), catchUp func()) {
		key := h.waitAt("scan").token.key
		sendEach(take, "dab")
		take(request((*Runner).ActivateAdHoc, &api.ActivateAdHoc{SubprocessKey: key, Instruction: &api.AdHocInstruction{Complete: true}}))
		catchUp()
		require.Equal(h.t, `["during"]`, h.route())
	})
}

// If the first c waited in the inbox for its turn, it would hide the second from the boundary event, and the job could still complete.
func TestAMessageAtAGatewayHidesNoLaterOneOfItsName(t *testing.T) {
	const work = "\nthird: task\nwork: serviceTask; job work\nrecall: boundaryEvent; on work; message c k\nsecond -> third -> work"
	h, _ := started(t, besideEndedTrip+strings.Replace(raceBeside["a gateway"], "@", "message c k", 1)+work, `{"route":[]}`)
	h.must(suspend(false))
	sendEach(func(in input) { h.must(in) }, "dbcc")
	require.False(t, h.live.Awaits(JobWait))
}

func TestMessagesThatReturnDoNotOverfillTheInstance(t *testing.T) {
	h, _ := started(t, strings.Replace(scannedTrip, "trip -> b", "trip -> rest -> b", 1)+"\nrest: serviceTask; job rest", `{"route":[]}`)
	h.quickly(suspend(false))
	h.quickly(send("a", ""))
	for i := range 8 {
		h.quickly(send("b", fmt.Sprintf(`{"notes":"%d%s"}`, i, strings.Repeat("x", 900<<10))))
	}
	h.quickly(suspend(true))
	h.hurry(func() { require.LessOrEqual(t, h.live.localBytes, api.MaxInstanceVariables) })
	require.NotEmpty(t, h.live.inbox)
}

func TestMoreThanAHundredEventSubprocessesAreTakenBack(t *testing.T) {
	h, _ := started(t, strings.Replace(scannedAdHoc, "@", "", 1), `{"route":[]}`)
	h.quickly(suspend(false))
	sendEach(func(in input) { h.quickly(in) }, "da"+strings.Repeat("b", maxReturnedEventSubprocesses+1))
	h.quickly(suspend(true))
	h.hurry(func() {})
	knownissue.Expect(t, "message-goes-to-ending-wait", func(t testing.TB) { require.NotContains(t, h.route(), "during") })
}

// Each event subprocess that ends would look at all the others, whose messages have no room to return to.
func TestEventSubprocessesThatCannotBeTakenBackCostLittle(t *testing.T) {
	const messages = 3000
	r := NewRunner(quietHost{})
	c := Cause{Time: epoch}
	inst := New(testKey, sketch(t, strings.NewReplacer("@", "", `route =append(route, "during")`, "n =1").Replace(scannedAdHoc)))
	must := func(in input) {
		_, _, refusal := in(r, inst, c)
		require.Nil(t, refusal)
	}
	r.Start(inst, testDefinition, c, &api.Start{})
	for i := range 4 {
		doc := fmt.Appendf(nil, `{"v%d":%q}`, i, strings.Repeat("x", api.MaxInstanceVariables/4-2000))
		must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: doc}))
	}
	must(suspend(false))
	sendEach(must, "da")
	for range messages {
		must(send("b", ""))
	}
	must(suspend(true))
	since := r.Work()
	for inst.paused() {
		r.FireTimer(inst, c, inst.pause.ID)
	}
	require.Less(t, r.Work()-since, messages*10*elementWork)
}

// The wait that takes b first leads to no signal. The acknowledgement must still wait for the one behind "outer".
func TestAnInstanceHeadsForWhatAReturningMessageLeadsTo(t *testing.T) {
	h, _ := started(t, `
trip: subProcess
  scan: serviceTask; job scan
  price: task
  log: task
  stop: endEvent; terminate
  early: receiveTask; message b k
  in-start -> scan -> price -> log -> stop
  in-start -> early
gate: serviceTask; job gate
outer: receiveTask; message b k
hear: intermediateCatchEvent; signal s
start -> trip -> end
start -> gate -> outer -> hear`, "")
	h.must(end(h.waitAt("gate"), nil))
	h.must(briefly(end(h.waitAt("scan"), nil)))
	require.False(t, h.live.HeadsFor(bpmn.ToSignal))
	require.Equal(t, "early", h.must(briefly(send("b", "{}")))[0].ElementId)
	require.True(t, h.live.HeadsFor(bpmn.ToSignal))
	h.catchUp()
	require.Equal(t, 1, h.live.Count(SignalWait))
}
