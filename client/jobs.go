package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Job is a piece of work that an instance waits for.
type Job struct {
	Key                int64
	Type               string
	InstanceKey        int64
	BusinessID         string
	Definition         Definition
	ElementID          string
	ElementInstanceKey int64
	// CustomHeaders is a JSON object of strings.
	CustomHeaders json.RawMessage
	Worker        string
	Retries       int32
	// Deadline is when the lease ends and the job may go to another worker.
	Deadline  time.Time
	Variables json.RawMessage
	// Kind is BPMN_ELEMENT, EXECUTION_LISTENER, TASK_LISTENER or AD_HOC_SUB_PROCESS.
	Kind string
	// ListenerEvent is set for a listener: START, END, BEFORE_ALL, CANCEL, CREATING, ASSIGNING, UPDATING, COMPLETING or CANCELING.
	ListenerEvent string
	// TaskChange is nil unless the job is a task listener's.
	TaskChange *TaskChange
	// Tags are those of the job's instance.
	Tags []string
	// Jobs with a higher Priority go first. Within one priority, the fairness keys take turns.
	Priority    int32
	FairnessKey string
	// LeaseToken is set if the job was activated WithLease. Its result must then have it too.
	LeaseToken string
	// These are zero unless the instance has been migrated since the job was created. They name the element whose inputs it has.
	OriginalDefinition Definition
	OriginalElementID  string
}

// ActivateJobsRequest asks for leases on jobs of one type.
type ActivateJobsRequest struct {
	Type   string
	Worker string
	// Timeout is the length of the lease.
	Timeout time.Duration
	MaxJobs int
	// RequestTimeout is how long to wait for a first job. Zero is 10 s; a negative
	// value waits only long enough to hear from other nodes.
	RequestTimeout time.Duration
	// FetchVariables names the variables wanted. Empty means all.
	FetchVariables []string
	// Tenants are those whose jobs are wanted. The default is the client's, or else those that the token names.
	Tenants []string
	// WithLease fences the jobs: once one has been handed out again, this worker's result is refused with [CodeInvalidState].
	// That costs a write for each job.
	WithLease bool
}

// ActivateJobs leases jobs, or returns none when the wait is over. Jobs granted
// after ctx has ended are handed out again when their lease does.
func (c *Client) ActivateJobs(ctx context.Context, r ActivateJobsRequest) ([]Job, error) {
	return c.activateJobs(ctx, r, nil)
}

func (c *Client) activateJobs(ctx context.Context, r ActivateJobsRequest, as *caller) ([]Job, error) {
	wait := cmp.Or(r.RequestTimeout, 10*time.Second)
	op := &api.ActivateJobs{
		Type: r.Type, Worker: r.Worker, Timeout: r.Timeout.Milliseconds(), MaxJobs: int32(r.MaxJobs),
		RequestTimeout: cmp.Or(wait.Milliseconds(), -1), FetchVariables: r.FetchVariables, Tenants: r.Tenants, AcceptsPacked: true, WithLease: r.WithLease,
	}
	resp, err := c.callAs(ctx, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: op}}, max(wait, 0), as)
	if as != nil {
		waited := time.Duration(resp.GetJobs().GetWaited()) * time.Millisecond
		as.leasedAt = as.sentAt.Add(cmp.Or(waited, time.Since(as.sentAt)))
	}
	for _, job := range resp.GetJobs().GetJobs() {
		if err := job.Unpack(); err != nil {
			return nil, fmt.Errorf("job %d: %w", job.Key, err)
		}
	}
	return convert(resp.GetJobs().GetJobs(), jobOf), err
}

func jobOf(j *api.Job) Job {
	return Job{
		Key: int64(j.Key), Type: j.Type, InstanceKey: int64(j.InstanceKey), BusinessID: j.BusinessId,
		Definition: definitionOf(j.Definition), ElementID: j.ElementId, ElementInstanceKey: int64(j.ElementInstanceKey),
		CustomHeaders: object(j.CustomHeaders), Worker: j.Worker, Retries: j.Retries,
		Deadline: timeOf(j.Deadline), Variables: object(j.Variables),
		Kind: j.Kind.String(), ListenerEvent: j.ListenerEvent.Name(), TaskChange: taskChangeOf(j.TaskChange), Tags: j.Tags,
		OriginalDefinition: definitionOf(j.OriginalDefinition), OriginalElementID: j.OriginalElementId,
		Priority: j.Priority, FairnessKey: j.FairnessKey, LeaseToken: j.LeaseToken,
	}
}

