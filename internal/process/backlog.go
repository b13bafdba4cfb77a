package process

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The backlog keeps the results that an instance is not ready for.
//
// The problem: an instance that is paused or suspended cannot refuse a message, a signal or a job's result. If it
// wrote their variables at once, the paths that it has yet to run would see those of later events.
// The same holds while a path waits for the catalog to name a decision or a form, which reads the variables only then.
//
// The invariant: results are written, and their elements left, in the order of the journal, and each only once the
// instance has done all that the earlier ones led to. So a pause changes neither what a path sees nor the outcome.
//
// The steps:
//
//  1. While the instance is behind, an event that brings a result is journalled and ends its wait as usual. But its
//     variables go to the backlog, and its token is postponed: it stays in its element.
//  2. When a step has nothing else to do, and no path waits for the catalog, it resumes the first result.
//  3. A write that cannot wait, such as an operator's, is made at once. If an earlier result would undo it, it
//     joins the backlog too, and is made again in its turn.
//  4. An event that would terminate a scope waits for its turn too; see interruption.
//  5. A termination writes the results of the postponed tokens that it ends.
//  6. A message that is sent to the instance has its place by its arrival, whenever a wait takes it; see turns.go.
//
// An instance with an endless loop always has something else to do. So once it has not caught up for patienceOfTimers, the first
// result is overdue: it is resumed before anything else. Each result still leaves maxWaitedSteps to the path of the one before it.
// Work that has not gone round a loop for maxWaitedTurns will end, however long it takes, and only a timer may pass it.
type backlog struct {
	results []postponed
	// bytes is the size of the results. Variables that a result repeats count only once.
	bytes int
	// load counts the tokens that non-interrupting events have added, and that have not had their turn.
	load int
	// overtakenAt is the version of the latest input whose paths have gone ahead of the results before it, such as a repair.
	overtakenAt uint64
	// joinedAt is the version of the last result that is a message from the inbox and has not kept its place, or zero.
	// Further messages from the inbox follow it, because one of its name must not pass it.
	joinedAt uint64
	// timers counts the results that are timers'.
	timers int
	// waited counts the steps that have gone on from a pause or a decision since a result was last resumed. countedAt
	// is the version of the last such step. Decisions that were pending together count once.
	waited    int
	countedAt uint64
	// turns counts the turns of loops since a result was last resumed, up to maxWaitedTurns.
	turns int
	// since is the time of the first waited step after the instance last caught up, or zero.
	since int64
	// interruptions has those of the results that are interruptions, by their token.
	interruptions map[uint64][]postponed
	// takenEarly counts, by name, the results that are sent messages which a wait has taken before their turn.
	takenEarly map[string]int
}

// A postponed is one result in the backlog.
type postponed struct {
	// version is that of the event that brought the result, and token the ID of the token that it is for.
	version, token uint64
	// element is the token's, or the one at which an ad-hoc path begins. It is nil for a write that is to be made again, whose token is the scope.
	// For an interruption it is the catch event, and the token is the scope that listens for it.
	element *bpmn.Element
	doc     []byte
	// destination is the event's.
	destination  destination
	interruption *interruption
	// sent is the name of a message that was sent to the instance's key, unless it is an interruption.
	sent string
	// listener is the ID of the token whose wait has taken such a message, and wasEarly says that it did so before the message's turn.
	listener uint64
	wasEarly bool
	// backdated says that a message has come from the inbox, and that version is that of its arrival there.
	backdated bool
}

const (
	maxWaitedSteps = 32
	maxWaitedTurns = 32
	// maxBacklogBytes is the size from which the host keeps the variables of further results. Writes that would
	// join the backlog are refused from twice that size.
	maxBacklogBytes = api.MaxInstanceVariables
	// postponedSize is what a result counts beside its variables.
	postponedSize = 64
)

func (p postponed) load() int {
	switch {
	case p.element == nil || !p.element.NonInterrupting:
		return 0
	case p.element.Kind == bpmn.StartEvent:
		return eventLoad
	}
	return 1
}

func (to destination) postpones() bool { return to >= toBacklog }

func (b *backlog) empty() bool { return len(b.results) == 0 }

func (b *backlog) hasResultBefore(version uint64) bool {
	return !b.empty() && b.results[0].version < version
}

