package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// A token keeps what it has made of its old model: the variables that it has declared, and its position among its
// listeners. The checks in this file refuse a migration after which those would mean something else.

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