// CompleteJobRequest is the result of a job that succeeded.
type CompleteJobRequest struct {
	JobKey    int64
	Variables any
	// Verdict is only for a task listener, and AdHoc only for an ad-hoc subprocess. Either may be nil.
	Verdict    *TaskVerdict
	AdHoc      *AdHocInstruction
	LeaseToken string
	RequestID  string
}

// Completion returns the request that completes the job with what a [Handler] has returned.
func (j Job) Completion(result any) CompleteJobRequest {
	if given, ok := result.(*CompleteJobRequest); ok && given != nil {
		result = *given
	}
	request, ok := result.(CompleteJobRequest)
	if !ok {
		request.Variables = result
	}
	request.JobKey = j.Key
	request.LeaseToken = j.LeaseToken
	return request
}

// CompleteJob moves the job's instance on.
func (c *Client) CompleteJob(ctx context.Context, r CompleteJobRequest) error {
	instruction, err := r.AdHoc.encode()
	if err != nil {
		return invalid(err)
	}
	op := &api.CompleteJob{JobKey: uint64(r.JobKey), LeaseToken: r.LeaseToken, Verdict: r.Verdict.encode(), AdHoc: instruction}
	_, err = c.writeWith(ctx, r.RequestID, &api.Request{Op: &api.Request_CompleteJob{CompleteJob: op}}, &op.Variables, r.Variables)
	return err
}

// FailJobRequest is the result of a job that met a technical fault.
type FailJobRequest struct {
	JobKey int64
	// Retries is how many are left. Without any, an incident is raised.
	Retries      int32
	ErrorMessage string
	RetryBackOff time.Duration
	Variables    any
	LeaseToken   string
	RequestID    string
}

// FailJob gives a job back.
func (c *Client) FailJob(ctx context.Context, r FailJobRequest) error {
	op := &api.FailJob{JobKey: uint64(r.JobKey), LeaseToken: r.LeaseToken, Retries: r.Retries, ErrorMessage: api.ErrorMessage(r.ErrorMessage), RetryBackOff: r.RetryBackOff.Milliseconds()}
	_, err := c.writeWith(ctx, r.RequestID, &api.Request{Op: &api.Request_FailJob{FailJob: op}}, &op.Variables, r.Variables)
	return err
}

// ThrowErrorRequest is the result of a job that met an error for the model to handle.
type ThrowErrorRequest struct {
	JobKey       int64
	ErrorCode    string
	ErrorMessage string
	Variables    any
	LeaseToken   string
	RequestID    string
}

// ThrowError ends a job with a BPMN error.
func (c *Client) ThrowError(ctx context.Context, r ThrowErrorRequest) error {
	op := &api.ThrowError{JobKey: uint64(r.JobKey), LeaseToken: r.LeaseToken, ErrorCode: r.ErrorCode, ErrorMessage: api.ErrorMessage(r.ErrorMessage)}
	_, err := c.writeWith(ctx, r.RequestID, &api.Request{Op: &api.Request_ThrowError{ThrowError: op}}, &op.Variables, r.Variables)
	return err
}

// UpdateJobRequest changes a job. A field that is zero changes nothing.
type UpdateJobRequest struct {
	JobKey  int64
	Retries int32
	// Timeout is how long from now the job's lease is to last.
	Timeout    time.Duration
	Priority   *int32
	LeaseToken string
	RequestID  string
}

// UpdateJob gives a job new retries, as is needed before its incident is resolved, another priority, or its worker more time.
func (c *Client) UpdateJob(ctx context.Context, r UpdateJobRequest) error {
	op := &api.UpdateJob{JobKey: uint64(r.JobKey), LeaseToken: r.LeaseToken, Retries: r.Retries, Priority: r.Priority}
	if timeout := r.Timeout.Milliseconds(); r.Timeout != 0 {
		op.Timeout = &timeout
	}
	_, err := c.write(ctx, r.RequestID, &api.Request{Op: &api.Request_UpdateJob{UpdateJob: op}})
	return err
}
