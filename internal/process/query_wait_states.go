package process

import "github.com/millrace-io/millrace/internal/schema/api"

// WaitStates describes what the elements wait for from outside, oldest first. A job in back-off counts as a job.
func (inst *Instance) WaitStates() (states []*api.WaitState) {
	inst.loadAll()
	for _, w := range inst.waits {
		if w.Pending || w.isOptional() || w.Resumes() {
			continue
		}
		t := w.token
		owner := t.listenedTo(t.listeners.stage)
		shown := &api.Wait{
			Kind: w.Kind.String(), ElementId: owner.element.ID, ElementInstanceKey: owner.shownKey(),
			Name: w.Name, CorrelationKey: w.CorrelationKey, DueAt: w.DueAt,
		}
		state := &api.WaitState{Wait: shown, ElementType: owner.element.Type}
		switch {
		case w.Kind == JobWait || w.isBackOff():
			shown.Kind = JobWait.String()
			shown.Key = t.job.key
			shown.Name = t.job.kind
			shown.Retries = t.job.retries
			state.JobKind = t.jobKind()
			state.ListenerEvent = t.listeners.stage.shownAt(t.element)
		case w.Kind == UserTaskWait:
			shown.Key = t.key
			state.DueDate = describeTask(t.task, inst.Key, t.element, t.key).DueDate
		case w.Kind == ConditionWait:
			condition := w.element.Trigger.Condition
			state.Expression = "=" + condition.Expression.String()
			if condition.OnCreate {
				state.Events = append(state.Events, "create")
			}
			if condition.OnUpdate {
				state.Events = append(state.Events, "update")
			}
		case w.Kind == ChildWait:
			shown.Key = w.Child
		case w.Kind != MessageWait && w.Kind != SignalWait && w.Kind != TimerWait && w.Kind != ResumptionWait:
			continue
		}
		if owner.parent == nil {
			state.ElementType = "PROCESS"
		}
		states = append(states, state)
	}
	return states
}
