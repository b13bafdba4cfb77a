package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A multi-instance body and a compensation throw event spawn children, any number of
// them. Each has at most one on its way, at the back of the queue of arrivals, so a
// step can be cut short between any two and the instance's other paths get their turn.

// A spawner waits for a child to complete, rather than leave the instance less
// than this for its running children to grow into.
const (
	spareLoad  = maxLoad / 10
	spareBytes = api.MaxInstanceVariables / 10
)

func (t *token) spawns() bool { return t.loop != nil || t.element.Kind == bpmn.Compensate }

// mustDefer never holds up an only child, since nothing would ever make room for it.
func (inst *Instance) mustDefer(a arrival) bool {
	return a.scope.spawns() && a.scope.newestChild != nil && (inst.load() >= maxLoad-spareLoad || !inst.hasRoom(spareBytes))
}

// queueChild sends a spawner's next child on its way, if one is to go now.
func (inst *Instance) queueChild(t *token) {
	switch {
	case t.arrivals > 0:
	case t.loop == nil && len(t.undo) > 0:
		inst.addArrival(t, t.undo.next().Entry)
	case t.loop != nil && len(t.loop.items) > 0 && (!t.element.Loop.Sequential || t.newestChild == nil):
		inst.addArrival(t, t.element.Loop.Activity.Entry)
	}
}

func (inst *Instance) applySpawn(child *token) {
	if t := child.parent; t.loop != nil {
		inst.beginItem(child)
	} else if len(t.undo) > 0 {
		t.undo.dropNext()
	}
	inst.queueChild(child.parent)
}
