package process

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// A token keeps what it has made of its old model: the variables that it has declared, and its position among its
// listeners. The next checks refuse a migration after which those would mean something else.

func checkResults(t *token, target *bpmn.Element) *Refusal {
	before, _ := collectionOf(t.element)
	after, _ := collectionOf(target)
	if before == "" && after != "" && t.loop != nil && t.loop.completed > 0 {
		return cannotMigrate("items of %q have completed without a result for the output collection %q: try again when it has ended", t.element.ID, after)
	}
	if t.item == 0 && t.element.Kind != bpmn.AdHocPath {
		return nil
	}
	_, was := collectionOf(t.element.Scope)
	_, path := collectionOf(target.Scope)
	if path != nil && (was == nil || was[0] != path[0]) && t.variables.sizeOf(path[0]) == 0 {
		return cannotMigrate("the result of %q would be read from %.256q, which element instance %d shares with others: set that as its local variable first",
			target.Scope.ID, path[0], t.shownKey())
	}
	return nil
}

// checkListeners knows a listener by its type. One that is replaced in its position counts as the same, like a job whose type changes.
func (p *migrationPlan) checkListeners(t *token) *Refusal {
	at := t.listeners.stage
	if at == noListeners || !t.hasListenerJob() && t.incident == nil {
		return nil
	}
	if at == endingProcess && len(p.element(t.element).Outgoing) > 0 {
		return cannotMigrate("the process is running its end listeners after %q, which is not last in the target: let the instance end", t.element.ID)
	}
	begun := int(t.listeners.done) + int(bit(t.hasListenerJob()))
	type change struct{ behind, ahead int }
	changes := map[string]change{}
	count := func(listeners []*bpmn.Job, by int) {
		for i, listener := range listeners {
			c := changes[typeOf(listener)]
			if i < begun {
				c.behind += by
			} else {
				c.ahead += by
			}
			changes[typeOf(listener)] = c
		}
	}
	source := t.listenedTo(at).element
	count(source.Listeners.On(at.event()), -1)
	count(p.element(source).Listeners.On(at.event()), 1)
	for _, listener := range source.Listeners.On(at.event()) {
		if c := changes[typeOf(listener)]; c.behind*c.ahead < 0 {
			return cannotMigrate("%q is running its listeners, and in their new order %.256q would run twice or never: try again when they are done",
				source.ID, typeOf(listener))
		}
	}
	return nil
}

// typeOf returns a job's type as the model has it.
func typeOf(job *bpmn.Job) string {
	if job.Type.Expression != nil {
		return "=" + job.Type.Expression.String()
	}
	return job.Type.Static
}

// checkStartOptions refuses to lose a termination, which names its element by id. options may be nil.
func (p *migrationPlan) checkStartOptions(options *startOptions) *Refusal {
	if options == nil {
		return nil
	}
	for _, id := range options.TerminateAfter {
		if mapped := p.ids[id]; p.from.Element(id) != nil && (p.to.Element(id) == nil || mapped != "" && mapped != id) {
			return cannotMigrate("the instance is to be terminated after %q: choose a target in which that element keeps its id", id)
		}
	}
	return nil
}

// Each version's waits get a connector's inputs under that version's own message and key, and a migrated wait keeps those.
//
// The invariant: a wait that a connector serves has the route of its present element, and a migration adds routes or drops them,
// but replaces none. So connect need not know of migrations.

// checkConnectors names the wider fault first, since leaving an event out of the mapping does not mend that.
func (p *migrationPlan) checkConnectors(inst *Instance) *Refusal {
	refusal := checkRoutes(p.from, p.to)
	if refusal == nil && addsInputs(p.from, p.to) {
		for _, key := range slices.Compact(slices.Sorted(slices.Values(inst.DefinitionsSince(0)))) {
			refusal = cmp.Or(refusal, checkRoutes(inst.Models(key), p.to))
		}
	}
	isChecked := map[*bpmn.Element]bool{}
	for _, w := range inst.waits {
		if w.Kind == MessageWait && !isChecked[w.element] {
			isChecked[w.element] = true
			refusal = cmp.Or(refusal, p.checkKeptWait(w.element))
		}
	}
	return refusal
}

// checkKeptWait judges what becomes of an open wait at a message event.
func (p *migrationPlan) checkKeptWait(e *bpmn.Element) *Refusal {
	target := p.element(e)
	if target == nil || !alike(e, target) || e.Route() == target.Route() {
		return nil
	}
	if !p.from.HasConnectorFor(e.Route().Message) && !p.to.HasConnectorFor(target.Route().Message) {
		return nil
	}
	remedy := "map the event to an empty target, so that its wait is opened anew"
	if slices.Contains(e.Catches, e) {
		remedy = "move the token on with a modification, and back after the migration"
	}
	return cannotMigrate("%q would go on waiting for %s as %q, which waits for %s, and a connector serves one of them: "+
		"give the target the same message and key, or %s", e.ID, e.Route(), target.ID, target.Route(), remedy)
}

