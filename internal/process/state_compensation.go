package process

import (
	"cmp"
	"iter"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// This file has the record of what a scope could compensate.

// An undoList has the completions of activities that have a compensation handler.
type undoList struct {
	// counted has those whose handlers need no variables of a completed subprocess, in the order of the model.
	// Because it counts, it never grows longer than the model, however often a loop runs.
	counted []undoable
	// log has the others. It may be nil.
	log *undoLog
	// dropped is nil unless an earlier release has dropped some; see handOnDropped.
	dropped *undoLog
}

type undoable struct {
	activity *bpmn.Element
	count    int
	// formerScopes has the variables around the last of those completions, if cluster version 1 has made them.
	formerScopes []formerScope
}

func (l *undoList) empty() bool { return len(l.counted) == 0 && l.log.size() == 0 }

func (l *undoList) add(u undoable) {
	i, found := slices.BinarySearchFunc(l.counted, u, func(a, b undoable) int { return cmp.Compare(a.activity.Index, b.activity.Index) })
	if found {
		l.counted[i].count += u.count
		l.counted[i].formerScopes = append(l.counted[i].formerScopes, u.formerScopes...)
	} else {
		l.counted = slices.Insert(l.counted, i, u)
	}
}

func (l *undoList) addActivities(model *bpmn.Process, to map[*bpmn.Element]bool) {
	for _, u := range l.counted {
		to[u.activity] = true
	}
	for _, log := range []*undoLog{l.log, l.dropped} {
		for u := range cmp.Or(log, new(undoLog)).all() {
			to[model.Elements[u.activity]] = u.count > 0 // A record without a count has the index of the process itself.
		}
	}
}

// moveUndoable moves the completions of some activities from one list to another. Nil stands for all.
func (inst *Instance) moveUndoable(to, from *undoList, only func(activity *bpmn.Element) bool) {
	from.counted = slices.DeleteFunc(from.counted, func(u undoable) bool {
		chosen := only == nil || only(u.activity)
		if chosen {
			to.add(u)
		}
		return chosen
	})
	switch moved := inst.takeLog(from, only); {
	case moved.size() == 0:
	case to.log.size() == 0:
		to.log = moved
	default:
		to.log.records = append(to.log.records, moved.records...)
		to.log.bytes += moved.bytes
	}
}

// takeLog removes the part of a list's log that moveUndoable moves, and returns it.
func (inst *Instance) takeLog(from *undoList, only func(*bpmn.Element) bool) *undoLog {
	whole := from.log
	if only == nil {
		from.log = nil
		return whole
	}
	part := func(chosen bool) *undoLog {
		return whole.translated(inst.Model, func(activity *bpmn.Element) *bpmn.Element {
			if only(activity) != chosen {
				return nil
			}
			return activity
		})
	}
	taken := part(true)
	if taken.size() > 0 {
		from.log = part(false)
		inst.localBytes += taken.size() + from.log.size() - whole.size()
	}
	return taken
}

// migrateUndoable gives a list's completions to the activities of a migration's target, and drops those that have none.
func (inst *Instance) migrateUndoable(l *undoList, p *migrationPlan) {
	before := *l
	*l = undoList{log: before.log.translated(p.from, p.undone), dropped: before.dropped.translated(p.from, p.undoneOrAlike)}
	inst.localBytes += l.log.size() - before.log.size()
	for _, u := range before.counted {
		if activity := p.undone(u.activity); activity != nil {
			l.add(undoable{activity, u.count, u.formerScopes})
		}
	}
}

// next returns the handler to invoke next. BPMN's handlers all run at once, so the
// order is only that of the journal.
func (l *undoList) next(model *bpmn.Process) *bpmn.Element {
	if len(l.counted) == 0 {
		return model.Elements[l.log.at(l.log.first()).activity].Undo
	}
	return l.counted[len(l.counted)-1].activity.Undo
}

// keepsVariables marks the completion of a scope whose variables are kept for compensation. The live step decides
// that, because journals that were written without it must fold as they did. Such an event has no variables to send anywhere.
const keepsVariables = toPendingResult

// handsOn is keepsVariables for an event subprocess. Without it, as in cluster version 2, its completions are dropped.
const handsOn = toLocals

// The bits in the number of a compensationThrown.
const (
	// sparesOtherRuns is for a throw in an event subprocess. The scope around that keeps what its earlier runs have handed on.
	sparesOtherRuns = 1 << iota
	// givesFormerScopes gives the handlers the variables of the formerScopes. Those that an earlier release began have none, so their results stay global.
	givesFormerScopes
)

// hasVariablesForHandlers reports whether a scope has variables, apart from the one that stands in for a multi-instance body's output collection.
func (t *token) hasVariablesForHandlers() bool {
	if t.loop == nil {
		return !t.variables.empty()
	}
	return t.variablesForHandlers() != nil
}

// variablesForHandlers returns a copy of those.
func (t *token) variablesForHandlers() (doc []byte) {
	all := t.variables.copyForFold()
	if t.loop == nil {
		return all
	}
	for name, value := range variables.All(all) {
		if results := t.element.Loop.Results; results == "" || string(name) != results {
			doc = variables.Append(doc, name, value)
		}
	}
	return doc
}

// keepVariables puts all the completions inside a scope between one pair of brackets, with the scope's variables.
func (inst *Instance) keepVariables(scope *token) {
	log := new(undoLog)
	log.add(undoRecord{variables: scope.variablesForHandlers()})
	for _, u := range slices.Backward(scope.undo.counted) {
		u.addTo(log)
	}
	inner := scope.undo.log
	scope.undo = undoList{log: log}
	inst.moveUndoable(&scope.undo, &undoList{log: inner}, nil)
	log.add(undoRecord{})
	inst.localBytes += log.size() - inner.size()
}

// An undoLog holds the completions inside completed subprocesses, with the variables that those subprocesses had when
// they completed. That is BPMN's snapshot data. The records nest like brackets, so each subprocess's variables are kept once:
//
//	begin {"hotel":"fjord"}, 1 × book, begin {"guest":"Ada"}, 2 × greet, end, end
//
// No pair of brackets is empty. The variables go on counting towards the instance's limit, which so bounds the log.
// Save moves runs of records to blobs, so that a long log does not make every step dearer.
type undoLog struct {
	records []undoRecord
	// bytes is what the log adds to Instance.localBytes.
	bytes int
}

// An undoRecord begins a scope if it has variables, counts the completions of an activity if it has a count,
// stands for other records if it has a blob, and otherwise ends a scope.
type undoRecord struct {
	variables []byte
	// activity is an element's index.
	activity, count int
	blob            *blob
}

func (u undoRecord) begins() bool { return u.variables != nil }

func (u undoRecord) ends() bool { return u.variables == nil && u.count == 0 && u.blob == nil }

func (u undoRecord) size() int { return 1 + len(u.variables) }

func (u undoRecord) fits(model *bpmn.Process) bool {
	return u.count == 0 || u.activity < len(model.Elements) && model.Elements[u.activity].Undo != nil
}

func (l *undoLog) size() int {
	if l == nil {
		return 0
	}
	return l.bytes
}

// add appends a record that is no blob. A scope that turns out to be empty is dropped.
func (l *undoLog) add(u undoRecord) {
	if last := len(l.records) - 1; u.ends() && last >= 0 && l.records[last].begins() {
		l.bytes -= l.records[last].size()
		l.records = l.records[:last]
		return
	}
	l.records = append(l.records, u)
	l.bytes += u.size()
}

// all yields the records, and those of each blob in its place.
func (l *undoLog) all() iter.Seq[undoRecord] {
	return func(yield func(undoRecord) bool) {
		for i, u := range l.records {
			records := l.records[i : i+1]
			if u.blob != nil {
				records = undoRecordsIn(u.blob)
			}
			if slices.ContainsFunc(records, func(u undoRecord) bool { return !yield(u) }) {
				return
			}
		}
	}
}

// translated returns a copy whose completions belong to other activities. Those for which translate returns nil are left out.
func (l *undoLog) translated(model *bpmn.Process, translate func(*bpmn.Element) *bpmn.Element) *undoLog {
	if l.size() == 0 {
		return nil
	}
	result := new(undoLog)
	for u := range l.all() {
		if u.count == 0 {
			result.add(u)
		} else if activity := translate(model.Elements[u.activity]); activity != nil {
			result.add(undoRecord{activity: activity.Index, count: u.count})
		}
	}
	return result
}

// at returns a record. If that is a blob, it is first replaced by its records.
func (l *undoLog) at(i int) *undoRecord {
	if b := l.records[i].blob; b != nil {
		l.records = slices.Replace(l.records, i, i+1, undoRecordsIn(b)...)
	}
	return &l.records[i]
}

// first returns the position of the first completion. The records before it begin the scopes around it.
func (l *undoLog) first() (i int) {
	for l.at(i).count == 0 {
		i++
	}
	return i
}

// dropFirst removes one completion, and the scopes that have no other.
func (l *undoLog) dropFirst() {
	from := l.first()
	l.records[from].count--
	if l.records[from].count > 0 {
		return
	}
	to := from + 1
	for from > 0 && l.at(to).ends() {
		from--
		to++
	}
	for _, u := range l.records[from:to] {
		l.bytes -= u.size()
	}
	// The gap is closed from the front, where there are few records.
	gap := to - from
	copy(l.records[gap:], l.records[:from])
	clear(l.records[:gap])
	l.records = l.records[gap:]
}

// Cluster version 1 kept no variables for compensation, and its journals depend on the order of the counted completions.
// So the fold keeps the variables of its scopes beside those.

// A formerScope is the variables around some completions, from the innermost scope outwards.
type formerScope struct {
	count     int
	variables [][]byte
}

// withoutScope returns how many of the completions have no formerScope.
func (u *undoable) withoutScope() int {
	count := u.count
	for _, scope := range u.formerScopes {
		count -= scope.count
	}
	return count
}

// keepFormerScope is keepVariables for a completion that does not ask for it.
func (t *token) keepFormerScope() {
	doc := t.variables.copyForFold()
	for i := range t.undo.counted {
		u := &t.undo.counted[i]
		if count := u.withoutScope(); count > 0 {
			u.formerScopes = append(u.formerScopes, formerScope{count: count})
		}
		for n := range u.formerScopes {
			u.formerScopes[n].variables = append(u.formerScopes[n].variables, doc)
		}
	}
}

func (t *token) seesFormerScopes() bool {
	hasAny := func(u undoable) bool { return len(u.formerScopes) > 0 }
	return t != nil && (slices.ContainsFunc(t.undo.counted, hasAny) || t.parent.seesFormerScopes())
}

// takeFormerScope gives a handler the variables of the completion that it is about to take.
func (inst *Instance) takeFormerScope(u *undoable, handler *token) {
	last := len(u.formerScopes) - 1
	if last < 0 {
		return
	}
	for _, doc := range slices.Backward(u.formerScopes[last].variables) {
		inst.put(handler, toLocals, doc)
	}
	u.formerScopes[last].count--
	if u.formerScopes[last].count == 0 {
		u.formerScopes = u.formerScopes[:last]
	}
}

func (u *undoable) addTo(log *undoLog) {
	for _, scope := range u.formerScopes {
		for _, doc := range slices.Backward(scope.variables) {
			log.add(undoRecord{variables: doc})
		}
		log.add(undoRecord{activity: u.activity.Index, count: scope.count})
		for range scope.variables {
			log.add(undoRecord{})
		}
	}
	if count := u.withoutScope(); count > 0 {
		log.add(undoRecord{activity: u.activity.Index, count: count})
	}
}

// Up to cluster version 2, a completed event subprocess dropped its completions, and the later compensations in those journals
// depend on that. So the fold keeps them aside, in undoList.dropped, until a throw takes them back.
// That event spells them out, because a snapshot of those versions lacks some that a fold of the whole journal has.

// maxDroppedBytes bounds what a scope keeps aside.
const maxDroppedBytes = 1 << 20

// handOnDropped gives the scope around t what t has kept aside, and its other completions too if it drops them.
func (t *token) handOnDropped(dropsAll bool) {
	log := t.parent.undo.dropped
	if log.size() > maxDroppedBytes || t.undo.dropped == nil && (!dropsAll || t.undo.empty()) {
		return
	}
	if log == nil {
		log = new(undoLog)
		t.parent.undo.dropped = log
	}
	if !t.variables.empty() && t.loop == nil {
		log.add(undoRecord{variables: t.variables.copyForFold()})
		defer log.add(undoRecord{})
	}
	log.addAll(t.undo.dropped)
	if dropsAll {
		for _, u := range t.undo.counted {
			u.addTo(log)
		}
		log.addAll(t.undo.log)
	}
}

// addAll appends another log, which may be nil.
func (l *undoLog) addAll(other *undoLog) {
	if other != nil {
		for u := range other.all() {
			l.add(u)
		}
	}
}

// decodeDropped returns nil unless the records are sound.
func decodeDropped(model *bpmn.Process, encoded []byte) *undoLog {
	r := restorer{reader: reader{data: encoded}}
	records := r.undoRecords()
	if r.failed || slices.ContainsFunc(records, func(u undoRecord) bool { return u.blob != nil || !u.fits(model) }) {
		return nil
	}
	log := new(undoLog)
	for _, u := range records {
		log.add(u)
	}
	return log
}
