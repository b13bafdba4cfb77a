package process

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// This file has the variables of the scopes: where a write goes, what a token sees, and which conditions a change may affect.

// A destination says where the fold puts an event's variables. It is decided in the live step and
// journalled, so that neither the fold nor a reader needs the rules of propagation. Its values are
// stored.
type destination uint8

const (
	toInstance destination = iota
	toLocals
	// toPendingResult is for a result that is written by later events, when its element
	// is left: it is spread over several scopes, or does not fit yet.
	toPendingResult
	nowhere
	// toMappings is toLocals for a result that is local only until the output mappings have read it.
	toMappings
	// With these three, cluster version 1 postponed a result; see backlog. The second says that its variables are those of the result
	// before it, and the third that the host keeps them.
	toBacklog
	toBacklogAgain
	toBacklogOnDisk
	// toCopy is toPendingResult for variables that have been written already, and toPath turns those into the values of one path; see element_listener.go.
	toCopy
	toPath
	// toUndo is for an event without variables, whose text has completions; see state_compensation.go.
	toUndo
	destinationCount
)

func (inst *Instance) put(t *token, to destination, doc []byte) {
	if to == toMappings {
		t.noteResultNames(doc)
		to = toLocals
	}
	if inst.Awaits(ConditionWait) && inst.conditions != nil {
		inst.noteChanges(t, to, doc)
	}
	switch {
	case to == toInstance:
		inst.set(&inst.root, doc)
	case t == &inst.root:
	case to.postpones():
		inst.applyPostponement(t, to, doc)
	case to == toLocals:
		inst.localBytes += t.variables.growth(doc)
		inst.set(t, doc)
	case to == toPendingResult:
		inst.localBytes += len(doc) - len(t.pendingResult)
		t.pendingResult = doc
	case to == toCopy:
		inst.put(t, toPendingResult, doc)
		t.pendingIsCopy = true
		inst.noteCopies(t, doc, false)
	case to == toPath:
		inst.put(t, toPendingResult, nil)
		inst.applyOwnValues(t.parent, doc)
	}
}

// notesWrites reports whether put does more with the instance's own variables than store them.
func (inst *Instance) notesWrites() bool {
	return inst.milestoneLog != nil || inst.conditions != nil || inst.closings != nil || inst.root.shadowing != nil
}

func (inst *Instance) set(scope *token, doc []byte) {
	if scope == &inst.root {
		inst.milestoneLog.noteWrite(&scope.variables, doc)
	}
	if inst.conditions != nil && inst.Model.Watched != nil {
		inst.noteReplaced(scope, doc)
	}
	scope.variables.set(doc)
	scope.shadowing.noteWrite(doc, inst.Version)
	if inst.closings != nil && len(doc) > 0 {
		inst.closings.writes = append(inst.closings.writes, madeWrite{Write{scope.id, doc}, inst.Version, inst.closings.writer})
	}
}

// lookup returns the raw value of the variable that t sees under a name, or nil.
func (t *token) lookup(name string) []byte {
	for ; t != nil; t = t.parent {
		if value := t.own(name); value != nil {
			return value
		}
		if t.shadowing != nil {
			if value := t.ownValue(name); value != nil {
				return value
			}
		}
	}
	return nil
}

// stored is lookup for the value that a write from t would replace, which is the one that clients see.
func (t *token) stored(name string) []byte { return t.propagatesTo(name).own(name) }

// own is lookup for t's own scope. Its store has only a stand-in for an output collection.
func (t *token) own(name string) []byte {
	if t.collects(name) {
		return t.loop.collection(0, nil)
	}
	return t.variables.get(name)
}

// propagatesTo returns the scope to which spread sends a variable from t.
func (t *token) propagatesTo(name string) *token {
	for t.parent != nil && t.variables.sizeOf(name) == 0 {
		t = t.parent
	}
	return t
}

func (inst *Instance) setUnmapped(t *token, unmapped string) {
	inst.localBytes += len(unmapped) - len(t.unmapped)
	t.unmapped = unmapped
}