func (b *backlog) last() []byte {
	if b.empty() {
		return nil
	}
	return b.results[len(b.results)-1].doc
}

// repeats reports whether the result at an index shares the variables of the one before it.
func (b *backlog) repeats(i int) bool {
	return i > 0 && i < len(b.results) && b.results[i].destination == toBacklogAgain
}

func (b *backlog) add(p postponed) {
	b.results = append(b.results, p)
	b.bytes += postponedSize + len(p.sent)
	b.timers += int(bit(p.isTimer()))
	b.load += p.load()
	b.countTakenEarly(p, 1)
	if p.interruption != nil {
		if b.interruptions == nil {
			b.interruptions = map[uint64][]postponed{}
		}
		b.interruptions[p.token] = append(b.interruptions[p.token], p)
	}
	switch i := len(b.results) - 1; {
	case b.repeats(i):
		b.results[i].doc = b.results[i-1].doc
	case p.destination == toBacklogOnDisk:
		b.results[i].doc = nil
	default:
		b.bytes += len(p.doc)
	}
}

func (b *backlog) removeFirst() {
	b.bytes -= postponedSize + len(b.results[0].sent)
	b.timers -= int(bit(b.results[0].isTimer()))
	b.load -= b.results[0].load()
	b.countTakenEarly(b.results[0], -1)
	if b.results[0].version == b.joinedAt {
		b.joinedAt = 0
	}
	if !b.repeats(1) {
		b.bytes -= len(b.results[0].doc)
	}
	if p := b.results[0]; p.interruption != nil {
		b.interruptions[p.token] = b.interruptions[p.token][1:]
		if len(b.interruptions[p.token]) == 0 {
			delete(b.interruptions, p.token)
		}
	}
	b.results[0] = postponed{}
	b.results = b.results[1:]
	if b.empty() {
		*b = backlog{}
	}
}

func (inst *Instance) isBehind(c *Cause) bool {
	return inst.hasWorkLeft(c.Repeat) || inst.awaitsCatalog()
}

// hasWorkLeft reports whether the instance may have work left from earlier steps. repeat says that a signal has just
// reached another wait. That step has found any deferred condition and any message in the inbox already.
func (inst *Instance) hasWorkLeft(repeat bool) bool {
	mayHaveChecks := inst.paused() && !repeat && (inst.Awaits(ConditionWait) || len(inst.inbox) > 0)
	isCompleting := inst.paused() && inst.root.children == 0
	return len(inst.arrivals) > 0 || !inst.backlog.empty() || mayHaveChecks || isCompleting
}

func (inst *Instance) awaitsCatalog() bool { return inst.Awaits(DecisionWait) || inst.Awaits(FormWait) }

// answersCatalog is called in a step that goes on with a path which has waited for the catalog. The backlog waits for that
// path, and not the path for the backlog. Only a suspension keeps it from running.
func (r *Runner) answersCatalog() { r.behind = r.inst.Suspended() && len(r.inst.arrivals) > 0 }

func (r *Runner) mayResumeResult() bool {
	return !r.inst.backlog.empty() && (r.isFirstResultOverdue() || !r.inst.awaitsCatalog())
}

func (r *Runner) isFirstResultOverdue() bool {
	return r.overdue && !r.inst.backlog.empty() && !r.waitsLonger(r.inst.backlog.results[0])
}

func (b *backlog) noteStep(version uint64, now int64) {
	if !b.empty() {
		b.waited = min(b.waited+1, maxStepsBeforeInterruption)
		b.countedAt = version
		b.since = cmp.Or(b.since, now)
	}
}

// noteEnd is called when a token at an element completes or is terminated.
func (b *backlog) noteEnd(element *bpmn.Element) {
	if element.Recurs && !b.empty() {
		b.turns = min(b.turns+1, maxWaitedTurns)
	}
}

// PauseBefore returns the timer of the instance's pause, if that is due and the event that w waits for had better come after
// the paths that have yet to run: it would terminate a scope, or they may trigger a conditional event. Otherwise it
// returns nil. w is nil for a request.
func (inst *Instance) PauseBefore(w *Wait, now int64) *Wait {
	endsScope := w != nil && !w.StaysOpen() && w.token.children > 0
	if endsScope || inst.Awaits(ConditionWait) {
		return inst.DuePause(now)
	}
	return nil
}

