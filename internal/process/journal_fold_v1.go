package process

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// This file is frozen. It folds what only cluster version 1 wrote, and run_upgrade.go finishes what that left undone.
// The journals in testdata/version1.jsonl.gz hold both to that.

// A backlog has the inputs that version 1 took while a run was unfinished. Such an input ended its wait at once,
// but its variables and its path were postponed until its turn. Nothing joins a backlog any more.
type backlog struct {
	results []postponed
	// bytes is the size of the results. Variables that a result repeats count only once.
	bytes int
	// load counts the tokens that non-interrupting events have added, and that have not had their turn.
	load int
	// reserved counts the interruptions whose message is in the inbox, by its name there. No other wait may take it,
	// because the waits of the interruption's scope are closed already.
	reserved map[string]int
}

// A postponed is one result in the backlog.
type postponed struct {
	// version is that of the event that brought the result, and token the ID of the token that it is for.
	version, token uint64
	// element is the token's, or the one at which an ad-hoc path begins. It is nil for a write that is to be made again, whose token is the scope.
	// For an interruption it is the catch event, and the token is the scope that listens for it.
	element      *bpmn.Element
	doc          []byte
	destination  destination
	interruption *interruption
	// sent is the name of a message that was sent to the instance's key, unless it is an interruption.
	sent string
}

// An interruption is a postponed event that will terminate what runs in a scope.
type interruption struct {
	// name is that of a message or a signal, or a thrown code.
	name, correlationKey string
	published            bool
	dueAt                int64
}

// These are values of event.number.
const (
	// inTurn marks the event by which an interruption happens. Its subject is the scope.
	inTurn = 2
	// toInbox marks a published message that goes to the inbox, as an interruption.
	toInbox = 3
	// byArrival marks a message from the inbox that joins the backlog at the place of its arrival.
	byArrival = 4
)

// postponedSize is what a result counts beside its variables.
const postponedSize = 64

func (to destination) postpones() bool { return to >= toBacklog && to <= toBacklogOnDisk }

func (p postponed) isMessage() bool {
	return p.interruption != nil && p.element.Trigger.Kind == bpmn.Message
}

// inboxName returns the name under which the interruption's message is in the inbox.
func (i *interruption) inboxName() string {
	if i.published {
		return publishedName(i.name, i.correlationKey)
	}
	return i.name
}

// publishedName is the name of a published message in the inbox. Even bare it is not valid UTF-8, so no sent message has it.
func publishedName(name, correlationKey string) string { return name + "\xff" + correlationKey }

func isPublishedName(name string) bool { return !utf8.ValidString(api.Bare(name)) }

// inboxName returns the name under which the message of an event is in the inbox.
func inboxName(e *event) string {
	if e.key != 0 || e.kind == publicationConsumed {
		return publishedName(e.name, e.correlationKey)
	}
	return e.name
}

func (b *backlog) empty() bool { return len(b.results) == 0 }

// indexOf returns the index of the first result whose version is not below the given one.
func (b *backlog) indexOf(version uint64) int {
	i, _ := slices.BinarySearchFunc(b.results, version, func(p postponed, version uint64) int { return cmp.Compare(p.version, version) })
	return i
}

// repeats reports whether the result at an index shares the variables of the one before it.
func (b *backlog) repeats(i int) bool {
	return i > 0 && i < len(b.results) && b.results[i].destination == toBacklogAgain
}

func (b *backlog) count(p postponed, n int) {
	b.bytes += n * (postponedSize + len(p.sent))
	if p.element != nil && p.element.NonInterrupting {
		b.load += n * int(1+bit(p.element.Kind == bpmn.StartEvent))
	}
	if p.isMessage() {
		if b.reserved == nil {
			b.reserved = map[string]int{}
		}
		b.reserved[p.interruption.inboxName()] += n
	}
}

func (b *backlog) add(p postponed) {
	b.results = append(b.results, p)
	b.count(p, 1)
	switch i := len(b.results) - 1; {
	case b.repeats(i):
		b.results[i].doc = b.results[i-1].doc
	case p.destination == toBacklogOnDisk:
		b.results[i].doc = nil
	default:
		b.bytes += len(p.doc)
	}
}

