package process

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A message that is sent to an instance's key has its turn in the order of the journal, like any other result.
//
// The problem: in an instance that is behind, nobody knows yet which wait will be open when that turn comes. But the message cannot
// be kept from a wait that is open now, because a later timer, job result or published message would end that wait first.
//
// The invariant: a wait takes a message as soon as it can, which shuts out all later inputs. The message writes its variables and
// its path begins only in its turn. Until then the choice of the wait can be taken back.
//
// The steps:
//
//  1. A message that goes to the inbox of an instance that is behind is early. It stays so until the instance has done the work that came before it.
//  2. When a wait takes an early message, or one that came after a postponed result, the message is postponed. It joins the
//     backlog at the place that it has by its arrival.
//  3. If earlier work terminates the element at which a postponed message is, or ends the activity on whose boundary it is, or all else in
//     the subprocess in which it starts an event subprocess, then without the pause the message would not have gone there.
//     It returns to the inbox, and is early again. If other waits have taken later messages of its name, each of those
//     waits gets the message before its own, and the last message returns.
//  4. A step can pause before an open wait has taken its message. An event that would end that wait then waits for its turn, as an interruption.
//     So does a timer or a signal that would end a wait to which a message may yet return. That wait stays open for earlier messages alone.

const (
	// byArrival is the number of an event that postpones a message from the inbox to its place in the order of arrival.
	// It is a bit of its own, because INTERRUPTION_POSTPONED has another.
	byArrival = 4
	// early is the number of an event that puts an early message into the inbox.
	early = 5
)

func (e *event) keepsPlace() bool {
	return (e.kind == messageConsumed || e.kind == publicationConsumed) && e.number == byArrival
}

func (inst *Instance) isEarly(m inboxMessage) bool {
	return inst.earlyFrom != 0 && m.version >= inst.earlyFrom
}

// passTurns is called when the result with some version has its turn. If that is an overdue one, the messages in the
// inbox stop waiting for the paths too. Each would otherwise wait for maxWaitedSteps of an endless loop.
func (inst *Instance) passTurns(version uint64) {
	if len(inst.arrivals) > 0 {
		inst.earlyFrom = 0
	} else if inst.earlyFrom != 0 {
		inst.earlyFrom = max(inst.earlyFrom, version)
	}
}

// takeInOrder is takeFromInbox for a message that must not pass the work which came before it.
func (r *Runner) takeInOrder(w *Wait, name string, m inboxMessage) {
	inst := r.inst
	if inst.backlog.hasResultBefore(m.version) {
		r.discardLapsed() // The message need not wait for those.
	}
	isRunning := len(inst.arrivals) > 0 || r.resuming != 0 || r.conditions.outstanding()
	mustWait := inst.isEarly(m) && isRunning || inst.backlog.hasResultBefore(m.version) || inst.awaitsCatalog()
	// Variables on disk are kept by the version of their event, and those that are repeated may have to be copied.
	keepsPlace := mustWait && inst.backlog.joinedAt == 0 && inst.backlog.bytes+len(m.variables) <= maxBacklogBytes
	if keepsPlace {
		r.work += len(inst.backlog.results) - inst.backlog.indexOf(m.version) // These have to be moved.
	}
	r.takeFromInbox(w, name, m, keepsPlace)
}

// wouldBeatInbox reports whether an event that has just come would end a wait of t's whose message is in the inbox.
// For a message from the inbox it asks about older ones, which can be left there behind an interruption of their name.
// A published message is not held back for that, because it could no longer pass to another instance.
// For a timer or a signal it also asks about the messages that may return to the inbox.
func (inst *Instance) wouldBeatInbox(t *token, catch *bpmn.Element, e *event) bool {
	isTimerOrSignal := e.kind == timerFired || e.kind == signalReceived
	if isTimerOrSignal && !catch.NonInterrupting && inst.mayReturnTo(t) {
		return true
	}
	mayWait := isTimerOrSignal || e.kind == messageReceived && e.key == 0 || e.keepsPlace()
	if !mayWait || catch.NonInterrupting || len(inst.inbox) == 0 {
		return false
	}
	came := inst.Version + 1
	if e.keepsPlace() {
		came = inst.inbox[inboxName(e)][0].version
	}
	for w := t.waits; w != nil; w = w.next {
		if w.Kind != MessageWait {
			continue
		}
		if _, m := inst.firstInInbox(w, nil); m != nil && m.version < came {
			return true
		}
	}
	return false
}

