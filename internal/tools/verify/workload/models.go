package workload

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The processes, each of which is deployed under the run's prefix.
const (
	errand    = "errand"
	blip      = "blip"
	slog      = "slog"
	sentry    = "sentry"
	fork      = "fork"
	inbox     = "inbox"
	copyInbox = "copy-inbox"
	lateInbox = "late-inbox"
	summoned  = "summoned"
	echo      = "echo"
	detour    = "detour"
	porter    = "porter"
	bystander = "bystander"
	herald    = "herald"
	relay     = "relay"
	revised   = "revised"
	announced = "announced"
	draftee   = "draftee"

	convoy     = "convoy"
	lateConvoy = "late-convoy"
	busyConvoy = "busy-convoy"
	sally      = "sally"
	ward       = "ward"
	copyWard   = "copy-ward"

	patron      = "patron"
	grandPatron = "grand-patron"
	// These two have no timer, so their children are on any shard.
	patientPatron      = "patient-patron"
	patientGrandPatron = "patient-grand-patron"
	agent              = "agent"
	helper             = "helper"
	bungler            = "bungler"
	idler              = "idler"

	chime     = "chime"
	riser     = "riser"
	copyRiser = "copy-riser"
	trumpeter = "trumpeter"
	marcher   = "marcher"
	newcomer  = "newcomer"
)

// The signals that start instances: clients send the first, and instances throw the second.
const reveille, fanfare = "reveille", "fanfare"

// The usual message names: one for nearly every catch, one for the message start.
const (
	mail    = "mail"
	summons = record.StartMessage
)

const (
	start = `<startEvent id="start"/>`
	end   = `<endEvent id="end"/>`
	again = `<exclusiveGateway id="again"/>`
	work  = `<serviceTask id="work"><extensionElements><zeebe:taskDefinition type="=name" retries="3"/></extensionElements></serviceTask>`
	// toil costs its shard far more time than its start costs the client or the record.
	toil = `<scriptTask id="toil"><extensionElements><zeebe:script expression="=count(for i in 1..3000 return i * i)" resultVariable="squares"/></extensionElements></scriptTask>`
	// receive is the task that boundary events are attached to.
	receive = `<receiveTask id="receive" messageRef="mail"/>`
	// muster is a task that nobody does.
	muster   = `<userTask id="muster"><extensionElements><zeebe:userTask/></extensionElements></userTask>`
	byBox    = `<extensionElements><zeebe:subscription correlationKey="=box"/></extensionElements>`
	indexBox = `<extensionElements><zeebe:properties><zeebe:property name="millrace:index" value="box"/></zeebe:properties></extensionElements>`

	afterDelay = `<timerEventDefinition><timeDuration xsi:type="tFormalExpression">=duration(delay)</timeDuration></timerEventDefinition>`
	atDue      = `<timerEventDefinition><timeDate xsi:type="tFormalExpression">=date and time(due)</timeDate></timerEventDefinition>`
	onMail     = `<messageEventDefinition messageRef="mail"/>`
	onPrelude  = `<messageEventDefinition messageRef="prelude-message"/>`
	onEncore   = `<signalEventDefinition signalRef="encore-signal"/>`
	onReveille = `<signalEventDefinition signalRef="reveille"/>`
	onFanfare  = `<signalEventDefinition signalRef="fanfare"/>`
	onError    = `<errorEventDefinition errorRef="blunder"/>`
	onSignal   = `<signalEventDefinition signalRef="signal"/>`

	// mailLoop takes messages until one says that it is the last.
	mailLoop = again + receive + end + `<exclusiveGateway id="done" default="done-again"/>` +
		`<sequenceFlow id="done-end" sourceRef="done" targetRef="end">` +
		`<conditionExpression xsi:type="tFormalExpression">=last</conditionExpression></sequenceFlow>`
)

func catch(id, definition string) string {
	return fmt.Sprintf(`<intermediateCatchEvent id=%q>%s</intermediateCatchEvent>`, id, definition)
}

func boundary(id, definition string) string {
	return fmt.Sprintf(`<boundaryEvent id=%q attachedToRef="receive" cancelActivity="%t">%s</boundaryEvent>`,
		id, id != record.Aside, definition)
}

func startOn(definition string) string {
	return `<startEvent id="start">` + definition + `</startEvent>`
}

// callActivity calls the process that a variable names.
func callActivity(id, variable string) string {
	return fmt.Sprintf(`<callActivity id=%q><extensionElements><zeebe:calledElement processId="=%s"/></extensionElements></callActivity>`, id, variable)
}

