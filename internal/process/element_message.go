package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Message is one that was published by name and correlation key.
type Message struct {
	Key                  uint64
	Name, CorrelationKey string
	Variables            []byte
	// Failure, unless empty, is why a connector could not map it. Its variables are then only journalled.
	Failure string
}

func notMapped(why string) *failure {
	return fail(ioMappingError, "this version's connector could not map an input, because %s: "+
		"find it in the journal as millraceInput, set the variables that it was to bring, and resolve this", why)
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
	r.unmapped = m.Failure
	r.trigger(w, &e, m.Variables, 0)
	return r.finish()
}

// Returns reports whether the instance may open another message wait after this one has taken a
// message, without any further input.
func (w *Wait) Returns() bool { return w.element.LeadsToMessage }

// IsOnlyOne reports whether the model leads to no other wait for the name of a MessageWait.
func (w *Wait) IsOnlyOne() bool { return w.element.AwaitedOnce }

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
	name := inst.Model.Qualified(req.Name)
	e := event{kind: messageReceived, name: name, variables: req.Variables}
	w := inst.oldestMessageWait(name)
	// An overfull instance can have both an open wait and older messages for it. Those go first,
	// so this one joins the inbox.
	if w == nil || len(inst.inbox[name]) > 0 || inst.tooFullFor(w.element) {
		if !c.Acknowledged && !inst.hasRoom(inboxSize(name, req.Variables)) {
			return nil, tooLarge()
		}
		e.destination = nowhere
		r.emitAbout(&inst.root, &e)
		r.arriveAtJoin(inst.Version, nil, false)
		return r.finish(), nil
	}
	if _, fits := r.route(w.element, w.token.scopeFor(w.element), req.Variables, 0); !fits && !c.Acknowledged {
		return nil, tooLarge()
	}
	r.withContext(r.contextAfter(w, ""), func() { r.trigger(w, &e, req.Variables, 0) })
	return r.finish(), nil
}

func (r *Runner) mayDrainInbox() bool {
	return len(r.inst.inbox) > 0 && (r.inboxDue || r.inboxNeedsRoom && !r.inst.overfull())
}

// drainInbox delivers the oldest message in the inbox that has a wait.
func (r *Runner) drainInbox() {
	r.inboxNeedsRoom = false
	w, name, m := r.nextFromInbox()
	r.inboxDue = w != nil
	if w != nil && !r.inst.backlog.hasResultBefore(m) {
		r.beginRun()
		r.noteServedFromInbox(w)
		e := consumption(name, m.variables)
		tokenContext := r.contextAfter(w, r.host.ArriveAtJoin(r.inst, JoinPoint{Scope: m.version}, "", true))
		r.withContext(tokenContext, func() { r.trigger(w, &e, m.variables, inboxSize(name, m.variables)) })
	} else if !r.inst.backlog.empty() {
		r.resumeResult()
	}
}

// nextFromInbox returns the oldest message in the inbox that a wait can take, its name there, and that wait. The wait is nil if there is none.
func (r *Runner) nextFromInbox() (receiver *Wait, name string, oldest *inboxMessage) {
	inst := r.inst
	if !inst.Awaits(MessageWait) {
		return nil, "", nil
	}
	defer r.excludeWork(r.Work())
	for _, w := range r.waitsForInbox() {
		if w.Kind != MessageWait {
			continue
		}
		for _, under := range [...]string{w.Name, publishedName(w.Name, w.CorrelationKey)} {
			switch messages := inst.inbox[under]; {
			case len(messages) == 0 || inst.backlog.reserved[under] > 0:
			case inst.tooFullFor(w.element):
				r.inboxNeedsRoom = true
			case receiver == nil || messages[0].version < oldest.version:
				receiver = w
				name = under
				oldest = &messages[0]
			}
		}
	}
	return receiver, name, oldest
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
	if inst.overfull() {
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

// listedNames bounds the names that a description of an instance has.
const listedNames = 20

func (in inbox) firstNames() (names []string) {
	for name, messages := range in {
		if len(messages) > 0 {
			names = append(names, api.Bare(name))
		}
	}
	slices.Sort(names)
	return names[:min(len(names), listedNames)]
}
