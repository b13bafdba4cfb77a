package replay

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// An Instance is what was recorded of one process instance and of those that it called.
type Instance struct {
	Key, DefinitionKey    uint64
	ProcessID, BusinessID string
	// Events is its whole journal.
	Events []*api.Event
	// Children are in the order in which they started.
	Children []*Instance
}

// addChildren adds those that some of its events have started, with only their keys.
func (inst *Instance) addChildren(events []*api.Event) {
	for _, e := range events {
		if e.Type == "CHILD_STARTED" {
			inst.Children = append(inst.Children, &Instance{Key: e.Key})
		}
	}
}

// An occurrence names a job, a user task, an incident, a wait or a decision in a way that holds in every
// run of an instance, although keys and versions do not.
type occurrence struct {
	// instance is the recorded key, and event the type of the event that began it.
	instance             uint64
	event, element, name string
	// number counts the earlier ones that are otherwise the same.
	number int
}

// A counter gives occurrences their numbers.
type counter map[occurrence]int

// next numbers the occurrence that an event begins, if it begins one.
func (c counter) next(instance uint64, e *api.Event) (o occurrence, begins bool) {
	o = occurrence{instance: instance, event: e.Type, element: e.ElementId}
	switch e.Type {
	case "JOB_CREATED", "SIGNAL_WAIT_OPENED", "CHILD_REQUESTED", "INCIDENT_RAISED", "USER_TASK_NOT_CREATED":
		o.name = e.Name
	case "MESSAGE_WAIT_OPENED":
		o.name = e.Name + "\x00" + e.CorrelationKey
	case "DECISION_EVALUATED", "DECISION_FAILED":
		o = decisionAt(instance, e.ElementId, e.Name)
	case "USER_TASK_CREATED", "TIMER_SCHEDULED":
	default:
		return o, false
	}
	number := c[o]
	c[o] = number + 1
	o.number = number
	return o, true
}

func decisionAt(instance uint64, element, id string) occurrence {
	return occurrence{instance: instance, event: "DECISION_EVALUATED", element: element, name: id}
}

// An input is a recorded event that came from outside the call hierarchy, or from the clock.
type input struct {
	*api.Event
	instance *Instance
	depth    int
	// target is the job, user task, incident or timer that it addressed.
	target occurrence
	// timers are those that a TIMER_FIRED may have been. The baseline makes the first that is open the target.
	timers []occurrence
	// isOwn says that the baseline had already terminated itself, so that nobody canceled it.
	isOwn bool
	// mayBeGlobal marks a write that stayed in its element, and would have done so without the flag local too. A journal has only where it went.
	mayBeGlobal bool
}

// A record is a call hierarchy's history, prepared for runs.
type record struct {
	root *Instance
	// inputs lack the start. The baseline puts them in order.
	inputs []input
	// decisions has the key of the version that each evaluation used, or zero if there was none.
	decisions map[occurrence]uint64
	count     counter
}

// unreplayable has the events whose requests a journal does not show in full, with what they say of an instance.
var unreplayable = map[string]string{
	"INSTANCE_MODIFIED":           "an operator modified it",
	"INSTANCE_MIGRATED":           "an operator migrated it",
	"INSTANCE_SUSPENDED":          "it was suspended",
	"AD_HOC_ACTIVATION_REQUESTED": "a client steered an ad-hoc subprocess",
	"USER_TASK_ASSIGNING":         "listeners judged a change of a user task",
	"USER_TASK_UPDATING":          "listeners judged a change of a user task",
	"USER_TASK_CHANGE_DENIED":     "listeners judged a change of a user task",
}

func prepare(root *Instance) (*record, *Finding) {
	rec := &record{root: root, decisions: map[occurrence]uint64{}, count: counter{}}
	if f := rec.add(root, 0); f != nil {
		return nil, f
	}
	return rec, nil
}

// These say whose inputs go first within a millisecond.
const childrenFirst, parentsFirst = -1, 1

