package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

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

// takeBackDropped is called before a compensation is thrown inside a scope.
func (r *Runner) takeBackDropped(scope *token) {
	for ; scope != nil; scope = scope.parent {
		if log := scope.undo.dropped; log != nil {
			r.emitAbout(scope, &event{kind: variablesSet, destination: toUndo, text: string(encodeUndoRecords(log.all()))})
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

func (t *token) appendDropped(b []byte) []byte {
	if t.undo.dropped == nil {
		return b
	}
	return appendBytes(appendNumbers(b, droppedMark, t.id), encodeUndoRecords(t.undo.dropped.all()))
}

func (r *restorer) dropped() {
	t := r.knownToken()
	t.undo.dropped = decodeDropped(r.inst.Model, r.bytes())
	if t.undo.dropped == nil {
		r.fail()
	}
}
