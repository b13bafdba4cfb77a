package process

import (
	"iter"
	"maps"
	"slices"
	"strconv"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Job returns a job as a worker gets it, but without its definition and lease, or nil if there is
// no such job. An empty fetch means all variables. They are a copy.
func (inst *Instance) Job(jobKey uint64, fetch []string) *api.Job {
	described := inst.PackedJob(jobKey, fetch)
	if described != nil {
		described.SetDocument(variables.Plain(described.Document().JSON()))
	}
	return described
}

// PackedJob is Job with the variables left packed, if they are.
func (inst *Instance) PackedJob(jobKey uint64, fetch []string) *api.Job {
	t, refusal := inst.jobToken(jobKey)
	if refusal != nil {
		return nil
	}
	described := t.describeJob()
	described.InstanceKey = inst.Key
	described.RootInstanceKey = inst.RootKey()
	described.BusinessId = inst.BusinessID
	described.Tags = inst.Tags()
	described.LeaseToken = t.job.terms.orNone().LeaseToken
	described.StoredLeaseEnd = t.job.terms.orNone().LeaseEnd
	if !t.hasListenerJob() {
		described.SecretInputs = t.inputShape().secrets
	}
	pendingResult := t.pendingResult
	if t.listeners.stage == endingProcess {
		t = &inst.root
	}
	if pendingResult != nil {
		// A listener also sees the result that is not written yet, or what keepForEndListener has kept.
		t = &token{parent: t}
		t.variables.set(pendingResult)
	}
	if !inst.root.variables.canJoin() {
		inst.root.variables.countScans(scansOfJob)
	}
	doc := t.fetch(fetch)
	if t.isLayer(doc.Bytes()) {
		doc = doc.Clone()
	}
	described.SetDocument(doc)
	return described
}

// JobCreation returns the version of the event that created an open job.
func (inst *Instance) JobCreation(jobKey uint64) uint64 {
	t, _ := inst.jobToken(jobKey)
	return t.job.created
}

// isLayer reports whether a document that t has fetched is one that it or a scope above it stores.
func (t *token) isLayer(doc []byte) bool {
	if t == nil || len(doc) == 0 {
		return false
	}
	layers := t.variables.layers
	return len(layers) == 1 && &layers[0].Bytes()[0] == &doc[0] || t.parent.isLayer(doc)
}

// describeJob returns t's job without its instance and its variables.
func (t *token) describeJob() *api.Job {
	at := t.listeners.stage
	owner := t.listenedTo(at)
	described := &api.Job{
		Key: t.job.key, Type: t.job.kind, Retries: t.job.retries, CustomHeaders: t.jobHeaders(),
		ElementId: owner.element.ID, ElementInstanceKey: owner.shownKey(), Kind: t.jobKind(), ListenerEvent: at.shownAt(t.element),
	}
	if terms := t.job.terms; terms != nil {
		described.Priority = terms.Priority
		described.FairnessKey = terms.FairnessKey
	}
	if at.changesTask() {
		described.TaskChange = t.taskChange()
	}
	return described
}

// Variables returns those of the instance's variables that are named, or all if none is.
func (inst *Instance) Variables(fetch []string) []byte { return inst.root.fetch(fetch).JSON() }

func (t *token) fetch(fetch []string) (doc variables.Packed) {
	if len(fetch) == 0 {
		return t.visiblePacked()
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(fetch))) {
		if value := t.lookup(name); value != nil {
			doc = doc.Append([]byte(name), variables.Plain(value))
		}
	}
	return doc
}

// HiddenBy returns a document with the variable that an active element would see without its input of that name, if there is one.
func (inst *Instance) HiddenBy(key uint64, name string) (doc []byte, isKnown bool) {
	var value []byte
	switch t := inst.tokenShownAs(key); {
	case t == nil:
		return nil, false
	case t.item != 0 && name == t.parent.element.Loop.Item:
		value = t.presentItem()
		if value == nil {
			return nil, false
		}
	case t.item != 0 && name == loopCounter:
		value = strconv.AppendInt(nil, int64(t.item), 10)
	default:
		value = t.parent.lookup(name)
	}
	if value != nil {
		doc = variables.Append(nil, []byte(name), value)
	}
	return doc, true
}

