package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A UserTask is work that an instance waits for a person to do.
type UserTask struct {
	Key int64
	// State is CREATED, COMPLETED or CANCELED. While the task waits for its listeners, it is CREATING,
	// ASSIGNING, UPDATING, COMPLETING or CANCELING.
	State              string
	InstanceKey        int64
	Definition         Definition
	ElementID          string
	ElementInstanceKey int64
	Name               string

	Assignee                        string
	CandidateUsers, CandidateGroups []string
	// The dates are RFC 3339, or empty.
	DueDate, FollowUpDate string
	Priority              int32

	FormID, ExternalFormReference string
	// CustomHeaders is a JSON object of strings.
	CustomHeaders      json.RawMessage
	CreatedAt, EndedAt time.Time
}

// UserTask reads a task from its shard. It reflects every acknowledged write.
func (c *Client) UserTask(ctx context.Context, userTaskKey int64) (UserTask, error) {
	op := &api.GetUserTask{UserTaskKey: uint64(userTaskKey)}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetUserTask{GetUserTask: op}}, 0)
	return userTaskOf(resp.GetUserTask()), err
}

func userTaskOf(t *api.UserTask) UserTask {
	if t == nil {
		return UserTask{}
	}
	return UserTask{
		Key: int64(t.Key), State: t.State.String(), InstanceKey: int64(t.InstanceKey), Definition: definitionOf(t.Definition),
		ElementID: t.ElementId, ElementInstanceKey: int64(t.ElementInstanceKey), Name: t.Name,
		Assignee: t.Assignee, CandidateUsers: t.CandidateUsers, CandidateGroups: t.CandidateGroups,
		DueDate: t.DueDate, FollowUpDate: t.FollowUpDate, Priority: t.Priority,
		FormID: t.FormId, ExternalFormReference: t.ExternalFormReference, CustomHeaders: object(t.CustomHeaders),
		CreatedAt: timeOf(t.CreatedAt), EndedAt: timeOf(t.EndedAt),
	}
}

// CompleteUserTaskRequest is the result of a user task.
type CompleteUserTaskRequest struct {
	UserTaskKey int64
	Variables   any
	// Action is a word of the caller's choice, which the task's listeners are shown.
	Action    string
	RequestID string
}

// CompleteUserTask moves the task's instance on.
func (c *Client) CompleteUserTask(ctx context.Context, r CompleteUserTaskRequest) error {
	op := &api.CompleteUserTask{UserTaskKey: uint64(r.UserTaskKey), Action: r.Action}
	_, err := c.writeWith(ctx, r.RequestID, &api.Request{Op: &api.Request_CompleteUserTask{CompleteUserTask: op}}, &op.Variables, r.Variables)
	return err
}

// AssignUserTaskRequest gives a task to somebody, or with an empty Assignee to nobody.
type AssignUserTaskRequest struct {
	UserTaskKey int64
	Assignee    string
	// OnlyIfUnassigned makes it a claim, which one caller wins.
	OnlyIfUnassigned bool
	RequestID        string
}

// AssignUserTask sets a task's assignee.
func (c *Client) AssignUserTask(ctx context.Context, r AssignUserTaskRequest) error {
	op := &api.AssignUserTask{UserTaskKey: uint64(r.UserTaskKey), Assignee: r.Assignee, OnlyIfUnassigned: r.OnlyIfUnassigned}
	_, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_AssignUserTask{AssignUserTask: op}})
	return err
}

// UpdateUserTaskRequest changes a task. A field that is nil changes nothing, and an
// empty list or date removes what was there.
type UpdateUserTaskRequest struct {
	UserTaskKey                     int64
	CandidateUsers, CandidateGroups []string
	DueDate, FollowUpDate           *string
	Priority                        *int32
	RequestID                       string
}

// UpdateUserTask changes a task's candidates, dates or priority.
func (c *Client) UpdateUserTask(ctx context.Context, r UpdateUserTaskRequest) error {
	_, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_UpdateUserTask{UpdateUserTask: r.encode()}})
	return err
}

func (r UpdateUserTaskRequest) encode() *api.UpdateUserTask {
	op := &api.UpdateUserTask{UserTaskKey: uint64(r.UserTaskKey), DueDate: r.DueDate, FollowUpDate: r.FollowUpDate, Priority: r.Priority}
	if r.CandidateUsers != nil {
		op.CandidateUsers = &api.Names{Names: r.CandidateUsers}
	}
	if r.CandidateGroups != nil {
		op.CandidateGroups = &api.Names{Names: r.CandidateGroups}
	}
	return op
}

// A TaskChange is what a task listener is asked about.
type TaskChange struct {
	// Task has the key and the attributes that the task will have if the change is made.
	Task UserTask
	// Action is the word that the request gave, or else create, assign, unassign, update or complete.
	Action            string
	ChangedAttributes []string
}

func taskChangeOf(change *api.TaskChange) *TaskChange {
	if change == nil {
		return nil
	}
	return &TaskChange{userTaskOf(change.Task), change.Action, change.ChangedAttributes}
}

// A TaskVerdict is a task listener's answer. It either denies the change or corrects it.
type TaskVerdict struct {
	Denied       bool
	DeniedReason string
	// Assignee corrects the assignee unless it is nil. An empty one means nobody.
	Assignee *string
	// Corrections corrects the other attributes. Its key and its request id are not used.
	Corrections UpdateUserTaskRequest
}

func (v *TaskVerdict) encode() *api.TaskVerdict {
	if v == nil {
		return nil
	}
	corrections := v.Corrections.encode()
	corrections.UserTaskKey = 0
	return &api.TaskVerdict{Denied: v.Denied, DeniedReason: v.DeniedReason, Assignee: v.Assignee, Corrections: corrections}
}
