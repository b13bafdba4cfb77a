package process

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Message is one that was published by name and correlation key.
type Message struct {
	Key                  uint64
	Name, CorrelationKey string
	Variables            []byte
	// TimeToLive is in milliseconds. It matters only if the message has to wait in the inbox.
	TimeToLive int64
}

func (m *Message) received() event {
	return event{kind: messageReceived, key: m.Key, name: m.Name, correlationKey: m.CorrelationKey, variables: m.Variables}
}

func (r *Runner) awaitMessage(e *event, trigger *bpmn.Trigger) (f *failure) {
	e.kind = messageWaitOpened
	e.name, f = r.evaluateName("message name", trigger.Name)
	if f == nil {
		e.correlationKey, f = r.evaluateKey(trigger.CorrelationKey)
	}
	return f
}

// Correlate delivers a message to a MessageWait, which must exist.
func (r *Runner) Correlate(inst *Instance, c Cause, waitID uint64, m Message) []byte {
	w := inst.mustWait(waitID)
	r.begin(inst, &c)
	e := m.received()
	e.name = w.Name
	r.keepUntil = c.Time + m.TimeToLive
	r.trigger(w, &e, m.Variables, 0)
	return r.finish()
}

// Returns reports whether the instance may open another message wait after this one has taken a
// message, without any further input.
func (w *Wait) Returns() bool { return w.Leads()&bpmn.ToMessage != 0 }

// HasLeftMessageWait reports whether any message wait of the instance has closed.
func (inst *Instance) HasLeftMessageWait() bool { return inst.leftMessageWait }

// maxSuccessorSearch bounds what Successor looks at.
const maxSuccessorSearch = 256

// Successor returns a wait that the latest step has opened for the same name and correlation key as a
// MessageWait that it has closed, or nil. It is for Host.WaitClosed.
func (r *Runner) Successor(closed *Wait) *Wait {
	first, _ := r.inst.waitIndex(r.closings.before + 1)
	opened := r.inst.waits[first:]
	for _, w := range opened[:min(len(opened), maxSuccessorSearch)] {
		if w.Kind == MessageWait && w.Name == closed.Name && w.CorrelationKey == closed.CorrelationKey {
			return w
		}
	}
	return nil
}

// StaysOpen reports whether a wait goes on after its event has happened.
func (w *Wait) StaysOpen() bool { return w.element.NonInterrupting }

// Send delivers a message to the instance's oldest wait for its name, or leaves
// it in the inbox for a later one.
func (r *Runner) Send(inst *Instance, c Cause, req *api.SendMessage) ([]byte, *Refusal) {
	if inst.State != api.State_ACTIVE {
		return nil, inst.hasEnded()
	}
	r.begin(inst, &c)
	e := event{kind: messageReceived, name: req.Name, variables: req.Variables}
	w := inst.waitForSent(req.Name)
	// A paused or overfull instance can have both an open wait and older messages for it. Those go
	// first, so this one joins the inbox.
	if w == nil || len(inst.inbox[req.Name]) > 0 || inst.tooFullFor(w.element) {
		if !inst.hasRoom(inboxSize(req.Name, req.Variables)) {
			return nil, tooLarge()
		}
		e.destination = nowhere
		e.number = early * bit(r.behind)
		r.emitAbout(&inst.root, &e)
		return r.finish(), nil
	}
	if _, fits := r.route(w.element, w.token.scopeFor(w.element), req.Variables, 0); !fits {
		return nil, tooLarge()
	}
	r.trigger(w, &e, req.Variables, 0)
	return r.finish(), nil
}

// waitForSent returns the oldest wait for a name that no postponed interruption will end, or nil.
func (inst *Instance) waitForSent(name string) *Wait {
	if oldest := inst.oldestMessageWait(name); oldest == nil || inst.doomedSince(oldest.token, oldest.element) == 0 {
		return oldest
	}
	for w := range inst.Waits() {
		if w.Kind == MessageWait && w.Name == name && inst.doomedSince(w.token, w.element) == 0 {
			return w
		}
	}
	return nil
}

// drainInbox delivers the oldest message in the inbox that has a wait. It delivers only one, so
// that each message's path runs before the next message overwrites its variables.
func (r *Runner) drainInbox() {
	if w, name, m := r.lookIntoInbox(); w != nil {
		r.takeInOrder(w, name, *m)
	}
}

// drainInboxAtRest is drainInbox for an instance whose paths have run. It resumes an earlier result instead
// if so many paths are postponed that a long inbox might fill the instance with them.
func (r *Runner) drainInboxAtRest() {
	b := &r.inst.backlog
	switch w, name, m := r.lookIntoInbox(); {
	case w == nil && r.mayResumeResult():
		r.resumeResult() // The look may have used up the step's budget, and the next step would begin with it again.
	case w == nil:
	case w.StaysOpen() && b.load > r.inst.loadLimit()/10 && b.hasResultBefore(m.version) && r.mayResumeResult():
		r.inboxDue = true
		r.resumeResult()
	default:
		r.takeInOrder(w, name, *m)
	}
}