// visible returns all the variables that t sees.
func (t *token) visible() []byte { return t.visiblePacked().JSON() }

func (t *token) visiblePacked() variables.Packed {
	if t.parent == nil {
		return t.variables.packedDocument()
	}
	if t.variables.empty() && t.shadowing == nil {
		return t.parent.visiblePacked()
	}
	var merged store
	t.mergeVisible(&merged)
	return merged.packedDocument()
}

// mergeVisible sets the variables of each scope from the root down to t, so that each is copied once however deep t lies.
func (t *token) mergeVisible(merged *store) {
	if t.parent != nil {
		t.parent.mergeVisible(merged)
	}
	merged.set(t.ownValues())
	merged.setPacked(t.variables.packedDocument())
	if t.loop != nil && t.element.Loop.Results != "" {
		name := t.element.Loop.Results
		merged.set(variables.Append(nil, []byte(name), t.lookup(name)))
	}
}

// RootKey returns the key of the instance at the top of a child's tree of calls. It is zero for an instance without a parent.
func (inst *Instance) RootKey() uint64 { return inst.Caller.TopCall().Instance }

// A Summary is what a view shows of an instance.
type Summary struct {
	Version, DefinitionKey uint64
	State                  api.State
	HasIncident            bool
	BusinessID             string
	StartedAt, EndedAt     int64
	SuspendedAt            int64
	// These are the keys of the instance and of the call activity that started it, if one did.
	Parent, ParentElement uint64
	// Root is what Instance.RootKey returns.
	Root uint64
	// These come from its model.
	ProcessName, VersionTag string
	MayHaveChildren         bool
	options                 *startOptions
}

// Summary returns the instance in brief.
func (inst *Instance) Summary() Summary {
	summary := Summary{
		Version: inst.Version, DefinitionKey: inst.DefinitionKey, State: inst.ShownState(), BusinessID: inst.BusinessID,
		StartedAt: inst.StartedAt, EndedAt: inst.EndedAt, Root: inst.RootKey(),
		ProcessName: inst.Model.Name, VersionTag: inst.Model.VersionTag, MayHaveChildren: inst.Model.HasCalls || inst.WasMigrated(),
		HasIncident: inst.HasIncident(), Parent: inst.Caller.Instance, ParentElement: inst.Caller.Element, options: inst.options,
	}
	if summary.State == api.State_SUSPENDED {
		summary.SuspendedAt = inst.SuspendedAt()
	}
	return summary
}

// View returns the summary as the API shows it for the instance with this key, but without the
// definition.
func (s Summary) View(key uint64) *api.View {
	return &api.View{
		InstanceKey: key, JournalVersion: s.Version, State: s.State, BusinessId: s.BusinessID,
		StartedAt: s.StartedAt, EndedAt: s.EndedAt, SuspendedAt: s.SuspendedAt, HasIncident: s.HasIncident,
		ParentInstanceKey: s.Parent, ParentElementInstanceKey: s.ParentElement, RootInstanceKey: s.Root, Tags: s.options.tags(),
		ProcessName: s.ProcessName, VersionTag: s.VersionTag, MayHaveChildren: s.MayHaveChildren,
	}
}

