package process

import (
	"cmp"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const maxMigrations = 1000

// ModelAt returns the model whose elements the event with some version names.
func (inst *Instance) ModelAt(version uint64) *bpmn.Process {
	for _, m := range inst.migrations {
		if version <= m.version {
			return inst.Models(m.from)
		}
	}
	return inst.Model
}

// DefinitionsSince returns the keys of the definitions that the instance has been migrated from after a version.
func (inst *Instance) DefinitionsSince(version uint64) (definitions []uint64) {
	for _, m := range slices.Backward(inst.migrations) {
		if m.version <= version {
			break
		}
		definitions = append(definitions, m.from)
	}
	return definitions
}

// MigrationBefore returns the last migration before a version of the journal: its own version, or zero, and the definition that it left.
func (inst *Instance) MigrationBefore(version uint64) (at, from uint64) {
	for _, m := range slices.Backward(inst.migrations) {
		if m.version < version {
			return m.version, m.from
		}
	}
	return 0, 0
}

// FirstDefinition returns the key of the definition that the instance was started with.
func (inst *Instance) FirstDefinition() uint64 {
	if len(inst.migrations) > 0 {
		return inst.migrations[0].from
	}
	return inst.DefinitionKey
}

// FormerProcesses returns the ids of the other processes from which the instance has been migrated.
func (inst *Instance) FormerProcesses() (ids []string) {
	for _, m := range inst.migrations {
		if id := inst.Models(m.from).ID; id != inst.Model.ID && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Migrate moves an instance to another definition. What is active stays as it is:
// no mapping, job type or timer is evaluated again.
func (r *Runner) Migrate(inst *Instance, c Cause, req *api.Migrate) ([]byte, *Refusal) {
	if inst.State != api.State_ACTIVE {
		return nil, inst.hasEnded()
	}
	if to := inst.Models(req.DefinitionKey); api.TenantOf(to.ID) != api.TenantOf(inst.Model.ID) {
		return nil, refuse(api.Code_INVALID_ARGUMENT, "process definition %d belongs to another tenant than the instance: name one of its own", req.DefinitionKey)
	}
	inst.loadAll()
	if at := slices.IndexFunc(inst.tokens, func(t *token) bool { return t.listeners.stage == cancelingTask }); at >= 0 {
		return nil, refuse(api.Code_INVALID_STATE, "user task %d is being cancelled: try again when its listeners are done", inst.tokens[at].key)
	}
	if inst.runsCancelListeners() {
		return nil, refuse(api.Code_INVALID_STATE, "instance %d has been terminated, and only waits for its cancel listeners", inst.Key)
	}
	if inst.Terminating() {
		return nil, refuse(api.Code_INVALID_STATE, "instance %d has been terminated, and only waits for its resumption", inst.Key)
	}
	r.earlierWork += len(inst.Model.Elements) * elementWork / 2 // Planning goes through the whole model.
	p, refusal := inst.planMigration(req)
	if refusal == nil {
		refusal = c.Unmarked.check(inst, p, c.Time)
	}
	if refusal != nil {
		return nil, refusal
	}
	return r.withDryRun(inst, r.clone(inst), c, func(r *Runner) ([]uint64, *Refusal) {
		closed, reopened := r.closeUnmapped(p)
		r.emitAbout(&r.inst.root, &event{kind: instanceMigrated, key: req.DefinitionKey, name: p.to.ID, variables: p.doc, destination: nowhere, number: renamesCollections})
		r.refiled = map[uint64]uint64{}
		for i := range reopened {
			r.emit(&reopened[i])
			r.refiled[closed[i]] = r.inst.Version
		}
		return nil, r.subscribeAnew(p)
	})
}

// closeUnmapped closes the waits whose events have no mapping. It also closes those that the shard
// has indexed by something that the migration changes, and returns their IDs and the events that reopen them.
func (r *Runner) closeUnmapped(p *migrationPlan) (closed []uint64, reopened []event) {
	for _, w := range slices.Clone(r.inst.waits) {
		target := p.element(w.element)
		refiled := target != nil && w.Kind == MessageWait && p.from.ID != p.to.ID
		if refiled {
			closed = append(closed, w.ID)
			reopened = append(reopened, event{kind: messageWaitOpened, element: target, subject: w.token.id, name: w.Name, correlationKey: w.CorrelationKey})
		}
		if target == nil || refiled {
			r.emit(w.closed())
		}
	}
	return closed, reopened
}

// Refiled maps the ID of each MessageWait that the running migration has closed and opened again to its new one.
func (r *Runner) Refiled() map[uint64]uint64 { return r.refiled }

// subscribeAnew opens the waits for the events that are not the target of a mapping.
func (r *Runner) subscribeAnew(p *migrationPlan) *Refusal {
	for _, t := range append([]*token{&r.inst.root}, r.inst.tokens...) {
		unopened := t.awaitsStartEvent()
		if !t.listens() && !(unopened && t.element.Kind == bpmn.SubProcess) {
			continue
		}
		catches := slices.DeleteFunc(slices.Clone(t.element.Catches), func(c *bpmn.Element) bool {
			return c == t.element || p.carried[t.id][c] || (t.interrupted || unopened) && c.Kind == bpmn.StartEvent
		})
		if refusal := r.subscribe(t, catches); refusal != nil {
			return refusal
		}
		r.openJoins(t) // The paths that it waited for may be gone.
		if r.work > maxChangeWork {
			return refuse(api.Code_TOO_LARGE, "migrating so many active elements at once would take too long: nothing was changed, so try again when some have ended")
		}
	}
	return nil
}

// listens reports whether t has been entered, and has no result yet.
func (t *token) listens() bool {
	if t.awaitsStartEvent() || t.waitFor(ResumptionWait) != nil || t.listeners.stage == starting && t.hasListenerJob() {
		return false
	}
	return !t.finished && (t.incident == nil || t.waits != nil || t.job.key != 0)
}

// awaitsStartEvent reports whether t is a scope whose start event has yet to open the waits of its event subprocesses.
func (t *token) awaitsStartEvent() bool {
	child := t.newestChild
	for child != nil && !child.isOpeningScope() {
		child = child.older
	}
	return child != nil
}

// isOpeningScope reports whether t is a start event that has yet to open its scope's waits.
func (t *token) isOpeningScope() bool {
	isHeldUp := t.hasListenerJob() || t.incident != nil && !t.incident.leaving || t.termination.awaited > 0
	return t.element.Kind == bpmn.StartEvent && isHeldUp && !t.listeners.stage.isLeaving()
}

func badMapping(format string, args ...any) *Refusal {
	return refuse(api.Code_INVALID_ARGUMENT, format, args...)
}

func cannotMigrate(format string, args ...any) *Refusal {
	return refuse(api.Code_INVALID_STATE, format, args...)
}

// planMigration checks a migration against Camunda's rules, and returns its plan.
func (inst *Instance) planMigration(req *api.Migrate) (*migrationPlan, *Refusal) {
	p := newMigrationPlan(inst.Model, inst.Models(req.DefinitionKey))
	isUnderWay := inst.paused() || len(inst.arrivals) > 0
	switch {
	case p.to == nil:
		return nil, refuse(api.Code_NOT_FOUND, "there is no process definition with key %d", req.DefinitionKey)
	case isUnderWay || len(inst.resuming) > 0 || !inst.backlog.empty():
		return nil, cannotMigrate("the instance is between elements: try again when it waits, or terminate its loop")
	case len(inst.migrations) >= maxMigrations:
		return nil, cannotMigrate("the instance has been migrated %d times, which is the limit", maxMigrations)
	case inst.BusinessID != "" && p.to.ID != p.from.ID:
		return nil, cannotMigrate("the business id %q is reserved within process %q: choose a version of that process", inst.BusinessID, p.from.ID)
	}
	if refusal := p.read(req.Mappings); refusal != nil {
		return nil, refusal
	}
	p.findHandlers()
	p.implied = p.imply(req)
	p.carried = map[uint64]map[*bpmn.Element]bool{}
	byElement := map[*bpmn.Element]map[*bpmn.Element]bool{}
	for _, t := range append([]*token{&inst.root}, inst.tokens...) {
		refusal := p.checkToken(t)
		if refusal == nil && len(t.joined) > 0 {
			refusal = p.checkJoins(t)
		}
		if refusal == nil && byElement[t.element] == nil {
			byElement[t.element], refusal = p.carry(t.element)
		}
		if refusal != nil {
			return nil, refusal
		}
		p.carried[t.id] = byElement[t.element]
	}
	return p, cmp.Or(p.checkCompensations(inst), p.checkStartOptions(inst.options), p.checkConnectors(inst))
}

// checkCompensations refuses to drop the compensation of a completed activity, unless the request has asked for that.
func (p *migrationPlan) checkCompensations(inst *Instance) *Refusal {
	completed := map[*bpmn.Element]bool{}
	for scope := range inst.Scopes() {
		scope.token.undo.addActivities(p.from, completed)
	}
	for _, e := range p.from.Elements {
		if !compensates(e) || !completed[e.AttachedTo] {
			continue
		}
		_, named := p.ids[e.ID]
		if dropped := p.targetID(e.ID) == "" && named; !dropped && p.undone(e.AttachedTo) == nil {
			return cannotMigrate("%q has completed, and could no longer be compensated: map its boundary event %q to a compensation boundary event, "+
				"or to an empty target to give that up", e.AttachedTo.ID, e.ID)
		}
	}
	return nil
}

func (p *migrationPlan) findHandlers() {
	p.handlers = handlersIn(slices.Concat(p.from.Elements, p.to.Elements))
}

// handlersIn returns the compensation handlers of some elements.
func handlersIn(elements []*bpmn.Element) map[*bpmn.Element]bool {
	handlers := map[*bpmn.Element]bool{}
	for _, e := range elements {
		if e.Undo != nil {
			handlers[e.Undo] = true
		}
	}
	return handlers
}

func (p *migrationPlan) read(mappings []*api.ElementMapping) *Refusal {
	sources := idsOf(p.from)
	targets := idsOf(p.to)
	for _, m := range mappings {
		switch _, repeated := p.ids[m.SourceId]; {
		case repeated:
			return badMapping("%q is mapped twice: keep one mapping", m.SourceId)
		case !sources[m.SourceId]:
			return badMapping("the source %q is not an element of the instance's definition", m.SourceId)
		case m.TargetId != "" && !targets[m.TargetId]:
			return badMapping("the target %q is not an element of the target definition", m.TargetId)
		}
		p.record(m.SourceId, m.TargetId)
	}
	return nil
}

func idsOf(model *bpmn.Process) map[string]bool {
	ids := map[string]bool{}
	for _, e := range model.Elements {
		ids[e.ID] = true
	}
	for _, f := range model.Flows {
		ids[f.ID] = f.ID != ""
	}
	return ids
}

func (p *migrationPlan) checkToken(t *token) *Refusal {
	e := t.element
	target := p.element(t.element)
	switch {
	case e.Kind == bpmn.Root:
		return nil
	case target == nil:
		return cannotMigrate("%q is active and has no mapping: add one, or terminate it first", e.ID)
	case !alike(e, target):
		return cannotMigrate("%q and %q are not of one type: map it to one that is, or modify the instance instead", e.ID, target.ID)
	case p.handlers[e] != p.handlers[target]:
		return cannotMigrate("only one of %q and %q is a compensation handler: map a handler to a handler, and any other activity to one that is none", e.ID, target.ID)
	// A compensation handler runs inside the event that invoked it, wherever it is drawn.
	case t.parent.element.Kind != bpmn.Compensate && target.Scope != p.element(t.parent.element):
		return cannotMigrate("%q would move to another scope as %q: keep it in what %q is mapped to", e.ID, target.ID, t.parent.element.ID)
	}
	return cmp.Or(checkResults(t, target), p.checkListeners(t))
}

// alike reports whether one element can take over what another is doing.
func alike(a, b *bpmn.Element) bool {
	switch {
	case a.Kind != b.Kind || a.Type != b.Type || (a.Trigger == nil) != (b.Trigger == nil):
		return false
	case a.AdHoc != nil:
		return (a.Job == nil) == (b.Job == nil)
	case a.Loop != nil:
		return a.Loop.Sequential == b.Loop.Sequential && alike(a.Loop.Activity, b.Loop.Activity)
	}
	return a.Trigger == nil || a.Trigger.Kind == b.Trigger.Kind || isTimer(a.Trigger) && isTimer(b.Trigger)
}

func isTimer(t *bpmn.Trigger) bool {
	return t.Kind == bpmn.Duration || t.Kind == bpmn.Date || t.Kind == bpmn.Cycle
}

func (p *migrationPlan) checkJoins(scope *token) *Refusal {
	taken := map[*bpmn.Flow]bool{}
	for _, index := range slices.Sorted(maps.Keys(scope.joined)) {
		source := p.from.Flows[index]
		flow := p.flow(source)
		gateway := source.Target.ID
		switch {
		case p.element(source.Target) == nil:
			return cannotMigrate("a token waits at the gateway %q, which has no mapping: add one", gateway)
		case flow == nil || taken[flow]:
			return cannotMigrate("a token waits at %q on the flow %q: map that to a flow of its own into the target gateway", gateway, source.ID)
		case flow.Target.Kind != source.Target.Kind || flow.Target.Scope != p.element(scope.element):
			return cannotMigrate("the gateway %q must be mapped to one of its type in the same scope", gateway)
		}
		// With a token on every flow, no further one would come to open it.
		taken[flow] = true
		if !slices.ContainsFunc(flow.Target.Incoming, func(f *bpmn.Flow) bool { return !taken[f] }) {
			return cannotMigrate("the gateway %q would have nothing left to wait for: choose one with another incoming flow", flow.Target.ID)
		}
	}
	return nil
}

// carry returns the targets of those events of an active element that are mapped.
func (p *migrationPlan) carry(e *bpmn.Element) (map[*bpmn.Element]bool, *Refusal) {
	carried := map[*bpmn.Element]bool{}
	owner := p.element(e)
	for _, catch := range e.Catches {
		switch target := p.element(catch); {
		case target == nil:
		case !slices.Contains(owner.Catches, target):
			return nil, cannotMigrate("the event %q would leave %q as %q: map it to an event of %q, or not at all", catch.ID, e.ID, target.ID, owner.ID)
		case !alike(catch, target):
			return nil, cannotMigrate("the events %q and %q are not of one type: remove the mapping", catch.ID, target.ID)
		case carried[target]:
			return nil, cannotMigrate("two events of %q are mapped to %q: keep one mapping", e.ID, target.ID)
		default:
			carried[target] = true
		}
	}
	return carried, nil
}