// mayReturnTo reports whether a message may return to the inbox, and then end one of t's waits.
func (inst *Instance) mayReturnTo(t *token) bool {
	w := t.waits
	for w != nil && !inst.backlog.mayServe(w) {
		w = w.next
	}
	return w != nil
}

// mayServe reports whether a message may return to the inbox, and then end w. It errs only towards true.
func (b *backlog) mayServe(w *Wait) bool {
	return w.Kind == MessageWait && !w.StaysOpen() && b.takenEarly[w.Name] > 0
}

func (b *backlog) countTakenEarly(p postponed, n int) {
	if !p.wasEarly {
		return
	}
	if b.takenEarly == nil {
		b.takenEarly = map[string]int{}
	}
	b.takenEarly[p.sent] += n
	if b.takenEarly[p.sent] == 0 {
		delete(b.takenEarly, p.sent)
	}
}

// IsClosedToPublications reports whether a MessageWait is open only for the messages that came before a postponed
// interruption. It stays so until it closes. A wait that stays open after a message is never reported.
func (inst *Instance) IsClosedToPublications(w *Wait) bool {
	return !w.StaysOpen() && inst.doomedSince(w.token, w.element) != 0
}

// takeBeforeInterruption is called when p has its turn. If p is an overdue interruption, the inbox has not been drained. So this
// gives its element an earlier message that would end it as well, and reports whether there was one.
func (r *Runner) takeBeforeInterruption(t *token, p postponed) bool {
	if p.interruption == nil || len(r.inst.inbox) == 0 || t.children > 0 {
		return false
	}
	var receiver *Wait
	var name string
	oldest := inboxMessage{version: r.inst.cameAt(p)}
	reserved := r.reservedMessages()
	for w := t.waits; w != nil; w = w.next {
		if w.Kind != MessageWait || w.StaysOpen() {
			continue
		}
		if under, m := r.inst.firstInInbox(w, reserved); m != nil && m.version < oldest.version {
			receiver = w
			name = under
			oldest = *m
		}
	}
	if receiver != nil {
		r.takeFromInbox(receiver, name, oldest, false)
	}
	return receiver != nil
}

func (inst *Instance) applyConsumption(e *event) bool {
	name := inboxName(e)
	if len(inst.inbox[name]) == 0 {
		return false
	}
	m := inst.inbox[name][0]
	isEarly := inst.isEarly(m)
	if isEarly && !e.destination.postpones() {
		inst.passTurns(m.version)
	}
	inst.takeFromInbox(name)
	if !inst.applyTaking(e, m.variables, isEarly && e.keepsPlace()) {
		return false
	}
	if e.destination == toBacklog && e.keepsPlace() {
		inst.backdateLastResult(m.version)
	} else if e.destination.postpones() {
		inst.backlog.joinedAt = inst.Version
	}
	return true
}

// applyTaking is applyTrigger for a message. If that was sent to the instance's key and is postponed, it notes what a return needs.
func (inst *Instance) applyTaking(e *event, doc []byte, isEarly bool) bool {
	w := inst.Wait(e.subject)
	if w == nil {
		return false
	}
	listener := w.token.id
	if !inst.applyTrigger(e, doc) {
		return false
	}
	if b := &inst.backlog; e.destination.postpones() && e.key == 0 && e.kind != publicationConsumed {
		p := &b.results[len(b.results)-1]
		p.sent = e.name
		p.listener = listener
		p.wasEarly = isEarly
		b.bytes += len(p.sent)
		b.countTakenEarly(*p, 1)
	}
	return true
}

// backdateLastResult moves a message that has just come from the inbox to its place by the version of its arrival.
// It goes before any entry that the same message has left, and that has lapsed.
func (inst *Instance) backdateLastResult(version uint64) {
	b := &inst.backlog
	last := len(b.results) - 1
	p := b.results[last]
	p.version = version
	p.backdated = true
	i := b.indexOf(version)
	if b.results[i].destination == toBacklogAgain {
		b.bytes += len(b.results[i].doc) * int(bit(b.repeats(i)))
		b.results[i].destination = toBacklog
	}
	b.results = slices.Insert(b.results[:last], i, p)
	if p.interruption == nil {
		inst.token(p.token).postponedAt = version
		return
	}
	others := b.interruptions[p.token]
	others = others[:len(others)-1]
	i, _ = slices.BinarySearchFunc(others, version, byVersion)
	b.interruptions[p.token] = slices.Insert(others, i, p)
}

func byVersion(p postponed, version uint64) int { return cmp.Compare(p.version, version) }