// lookIntoInbox is nextFromInbox for a caller that acts on the answer, so that the inbox is no longer due.
func (r *Runner) lookIntoInbox() (receiver *Wait, name string, oldest *inboxMessage) {
	r.inboxDue = false
	r.inboxNeedsRoom = false
	r.expirePublications()
	return r.nextFromInbox()
}

// The inbox is drained when the paths have run, which an endless loop never has. So a message and its wait give a
// loop patienceOfOtherEvents, and this many events, which an outage alone does not bring.
const maxEventsBeforeInbox = 50_000

func (r *Runner) isAtTurnOfLoop() bool {
	return len(r.inst.arrivals) > 0 && r.inst.arrivals[0].flow.Target.Recurs || r.areConditionsSpinning()
}

// hasWorkBesideLoop reports, at a turn of a loop, whether anything else may be running. A second loop may be a short one.
func (r *Runner) hasWorkBesideLoop() bool {
	paths := len(r.inst.arrivals)
	return paths > 1 || paths == 1 && (r.areConditionsSpinning() || r.conditions.outstanding())
}

func (r *Runner) takeOverdueFromInbox() {
	r.inboxMayBeOverdue = false
	inst := r.inst
	w, name, m := r.nextFromInbox()
	if w != nil && inst.Version-max(w.ID, m.version) >= maxEventsBeforeInbox && r.now-max(w.OpenedAt, inst.resumedAt) >= patienceOfOtherEvents {
		// The path of the message before it may still be running. The backlog leaves that some steps.
		r.behind = inst.HasBacklog() || r.hasWorkBesideLoop()
		r.takeFromInbox(w, name, *m, false)
		r.behind = false
	}
}

// nextFromInbox returns the oldest message in the inbox that a wait can take, its name there, and that wait. The wait is nil if there is none.
func (r *Runner) nextFromInbox() (receiver *Wait, name string, oldest *inboxMessage) {
	if len(r.inst.inbox) == 0 || !r.inst.Awaits(MessageWait) {
		return nil, "", nil
	}
	reserved := r.reservedMessages()
	for _, w := range r.waitsForInbox() {
		if w.Kind != MessageWait {
			continue
		}
		under, first := r.inst.firstInInbox(w, reserved)
		if first == nil {
			continue
		}
		if since := r.inst.doomedSince(w.token, w.element); since != 0 && since < first.version {
			continue
		}
		if r.inst.tooFullFor(w.element) {
			r.inboxNeedsRoom = true
		} else if receiver == nil || first.version < oldest.version {
			receiver = w
			oldest = first
			name = under
		}
	}
	return receiver, name, oldest
}

// expirePublications drops the published messages that came too late to interrupt their scope, and have outlived their time
// to live. It does nothing in an instance that is behind, whose earlier paths would have opened their waits in time.
// Nor does it in an overfull one, whose waits may have opened in time and still not have taken them.
func (r *Runner) expirePublications() {
	if r.wasBehind || r.wasOverfull || len(r.inst.published) == 0 {
		return
	}
	r.work += len(r.inst.published)
	for _, under := range slices.Clone(r.inst.published) {
		name, correlationKey, _ := strings.Cut(under, "\xff")
		for len(r.inst.inbox[under]) > 0 && r.inst.inbox[under][0].expiresAt < r.now {
			r.emitAbout(&r.inst.root, &event{kind: publicationExpired, name: name, correlationKey: correlationKey})
		}
	}
}

// lookUpWork is the work of finding the oldest wait for a name, where looking at one wait is one unit.
const lookUpWork = 100

// waitsForInbox returns some waits, among which is the one that takes the next message from the inbox.
func (r *Runner) waitsForInbox() []*Wait {
	if work := len(r.inst.inbox) * lookUpWork; work < r.inst.waitCount() {
		r.work += work
		if waits, ok := r.inst.oldestWaitsForInbox(); ok {
			return waits
		}
	}
	r.inst.loadAll()
	r.work += len(r.inst.waits)
	return r.inst.waits
}

// oldestWaitsForInbox returns the oldest wait for each name in the inbox. It reports false if a later one may have to be served instead.
func (inst *Instance) oldestWaitsForInbox() (waits []*Wait, ok bool) {
	if len(inst.backlog.interruptions) > 0 || inst.overfull() {
		return nil, false
	}
	for name := range inst.inbox {
		if isPublishedName(name) {
			return nil, false
		}
		if w := inst.oldestMessageWait(name); w != nil {
			waits = append(waits, w)
		}
	}
	return waits, true
}