// remove drops the first results, and reports false if there are not so many.
func (b *backlog) remove(count uint64) bool {
	if count > uint64(len(b.results)) {
		return false
	}
	for range count {
		b.count(b.results[0], -1)
		if !b.repeats(1) {
			b.bytes -= len(b.results[0].doc)
		}
		b.results[0] = postponed{}
		b.results = b.results[1:]
	}
	if b.empty() {
		*b = backlog{}
	}
	return true
}

// outlastsPostponedResult reports whether a wait stays open until its element's result has its turn.
func (w *Wait) outlastsPostponedResult() bool {
	return w.Kind == ConditionWait && (w.element.NonInterrupting || w.token.element.Call != nil)
}

func (inst *Instance) applyPostponement(t *token, to destination, doc []byte) {
	t.postponedAt = inst.Version
	inst.backlog.add(postponed{version: inst.Version, token: t.id, element: t.element, doc: doc, destination: to})
}

// applyToBacklog folds the kinds of event that exist only for a backlog.
func (inst *Instance) applyToBacklog(e *event) bool {
	t := inst.token(e.subject)
	if t == nil {
		return false
	}
	switch e.kind {
	case resultResumed:
		return inst.applyResumption(t, e)
	case resultsDiscarded:
		return inst.backlog.remove(e.number)
	case variablesPostponed:
		inst.backlog.add(postponed{version: inst.Version, token: t.id, doc: e.variables, destination: toBacklog})
	case variablesKept:
		inst.put(t, toPendingResult, e.variables)
	case interruptionPostponed:
		return inst.applyPostponedInterruption(t, e)
	case messageReturned:
		return inst.applyReturn(t, e)
	case publicationExpired:
		_, ok := inst.takeFromInbox(publishedName(e.name, e.correlationKey))
		return ok
	}
	return true
}

func (inst *Instance) applyResumption(t *token, e *event) bool {
	b := &inst.backlog
	if b.empty() || b.results[0].token != t.id {
		return false
	}
	element := b.results[0].element
	if element != nil {
		t.postponedAt = 0
	}
	for element != nil && t.finished && t.waitFor(ConditionWait) != nil {
		inst.closeWait(t.waitFor(ConditionWait))
	}
	b.remove(1)
	inst.put(t, e.destination, e.variables)
	return element == nil || t.element.Kind != bpmn.AdHocPath || inst.applyPath(t, element, nowhere)
}

func (inst *Instance) applyPostponedInterruption(t *token, e *event) bool {
	if e.element.Trigger == nil || !e.destination.postpones() {
		return false
	}
	i := &interruption{e.name, e.correlationKey, e.number&1 != 0, e.dueAt}
	inst.backlog.add(postponed{version: inst.Version, token: t.id, element: e.element, doc: e.variables, destination: e.destination, interruption: i})
	if messages := inst.inbox[i.inboxName()]; e.number&byArrival != 0 && len(messages) > 0 {
		inst.backdateLastResult(messages[0].version)
	}
	return true
}

// isInTurn reports whether a postponed interruption happens by this event.
func (e *event) isInTurn() bool {
	switch e.kind {
	case resultResumed, messageConsumed, publicationConsumed, errorCaught, escalationCaught, conditionMet, timerFired:
		return e.number == inTurn
	}
	return false
}

func (inst *Instance) applyInterruption(e *event) bool {
	t := inst.token(e.subject)
	if b := &inst.backlog; t == nil || b.empty() || b.results[0].token != t.id || b.results[0].element != e.element {
		return false
	}
	inst.backlog.remove(1)
	if e.kind != messageConsumed && e.kind != publicationConsumed {
		return inst.applyCatch(t, e.element, e, e.variables)
	}
	m, ok := inst.takeFromInbox(inboxName(e))
	return ok && inst.applyCatch(t, e.element, e, m.variables)
}

