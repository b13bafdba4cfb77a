package process

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// An undoList counts the completions of activities that have a compensation handler, in the order
// of the model. Because it counts, it never grows longer than the model, however often a loop runs.
type undoList []undoable

type undoable struct {
	activity *bpmn.Element
	count    int
}

func (l *undoList) add(u undoable) {
	i, found := slices.BinarySearchFunc(*l, u, func(a, b undoable) int { return cmp.Compare(a.activity.Index, b.activity.Index) })
	if found {
		(*l)[i].count += u.count
	} else {
		*l = slices.Insert(*l, i, u)
	}
}

// take moves the entries within the activity only from another list to this one. A nil activity
// moves all entries.
func (l *undoList) take(from *undoList, only *bpmn.Element) {
	*from = slices.DeleteFunc(*from, func(u undoable) bool {
		chosen := only == nil || u.activity.Within(only)
		if chosen {
			l.add(u)
		}
		return chosen
	})
}

// next returns the handler to invoke next. BPMN's handlers all run at once, so the
// order is only that of the journal.
func (l undoList) next() *bpmn.Element { return l[len(l)-1].activity.Undo }

func (l *undoList) dropNext() {
	last := len(*l) - 1
	(*l)[last].count--
	if (*l)[last].count <= 0 {
		*l = (*l)[:last]
	}
}

// noteUndoable hands a completed activity, and all that completed inside it, to its scope for later
// compensation.
func (t *token) noteUndoable() {
	if t.element.Kind == bpmn.EventSubProcess || t.parent.element.Kind == bpmn.Compensate {
		return
	}
	t.parent.undo.take(&t.undo, nil)
	if t.element.Undo != nil {
		t.parent.undo.add(undoable{t.element, 1})
	}
}

// enterCompensate runs the handlers as children of the throw event. The event therefore waits for
// them, and they are terminated if it is interrupted.
func (r *Runner) enterCompensate(t *token) {
	r.emitStaged()
	r.emitAbout(t, &event{kind: compensationThrown})
	r.settle(t)
}

func (inst *Instance) applyCompensation(t *token) {
	t.undo.take(&t.parent.undo, t.element.Undoes)
	if kind := t.parent.element.Kind; kind == bpmn.EventSubProcess || kind == bpmn.AdHocPath {
		t.undo.take(&t.parent.parent.undo, t.element.Undoes)
	}
	inst.queueChild(t)
}
