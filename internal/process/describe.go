package process

import (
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
		ElementId: owner.element.ID, ElementInstanceKey: owner.shownKey(), Kind: t.jobKind(), ListenerEvent: at.event(),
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