// indexOf returns the index of the first result whose version is not below the given one.
func (b *backlog) indexOf(version uint64) int {
	i, _ := slices.BinarySearchFunc(b.results, version, byVersion)
	return i
}

// mayHoldUpTimer reports whether a result may have been put ahead of a timer. It then has no more patience than the timer.
func (b *backlog) mayHoldUpTimer(p postponed) bool { return p.backdated && b.timers > 0 }

// noteOvertaking is called for an input whose paths do not wait for their turn. From then on, a path that ends a wait may be a later one.
func (inst *Instance) noteOvertaking() {
	inst.earlyFrom = 0
	if !inst.backlog.empty() {
		inst.backlog.overtakenAt = inst.Version
	}
}

func (b *backlog) mayReturn(p postponed) bool { return p.wasEarly && p.version > b.overtakenAt }

func takesManyMessages(catch *bpmn.Element) bool {
	return catch.NonInterrupting && catch.Trigger.Kind == bpmn.Message
}

// returnFromBoundaries takes back the paths that messages were to begin at the non-interrupting events of activities which earlier work has ended.
func (r *Runner) returnFromBoundaries() {
	b := &r.inst.backlog
	ended := r.closings.listeners
	r.closings.listeners = nil
	slices.Sort(ended)
	r.work += len(b.results) / tokensPerWork
	var versions []uint64
	for _, p := range b.results {
		if _, hasEnded := slices.BinarySearch(ended, p.listener); hasEnded && takesManyMessages(p.element) && !r.inst.hasLapsed(p) {
			versions = append(versions, p.version)
		}
	}
	for _, id := range r.tokensOfReturned(versions) {
		// The end of one scope may have terminated another.
		if t := r.inst.running(id); t != nil {
			scope := t.parent
			r.terminateTree(t, nil)
			r.settle(scope)
		}
	}
}

// maxReturnedEventSubprocesses bounds what returnFromEventSubprocesses looks at. If only some of the messages
// can return, the scope goes on and takes those again.
const maxReturnedEventSubprocesses = 100

// returnFromEventSubprocesses takes back the event subprocesses that messages were to start, if earlier work has ended all else
// in their scope. It spares those of the process itself, because nothing could take their messages afterwards.
func (r *Runner) returnFromEventSubprocesses(scope *token) {
	b := &r.inst.backlog
	mayAllBePostponed := scope.children > 0 && scope.children <= maxReturnedEventSubprocesses && int(scope.children)*eventLoad <= b.load
	if !mayAllBePostponed || r.behind || scope.parent == nil || scope.decidesWhenToComplete() || scope.children > scope.childTokens() {
		return
	}
	var versions []uint64
	r.inst.loadChildren(scope)
	for child := scope.newestChild; child != nil; child = child.older {
		if child.element.Kind != bpmn.EventSubProcess {
			return
		}
		r.inst.loadChildren(child)
		start := child.newestChild
		if start == nil || start.element.Kind != bpmn.StartEvent || start.postponedAt == 0 || !takesManyMessages(start.element) || !b.mayReturn(b.results[b.indexOf(start.postponedAt)]) {
			return
		}
		versions = append(versions, start.postponedAt)
	}
	slices.Sort(versions)
	for _, id := range r.tokensOfReturned(versions) {
		r.terminateTree(r.inst.token(id).parent, nil)
	}
}

// decidesWhenToComplete reports whether t is an ad-hoc subprocess with a worker or a completion condition. If that is
// completing, a later input may have made it so.
func (t *token) decidesWhenToComplete() bool {
	return t.element.AdHoc != nil && (t.element.Job != nil || t.element.AdHoc.Until != nil)
}

// tokensOfReturned calls returnMessages, and returns the IDs of the tokens that have lost their message. The caller terminates them.
func (r *Runner) tokensOfReturned(versions []uint64) (ids []uint64) {
	b := &r.inst.backlog
	// A return can move the entries of the backlog to other tokens.
	tokens := make([]uint64, len(versions))
	for i, version := range versions {
		tokens[i] = b.results[b.indexOf(version)].token
	}
	kept := r.returnMessages(slices.Clone(versions))
	for i, version := range versions {
		if _, isKept := slices.BinarySearch(kept, version); !isKept {
			ids = append(ids, tokens[i])
		}
	}
	return ids
}

// moveWork is the work of moving one message to the wait of the next, which looks up their tokens.
const moveWork = 10