func (rec *record) sortInputs(order int) {
	slices.SortStableFunc(rec.inputs, func(a, b input) int { return cmp.Or(cmp.Compare(a.Time, b.Time), order*cmp.Compare(a.depth, b.depth)) })
}

func (rec *record) add(inst *Instance, depth int) *Finding {
	if len(inst.Events) == 0 || inst.Events[0].Type != "INSTANCE_STARTED" {
		return undecided(inst.ProcessID, "", "its journal lacks its start")
	}
	type due struct {
		element string
		at      int64
	}
	byKey := map[uint64]occurrence{}
	timers := map[due][]occurrence{}
	taken := map[uint64]bool{}
	trigger := triggerOf(inst)
	for _, e := range inst.Events {
		atCreation := e.Type == "USER_TASK_ASSIGNING" && e.RequestId == "" // The model has named the assignee.
		if why := unreplayable[e.Type]; why != "" && !atCreation {
			return undecided(inst.ProcessID, e.ElementId, why+", which replay cannot repeat")
		}
		switch o, begins := rec.count.next(inst.Key, e); {
		case !begins:
		case o.event == "DECISION_EVALUATED":
			rec.decisions[o] = e.Key
		case o.event == "TIMER_SCHEDULED":
			timers[due{e.ElementId, e.DueAt}] = append(timers[due{e.ElementId, e.DueAt}], o)
		case e.Key != 0:
			byKey[e.Key] = o
		}
		in := input{Event: e, instance: inst, depth: depth, target: byKey[e.Key]}
		isInput := e != trigger
		switch e.Type {
		case "JOB_COMPLETED", "JOB_FAILED", "JOB_ERROR_THROWN", "INCIDENT_RESOLVED", "VARIABLES_UPDATED",
			"MESSAGE_RECEIVED", "SIGNAL_RECEIVED":
		case "TIMER_FIRED":
			in.timers = timers[due{e.ElementId, e.DueAt}]
		case "TIMER_SCHEDULED", "USER_TASK_ASSIGNED", "USER_TASK_UPDATED":
			isInput = e.RequestId != ""
		case "USER_TASK_COMPLETING", "USER_TASK_COMPLETED": // With listeners, one request has both.
			isInput = !taken[e.Key]
			taken[e.Key] = true
		case "INSTANCE_TERMINATING", "INSTANCE_TERMINATED":
			isInput = depth == 0 && !taken[inst.Key]
			taken[inst.Key] = true
		default:
			isInput = false
		}
		if isInput {
			rec.inputs = append(rec.inputs, in)
		}
	}
	for _, child := range inst.Children {
		if f := rec.add(child, depth+1); f != nil {
			return f
		}
	}
	return nil
}

// triggerOf returns the message, signal, timer or condition that started an instance, or nil.
func triggerOf(inst *Instance) *api.Event {
	if len(inst.Events) < 2 || inst.Events[1].ElementId != inst.Events[0].ElementId {
		return nil
	}
	switch e := inst.Events[1]; e.Type {
	case "MESSAGE_RECEIVED", "SIGNAL_RECEIVED", "TIMER_FIRED", "CONDITION_MET":
		return e
	}
	return nil
}

// isOnPath reports whether an event counts as a part of an instance's path.
func isOnPath(e *api.Event) bool {
	switch e.Type {
	case "ELEMENT_ACTIVATED", "ELEMENT_COMPLETED", "ELEMENT_TERMINATED", "INCIDENT_RAISED", "SIGNAL_THROWN", "INSTANCE_COMPLETED", "INSTANCE_TERMINATED":
		return true
	}
	return false
}

// isComputed reports whether a model has computed an event's variables.
func isComputed(e *api.Event) bool {
	switch e.Type {
	case "INSTANCE_STARTED", "VARIABLES_SET", "SCRIPT_EVALUATED", "DECISION_EVALUATED", "CHILD_COMPLETED", "OUTPUT_COLLECTED":
		return true
	}
	return false
}
