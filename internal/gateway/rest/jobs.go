package rest

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type activationRequest struct {
	Type              string   `json:"type"`
	Worker            string   `json:"worker,omitempty"`
	Timeout           millis   `json:"timeout" doc:"The length of the lease, in milliseconds."`
	MaxJobsToActivate int32    `json:"maxJobsToActivate"`
	FetchVariable     []string `json:"fetchVariable,omitempty" doc:"The default is all."`
	RequestTimeout    millis   `json:"requestTimeout,omitempty" doc:"Milliseconds to wait for a job. Zero is 10 s; a negative value waits only long enough to hear from other nodes."`
	TenantIDs         []string `json:"tenantIds,omitempty" doc:"The default is those that the token names, or else the default tenant."`
	TenantFilter      string   `json:"tenantFilter,omitempty" doc:"ASSIGNED stands for all the tenants that the token has, in place of tenantIds. The default is PROVIDED."`
	WithLease         bool     `json:"withLease,omitempty" doc:"Each job gets a jobLeaseToken, without which no result is accepted."`
}

func activateJobs(c *call, b *activationRequest) *api.Request {
	if b.TenantFilter == "ASSIGNED" {
		b.TenantIDs = []string{api.AllTenants}
	} else if b.TenantFilter != "" && b.TenantFilter != "PROVIDED" {
		c.invalid("tenantFilter is %.40q: give PROVIDED or ASSIGNED", b.TenantFilter)
	}
	return &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
		Type: b.Type, Worker: b.Worker, Timeout: int64(b.Timeout), MaxJobs: b.MaxJobsToActivate,
		RequestTimeout: int64(b.RequestTimeout), FetchVariables: b.FetchVariable, Tenants: b.TenantIDs, AcceptsPacked: true, WithLease: b.WithLease,
	}}}
}

type jobs struct {
	Jobs    []job `json:"jobs"`
	InDoubt bool  `json:"inDoubt,omitempty" doc:"Another shard has not answered in time. Any jobs that it has leased to this poll will be offered again."`
}

type job struct {
	JobKey             Key          `json:"jobKey"`
	Type               string       `json:"type"`
	ProcessInstanceKey Key          `json:"processInstanceKey"`
	BusinessID         NullableText `json:"businessId"`
	Definition
	ElementID              string          `json:"elementId"`
	ElementInstanceKey     Key             `json:"elementInstanceKey"`
	CustomHeaders          json.RawMessage `json:"customHeaders"`
	Worker                 string          `json:"worker"`
	Retries                int32           `json:"retries"`
	Deadline               int64           `json:"deadline" doc:"The end of the lease, in milliseconds since the Unix epoch."`
	Variables              storedVariables `json:"variables"`
	Kind                   string          `json:"kind" doc:"BPMN_ELEMENT, EXECUTION_LISTENER, TASK_LISTENER or AD_HOC_SUB_PROCESS."`
	ListenerEventType      string          `json:"listenerEventType" doc:"START, END, BEFORE_ALL, CANCEL, CREATING, ASSIGNING, UPDATING, COMPLETING or CANCELING for a listener, and otherwise UNSPECIFIED."`
	Tags                   []string        `json:"tags" doc:"Those of its instance."`
	PhysicalTenantID       string          `json:"physicalTenantId" doc:"Always default."`
	Priority               int32           `json:"priority" doc:"Jobs with a higher one go first."`
	FairnessKey            string          `json:"fairnessKey,omitempty"`
	RootProcessInstanceKey Key             `json:"rootProcessInstanceKey" doc:"The instance at the top of the tree of calls, which may be this one."`
	UserTask               *taskProperties `json:"userTask" doc:"Null unless the job is a task listener's."`
	JobLeaseToken          NullableText    `json:"jobLeaseToken" doc:"Null unless the activation was withLease."`
}