// returnMessages is given the versions of the results that earlier work is about to cut off, in order. It puts
// messages among them back into the inbox, the latest first, and returns the other versions. Its work is bounded like that of one element.
func (r *Runner) returnMessages(versions []uint64) []uint64 {
	b := &r.inst.backlog
	first := slices.IndexFunc(versions, func(version uint64) bool { return b.mayReturn(b.results[b.indexOf(version)]) })
	if first < 0 {
		return versions
	}
	later := b.results[b.indexOf(versions[first]):]
	r.earlierWork += len(later)
	work := r.work
	// Messages of one name are taken in order. So the latest one that is taken returns, and each of the others moves to the wait of the next.
	taken := map[string][]postponed{}
	isStuck := map[string]bool{}
	returned := map[uint64]bool{}
	for _, p := range slices.Backward(later) {
		if !r.inst.isTaken(p) || isStuck[p.sent] {
			continue
		}
		taken[p.sent] = append(taken[p.sent], p)
		if _, isCutOff := slices.BinarySearch(versions, p.version); !isCutOff {
			// A non-interrupting event would have taken the earlier message as well as its own, so none moves there.
			isStuck[p.sent] = takesManyMessages(p.element)
			continue
		}
		latest := taken[p.sent][0]
		r.work += moveWork * (b.indexOf(latest.version) - b.indexOf(p.version))
		mayMove := latest.version == p.version || b.mayReturn(p)
		returned[p.version] = mayMove && r.work-work < maxWork && r.returnMessage(latest, p.token)
		isStuck[p.sent] = !returned[p.version]
		taken[p.sent] = taken[p.sent][1:]
	}
	// Neither the results that stay nor the step's later expressions must run out of budget for this.
	r.earlierWork += r.work - work
	r.work = work
	return slices.DeleteFunc(versions, func(version uint64) bool { return returned[version] })
}

// isTaken reports whether a result is a message that waits for its turn at an element.
func (inst *Instance) isTaken(p postponed) bool {
	return p.sent != "" && !inst.hasLapsed(p) && inst.token(p.token).postponedAt == p.version
}

// returnMessage returns p, because the token cutOff is about to end. It reports false, and does nothing, if the message has to stay taken.
func (r *Runner) returnMessage(p postponed, cutOff uint64) bool {
	inst := r.inst
	// A loop could take a message and return it for ever, although the message's variables would end that loop.
	isCircling := p.backdated && inst.backlog.turns >= maxWaitedTurns
	// Variables on disk can be read only once, so they count as the largest possible.
	size := inboxSize(p.sent, p.doc) + api.MaxRequestVariables*int(bit(p.destination == toBacklogOnDisk))
	if !inst.backlog.mayReturn(p) || isCircling || !inst.hasRoom(size) {
		return false
	}
	e := event{kind: messageReturned, name: p.sent, number: p.version, variables: r.variablesOf(p), destination: nowhere}
	r.work += len(inst.inbox[p.sent]) // These have to be moved.
	r.emitAbout(inst.token(cutOff), &e)
	r.inboxDue = true
	return true
}

// moveMessagesUp is given the indexes of two messages of one name in the backlog. Each taken message
// of that name from the first on gets the element of the next, and the last gets that of the first.
func (inst *Instance) moveMessagesUp(first, last int) {
	results := inst.backlog.results
	for i := first + 1; i <= last; i++ {
		p := &results[first]
		next := &results[i]
		if next.sent != p.sent || !inst.isTaken(*next) {
			continue
		}
		p.token, next.token = next.token, p.token
		p.element, next.element = next.element, p.element
		p.listener, next.listener = next.listener, p.listener
		inst.token(p.token).postponedAt = p.version
		first = i
	}
}

// applyReturn puts a message at the front of the inbox. Its entry in the backlog lapses when its token is terminated.
func (inst *Instance) applyReturn(e *event) bool {
	b := &inst.backlog
	i := b.indexOf(e.number)
	if i == len(b.results) || inst.token(e.subject) == nil || b.results[i].sent != e.name {
		return false
	}
	inst.moveMessagesUp(b.indexOf(inst.token(e.subject).postponedAt), i)
	if b.results[i].token != e.subject {
		return false
	}
	m := inboxMessage{version: e.number, variables: e.variables}
	inst.token(e.subject).postponedAt = 0
	inst.addToInbox(e.name, m)
	messages := inst.inbox[e.name]
	copy(messages[1:], messages)
	messages[0] = m
	inst.earlyFrom = min(cmp.Or(inst.earlyFrom, m.version), m.version)
	return true
}