// checkRoutes refuses a target at which an instance could meet again what it has taken or declined in a model.
func checkRoutes(from, to *bpmn.Process) *Refusal {
	before := from.ServedEvents()
	after := to.ServedEvents()
	sources := sourcesOf(after)
	for _, e := range before {
		if from.ID != to.ID && e.Intake != nil && sources[e.Intake.Source] {
			return cannotMigrate("the processes %q and %q both wait for the inputs of %s, so the instance could take one twice: "+
				"choose a version of the first, or give the second another webhook id or topic", from.ID, to.ID, e.Intake.Source)
		}
	}
	dropped := firstNotIn(before, after)
	added := firstNotIn(after, before)
	if dropped == nil || added == nil {
		return nil
	}
	return cannotMigrate("the instance has had an event for %s, and the target has one for %s instead, so it could take a connector's input twice or late: "+
		"keep an event for the first in the target, where you may add others", dropped.Route(), added.Route())
}

// addsInputs reports whether a target may get any message that a model does not.
func addsInputs(from, to *bpmn.Process) bool {
	return from.ID != to.ID || firstNotIn(to.ServedEvents(), from.ServedEvents()) != nil
}

func sourcesOf(events []*bpmn.Element) map[string]bool {
	sources := map[string]bool{}
	for _, e := range events {
		if e.Intake != nil {
			sources[e.Intake.Source] = true
		}
	}
	return sources
}

// firstNotIn returns the first of some events whose route none of the others has, or nil.
func firstNotIn(events, others []*bpmn.Element) *bpmn.Element {
	routes := map[bpmn.Route]bool{}
	for _, e := range others {
		routes[e.Route()] = true
	}
	if at := slices.IndexFunc(events, func(e *bpmn.Element) bool { return !routes[e.Route()] }); at >= 0 {
		return events[at]
	}
	return nil
}

// listRefusals adds to a proposal what checkConnectors would say to an instance that has never been migrated, and has all its waits open.
func (p *proposer) listRefusals() {
	const most = 20
	if refusal := checkRoutes(p.from, p.to); refusal != nil {
		p.proposal.Refusals = []string{refusal.Detail}
		return
	}
	if len(p.from.ServedEvents())+len(p.to.ServedEvents()) == 0 {
		return
	}
	for _, e := range p.from.Elements {
		if !e.Awaits(e.MessageName()) || len(p.proposal.Refusals) == most {
			continue
		}
		if refusal := p.checkKeptWait(e); refusal != nil {
			p.proposal.Refusals = append(p.proposal.Refusals, refusal.Detail)
		}
	}
}

// The problem: an event that a migration adds passes over the inputs that its instance has had, which it knows by their marks.
// The messages of cluster version 3, and of its connect, have none.
//
// The invariant: no migration adds an event for a source while the instance may have had an unmarked input of it that is still
// buffered, or may be repeated.

// Unmarked says until when the instance may have taken such a message, or zero, and for how long a sender may repeat. Both are in milliseconds.
type Unmarked struct{ Until, DedupWindow int64 }

func (u Unmarked) check(inst *Instance, p *migrationPlan, now int64) *Refusal {
	if u.Until == 0 {
		return nil
	}
	before := p.from.ServedEvents()
	isKept := map[bpmn.Route]bool{}
	for _, e := range before {
		isKept[e.Route()] = true
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(inst.DefinitionsSince(0)))) {
		before = append(before, inst.Models(key).ServedEvents()...)
	}
	hadFor := map[string]time.Duration{}
	for _, e := range before {
		if e.Intake != nil {
			hadFor[e.Intake.Source] = max(hadFor[e.Intake.Source], e.Intake.TimeToLive)
		}
	}
	for _, e := range p.to.ServedEvents() {
		if e.Intake == nil || isKept[e.Route()] {
			continue
		}
		timeToLive, hasHad := hadFor[e.Intake.Source]
		buffered := u.Until + max(timeToLive, e.Intake.TimeToLive).Milliseconds()
		if until := buffered + u.DedupWindow; hasHad && inst.StartedAt <= buffered && now <= until {
			return cannotMigrate("the added event %q could take again what the instance has had of %s from before the upgrade: "+
				"try again after %s, or give it another webhook id or topic", e.ID, e.Intake.Source, time.UnixMilli(until+1000).UTC().Format(time.RFC3339))
		}
	}
	return nil
}
