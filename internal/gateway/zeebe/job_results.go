package zeebe

import (
	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

var jobKinds = map[api.Job_Kind]zeebepb.Job_Kind{
	api.Job_BPMN_ELEMENT:       zeebepb.Job_BPMN_ELEMENT,
	api.Job_EXECUTION_LISTENER: zeebepb.Job_EXECUTION_LISTENER,
	api.Job_TASK_LISTENER:      zeebepb.Job_TASK_LISTENER,
	api.Job_AD_HOC_SUB_PROCESS: zeebepb.Job_AD_HOC_SUB_PROCESS,
}

var listenerEvents = map[api.ListenerEvent]zeebepb.Job_ListenerEvent{
	api.ListenerEvent_UNSPECIFIED: zeebepb.Job_NONE,
	api.ListenerEvent_START:       zeebepb.Job_START,
	api.ListenerEvent_END:         zeebepb.Job_END,
	api.ListenerEvent_CREATING:    zeebepb.Job_CREATING,
	api.ListenerEvent_ASSIGNING:   zeebepb.Job_ASSIGNING,
	api.ListenerEvent_UPDATING:    zeebepb.Job_UPDATING,
	api.ListenerEvent_COMPLETING:  zeebepb.Job_COMPLETING,
	api.ListenerEvent_CANCELING:   zeebepb.Job_CANCELING,
	// The manual of the gRPC protocol gives these no number.
	api.ListenerEvent_CANCEL: zeebepb.Job_NONE, api.ListenerEvent_BEFORE_ALL: zeebepb.Job_NONE,
}

func taskPropertiesOf(change *api.TaskChange) *zeebepb.TaskProperties {
	if change == nil {
		return nil
	}
	task := change.Task
	return &zeebepb.TaskProperties{
		Key: &task.Key, Action: &change.Action, ChangedAttributes: change.ChangedAttributes,
		Assignee: unlessEmpty(task.Assignee), CandidateUsers: task.CandidateUsers, CandidateGroups: task.CandidateGroups,
		DueDate: unlessEmpty(task.DueDate), FollowUpDate: unlessEmpty(task.FollowUpDate), Priority: &task.Priority,
	}
}

func unlessEmpty(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

func verdictOf(result *zeebepb.JobResult) *api.TaskVerdict {
	verdict := &api.TaskVerdict{Denied: result.Denied, DeniedReason: result.DeniedReason}
	if c := result.Corrections; c != nil {
		verdict.Assignee = c.Assignee
		verdict.Corrections = &api.UpdateUserTask{
			CandidateUsers: namesOf(c.CandidateUsers), CandidateGroups: namesOf(c.CandidateGroups),
			DueDate: c.DueDate, FollowUpDate: c.FollowUpDate, Priority: c.Priority,
		}
	}
	return verdict
}

// namesOf keeps a list that was not sent apart from an empty one.
func namesOf(names *zeebepb.Strings) *api.Names {
	if names == nil {
		return nil
	}
	return &api.Names{Names: names.Values}
}

func instructionOf(result *zeebepb.JobResult) *api.AdHocInstruction {
	activations := camunda.List(result.Activate, func(a *zeebepb.ElementToActivate) *api.AdHocActivation {
		return &api.AdHocActivation{ElementId: a.ElementId, Variables: a.Variables}
	})
	return &api.AdHocInstruction{Activate: activations, Complete: result.Complete, CancelRemaining: result.CancelRemaining}
}