// DuePause returns the timer of the instance's pause, if that is due and has paths to run. Otherwise it returns nil.
func (inst *Instance) DuePause(now int64) *Wait {
	hasPaths := len(inst.arrivals) > 0 || inst.HasBacklog()
	if hasPaths && inst.paused() && !inst.Suspended() && inst.pause.DueAt <= now {
		return inst.pause
	}
	return nil
}

// HasBacklog reports whether any result is postponed.
func (inst *Instance) HasBacklog() bool { return !inst.backlog.empty() }

// postponeIfBehind changes the destination of an event that brings the result doc, and that is emitted next.
func (r *Runner) postponeIfBehind(e *event, doc []byte) {
	if r.behind {
		r.postpone(e, doc)
	}
}

func (r *Runner) postpone(e *event, doc []byte) {
	switch b := &r.inst.backlog; {
	case len(doc) > 0 && !e.keepsPlace() && bytes.Equal(doc, b.last()):
		r.earlierWork += len(doc) / bytesPerWork
		e.destination = toBacklogAgain
		if r.repeat && len(doc) >= minOmitted {
			e.variables = nil
		}
	case len(doc) > 0 && b.bytes+len(doc) > maxBacklogBytes:
		e.destination = toBacklogOnDisk
		r.host.DeferPath(r.inst, r.inst.Version+1, doc)
	default:
		e.destination = toBacklog
	}
}

func (inst *Instance) applyPostponement(t *token, to destination, doc []byte) {
	t.postponedAt = inst.Version
	inst.backlog.add(postponed{version: inst.Version, token: t.id, element: t.element, doc: doc, destination: to})
}

// variablesOf returns the variables of a result. It may be called only once for each.
func (r *Runner) variablesOf(p postponed) []byte {
	if p.destination == toBacklogOnDisk {
		p.doc, _ = r.host.TakePath(r.inst, p.version)
	}
	return p.doc
}

// CaughtUpThrough returns a version up to which the latest step has found the work of all events done, although
// later results were postponed. It returns zero if the step has found no such version.
func (inst *Instance) CaughtUpThrough() uint64 { return inst.caughtUpThrough }

// HasPostponedFromInbox reports whether the latest step has moved a message from the inbox to the end of the backlog. The
// path that took it is an earlier event's, and yet goes on only when the instance has caught up to that step.
func (inst *Instance) HasPostponedFromInbox() bool { return inst.postponedFromInbox }

func (r *Runner) hasOnlyBacklog() bool {
	inst := r.inst
	isWaiting := inst.awaitsCatalog() || inst.HasPending() || inst.Awaits(ParentWait)
	return !isWaiting && len(inst.arrivals) == 0 && !r.conditions.outstanding() && r.resuming == 0 && !r.mayDrainInbox()
}

// resumeResult goes on with the first result of the backlog, or drops the first few that have lapsed.
func (r *Runner) resumeResult() {
	results := r.inst.backlog.results
	if r.hasOnlyBacklog() {
		r.inst.caughtUpThrough = results[0].version - 1
	}
	r.work += elementWork
	if r.discardLapsed() {
		return
	}
	t := r.inst.token(results[0].token)
	if r.takeBeforeInterruption(t, results[0]) {
		return
	}
	r.overdue = false
	doc := r.variablesOf(results[0])
	switch {
	case results[0].interruption != nil:
		r.inboxDue = r.inboxDue || results[0].isMessage()
		r.resumeInterruption(t, results[0], doc)
	case results[0].element == nil:
		r.emitWithWrites(t, &event{kind: resultResumed, variables: doc}, []write{{t, doc}})
	case t.element.Kind == bpmn.AdHocPath:
		r.emitAbout(t, &event{kind: resultResumed, destination: nowhere})
	case t.listeners.stage.changesTask():
		r.emitAbout(t, &event{kind: resultResumed, destination: nowhere})
		r.continueTaskChange(t)
	case t.isListenerPostponed():
		r.resumeListener(t, doc)
	default:
		id := t.id
		r.deliver(t, &event{kind: resultResumed, variables: r.unlessRedundant(t.element, t, doc)})
		r.loan = loan{}
		r.openJoinsBeside(id)
	}
}