// notePostponedMessage is called when e has given a wait the message that arrived at some version.
func (inst *Instance) notePostponedMessage(e *event, arrivedAt uint64) {
	b := &inst.backlog
	if !e.destination.postpones() || b.empty() {
		return
	}
	if e.key == 0 && e.kind != publicationConsumed {
		b.results[len(b.results)-1].sent = e.name
		b.bytes += len(e.name)
	}
	if e.kind != messageReceived && e.destination == toBacklog && e.number == byArrival {
		inst.backdateLastResult(arrivedAt)
	}
}

// backdateLastResult moves a message that has just come from the inbox to its place by the version of its arrival.
// It goes before any entry that the same message has left, and that has lapsed.
func (inst *Instance) backdateLastResult(version uint64) {
	b := &inst.backlog
	last := len(b.results) - 1
	p := b.results[last]
	p.version = version
	i := min(b.indexOf(version), last)
	if b.results[i].destination == toBacklogAgain {
		b.bytes += len(b.results[i].doc) * int(bit(b.repeats(i)))
		b.results[i].destination = toBacklog
	}
	b.results = slices.Insert(b.results[:last], i, p)
	if p.interruption == nil {
		inst.token(p.token).postponedAt = version
	}
}

// applyReturn puts a message back into the inbox, because t is about to be terminated. If t had an earlier
// message of that name, each one from that on moves to the element of the next.
func (inst *Instance) applyReturn(t *token, e *event) bool {
	results := inst.backlog.results
	last := inst.backlog.indexOf(e.number)
	if last == len(results) || results[last].sent != e.name {
		return false
	}
	first := inst.backlog.indexOf(t.postponedAt)
	for i := first + 1; i <= last; i++ {
		p := &results[first]
		next := &results[i]
		if taker := inst.running(next.token); next.sent == p.sent && next.sent != "" && taker != nil && taker.postponedAt == next.version {
			p.token, next.token = next.token, p.token
			p.element, next.element = next.element, p.element
			taker.postponedAt = p.version
			first = i
		}
	}
	m := inboxMessage{version: e.number, variables: e.variables}
	t.postponedAt = 0
	inst.addToInbox(e.name, m)
	messages := inst.inbox[e.name]
	at := slices.IndexFunc(messages, func(other inboxMessage) bool { return other.version >= m.version })
	copy(messages[at+1:], messages[at:])
	messages[at] = m
	return results[last].token == t.id
}

// append keeps the layout of version 1, with zeros for the numbers by which that chose what to postpone.
func (b *backlog) append(dst []byte) []byte {
	dst = appendNumbers(dst, 0, 0, 0, 0, 0, 0, uint64(len(b.results)))
	for i, p := range b.results {
		element := 0 // The process itself gets no result.
		if p.element != nil {
			element = p.element.Index
		}
		if b.repeats(i) {
			p.doc = nil
		}
		dst = appendBytes(appendNumbers(dst, p.version, p.token, uint64(element), uint64(p.destination)), p.doc)
		dst = appendNumbers(appendBytes(dst, p.sent), 0, 0, 0, bit(p.interruption != nil))
		if i := p.interruption; i != nil {
			dst = appendNumbers(appendBytes(appendBytes(dst, i.name), i.correlationKey), bit(i.published), uint64(i.dueAt), 0)
		}
	}
	return dst
}

// backlog undoes backlog.append.
func (r *restorer) backlog() {
	r.skip(6)
	r.repeat(func() {
		p := postponed{version: r.uint(), token: r.uint(), element: r.element(), destination: destination(r.below(int(destinationCount)))}
		p.doc = r.bytes()
		p.sent = r.string()
		r.skip(3)
		if r.uint() != 0 {
			p.interruption = &interruption{r.string(), r.string(), r.uint() != 0, int64(r.uint())}
			r.skip(1)
			if p.element.Trigger == nil {
				r.fail()
				return
			}
		}
		if p.element.Kind == bpmn.Root {
			p.element = nil
		}
		r.inst.backlog.add(p)
	})
}

// skip passes over some numbers that only version 1 used.
func (r *reader) skip(numbers int) {
	for range numbers {
		r.uint()
	}
}