// noteResultNames is called just before a result is added to t's own variables. An ad-hoc subprocess can have many results.
func (t *token) noteResultNames(doc []byte) {
	t.resultNames = slices.Clone(t.resultNames) // It may be part of a snapshot.
	for name := range variables.All(doc) {
		if t.variables.sizeOf(string(name)) == 0 {
			t.resultNames = variables.Append(t.resultNames, name, []byte("0"))
		}
	}
}

// A Write is some variables of one scope, which is named by the version that began it.
type Write struct {
	Scope     uint64
	Variables []byte
}

// A madeWrite is a write of the running step. version is that of its event, and writer is closings.writer at that time.
type madeWrite struct {
	Write
	version uint64
	writer  *bpmn.Element
}

// conditionChecks is what a step still has to do for conditional events.
//
// A condition is checked when its wait opens, and again when one of its variables changes in the scope of
// the wait or in a scope around it. The checks run between elements, and before the next arrival. A check
// that finds the condition false leaves no event. If the step runs out of budget, it journals the checks
// that are left, and the step that resumes it finds them as deferred waits.
type conditionChecks struct {
	// changes has the watched variables that have changed, by the ID of their scope. The value says
	// whether the variable is new.
	changes map[uint64]map[string]bool
	// changedBy is the context of the token that has made those changes, and causes has that for each wait in due.
	changedBy TokenContext
	causes    map[uint64]TokenContext
	// due has the IDs of the waits to check, in ascending order unless they are spinning. A wait may have closed since.
	due []uint64
	// mayHaveDeferred is set until the deferred waits have been added to due.
	mayHaveDeferred bool
	// ending is the ID of the scope that isKeptFromEnding is looking at, or zero.
	ending uint64
	// These are for judgeWrites.
	unjudged               []watchedWrite
	judgingWork, runBefore int
}

func (c *conditionChecks) begin(inst *Instance) {
	*c = conditionChecks{mayHaveDeferred: inst.Running() && inst.Awaits(ConditionWait)}
	inst.conditions = c
}

func (c *conditionChecks) outstanding() bool {
	return len(c.changes) > 0 || len(c.due) > 0 || c.mayHaveDeferred
}

// noteChanges is called in a live step, just before variables are put somewhere.
func (inst *Instance) noteChanges(t *token, to destination, doc []byte) {
	if to == toInstance {
		t = &inst.root
	} else if to != toLocals {
		return
	}
	for name, value := range variables.All(doc) {
		if inst.Model.Watched[string(name)] == nil || t.collects(string(name)) {
			continue
		}
		if old := t.variables.get(string(name)); old == nil || !isSameValue(old, value) {
			inst.noteChange(t, string(name), old == nil)
		} else if t.shadowing.isHidden(name) {
			inst.noteRevealed(t, string(name), value)
		}
	}
}

// isSameValue ignores how two values are spelled, since a worker or a mapping may encode one anew.
func isSameValue(a, b []byte) bool {
	return bytes.Equal(a, b) || bytes.Equal(variables.Canonical(a), variables.Canonical(b))
}

// noteCollected is called when an item's result takes the place of a null in the output collection of its body.
func (inst *Instance) noteCollected(body *token, result []byte) {
	name := body.element.Loop.Results
	if inst.conditions != nil && inst.Awaits(ConditionWait) && inst.Model.Watched[name] != nil && !bytes.Equal(result, null) {
		inst.noteChange(body, name, false)
	}
}

func (inst *Instance) noteChange(scope *token, name string, created bool) {
	c := inst.conditions
	c.changedBy = inst.closings.tokenContext
	if c.changes == nil {
		c.changes = map[uint64]map[string]bool{}
	}
	if c.changes[scope.id] == nil {
		c.changes[scope.id] = map[string]bool{}
	}
	c.changes[scope.id][name] = c.changes[scope.id][name] || created
}

// A Variable is one of a scope, with a value.
type Variable struct{ Name, Value []byte }

