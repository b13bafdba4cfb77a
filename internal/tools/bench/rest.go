package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/security/login"
)

// restConnections is how many requests can be under way to one node. Others
// queue in the generator, on the clock.
const restConnections = 2048

// A restEndpoint speaks plain HTTP/1.1, one request at a time on each connection.
type restEndpoint struct {
	base        string
	http        *http.Client
	connections *http.Transport
}

func newRESTEndpoint(in login.Login, address string) *restEndpoint {
	transport := &http.Transport{MaxConnsPerHost: restConnections, MaxIdleConnsPerHost: restConnections, DisableCompression: true}
	return &restEndpoint{in.URL(address), &http.Client{Transport: in.Transport(transport), Timeout: attemptTimeout}, transport}
}

func (d *restEndpoint) Close() error {
	d.connections.CloseIdleConnections()
	return nil
}

type object = map[string]any

// raw returns a request's variables as JSON. The workload's own are that already.
func raw(variables any) json.RawMessage {
	doc, isJSON := variables.([]byte)
	if !isJSON && variables != nil {
		doc, _ = json.Marshal(variables) // These are maps of plain values.
	}
	return doc
}

func (d *restEndpoint) Start(ctx context.Context, r client.StartRequest) (client.Started, error) {
	var reply struct {
		Key int64 `json:"processInstanceKey,string"`
	}
	body := object{"processDefinitionId": r.ProcessID, "businessId": r.BusinessID, "variables": raw(r.Variables)}
	err := d.call(ctx, "/v2/process-instances", r.RequestID, body, &reply)
	return client.Started{InstanceKey: reply.Key}, err
}

func (d *restEndpoint) ActivateJobs(ctx context.Context, r client.ActivateJobsRequest) ([]client.Job, error) {
	var reply struct {
		Jobs []struct {
			Key         int64 `json:"jobKey,string"`
			InstanceKey int64 `json:"processInstanceKey,string"`
			BusinessID  string
			ElementID   string
			Variables   json.RawMessage
		}
	}
	err := d.call(ctx, "/v2/jobs/activation", "", object{
		"type": r.Type, "worker": r.Worker, "timeout": r.Timeout.Milliseconds(),
		"maxJobsToActivate": r.MaxJobs, "requestTimeout": r.RequestTimeout.Milliseconds(),
	}, &reply)
	jobs := make([]client.Job, len(reply.Jobs))
	for i, j := range reply.Jobs {
		jobs[i] = client.Job{Key: j.Key, Type: r.Type, InstanceKey: j.InstanceKey, BusinessID: j.BusinessID, ElementID: j.ElementID, Variables: j.Variables}
	}
	return jobs, err
}

func (d *restEndpoint) CompleteJob(ctx context.Context, r client.CompleteJobRequest) error {
	return d.call(ctx, fmt.Sprintf("/v2/jobs/%d/completion", r.JobKey), r.RequestID, object{"variables": raw(r.Variables)}, nil)
}

func (d *restEndpoint) Publish(ctx context.Context, r client.PublishRequest) (int64, error) {
	var reply struct {
		Key int64 `json:"messageKey,string"`
	}
	err := d.call(ctx, "/v2/messages/publication", r.RequestID, object{
		"name": r.Name, "correlationKey": r.CorrelationKey, "timeToLive": r.TimeToLive.Milliseconds(),
		"messageId": r.RequestID, "variables": raw(r.Variables),
	}, &reply)
	return reply.Key, err
}

func (d *restEndpoint) Broadcast(ctx context.Context, r client.BroadcastRequest) (int64, error) {
	var reply struct {
		Key int64 `json:"signalKey,string"`
	}
	err := d.call(ctx, "/v2/signals/broadcast", r.RequestID, object{"signalName": r.Name, "variables": raw(r.Variables)}, &reply)
	return reply.Key, err
}

func (d *restEndpoint) View(ctx context.Context, instanceKey, minVersion int64) (client.View, error) {
	var reply struct {
		Key         int64 `json:"processInstanceKey,string"`
		BusinessID  string
		State       client.State
		HasIncident bool
	}
	err := d.call(ctx, fmt.Sprintf("/v2/process-instances/%d?minVersion=%d", instanceKey, minVersion), "", nil, &reply)
	return client.View{InstanceKey: reply.Key, BusinessID: reply.BusinessID, State: reply.State, HasIncident: reply.HasIncident}, err
}

// call posts body, or gets path if there is none. Its errors are the Go client's.
func (d *restEndpoint) call(ctx context.Context, path, requestID string, body object, reply any) error {
	status, content, err := d.exchange(ctx, path, requestID, body)
	failure := &client.Error{Code: client.CodeUnknown, Outcome: client.Refused, RequestID: requestID}
	switch dial, _ := errors.AsType[*net.OpError](err); {
	case dial != nil && dial.Op == "dial", status == http.StatusServiceUnavailable:
		failure.Code = client.CodeUnavailable
	case err != nil, status == http.StatusGatewayTimeout:
		if requestID != "" {
			failure.Outcome = client.Unknown
		}
	case status == http.StatusNotFound:
		failure.Code = client.CodeNotFound
	case status/100 != 2, reply != nil && json.Unmarshal(content, reply) != nil:
		failure.Code = client.CodeInvalidArgument
	default:
		return nil
	}
	failure.Detail = fmt.Sprintf("%s gave %d: %s", path, status, content)
	if err != nil {
		failure.Detail = err.Error()
	}
	return failure
}

func (d *restEndpoint) exchange(ctx context.Context, path, requestID string, body object) (status int, content []byte, err error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	return d.exchangeBy(ctx, method, path, requestID, body)
}

func (d *restEndpoint) exchangeBy(ctx context.Context, method, path, requestID string, body object) (status int, content []byte, err error) {
	if body != nil {
		content, err = json.Marshal(body)
		if err != nil {
			return 0, nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, d.base+path, bytes.NewReader(content))
	if err != nil {
		return 0, nil, err
	}
	// With this, net/http cannot quietly resend a write whose outcome is unknown.
	req.GetBody = nil
	req.Header.Set("Content-Type", "application/json")
	if requestID != "" {
		req.Header.Set("Idempotency-Key", requestID)
	}
	resp, err := d.http.Do(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	content, err = io.ReadAll(resp.Body)
	return resp.StatusCode, content, err
}
