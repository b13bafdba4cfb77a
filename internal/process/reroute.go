package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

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
		r.scope.reset(t)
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
