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
	w := inst.Wait(waitID)
	r.begin(inst, &c)
	e := m.received()
	e.name = w.Name
	r.trigger(w, &e, m.Variables, 0)
	return r.finish()
}

// Returns reports whether, after a MessageWait has taken a message, its instance may open
// another without anything having come from outside.
func (w *Wait) Returns() bool { return w.Leads()&bpmn.ToMessage != 0 }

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
	i := slices.IndexFunc(inst.waits, func(w *Wait) bool { return w.Kind == MessageWait && w.Name == req.Name })
	// A paused or overfull instance can have both a wait and mail for it, which goes first.
	if i < 0 || len(inst.inbox[req.Name]) > 0 || inst.tooFullFor(inst.waits[i].element) {
		if !inst.hasRoom(letterSize(req.Name, req.Variables)) {
			return nil, tooLarge()
		}
		e.destination = nowhere
		r.emitAbout(&inst.root, &e)
		return r.finish(), nil
	}
	w := inst.waits[i]
	if _, fits := r.route(w.element, w.token.scopeFor(w.element), req.Variables, 0); !fits {
		return nil, tooLarge()
	}
	r.trigger(w, &e, req.Variables, 0)
	return r.finish(), nil
}

// takeMail delivers the oldest message in the inbox that has a wait. It stops at
// one, so that each message's path runs before the next overwrites its variables.
func (r *Runner) takeMail() {
	r.mailDue = false
	r.mailNeedsRoom = false
	if len(r.inst.inbox) == 0 || !r.inst.Awaits(MessageWait) {
		return
	}
	r.work += len(r.inst.waits)
	var taker *Wait
	var oldest letter
	for _, w := range r.inst.waits {
		letters := r.inst.inbox[w.Name]
		if w.Kind != MessageWait || len(letters) == 0 {
			continue
		}
		if r.inst.tooFullFor(w.element) {
			r.mailNeedsRoom = true
		} else if taker == nil || letters[0].version < oldest.version {
			taker = w
			oldest = letters[0]
		}
	}
	if taker != nil {
		r.trigger(taker, &event{kind: messageConsumed, name: taker.Name}, oldest.variables, letterSize(taker.Name, oldest.variables))
		r.mailDue = true
	}
}

// An inbox holds, by name and oldest first, the messages sent to an instance
// that no catch has taken yet.
type inbox map[string][]letter

type letter struct {
	version   uint64
	variables []byte
}

// letterSize is more than zero, so that the size limit bounds empty messages too.
func letterSize(name string, variables []byte) int { return 32 + len(name) + len(variables) }

func (inst *Instance) addLetter(name string, l letter) {
	if inst.inbox == nil {
		inst.inbox = inbox{}
	}
	inst.inbox[name] = append(inst.inbox[name], l)
	inst.kept += letterSize(name, l.variables)
}

func (inst *Instance) takeLetter(name string) (variables []byte, ok bool) {
	letters := inst.inbox[name]
	if len(letters) == 0 {
		return nil, false
	}
	variables = letters[0].variables
	letters[0] = letter{}
	inst.inbox[name] = letters[1:]
	if len(letters) == 1 {
		delete(inst.inbox, name)
	}
	inst.kept -= letterSize(name, variables)
	return variables, true
}
