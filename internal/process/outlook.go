package process

import (
	"maps"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// An outlook tells where an instance may get to without further input from a client. The shard's
// acknowledgement barrier asks this in order to hold a reply back until the waits that a
// request leads to are open.
//
// It counts the waits that can end by themselves, by the goals (see bpmn.Goals) that lie behind
// them. pending counts the signal waits that are requested but not open yet.
type outlook struct {
	pending int
	// certain counts the waits that always end soon: for a decision, or for a throw to return.
	// possible counts those that may: for a message, which may be buffered, or for a child, which may
	// end at once.
	certain, possible goalCounts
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

func (c *outlook) count(w *Wait, n int32) {
	switch w.Kind {
	case SignalWait:
		c.pending += int(n) * int(bit(w.Pending))
	case DecisionWait:
		c.certain.add(w.Leads(), n)
	case ParentWait:
		c.certain.add(w.Leads()|bpmn.ToParent, n)
	case MessageWait:
		c.possible.add(w.Leads(), n)
	case ChildWait:
		c.possible.add(w.Leads()|bpmn.ToChild, n)
	}
}

// Leads returns the goals that the instance may reach after the wait ends.
func (w *Wait) Leads() bpmn.Goals { return w.element.Leads }

// HasPending reports whether any wait is Pending.
func (inst *Instance) HasPending() bool { return inst.outlook.pending > 0 }

// Pause returns the timer with which the instance goes on with the work that its last step has left, or nil.
func (inst *Instance) Pause() *Wait { return inst.pause }

// HeadsFor reports whether the instance has unfinished work of its own that may lead to one of the
// goals.
func (inst *Instance) HeadsFor(goals bpmn.Goals) bool {
	if inst.HasPending() || inst.outlook.certain.goals()&goals != 0 {
		return true
	}
	if inst.Suspended() {
		return false // The request that resumes it waits for the rest.
	}
	if inst.paused() && inst.root.children == 0 && goals&bpmn.ToParent != 0 {
		return true // A suspension has put off its completion.
	}
	if !inst.backlog.empty() && (inst.Model.Leads|bpmn.ToParent)&goals != 0 {
		return true
	}
	for _, a := range inst.arrivals {
		if a.flow.Target.EntryLeads&goals != 0 {
			return true
		}
	}
	if inst.paused() && inst.Awaits(ConditionWait) && inst.Model.Leads&goals != 0 {
		return true // The check of a condition may have been deferred.
	}
	return inst.mayDrainInboxByItself() && inst.outlook.possible.goals()&goals != 0 && inst.mayTakeFromInbox()
}

// mayDrainInboxByItself reports whether an open wait may get a message from the inbox without further input. In an
// overfull instance, any path that is under way may make the room that such a message needs.
func (inst *Instance) mayDrainInboxByItself() bool {
	return inst.paused() || inst.overfull() && (inst.Awaits(DecisionWait) || inst.Awaits(ParentWait))
}

// maxInboxNamesSearched bounds what mayTakeFromInbox looks at.
const maxInboxNamesSearched = 16

// mayTakeFromInbox reports whether an open wait may take a message that is in the inbox. It errs only towards true.
// Any other message stays there until a wait opens, and the work that opens one heads for bpmn.ToMessage itself.
func (inst *Instance) mayTakeFromInbox() bool {
	if len(inst.inbox) > maxInboxNamesSearched {
		return true
	}
	for _, under := range slices.Sorted(maps.Keys(inst.inbox)) {
		if name, _, _ := strings.Cut(under, "\xff"); inst.oldestMessageWait(name) != nil {
			return true
		}
	}
	return false
}