// discardLapsed drops the results at the front of the backlog that have lapsed, and reports whether there were any.
func (r *Runner) discardLapsed() bool {
	results := r.inst.backlog.results
	ended := 0
	for ended < len(results) && r.inst.hasLapsed(results[ended]) {
		r.inboxDue = r.inboxDue || results[ended].isMessage()
		ended++
	}
	r.work += ended
	if ended > 0 {
		r.emitAbout(&r.inst.root, &event{kind: resultsDiscarded, number: uint64(ended)})
	}
	return ended > 0
}

// isListenerPostponed reports whether what t has in the backlog is the result of an execution listener, and not of its element.
func (t *token) isListenerPostponed() bool {
	at := t.listeners.stage
	return t.postponedAt != 0 && (at.isLeaving() || at == startingScope || at == starting && !t.finished)
}

func (r *Runner) resumeListener(t *token, doc []byte) {
	writes := r.listenerWrites(t, doc)
	if !r.inst.fits(writes, 0) {
		r.emitAbout(t, &event{kind: resultResumed, destination: nowhere})
		r.emitAbout(t, r.withKeys(t, r.raised(resultDropped(), t.listeners.stage.isLeaving())))
		return
	}
	r.emitWithWrites(t, &event{kind: resultResumed, variables: doc}, writes)
	r.goOnAfterListener(t)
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
	inst.takeFirstResult()
	inst.put(t, e.destination, e.variables)
	return element == nil || t.element.Kind != bpmn.AdHocPath || inst.applyPath(t, element, nowhere)
}

func (inst *Instance) takeFirstResult() {
	// Overdue messages that may have been put ahead of a timer follow each other in the next step.
	if len(inst.arrivals) == 0 || !inst.backlog.mayHoldUpTimer(inst.backlog.results[0]) {
		inst.backlog.waited = 0
		inst.backlog.turns = 0
	}
	if len(inst.arrivals) == 0 && !inst.awaitsCatalog() {
		inst.backlog.since = 0
	}
	inst.passTurns(inst.backlog.results[0].version)
	inst.backlog.removeFirst()
}

func (b *backlog) discard(count uint64) bool {
	if count > uint64(len(b.results)) {
		return false
	}
	for range count {
		b.removeFirst()
	}
	return true
}

// accepts is fits for the writes of a request, which may have to join the backlog too.
func (inst *Instance) accepts(writes []write) bool {
	return inst.fits(writes, 0) && (len(writes) == 0 || inst.backlog.bytes < 2*maxBacklogBytes)
}

// protect is called after the writes of a request. It has those variables written again that an earlier result may overwrite.
func (r *Runner) protect(writes []write) {
	if r.inst.backlog.empty() || len(writes) == 0 {
		return
	}
	r.earlierWork += r.inst.backlog.bytes / bytesPerWork
	names, known := r.inst.backlog.names()
	for _, w := range writes {
		var doc []byte
		for name, value := range variables.All(w.doc) {
			if names[string(name)] || !known {
				doc = variables.Append(doc, name, value)
			}
		}
		if doc != nil {
			r.emitAbout(w.scope, &event{kind: variablesPostponed, variables: doc, destination: nowhere})
		}
	}
}

// names returns the variables that the backlog may write. It reports false if that depends on what is on disk or in the inbox.
func (b *backlog) names() (names map[string]bool, known bool) {
	names = map[string]bool{}
	seen := map[*bpmn.Element]bool{nil: true}
	for i, p := range b.results {
		if p.destination == toBacklogOnDisk || p.isMessage() {
			return nil, false
		}
		if !b.repeats(i) {
			for name := range variables.All(p.doc) {
				names[string(name)] = true
			}
		}
		if !seen[p.element] {
			seen[p.element] = true
			for _, m := range p.element.Outputs {
				names[m.Target[0]] = true
			}
		}
	}
	return names, true
}

// salvage writes the results of the postponed tokens that are about to be terminated, because those have been
// acknowledged. The tokens are t and all inside it, but for one child. Its work is bounded like that of one element.
func (r *Runner) salvage(t, except *token) {
	results := r.inst.backlog.results
	if len(results) == 0 {
		return
	}
	versions := r.appendPostponed(nil, t, except)
	slices.Sort(versions)
	work := r.work
	// Nothing can wait for a message once the process has been ended.
	if !r.behind && (t.parent != nil || except != nil && except.element.Kind == bpmn.EventSubProcess) {
		versions = r.returnMessages(versions)
	}
	previous := len(results)
	for _, version := range versions {
		i := r.inst.backlog.indexOf(version)
		redundant := i == previous+1 && r.inst.backlog.repeats(i) && results[previous].element == results[i].element
		previous = i
		if !redundant && r.work-work < maxWork {
			r.writeResult(results[i])
		}
	}
	// The step's later expressions must not run out of budget for this.
	r.earlierWork += r.work - work
	r.work = work
}

