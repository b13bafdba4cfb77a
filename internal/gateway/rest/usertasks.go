package rest

import (
	"cmp"
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func getUserTask(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetUserTask{GetUserTask: &api.GetUserTask{UserTaskKey: c.path("key")}}}
}

// A UserTask is work for a person.
type UserTask struct {
	UserTaskKey        Key    `json:"userTaskKey"`
	State              string `json:"state" doc:"CREATED, COMPLETED or CANCELED. While it waits for its listeners: CREATING, ASSIGNING, UPDATING, COMPLETING or CANCELING."`
	Name               string `json:"name"`
	ProcessInstanceKey Key    `json:"processInstanceKey"`
	Definition
	ElementID              string          `json:"elementId"`
	ElementInstanceKey     Key             `json:"elementInstanceKey"`
	Assignee               NullableText    `json:"assignee"`
	CandidateUsers         []string        `json:"candidateUsers"`
	CandidateGroups        []string        `json:"candidateGroups"`
	DueDate                NullableText    `json:"dueDate"`
	FollowUpDate           NullableText    `json:"followUpDate"`
	Priority               int32           `json:"priority" doc:"From 0 to 100."`
	FormID                 string          `json:"formId,omitempty"`
	ExternalFormReference  NullableText    `json:"externalFormReference"`
	CustomHeaders          json.RawMessage `json:"customHeaders"`
	CreationDate           Time            `json:"creationDate"`
	CompletionDate         NullableTime    `json:"completionDate"`
	Tags                   []string        `json:"tags" doc:"Those of its instance."`
	FormKey                NullableKey     `json:"formKey" doc:"The version of its deployed form."`
	RootProcessInstanceKey Key             `json:"rootProcessInstanceKey" doc:"The instance at the top of the tree of calls, which may be this one."`
	ProcessName            string          `json:"processName" doc:"The process's id, if it has no name."`
	BusinessID             NullableText    `json:"businessId" doc:"That of its instance."`
	IsSuspended            bool            `json:"isSuspended" doc:"It is open, and its instance is suspended."`
	JournalVersion         uint64          `json:"journalVersion" doc:"The last event of the instance that this reflects."`
}

func userTaskReply(resp *api.Response) UserTask { return userTaskOf(resp.GetUserTask()) }

func userTaskOf(u *api.UserTask) UserTask {
	return UserTask{
		UserTaskKey: Key(u.GetKey()), State: u.GetState().String(), Name: cmp.Or(u.GetName(), u.GetElementId()), ProcessInstanceKey: Key(u.GetInstanceKey()),
		Definition: definitionOf(u.GetDefinition()), ElementID: u.GetElementId(), ElementInstanceKey: Key(u.GetElementInstanceKey()),
		Assignee: NullableText(u.GetAssignee()), CandidateUsers: append([]string{}, u.GetCandidateUsers()...), CandidateGroups: append([]string{}, u.GetCandidateGroups()...),
		DueDate: NullableText(u.GetDueDate()), FollowUpDate: NullableText(u.GetFollowUpDate()), Priority: u.GetPriority(),
		FormID: u.GetFormId(), FormKey: NullableKey(u.GetFormKey()), ExternalFormReference: NullableText(u.GetExternalFormReference()), CustomHeaders: object(u.GetCustomHeaders()),
		CreationDate: timeOf(u.GetCreatedAt()), CompletionDate: nullableTime(u.GetEndedAt()), Tags: tagsOf(u.GetTags()), BusinessID: NullableText(u.GetBusinessId()),
		JournalVersion: u.GetJournalVersion(), RootProcessInstanceKey: rootOf(u), ProcessName: u.GetProcessName(), IsSuspended: u.GetSuspended(),
	}
}

type userTaskCompletionRequest struct {
	Variables json.RawMessage `json:"variables,omitempty"`
	Action    string          `json:"action,omitempty" doc:"A word of your choice, which the task's listeners are shown."`

	ExpectedVariables json.RawMessage `json:"expectedVariables,omitempty" doc:"The request gets 409 unless the task sees each of these variables with this value. Null also stands for a variable that does not exist."`
	ExpectedAssignee  *string         `json:"expectedAssignee,omitempty" doc:"The request gets 409 unless this is the task's assignee. An empty text stands for none."`
}

func completeUserTask(c *call, b *userTaskCompletionRequest) *api.Request {
	return &api.Request{Op: &api.Request_CompleteUserTask{CompleteUserTask: &api.CompleteUserTask{
		UserTaskKey: c.path("key"), Variables: b.Variables, Action: b.Action, ExpectedVariables: b.ExpectedVariables, ExpectedAssignee: b.ExpectedAssignee,
	}}}
}

type assignmentRequest struct {
	Assignee      string `json:"assignee"`
	AllowOverride *bool  `json:"allowOverride,omitempty" doc:"If false, a task that has an assignee refuses the request."`
	Action        string `json:"action,omitempty" doc:"A word of your choice, which the task's listeners are shown."`
}

func assignUserTask(c *call, b *assignmentRequest) *api.Request {
	if b.Assignee == "" {
		c.invalid("assignee is missing: name one, or unassign the task with DELETE /v2/user-tasks/{key}/assignee")
	}
	return &api.Request{Op: &api.Request_AssignUserTask{AssignUserTask: &api.AssignUserTask{
		UserTaskKey: c.path("key"), Assignee: b.Assignee, OnlyIfUnassigned: b.AllowOverride != nil && !*b.AllowOverride, Action: b.Action,
	}}}
}

func unassignUserTask(c *call, _ *emptyRequest) *api.Request {
	return &api.Request{Op: &api.Request_AssignUserTask{AssignUserTask: &api.AssignUserTask{UserTaskKey: c.path("key")}}}
}

type userTaskUpdateRequest struct {
	Changeset UserTaskChangeset `json:"changeset" doc:"What is left out or null stays as it is. An empty list or date removes what was there."`
	Action    string            `json:"action,omitempty" doc:"A word of your choice, which the task's listeners are shown."`
}

// A UserTaskChangeset has the attributes of a task that an update can change.
type UserTaskChangeset struct {
	CandidateUsers  []string `json:"candidateUsers,omitempty"`
	CandidateGroups []string `json:"candidateGroups,omitempty"`
	DueDate         *string  `json:"dueDate,omitempty"`
	FollowUpDate    *string  `json:"followUpDate,omitempty"`
	Priority        *int32   `json:"priority,omitempty"`
}

func updateUserTask(c *call, b *userTaskUpdateRequest) *api.Request {
	update := b.Changeset.update()
	update.UserTaskKey = c.path("key")
	update.Action = b.Action
	return &api.Request{Op: &api.Request_UpdateUserTask{UpdateUserTask: update}}
}

func (change *UserTaskChangeset) update() *api.UpdateUserTask {
	return &api.UpdateUserTask{
		CandidateUsers: namesOf(change.CandidateUsers), CandidateGroups: namesOf(change.CandidateGroups),
		DueDate: change.DueDate, FollowUpDate: change.FollowUpDate, Priority: change.Priority,
	}
}

// namesOf keeps a list that was not sent apart from an empty one.
func namesOf(names []string) *api.Names {
	if names == nil {
		return nil
	}
	return &api.Names{Names: names}
}