// caller calls once, and again if a timer interrupts that. It catches the errors of both.
func caller(variable string) string {
	timer := `<boundaryEvent id="delay" attachedToRef="call">` + afterDelay + `</boundaryEvent>`
	return patientCaller(variable) + timer + path("delay", "recall") + lastCall("recall", variable)
}

// patientCaller calls once, without a deadline.
func patientCaller(variable string) string {
	return start + end + path("start", "call") + lastCall("call", variable)
}

// lastCall is a call whose result and whose error both lead to the end.
func lastCall(id, variable string) string {
	failed := fmt.Sprintf(`<boundaryEvent id="%s-failed" attachedToRef=%[1]q>%s</boundaryEvent>`, id, onError)
	return callActivity(id, variable) + failed + path(id, "end") + path(id+"-failed", "end")
}

// receiveOwn is a task that waits for the message which is named after it. No timer leads to a wait for
// record.Prelude, so that message, unlike the others, can be acknowledged while other shards are down.
func receiveOwn(id string) string {
	return fmt.Sprintf(`<receiveTask id=%q messageRef="%[1]s-message"/>`, id)
}

// chainFrom leads through the given elements to a second message, and then to a signal.
func chainFrom(ids ...string) string {
	return receiveOwn(record.Sequel) + catch("listen", onSignal) + end + path(append(ids, record.Sequel, "listen", "end")...)
}

// path joins the given elements by sequence flows.
func path(ids ...string) string {
	var flows strings.Builder
	for i := 1; i < len(ids); i++ {
		fmt.Fprintf(&flows, `<sequenceFlow id="%s-%s" sourceRef=%[1]q targetRef=%[2]q/>`, ids[i-1], ids[i])
	}
	return flows.String()
}

// bodies holds the elements of each process that is deployed once.
var bodies = map[string]string{
	errand: start + work + catch("delay", afterDelay) + end + path("start", "work", "delay", "end"),
	blip:   start + end + path("start", "end"),
	slog:   start + toil + end + path("start", "toil", "end"),
	sentry: start + receive + boundary("delay", afterDelay) + end + path("start", "receive", "end") + path("delay", "end"),
	fork: start + `<eventBasedGateway id="fork"/>` + catch("due", atDue) + catch("receive", onMail) + end +
		path("start", "fork", "due", "end") + path("fork", "receive", "end"),
	inbox:     start + mailLoop + path("start", "again", "receive", "done", "again"),
	copyInbox: start + mailLoop + path("start", "again", "receive", "done", "again"),
	lateInbox: start + catch("delay", afterDelay) + mailLoop + path("start", "delay", "again", "receive", "done", "again"),
	summoned:  startOn(`<messageEventDefinition messageRef="summons"/>`) + work + end + path("start", "work", "end"),
	echo:      start + again + catch("listen", onSignal) + path("start", "again", "listen", "again"),
	detour:    start + again + catch("listen", onSignal) + strings.Replace(work, "=name", "=chore", 1) + path("start", "again", "listen", "work", "again"),
	porter:    start + again + catch("listen", onSignal) + receive + path("start", "again", "listen", "receive", "again"),
	bystander: start + receive + boundary(record.Aside, onSignal) + end + `<endEvent id="noted"/>` +
		path("start", "receive", "end") + path(record.Aside, "noted"),
	herald: start + receive + catch("listen", onSignal) + end + path("start", "receive", "listen", "end"),
	relay:  start + catch("listen", onSignal) + catch(record.Encore, onEncore) + end + path("start", "listen", record.Encore, "end"),

	patron:             caller("callee"),
	grandPatron:        caller("agent"),
	patientPatron:      patientCaller("callee"),
	patientGrandPatron: patientCaller("agent"),
	agent:              start + callActivity("call", "callee") + end + path("start", "call", "end"),
	helper:             start + work + end + path("start", "work", "end"),
	bungler:            start + work + `<endEvent id="end">` + onError + `</endEvent>` + path("start", "work", "end"),
	idler:              start + receive + end + path("start", "receive", "end"),

	riser:     startOn(onReveille) + end + path("start", "end"),
	copyRiser: startOn(onReveille) + catch("listen", onReveille) + end + path("start", "listen", "end"),
	trumpeter: start + `<endEvent id="end">` + onFanfare + `</endEvent>` + path("start", "end"),
	marcher:   startOn(onFanfare) + end + path("start", "end"),

	convoy:     start + receive + chainFrom("start", "receive"),
	lateConvoy: start + catch("delay", afterDelay) + receive + chainFrom("start", "delay", "receive"),
	busyConvoy: start + strings.Replace(work, "=name", "=chore", 1) + receiveOwn(record.Prelude) + chainFrom("start", "work", record.Prelude),
	// Start instructions take this past its task. That is there only so that no timer can lead to the wait, through a call.
	sally: start + muster + `<eventBasedGateway id="fork"/>` + catch("due", atDue) + catch(record.Prelude, onPrelude) + end +
		path("start", "muster", "fork", "due", "end") + path("fork", record.Prelude, "end"),
	// The same, but the timer ends the wait only through a runtime instruction.
	record.Instructed: start + muster + `<parallelGateway id="fork"/>` + catch("due", atDue) + catch(record.Prelude, onPrelude) + end +
		`<endEvent id="stop"><terminateEventDefinition/></endEvent>` + path("start", "muster", "fork", "due", "end") + path("fork", record.Prelude, "stop"),
	ward:     start + mailLoop + path("start", "again", "receive", "done", "again"),
	copyWard: start + mailLoop + path("start", "again", "receive", "done", "again"),

	draftee: indexBox + start + muster + end + path("start", "muster", "end"),
}