// Describe returns the instance's variables, its waits and then its incidents. A job in back-off
// appears as a timer with the job's key and retries. A job with an incident shows its retries in
// the incident. If any variables are named to fetch, the others are left out.
func (inst *Instance) Describe(fetch ...string) *api.Instance {
	inst.loadAll()
	described := &api.Instance{Summary: inst.Summary().View(inst.Key), Variables: inst.Variables(fetch), Elements: inst.CountElements(), Joins: inst.describeJoins()}
	described.Standing = inst.describeIdleTokens()
	for _, w := range inst.waits {
		if w.Pending {
			continue // A reader would take it for open, and send a signal that it misses.
		}
		shown := &api.Wait{
			Kind: w.Kind.String(), ElementId: elementID(w.element), ElementInstanceKey: w.token.shownKey(),
			Since: w.OpenedAt, Name: w.Name, CorrelationKey: w.CorrelationKey, DueAt: w.DueAt, Optional: w.isOptional(),
		}
		switch {
		case w.Kind == ChildWait:
			shown.Key = w.Child
		case w.Kind == UserTaskWait:
			shown.Key = w.token.key
		case w.element == w.token.element:
			shown.Key = w.token.job.key
			shown.Retries = w.token.job.retries
			shown.FailedVersion = w.token.job.failed
			shown.Priority = w.JobTerms().Priority
		}
		described.Waits = append(described.Waits, shown)
	}
	if len(described.Waits) > 0 {
		described.UntakenMessages = inst.inbox.firstNames()
	}
	if inst.ShownState() == api.State_SUSPENDED {
		described.HoldBefore = inst.suspension.holdBefore
		if inst.IsHeldAtEnd() {
			described.Waits = append(described.Waits, &api.Wait{Kind: ResumptionWait.String(), Since: inst.SuspendedAt()})
		}
	}
	for _, t := range inst.tokens {
		if i := t.incident; i != nil {
			described.Waits = append(described.Waits, &api.Wait{
				Kind: "INCIDENT", ElementId: t.element.ID, ElementInstanceKey: t.shownKey(),
				Since: i.raisedAt, Key: i.key, Name: i.kind, ErrorMessage: i.message, Retries: t.job.retries, ScopeKeys: t.scopeKeys(),
			})
		}
	}
	return described
}

// CountElements counts a multi-instance's items, and the body around them only if that has an incident or stands alone.
// A gateway counts the tokens that wait at it too.
func (inst *Instance) CountElements() (counts []*api.ElementCount) {
	inst.loadAll()
	byID := map[string]*api.ElementCount{}
	countOf := func(e *bpmn.Element) *api.ElementCount {
		if byID[e.ID] == nil {
			byID[e.ID] = &api.ElementCount{ElementId: e.ID}
			counts = append(counts, byID[e.ID])
		}
		return byID[e.ID]
	}
	for _, t := range inst.tokens {
		count := countOf(t.element)
		count.Active += bit(t.countsAsRun())
		count.Incidents += bit(t.incident != nil)
	}
	for j := range inst.Joins() {
		countOf(j.Gateway).Active += uint64(j.Tokens)
	}
	return counts
}

// scopeKeys returns the keys of t and of the elements around it, from the inside out.
func (t *token) scopeKeys() (all []uint64) {
	for ; t.parent != nil; t = t.parent {
		all = append(all, t.shownKey())
	}
	return all
}

// An ActiveElement is a read-only view of a token. It is valid until the next step.
type ActiveElement struct{ token *token }

// ActiveElements yields the active elements, oldest first.
func (inst *Instance) ActiveElements() iter.Seq[ActiveElement] {
	return func(yield func(ActiveElement) bool) {
		inst.loadAll()
		for _, t := range inst.tokens {
			if !yield(ActiveElement{t}) {
				return
			}
		}
	}
}

// Root returns the process itself, as the outermost scope.
func (inst *Instance) Root() ActiveElement { return ActiveElement{&inst.root} }

// Scopes yields the process itself, and then the active elements.
func (inst *Instance) Scopes() iter.Seq[ActiveElement] {
	return func(yield func(ActiveElement) bool) {
		if yield(ActiveElement{&inst.root}) {
			inst.ActiveElements()(yield)
		}
	}
}

// Owner returns the element that owns the wait. The wait closes when that element ends.
func (w *Wait) Owner() ActiveElement { return ActiveElement{w.token} }

// Job returns the element's job, which must exist, without its instance and its variables.
func (a ActiveElement) Job() *api.Job { return a.token.describeJob() }

// ScopesAround returns the scopes that an active element sees variables in, from the process to the element
// itself. It returns none for any other key.
func (inst *Instance) ScopesAround(key uint64) (scopes []ActiveElement) {
	for t := inst.tokenWith(key); t != nil; t = t.parent {
		scopes = append(scopes, ActiveElement{t})
	}
	slices.Reverse(scopes)
	return scopes
}

// Element returns the element of the model.
func (a ActiveElement) Element() *bpmn.Element { return a.token.element }

// Version returns the version of the event that activated the element, or zero for the process.
func (a ActiveElement) Version() uint64 { return a.token.id }