// noteReplaced is called in a live step, just before variables are set.
func (inst *Instance) noteReplaced(scope *token, doc []byte) {
	var former []Variable
	for name := range variables.All(doc) {
		if inst.Model.Watched[string(name)] == nil {
			continue
		}
		old := scope.variables.get(string(name))
		if old == nil {
			old = null
		}
		former = append(former, Variable{bytes.Clone(name), bytes.Clone(old)})
	}
	if former != nil {
		inst.conditions.unjudged = append(inst.conditions.unjudged, watchedWrite{scope.id, inst.closings.tokenContext, former})
	}
}

// A watchedWrite has the former values of the watched variables that one write has set.
type watchedWrite struct {
	scope  uint64
	by     TokenContext
	former []Variable
}

// shadowing is what a scope keeps so that each path of a non-interrupting event subprocess sees the variables of its own
// event, although they have been overwritten during its start listeners; see element_listener.go.
type shadowing struct {
	// values has those of the scope's own event, and since is the version from which its path sees them.
	values []byte
	since  uint64
	// hidden has the scope's variables of which a start event inside it has ever held a copy. So a write need not look for those paths.
	hidden map[string]hiddenVariable
}

type hiddenVariable struct {
	writtenAt uint64
	// isHidden says that a path has got its own value since that write.
	isHidden bool
}

// noteCopies tells the scopes that hold some variables that t has a copy of those, or that its path is to see them.
func (inst *Instance) noteCopies(t *token, doc []byte, areShown bool) {
	for name := range variables.All(doc) {
		hidden := t.propagatesTo(string(name)).ensureShadowing().hidden
		v, isKnown := hidden[string(name)]
		if !isKnown {
			v.writtenAt = inst.Version
		}
		v.isHidden = v.isHidden || areShown
		hidden[string(name)] = v
	}
}

// noteRevealed is noteChange for a write of the same value, which is new only to the paths that have seen their own.
func (inst *Instance) noteRevealed(scope *token, name string, value []byte) {
	inst.loadAll()
	for _, t := range inst.tokens {
		if t.shadowing == nil || t.propagatesTo(name) != scope {
			continue
		}
		if own := t.ownValue(name); own != nil && !isSameValue(own, value) {
			inst.noteChange(t, name, false)
		}
	}
}

func (t *token) ensureShadowing() *shadowing {
	if t.shadowing == nil {
		t.shadowing = &shadowing{hidden: map[string]hiddenVariable{}}
	}
	return t.shadowing
}

// ownValue returns the value that t's path still sees in place of an outer variable, or nil.
func (t *token) ownValue(name string) []byte {
	value := variables.Get(t.shadowing.values, name)
	if value == nil || !t.stillHides(name) {
		return nil
	}
	return value
}

// ownValues returns a document of all those values.
func (t *token) ownValues() (doc []byte) {
	if t.shadowing == nil {
		return nil
	}
	for name, value := range variables.All(t.shadowing.values) {
		if t.stillHides(string(name)) {
			doc = variables.Append(doc, name, value)
		}
	}
	return doc
}

func (t *token) stillHides(name string) bool {
	owner := t.propagatesTo(name).shadowing
	if owner == nil {
		return false
	}
	v, isKnown := owner.hidden[name]
	return isKnown && v.writtenAt <= t.shadowing.since
}

// isHidden reports whether a write of the same value may still change what a path sees. Here and below, o may be nil.
func (o *shadowing) isHidden(name []byte) bool { return o != nil && o.hidden[string(name)].isHidden }

func (o *shadowing) hasCopied(doc []byte) bool {
	if o == nil {
		return false
	}
	for name := range variables.All(doc) {
		if _, isKnown := o.hidden[string(name)]; isKnown {
			return true
		}
	}
	return false
}

func (o *shadowing) noteWrite(doc []byte, version uint64) {
	if o == nil {
		return
	}
	for name := range variables.All(doc) {
		if o.isHidden(name) {
			o.hidden[string(name)] = hiddenVariable{writtenAt: version}
		}
	}
}

func (o *shadowing) size() int {
	if o == nil {
		return 0
	}
	return len(o.values)
}