// newcomerBody is a process that is started by a message or a signal with a name of its own.
var newcomerBody = startOn(`<messageEventDefinition messageRef="own-message"/>`) +
	`<startEvent id="signalled"><signalEventDefinition signalRef="own-signal"/></startEvent>` + end + path("start", "end") + path("signalled", "end")

// revisedBody waits before it shows its revision, which gives a later
// deployment the chance to take the instance over. One that has turns starts by a cycle instead,
// and one that names a message or a signal starts by that.
func revisedBody(r record.Request) string {
	id := fmt.Sprint(record.RevisionElement, r.Revision)
	script := fmt.Sprintf(`<scriptTask id=%q><extensionElements><zeebe:script expression="=%d" resultVariable="revision"/></extensionElements></scriptTask>`,
		id, r.Revision)
	if r.Turns > 0 {
		cycle := fmt.Sprintf(`<timerEventDefinition><timeCycle xsi:type="tFormalExpression">R%d/%s/PT%.3fS</timeCycle></timerEventDefinition>`,
			r.Turns, r.Due.UTC().Format(time.RFC3339Nano), r.Delay.Seconds())
		return startOn(cycle) + script + end + path("start", id, "end")
	}
	switch {
	case r.Message != "":
		return startOn(`<messageEventDefinition messageRef="summons"/>`) + script + end + path("start", id, "end")
	case r.Name != "":
		return startOn(`<signalEventDefinition signalRef="own-signal"/>`) + script + end + path("start", id, "end")
	}
	return start + catch("delay", afterDelay) + script + end + path("start", "delay", id, "end")
}

// model returns the BPMN file that a deployment request stands for.
func model(prefix string, request record.Request) string {
	body, fixed := bodies[strings.TrimPrefix(request.Process, prefix)]
	roots := ""
	switch {
	case fixed:
		for _, id := range []string{record.Prelude, record.Sequel} {
			roots += fmt.Sprintf(`<message id="%s-message" name=%q>%s</message>`, id, prefix+id, byBox)
		}
	case request.Name != "":
		body = newcomerBody
		if request.Revision > 0 {
			body = revisedBody(request)
		}
		roots = fmt.Sprintf(`<message id="own-message" name=%q/><signal id="own-signal" name=%q/>`, request.Name+summons, request.Name)
	default:
		body = revisedBody(request)
	}
	return definitions(prefix, request, body, roots)
}

// definitions returns a BPMN file with one process, the usual messages and signals, and any further roots.
func definitions(prefix string, request record.Request, body, roots string) string {
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xmlns:zeebe="http://camunda.org/schema/zeebe/1.0" id="definitions" targetNamespace="urn:millrace:verify">
<process id=%q isExecutable="true">%s</process>
<message id="mail" name=%q><extensionElements><zeebe:subscription correlationKey="=box"/></extensionElements></message>
<message id="summons" name=%q/>
<signal id="signal" name="=name"/>
<signal id="encore-signal" name="=encore"/>
<signal id="reveille" name=%q/>
<signal id="fanfare" name=%q/>
<error id="blunder" errorCode="blunder"/>%s
</definitions>`, request.Process, body, prefix+mail, cmp.Or(request.Message, prefix+summons), prefix+reveille, prefix+fanfare, roots)
}