// appendPostponed appends the versions of the results that a termination cuts off. An interruption counts only if the
// termination is a later input's. Otherwise it has come too late.
func (r *Runner) appendPostponed(versions []uint64, t, except *token) []uint64 {
	if t.postponedAt != 0 {
		versions = append(versions, t.postponedAt)
	}
	for _, p := range r.inst.backlog.interruptions[t.id] {
		if r.behind && except == nil && !r.inst.hasLapsed(p) {
			versions = append(versions, p.version)
		}
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		if child != except {
			versions = r.appendPostponed(versions, child, nil)
		}
	}
	return versions
}

// writeResult writes what a result leads to, unless that fails.
func (r *Runner) writeResult(p postponed) {
	t := r.inst.token(p.token)
	doc := r.variablesOf(p)
	outer := t.parent
	if p.interruption != nil {
		t = t.scopeFor(p.element)
		if p.element != t.element {
			outer = t
		}
	}
	if p.isMessage() {
		doc = r.inst.inbox[p.interruption.inboxName()][0].variables
	}
	var writes []write
	switch {
	case p.interruption == nil && t.element != p.element: // An ad-hoc path has not begun.
	case p.interruption == nil && t.listeners.stage.changesTask(): // A task listener brings no variables.
	case p.interruption == nil && t.isListenerPostponed():
		writes = r.listenerWrites(t, doc)
	case len(p.element.Outputs) == 0:
		writes = r.spread(t, doc)
	default:
		r.scope.reset(t)
		r.scope.lent.set(doc)
		if mapped, f := r.mapVariables(p.element.Outputs, outer); f == nil {
			writes = r.spread(outer, mapped)
		}
	}
	if r.inst.fits(writes, 0) {
		r.write(writes)
	}
}

func (b *backlog) append(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(b.waited), b.countedAt, uint64(b.turns), uint64(b.since), b.overtakenAt, b.joinedAt, uint64(len(b.results)))
	for i, p := range b.results {
		element := 0 // The process itself gets no result.
		if p.element != nil {
			element = p.element.Index
		}
		if b.repeats(i) {
			p.doc = nil
		}
		dst = appendBytes(appendNumbers(dst, p.version, p.token, uint64(element), uint64(p.destination)), p.doc)
		dst = appendNumbers(appendBytes(dst, p.sent), p.listener, bit(p.wasEarly), bit(p.backdated), bit(p.interruption != nil))
		if i := p.interruption; i != nil {
			dst = appendNumbers(appendBytes(appendBytes(dst, i.name), i.correlationKey), bit(i.published), uint64(i.dueAt), uint64(i.since))
		}
	}
	return dst
}

// backlog undoes backlog.append.
func (r *restorer) backlog() {
	r.inst.backlog.waited = r.below(maxStepsBeforeInterruption + 1)
	r.inst.backlog.countedAt = r.uint()
	r.inst.backlog.turns = r.below(maxWaitedTurns + 1)
	r.inst.backlog.since = int64(r.uint())
	r.inst.backlog.overtakenAt = r.uint()
	r.inst.backlog.joinedAt = r.uint()
	r.repeat(func() {
		p := postponed{version: r.uint(), token: r.uint(), element: r.element(), destination: destination(r.below(int(destinationCount)))}
		p.doc = r.bytes()
		p.sent = r.string()
		p.listener = r.uint()
		p.wasEarly = r.uint() != 0
		p.backdated = r.uint() != 0
		if r.uint() != 0 {
			p.interruption = &interruption{r.string(), r.string(), r.uint() != 0, int64(r.uint()), int64(r.uint())}
			if p.element.Trigger == nil {
				r.fail()
			}
		}
		if p.element.Kind == bpmn.Root {
			p.element = nil
		}
		r.inst.backlog.add(p)
	})
}