func jobsOf(resp *api.Response) jobs {
	return jobs{list(resp.GetJobs().GetJobs(), func(j *api.Job) job {
		return job{
			JobKey: Key(j.Key), Type: j.Type, ProcessInstanceKey: Key(j.InstanceKey), BusinessID: NullableText(j.BusinessId),
			Definition: definitionOf(j.Definition), ElementID: j.ElementId, ElementInstanceKey: Key(j.ElementInstanceKey),
			CustomHeaders: object(j.CustomHeaders), Worker: j.Worker, Retries: j.Retries, Deadline: j.Deadline,
			Variables: storedVariables{j.Document()}, Kind: j.Kind.String(), ListenerEventType: j.ListenerEvent.String(), Tags: tagsOf(j.Tags),
			Priority: j.Priority, FairnessKey: j.FairnessKey, JobLeaseToken: NullableText(j.LeaseToken),
			PhysicalTenantID: "default", RootProcessInstanceKey: rootOf(j), UserTask: taskPropertiesOf(j.TaskChange),
		}
	}), resp.GetJobs().GetInDoubt()}
}

type completionRequest struct {
	Variables     json.RawMessage `json:"variables,omitempty"`
	Result        *jobResult      `json:"result,omitempty"`
	BusinessID    unsupported     `json:"businessId"`
	JobLeaseToken string          `json:"jobLeaseToken,omitempty" doc:"That of the activation, if it was withLease."`
}

func completeJob(c *call, b *completionRequest) *api.Request {
	return &api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{
		JobKey: c.path("key"), LeaseToken: b.JobLeaseToken, Variables: b.Variables, Verdict: b.Result.verdict(), AdHoc: b.Result.instruction(),
	}}}
}

type failureRequest struct {
	Retries       int32           `json:"retries,omitempty" doc:"How many are left. Without any, an incident is raised."`
	ErrorMessage  string          `json:"errorMessage,omitempty"`
	RetryBackOff  millis          `json:"retryBackOff,omitempty" doc:"Milliseconds before the job is handed out again."`
	Variables     json.RawMessage `json:"variables,omitempty"`
	JobLeaseToken string          `json:"jobLeaseToken,omitempty" doc:"That of the activation, if it was withLease."`
}

func failJob(c *call, b *failureRequest) *api.Request {
	return &api.Request{Op: &api.Request_FailJob{FailJob: &api.FailJob{
		JobKey: c.path("key"), LeaseToken: b.JobLeaseToken, Retries: b.Retries, ErrorMessage: b.ErrorMessage, RetryBackOff: int64(b.RetryBackOff), Variables: b.Variables,
	}}}
}

type errorRequest struct {
	ErrorCode     string          `json:"errorCode"`
	ErrorMessage  string          `json:"errorMessage,omitempty"`
	Variables     json.RawMessage `json:"variables,omitempty"`
	JobLeaseToken string          `json:"jobLeaseToken,omitempty" doc:"That of the activation, if it was withLease."`
}

func throwError(c *call, b *errorRequest) *api.Request {
	return &api.Request{Op: &api.Request_ThrowError{ThrowError: &api.ThrowError{
		JobKey: c.path("key"), LeaseToken: b.JobLeaseToken, ErrorCode: b.ErrorCode, ErrorMessage: b.ErrorMessage, Variables: b.Variables,
	}}}
}

type jobUpdateRequest struct {
	Changeset     changeset `json:"changeset"`
	JobLeaseToken string    `json:"jobLeaseToken,omitempty" doc:"That of the activation, if it was withLease."`
}

type changeset struct {
	Retries  int32   `json:"retries,omitempty"`
	Timeout  *millis `json:"timeout,omitempty" doc:"The lease is to end this many milliseconds from now."`
	Priority *int32  `json:"priority,omitempty" doc:"The job keeps its age and its lease."`
}

func updateJob(c *call, b *jobUpdateRequest) *api.Request {
	return &api.Request{Op: &api.Request_UpdateJob{UpdateJob: &api.UpdateJob{
		JobKey: c.path("key"), LeaseToken: b.JobLeaseToken, Retries: b.Changeset.Retries, Timeout: (*int64)(b.Changeset.Timeout), Priority: b.Changeset.Priority,
	}}}
}
