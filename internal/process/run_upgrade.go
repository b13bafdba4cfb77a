package process

import (
	"bytes"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// This file finishes what earlier cluster versions have left undone in an instance. No new instance needs it.

// The code from here to token.asEntered is frozen. It drains a backlog that cluster version 1 has left, as the remainder of the instance's run.
// Each result is a queued input that has chosen its wait already. In its turn it goes on, or lapses if its element has ended.

// hasResultBefore reports whether a message in the inbox has to let a result go first.
func (b *backlog) hasResultBefore(m *inboxMessage) bool {
	return !b.empty() && b.results[0].version < m.version
}

// resumeResult goes on with the first result of the backlog, or drops it if it has lapsed.
func (r *Runner) resumeResult() {
	r.beginRun()
	r.work += elementWork
	p := r.inst.backlog.results[0]
	defer func(outer TokenContext) { r.closings.tokenContext = outer }(r.closings.tokenContext)
	r.closings.tokenContext = r.host.ContextOfEvent(r.inst, p.version)
	r.inboxDue = r.inboxDue || p.isMessage()
	t := r.inst.running(p.token)
	if t == nil || p.interruption != nil && !r.inst.mayInterrupt(t, p) {
		r.emitAbout(&r.inst.root, &event{kind: resultsDiscarded, number: 1})
		return
	}
	doc := r.variablesOf(p)
	r.work += len(doc) / bytesPerWork
	switch at := t.listeners.stage; {
	case p.interruption != nil:
		r.resumeInterruption(t, p, doc)
	case p.element == nil:
		r.emitWithWrites(t, &event{kind: resultResumed, variables: doc}, []write{{t, doc}})
	case t.element.Kind == bpmn.AdHocPath:
		r.emitAbout(t, &event{kind: resultResumed, destination: nowhere})
	case at.changesTask():
		r.emitAbout(t, &event{kind: resultResumed, destination: nowhere})
		r.continueTaskChange(t)
	case at.isLeaving() || at == startingScope || at == starting && !t.finished:
		r.resumeListener(t, doc)
	default:
		r.deliver(t, &event{kind: resultResumed, variables: r.unlessRedundant(t.element, t, doc)})
		r.openSiblingJoins(p.token)
	}
	r.transientVariables = transientVariables{}
}

// variablesOf returns the variables of a result. It may be called only once for each.
func (r *Runner) variablesOf(p postponed) []byte {
	if p.destination == toBacklogOnDisk {
		p.doc, _ = r.host.TakePath(r.inst, p.version)
	}
	return p.doc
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

// mayInterrupt reports whether a scope would still be waiting for the event of an interruption.
func (inst *Instance) mayInterrupt(scope *token, p postponed) bool {
	switch {
	case scope.finished || scope.parent == nil && scope.children == 0 || p.isMessage() && len(inst.inbox[p.interruption.inboxName()]) == 0:
		return false
	case p.element.Kind != bpmn.StartEvent || !scope.interrupted:
		return true
	}
	// A completion condition may leave paths running, but they have lost their waits. So only another event subprocess counts.
	return scope.element.AdHoc != nil && !inst.hasChild(scope, (*token).hasTakenOver)
}

func (r *Runner) resumeInterruption(t *token, p postponed, doc []byte) {
	e := event{kind: resultResumed, name: p.interruption.name, variables: doc}
	freed := 0
	switch p.element.Trigger.Kind {
	case bpmn.Message:
		name := p.interruption.inboxName()
		doc = r.inst.inbox[name][0].variables
		e = consumption(name, doc)
		freed = inboxSize(name, doc)
	case bpmn.Signal:
		doc = r.unlessRedundant(p.element, t.scopeFor(p.element), doc)
		e.variables = doc
	case bpmn.Error:
		e.kind = errorCaught
	case bpmn.Escalation:
		e.kind = escalationCaught
	case bpmn.Conditional:
		e.kind = conditionMet
	default:
		e = event{kind: timerFired, dueAt: p.interruption.dueAt}
	}
	e.subject = t.id
	e.number = inTurn
	r.react(t, p.element, &e, doc, freed)
}

// consumption returns the event that takes the message with some name in the inbox.
func consumption(under string, variables []byte) event {
	if at := strings.LastIndexByte(under, 0xff); isPublishedName(under) {
		return event{kind: publicationConsumed, name: under[:at], correlationKey: under[at+1:], variables: variables}
	}
	return event{kind: messageConsumed, name: under}
}

// releaseMessage is called before t is terminated. If a sent message waits there for its turn, it goes back to the inbox.
func (r *Runner) releaseMessage(t *token) {
	if t.postponedAt == 0 {
		return
	}
	if p := r.inst.backlog.results[r.inst.backlog.indexOf(t.postponedAt)]; p.sent != "" {
		r.emitAbout(t, &event{kind: messageReturned, name: p.sent, number: p.version, variables: r.variablesOf(p), destination: nowhere})
	}
}

// expirePublications drops the published messages in the inbox that have outlived their time to live. The step must have
// begun at rest and with room for further paths, because a wait may otherwise be one that would have taken them in time.
func (r *Runner) expirePublications() {
	r.work += len(r.inst.published)
	for _, under := range slices.Clone(r.inst.published) {
		for len(r.inst.inbox[under]) > 0 && r.inst.inbox[under][0].expiresAt < r.now {
			e := consumption(under, nil)
			e.kind = publicationExpired
			r.emitAbout(&r.inst.root, &e)
		}
	}
}

// standsFor returns the activity or the gateway that t's postponed event has ended, or nil. A join goes on
// waiting for that, so that it does not open before the event's variables are written.
func (t *token) standsFor() *bpmn.Element {
	if t.postponedAt == 0 {
		return nil
	}
	return endedBy(t.element)
}

// asEntered returns a token that sees the variables which t has kept for its decision or form when a timer passed it, or else t itself.
func (t *token) asEntered() *token {
	if t.pendingResult == nil {
		return t
	}
	kept := &token{element: t.element}
	kept.variables.set(t.pendingResult)
	return kept
}

// The code from here to Runner.HoldResult is frozen. It takes what cluster versions 2 and 3 have left in the backlog of a suspended instance; see the package calltrees.

// TimesOfArrivals returns when each token was left on its flow, or zero where a snapshot has lost that.
func (inst *Instance) TimesOfArrivals() (times []int64) {
	for _, a := range inst.arrivals {
		times = append(times, a.since)
	}
	return times
}

// SetTimesOfArrivals gives the times that TimesOfArrivals has returned back to an instance that is restored from a snapshot.
func (inst *Instance) SetTimesOfArrivals(times []int64) {
	for n, at := range times {
		inst.arrivals[n].since = at
	}
}

// WritesOf returns where a request, which may be nil, would put its variables now.
func (r *Runner) WritesOf(inst *Instance, req *api.SetVariables) (writes []Write) {
	if t := inst.tokenShownAs(req.GetScopeKey()); req != nil && t != nil {
		for _, w := range r.writesOf(req.Local, t, req.Variables) {
			writes = append(writes, Write{w.scope.id, w.doc})
		}
	}
	return writes
}

// RepeatWrites makes the writes of a repair again, behind the inputs that it had passed, and checks the conditions of some waits.
// It leaves out those that have had their event. It returns nil if there is nothing to do.
func (r *Runner) RepeatWrites(inst *Instance, c Cause, outOfOrder []Write, checks, met []uint64) []byte {
	writes := inst.lostOf(outOfOrder)
	checks = slices.DeleteFunc(checks, func(id uint64) bool { return inst.Wait(id) == nil })
	if writes == nil && len(checks) == 0 {
		return nil
	}
	r.begin(inst, &c)
	r.write(writes)
	r.findAffectedConditions()
	r.conditions.due = slices.DeleteFunc(r.conditions.due, func(id uint64) bool { return slices.Contains(met, id) })
	for _, id := range checks {
		r.note(&event{kind: conditionResumed, element: inst.Wait(id).element, subject: id})
		r.conditions.due = append(r.conditions.due, id)
	}
	r.sortDueConditions()
	return r.finish()
}

// RestoreRetries is RepeatWrites for the retries that a job was given at some version. It returns nil unless the job has failed since.
func (r *Runner) RestoreRetries(inst *Instance, c Cause, given *api.UpdateJob, version uint64) []byte {
	t, _ := inst.jobToken(given.JobKey)
	if t == nil || t.job.failed < version {
		return nil
	}
	r.begin(inst, &c)
	r.emitAbout(t, &event{kind: jobUpdated, key: given.JobKey, retries: given.Retries, number: unrequested})
	return r.finish()
}

func (inst *Instance) lostOf(outOfOrder []Write) (writes []write) {
	for n, w := range outOfOrder {
		lost := write{scope: inst.token(w.Scope)}
		for name, value := range variables.All(w.Variables) {
			if slices.ContainsFunc(outOfOrder[n+1:], func(later Write) bool {
				return later.Scope == w.Scope && variables.Get(later.Variables, string(name)) != nil
			}) {
				continue
			}
			if lost.scope != nil && !bytes.Equal(lost.scope.variables.get(string(name)), value) {
				lost.doc = variables.Append(lost.doc, name, value)
			}
		}
		if lost.doc != nil {
			writes = append(writes, lost)
		}
	}
	// They have been acknowledged, so they may take as much room again as the limit, like a pending result.
	if !inst.fits(writes, api.MaxInstanceVariables) {
		return nil
	}
	return writes
}

// restoreBeforeEnd gives an instance that is about to end the writes that have not had their turn.
func (r *Runner) restoreBeforeEnd(unserved []Unserved) {
	var last store
	for _, in := range unserved {
		for _, w := range in.Writes {
			if w.Scope == r.inst.root.id {
				last.set(w.Variables)
			}
		}
	}
	r.write(r.inst.lostOf([]Write{{r.inst.root.id, last.document()}}))
}

// TakeTurn makes the move that a repaired token had queued: 0 enters its element, 1 leaves it, and 2 ends its scope.
// It returns nil if an earlier input or a later repair has dealt with the token.
func (r *Runner) TakeTurn(inst *Instance, c Cause, token uint64, move uint32) []byte {
	t := inst.running(token)
	if t == nil || t.children > 0 || t.incident != nil || t.job.key != 0 {
		return nil
	}
	r.begin(inst, &c)
	switch move {
	case 0:
		for t.waits != nil { // A migration has taken it for entered.
			r.emit(t.waits.closed())
		}
		r.enter(t)
	case 1:
		r.depart(t)
	case 2:
		r.settle(t)
	}
	if inst.Version == r.closings.before {
		r.reportWaits()
		return nil
	}
	return r.finish()
}

// HoldResult raises an incident at a job, which must accept results, because it has refused one that was acknowledged.
// The host keeps that result.
func (r *Runner) HoldResult(inst *Instance, c Cause, jobKey uint64, why Refusal) (step []byte, incidentKey uint64) {
	t, _ := inst.workedOn(jobKey)
	kind := extractValueError
	if why.Code == api.Code_TOO_LARGE {
		kind = variablesTooLarge
	}
	f := fail(kind, "the job's result was queued during a suspension, and is kept until this is resolved, because %s", why.Detail)
	r.begin(inst, &c)
	r.emitAbout(t, &event{kind: jobFailed, key: jobKey, retries: t.job.retries, text: f.message, destination: toLocals})
	r.raise(t, f)
	incidentKey = t.incident.key
	return r.finish(), incidentKey
}

// Up to cluster version 3, a migration could leave a wait with another message or key than its element has, and connect published
// each input under those too. It no longer does, so such a wait is stranded. It is opened anew, once, by a sweep after the upgrade.
//
// If its element's key cannot be evaluated, there is an incident instead. An element that only waits gets that itself. An event of
// an activity or a scope must not disturb that, so a token at the event stands in for it, and ends when the incident is resolved.

// MayHaveStrandedWaits reports whether Reroute could do anything.
func (inst *Instance) MayHaveStrandedWaits() bool {
	return inst.State == api.State_ACTIVE && inst.WasMigrated() && inst.Awaits(MessageWait) && len(inst.Model.ServedEvents()) > 0
}

// Reroute opens the stranded waits anew. It returns nil if there are none.
func (r *Runner) Reroute(inst *Instance, c Cause) []byte {
	if !inst.MayHaveStrandedWaits() {
		return nil
	}
	suspects := inst.suspectWaits()
	if len(suspects) == 0 {
		return nil
	}
	before := inst.Version
	r.begin(inst, &c)
	r.reroute(suspects)
	if step := r.finish(); inst.Version > before {
		return step
	}
	return nil
}

// IsRerouted reports whether the running step has opened a wait in the place of a stranded one.
func (r *Runner) IsRerouted(w *Wait) bool { return slices.Contains(r.rerouted, w.ID) }

// suspectWaits returns the waits that a connector serves, and that may have been opened by another name or key expression than their element has.
func (inst *Instance) suspectWaits() (suspects []*Wait) {
	isServed := map[*bpmn.Element]bool{}
	for _, e := range inst.Model.ServedEvents() {
		isServed[e] = true
	}
	type tokenContext struct {
		model *bpmn.Process
		now   *bpmn.Element
	}
	differs := map[tokenContext]bool{}
	inst.loadAll()
	for _, w := range inst.waits {
		if w.Kind != MessageWait || !isServed[w.element] {
			continue
		}
		isSuspect := api.Bare(w.Name) != w.element.MessageName()
		for _, model := range inst.modelsThatMayHaveOpened(w) {
			o := tokenContext{model, w.element}
			if _, isKnown := differs[o]; !isKnown {
				differs[o] = slices.ContainsFunc(model.Elements, func(e *bpmn.Element) bool { return e.Awaits(o.now.MessageName()) && e.Route() != o.now.Route() })
			}
			isSuspect = isSuspect || differs[o]
		}
		if isSuspect {
			suspects = append(suspects, w)
		}
	}
	return suspects
}

// modelsThatMayHaveOpened returns those before the present one. A migration to another process opens a wait again as it was.
func (inst *Instance) modelsThatMayHaveOpened(w *Wait) (models []*bpmn.Process) {
	model := inst.ModelAt(w.ID)
	if model != inst.Model {
		models = append(models, model)
	}
	at, from := inst.MigrationBefore(w.ID)
	if at != 0 && inst.Models(from).ID != model.ID {
		for _, key := range slices.Compact(slices.Sorted(slices.Values(inst.DefinitionsSince(0)))) {
			models = append(models, inst.Models(key))
		}
	}
	return models
}

func (r *Runner) reroute(suspects []*Wait) {
	for _, w := range suspects {
		if r.inst.Wait(w.ID) == nil {
			continue
		}
		t := w.token
		r.resetScope(t)
		r.staged = r.staged[:0]
		switch f := r.stageWaits(t, []*bpmn.Element{w.element}); {
		case f != nil:
			r.strand(w, f)
		case r.staged[0].name != w.Name || r.staged[0].correlationKey != w.CorrelationKey:
			r.emit(w.closed())
			r.emitStaged()
			r.rerouted = append(r.rerouted, r.inst.Version)
		}
	}
}

// strand raises the incident of a wait that cannot be opened anew.
func (r *Runner) strand(w *Wait, f *failure) {
	t := w.token
	message := "an earlier release has migrated the wait of %q, which gets its connector's inputs only under its own message and key: " +
		"set the variables for those, and resolve this: %s"
	if w.element.Kind != bpmn.BoundaryEvent && w.element.Kind != bpmn.StartEvent {
		for t.waits != nil {
			r.emit(t.waits.closed())
		}
		r.raiseToEnterAgain(t, fail(f.kind, message, w.element.ID, f.message))
		return
	}
	at := w.element
	if at.Kind == bpmn.StartEvent {
		at = at.Scope
	}
	scope := t.scopeFor(w.element)
	for other := scope.newestChild; other != nil; other = other.older {
		if other.element == at && other.standsIn() {
			return
		}
	}
	r.raise(r.activate(scope, at), fail(waitStranded, message, w.element.ID, f.message))
}

// standsIn reports whether t only has the incident of a stranded wait.
func (t *token) standsIn() bool { return t.incident != nil && t.incident.kind == waitStranded }

// endStandIn follows the resolution of its incident.
func (r *Runner) endStandIn(t *token) {
	scope := t.parent
	r.emitAbout(t, &event{kind: elementTerminated})
	r.reroute(r.inst.suspectWaits())
	r.settle(scope)
}

// A ModifiedWrite is what a modification's request has set in a scope that was there before.
type ModifiedWrite struct {
	Write
	Time int64
}

// ModifiedWrites finds those in some steps of an instance's journal, in order. A modification makes its writes and places its
// tokens before it enters any, so what its elements compute follows the last placement or another kind of event.
func (inst *Instance) ModifiedWrites(steps []byte, firstVersion uint64) (found []ModifiedWrite, _ error) {
	var modifiedAt uint64
	var unconfirmed []ModifiedWrite
	for c := inst.cursor(steps, firstVersion); c.more(); {
		if !c.step.events.more() {
			modifiedAt = 0
		}
		if err := c.advance(); err != nil {
			return nil, err
		}
		switch e := &c.event; {
		case e.kind == instanceModified:
			modifiedAt = c.at.version
			unconfirmed = nil
		case modifiedAt == 0, e.kind == timerScheduled, e.kind == messageWaitOpened, e.kind == conditionWaitOpened, e.kind == signalWaitOpened, e.kind == signalWaitRequested:
		case e.kind == elementPlaced:
			found = append(found, unconfirmed...)
			unconfirmed = nil
		case e.kind != variablesSet:
			modifiedAt = 0
		case e.destination == toInstance:
			unconfirmed = append(unconfirmed, ModifiedWrite{Write{inst.root.id, e.variables}, c.at.time})
		case e.destination == toLocals && e.subject < modifiedAt:
			unconfirmed = append(unconfirmed, ModifiedWrite{Write{e.subject, e.variables}, c.at.time})
		}
	}
	return found, nil
}

// ValueIn returns that of a variable in one scope, which may have ended, or nil.
func (inst *Instance) ValueIn(scope uint64, name []byte) []byte {
	if t := inst.token(scope); t != nil {
		return t.variables.get(string(name))
	}
	return nil
}