// Key returns the key by which clients address it.
func (a ActiveElement) Key() uint64 { return a.token.shownKey() }

// IsItem reports whether this is one item of a multi-instance activity, and not the activity as a whole.
func (a ActiveElement) IsItem() bool { return a.token.item != 0 }

// IsTerminating reports whether the element has been terminated, and only waits for canceling listeners.
func (a ActiveElement) IsTerminating() bool { return a.token.termination.begun }

// LacksRetries reports whether the element's job needs retries before its incident can be resolved.
func (a ActiveElement) LacksRetries() bool {
	return a.HasIncident() && a.token.lacksRetries()
}

// HasIncident reports whether the element has an open incident.
func (a ActiveElement) HasIncident() bool { return a.token.incident != nil }

// Variables yields the names and values of its own variables.
func (a ActiveElement) Variables() iter.Seq2[[]byte, []byte] {
	if a.token.loop == nil {
		return a.token.variables.all()
	}
	return func(yield func(name, value []byte) bool) {
		for name, value := range a.token.variables.all() {
			if a.token.collects(string(name)) {
				value = a.token.own(string(name))
			}
			if !yield(name, value) {
				return
			}
		}
	}
}

// Variable returns the value of one of its own variables, or nil.
func (a ActiveElement) Variable(name string) []byte { return a.token.own(name) }

// scopeKey returns the key of the innermost scope around t. A compensation handler's parent is no scope.
func (t *token) scopeKey() uint64 {
	scope := t.parent
	for !scope.element.IsScope() {
		scope = scope.parent
	}
	return scope.key
}

// HasUserTask reports whether the element has an open user task.
func (a ActiveElement) HasUserTask() bool { return a.token.waitFor(UserTaskWait) != nil }

// Describe returns the element as the API shows it. The start time is missing, because only the
// journal has it.
func (a ActiveElement) Describe() *api.ElementInstance {
	t := a.token
	shown := &api.ElementInstance{Key: t.shownKey(), ElementId: t.element.ID, Name: t.element.Name, Type: t.element.Type, ScopeKey: t.scopeKey()}
	if i := t.incident; i != nil {
		shown.Incident = &api.Incident{Key: i.key, Type: i.kind, Message: i.message, RaisedAt: i.raisedAt, JobKey: t.job.key}
	}
	return shown
}

// A DefinitionRange is the versions of a journal that were written under one definition, from the event of any migration to it on.
type DefinitionRange struct{ Key, After, Through uint64 }

// Definitions yields the definitions that the instance has run, in order.
func (inst *Instance) Definitions() iter.Seq[DefinitionRange] {
	return func(yield func(DefinitionRange) bool) {
		after := uint64(0)
		for _, m := range inst.migrations {
			if !yield(DefinitionRange{m.from, after, m.version - 1}) {
				return
			}
			after = m.version - 1
		}
		yield(DefinitionRange{inst.DefinitionKey, after, inst.Version})
	}
}

// A token that waits at a gateway is only a count in its scope. Instance.Joins shows such tokens to readers.

// A Join is the tokens that wait at one gateway in one scope.
type Join struct {
	Gateway *bpmn.Element
	// Rounds is the most that wait on one flow, and so how often they would pass the gateway.
	Tokens, Rounds int
	scope          *token
}

// Joins yields the gateways at which tokens wait, scope by scope.
func (inst *Instance) Joins() iter.Seq[Join] {
	return func(yield func(Join) bool) {
		for scope := range inst.Scopes() {
			for _, j := range scope.token.joins(inst.Model) {
				if !yield(j) {
					return
				}
			}
		}
	}
}

func (t *token) joins(model *bpmn.Process) (joins []Join) {
	if len(t.joined) == 0 {
		return nil
	}
	positions := map[*bpmn.Element]int{}
	for _, flow := range slices.Sorted(maps.Keys(t.joined)) {
		gateway := model.Flows[flow].Target
		if _, known := positions[gateway]; !known {
			positions[gateway] = len(joins)
			joins = append(joins, Join{Gateway: gateway, scope: t})
		}
		j := &joins[positions[gateway]]
		j.Tokens += t.joined[flow]
		j.Rounds = max(j.Rounds, t.joined[flow])
	}
	return joins
}

