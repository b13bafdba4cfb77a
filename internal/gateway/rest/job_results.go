package rest

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// taskProperties is the user task of a task listener's job, as it will be if the change is made.
type taskProperties struct {
	UserTaskKey       Key          `json:"userTaskKey"`
	Action            string       `json:"action"`
	ChangedAttributes []string     `json:"changedAttributes"`
	Assignee          NullableText `json:"assignee"`
	CandidateUsers    []string     `json:"candidateUsers"`
	CandidateGroups   []string     `json:"candidateGroups"`
	DueDate           NullableText `json:"dueDate"`
	FollowUpDate      NullableText `json:"followUpDate"`
	Priority          int32        `json:"priority"`
	FormKey           NullableKey  `json:"formKey"`
}

func taskPropertiesOf(change *api.TaskChange) *taskProperties {
	if change == nil {
		return nil
	}
	task := change.Task
	return &taskProperties{
		UserTaskKey: Key(task.Key), Action: change.Action, ChangedAttributes: append([]string{}, change.ChangedAttributes...),
		Assignee: NullableText(task.Assignee), CandidateUsers: append([]string{}, task.CandidateUsers...), CandidateGroups: append([]string{}, task.CandidateGroups...),
		DueDate: NullableText(task.DueDate), FollowUpDate: NullableText(task.FollowUpDate), Priority: task.Priority, FormKey: NullableKey(task.FormKey),
	}
}

// jobResult has the members of both of Camunda's kinds of result. The job decides which may be set.
type jobResult struct {
	Type ignored `json:"type,omitempty"`

	Denied       bool            `json:"denied,omitempty" doc:"For a task listener: drops the change."`
	DeniedReason string          `json:"deniedReason,omitempty"`
	Corrections  taskCorrections `json:"corrections,omitempty" doc:"For a task listener: what is left out or null stays as it is."`

	ActivateElements               []adHocActivation `json:"activateElements,omitempty" doc:"For an ad-hoc subprocess."`
	IsCompletionConditionFulfilled bool              `json:"isCompletionConditionFulfilled,omitempty"`
	IsCancelRemainingInstances     bool              `json:"isCancelRemainingInstances,omitempty"`
}

type taskCorrections struct {
	Assignee *string `json:"assignee,omitempty"`
	UserTaskChangeset
}

func (r *jobResult) verdict() *api.TaskVerdict {
	if r == nil {
		return nil
	}
	return &api.TaskVerdict{Denied: r.Denied, DeniedReason: r.DeniedReason, Assignee: r.Corrections.Assignee, Corrections: r.Corrections.update()}
}

func (r *jobResult) instruction() *api.AdHocInstruction {
	if r == nil {
		return nil
	}
	return &api.AdHocInstruction{
		Activate: activationsOf(r.ActivateElements), Complete: r.IsCompletionConditionFulfilled, CancelRemaining: r.IsCancelRemainingInstances,
	}
}

type adHocActivation struct {
	ElementID string          `json:"elementId"`
	Variables json.RawMessage `json:"variables,omitempty" doc:"These are local to the path that begins at the element."`
}

func activationsOf(elements []adHocActivation) []*api.AdHocActivation {
	return list(elements, func(a adHocActivation) *api.AdHocActivation {
		return &api.AdHocActivation{ElementId: a.ElementID, Variables: a.Variables}
	})
}

type adHocActivationRequest struct {
	Elements                 []adHocActivation `json:"elements"`
	CancelRemainingInstances bool              `json:"cancelRemainingInstances,omitempty" doc:"First terminates all that is active in the subprocess."`
}

func activateAdHoc(c *call, b *adHocActivationRequest) *api.Request {
	instruction := &api.AdHocInstruction{Activate: activationsOf(b.Elements), CancelRemaining: b.CancelRemainingInstances}
	return &api.Request{Op: &api.Request_ActivateAdHoc{ActivateAdHoc: &api.ActivateAdHoc{SubprocessKey: c.path("key"), Instruction: instruction}}}
}