// takeFromInbox gives w a message, which is the first under some name in the inbox. keepsPlace says that it is
// postponed to the place that it has by its arrival. Otherwise it can only join the end of the backlog.
func (r *Runner) takeFromInbox(w *Wait, name string, m inboxMessage, keepsPlace bool) {
	r.noteServedFromInbox(w)
	behind := r.behind
	r.behind = behind || keepsPlace || r.inst.awaitsCatalog() || r.inst.backlog.hasResultBefore(m.version) || r.inst.backlog.joinedAt != 0
	r.inst.postponedFromInbox = r.inst.postponedFromInbox || r.behind && !keepsPlace
	e := consumption(w.Name, w.CorrelationKey, name != w.Name, m.variables)
	e.number = byArrival * bit(keepsPlace)
	ended := len(r.closings.listeners)
	r.trigger(w, &e, m.variables, inboxSize(name, m.variables))
	if r.behind {
		r.closings.listeners = r.closings.listeners[:ended] // This message may have come after those that the element has taken.
	}
	r.behind = behind
	r.inboxDue = true
}

// consumption returns the event that takes a message from the inbox.
func consumption(name, correlationKey string, published bool, variables []byte) event {
	if published {
		return event{kind: publicationConsumed, name: name, correlationKey: correlationKey, variables: variables}
	}
	return event{kind: messageConsumed, name: name}
}

// firstInInbox returns the oldest message that w can take, or nil, and its name in the inbox. It passes over some of those names.
func (inst *Instance) firstInInbox(w *Wait, except map[string]bool) (name string, first *inboxMessage) {
	for _, under := range [...]string{w.Name, publishedName(w.Name, w.CorrelationKey)} {
		if messages := inst.inbox[under]; len(messages) > 0 && !except[under] && (first == nil || messages[0].version < first.version) {
			name = under
			first = &messages[0]
		}
	}
	return name, first
}

// noteServedFromInbox keeps a wait for Host.WaitServedFromInbox, if the message that it is about to take closes it
// in the step that opened it. One wait stands for those that follow it with the same name and key.
func (r *Runner) noteServedFromInbox(w *Wait) {
	if w.ID <= r.closings.before || w.StaysOpen() {
		return
	}
	if n := len(r.servedFromInbox); n > 0 && r.servedFromInbox[n-1].Name == w.Name && r.servedFromInbox[n-1].CorrelationKey == w.CorrelationKey {
		return
	}
	r.servedFromInbox = append(r.servedFromInbox, w)
}

// An inbox holds, by name and oldest first, the messages sent to an instance
// that no catch has taken yet. A published message gets there only as an interruption.
type inbox map[string][]inboxMessage

// toInbox is the number of an event that puts a published message into the inbox.
const toInbox = 3

// publishedName is the name of a published message in the inbox. It is not valid UTF-8, so no sent message has it.
func publishedName(name, correlationKey string) string { return name + "\xff" + correlationKey }

func isPublishedName(name string) bool { return !utf8.ValidString(name) }

// inboxName returns the name under which the message of an event is in the inbox.
func inboxName(e *event) string {
	if e.key != 0 || e.kind == publicationConsumed {
		return publishedName(e.name, e.correlationKey)
	}
	return e.name
}

type inboxMessage struct {
	version   uint64
	variables []byte
	// expiresAt is zero for a message that was sent to the instance's key.
	expiresAt int64
}

// inboxSize is what a message counts against the instance's size limit. It is never zero, so the
// limit bounds the number of empty messages too.
func inboxSize(name string, variables []byte) int { return 32 + len(name) + len(variables) }

func (inst *Instance) addToInbox(name string, l inboxMessage) {
	if inst.inbox == nil {
		inst.inbox = inbox{}
	}
	inst.inbox[name] = append(inst.inbox[name], l)
	inst.localBytes += inboxSize(name, l.variables)
	if l.expiresAt != 0 && len(inst.inbox[name]) == 1 {
		at, _ := slices.BinarySearch(inst.published, name)
		inst.published = slices.Insert(inst.published, at, name)
	}
}

func (inst *Instance) takeFromInbox(name string) (variables []byte, ok bool) {
	messages := inst.inbox[name]
	if len(messages) == 0 {
		return nil, false
	}
	variables = messages[0].variables
	messages[0] = inboxMessage{}
	inst.inbox[name] = messages[1:]
	if len(messages) == 1 {
		delete(inst.inbox, name)
		if at, found := slices.BinarySearch(inst.published, name); found {
			inst.published = slices.Delete(inst.published, at, at+1)
		}
	}
	if len(inst.inbox) == 0 {
		inst.earlyFrom = 0
	}
	inst.localBytes -= inboxSize(name, variables)
	return variables, true
}