// waitsAt reports whether a token of the scope t waits at a gateway.
func (t *token) waitsAt(gateway *bpmn.Element) bool {
	filled, _ := t.flowsInto(gateway)
	return len(filled) > 0
}

// maxForecast bounds the flows that one read follows in order to judge joins.
const maxForecast = 100_000

func (inst *Instance) describeJoins() (described []*api.Join) {
	var ahead forecast
	followed := 0
	for j := range inst.Joins() {
		if len(described) == api.MaxListedJoins {
			break
		}
		if ahead.scope != j.scope && followed < maxForecast {
			ahead = inst.forecast(j.scope)
			followed += len(ahead.reached)
		}
		shown := &api.Join{ElementId: j.Gateway.ID, ScopeKey: j.scope.shownKey(), Tokens: uint64(j.Tokens)}
		if ahead.scope == j.scope {
			shown.CanOpen = new(ahead.left[j.Gateway])
		}
		described = append(described, shown)
	}
	return described
}

// A forecast has all that the tokens of a scope could still do, whatever the conditions and the events turn out to be.
type forecast struct {
	scope   *token
	reached map[*bpmn.Flow]bool
	left    map[*bpmn.Element]bool
}

func (inst *Instance) forecast(scope *token) forecast {
	f := forecast{scope, map[*bpmn.Flow]bool{}, map[*bpmn.Element]bool{}}
	var todo []*bpmn.Element
	filled := map[*bpmn.Element]int{}
	reach := func(flow *bpmn.Flow) {
		if f.reached[flow] {
			return
		}
		f.reached[flow] = true
		target := flow.Target
		filled[target]++
		if target.Kind != bpmn.ParallelGateway || filled[target] >= len(target.Incoming) {
			todo = append(todo, target)
		}
	}
	for t := scope.newestChild; t != nil; t = t.older {
		if !t.termination.begun {
			todo = append(todo, t.element)
		}
	}
	for i := 0; scope.arrivals > 0 && i < len(inst.arrivals); i++ {
		if a := inst.arrivals[i]; a.scope == scope {
			reach(a.flow)
		}
	}
	for flow := range scope.joined {
		reach(inst.Model.Flows[flow])
	}
	for ; len(todo) > 0; todo = todo[1:] {
		// The start event of an event subprocess is among an element's events too, but leads nowhere in this scope.
		if e := todo[0]; !f.left[e] && e.Scope == scope.element {
			f.left[e] = true
			todo = append(append(todo, e.Catches...), e.Handlers...)
			for _, flow := range e.Outgoing {
				reach(flow)
			}
		}
	}
	return f
}

// Most tokens are explained by a wait or an incident, or by the tokens inside them. describeIdleTokens shows the others to readers.

// isOptional reports whether the wait's token goes on without it, as with a boundary event or an event subprocess.
func (w *Wait) isOptional() bool {
	return w.element != nil && w.element != w.token.element && w.token.element.Kind != bpmn.EventGateway
}

// describeIdleTokens needs all tokens to be in memory.
func (inst *Instance) describeIdleTokens() (idle []*api.Wait) {
	for _, t := range inst.tokens {
		w := t.neededWait()
		if t.incident != nil || t.hasChildTokens() || len(t.joined) > 0 || w != nil && !w.Pending {
			continue
		}
		shown := &api.Wait{Kind: "UNKNOWN", ElementId: t.element.ID, ElementInstanceKey: t.shownKey(), Key: t.key}
		switch {
		case w != nil:
			shown.Kind = "SUBSCRIPTION"
			shown.Name = w.Name
		case t.termination.awaited > 0:
			shown.Kind = "TERMINATION"
		case inst.Running():
			shown.Kind = "RUN"
		case t.element.AdHoc != nil && !t.interrupted && !t.finished:
			shown.Kind = "ACTIVATION"
		}
		idle = append(idle, shown)
	}
	return idle
}

// neededWait returns a wait whose end would move t on, or nil. It prefers one that is open.
func (t *token) neededWait() (needed *Wait) {
	for w := t.waits; w != nil; w = w.next {
		if !w.isOptional() && (needed == nil || needed.Pending) {
			needed = w
		}
	}
	return needed
}
