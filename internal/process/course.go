package process

import "github.com/millrace-io/millrace/internal/model/bpmn"

// A course counts the waits that end, or may end, without anything from outside, by where they lead.
type course struct {
	pending int
	// brief has the waits for a decision or a throw's return, and mailed those for a
	// message, which may be buffered, or a child, which may end at once.
	brief, mailed goalCounts
}

type goalCounts [bpmn.GoalCount]int32

func (c *goalCounts) add(goals bpmn.Goals, n int32) {
	for i := range c {
		c[i] += n * int32(goals>>i&1)
	}
}

func (c *goalCounts) goals() (goals bpmn.Goals) {
	for i, n := range c {
		goals |= bpmn.Goals(bit(n > 0)) << i
	}
	return goals
}

func (c *course) count(w *Wait, n int32) {
	switch w.Kind {
	case SignalWait:
		c.pending += int(n) * int(bit(w.Pending))
	case DecisionWait:
		c.brief.add(w.Leads(), n)
	case ParentWait:
		c.brief.add(w.Leads()|bpmn.ToParent, n)
	case MessageWait:
		c.mailed.add(w.Leads(), n)
	case ChildWait:
		c.mailed.add(w.Leads()|bpmn.ToChild, n)
	}
}

// Leads returns what may follow from the end of the wait.
func (w *Wait) Leads() bpmn.Goals { return w.element.Leads }

// HasPending reports whether any wait is Pending.
func (inst *Instance) HasPending() bool { return inst.course.pending > 0 }

// Nears returns the goals that the instance may be on its way to, also by way of a buffered message or a child.
func (inst *Instance) Nears() bpmn.Goals {
	goals := inst.course.mailed.goals() | inst.course.brief.goals() | bpmn.ToSignal*bpmn.Goals(bit(inst.HasPending()))
	if inst.paused() {
		return goals | inst.Model.Leads
	}
	return goals
}

// HeadsFor reports whether the instance has work left of its own that may lead to one of some goals.
func (inst *Instance) HeadsFor(goals bpmn.Goals) bool {
	if inst.HasPending() || inst.course.brief.goals()&goals != 0 {
		return true
	}
	for _, a := range inst.arrivals {
		if a.flow.Target.EntryLeads&goals != 0 {
			return true
		}
	}
	return inst.paused() && len(inst.inbox) > 0 && inst.course.mailed.goals()&goals != 0
}
