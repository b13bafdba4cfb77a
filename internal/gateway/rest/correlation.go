package rest

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A correlation is a publication without a time to live, whose caller wants to know who took it. The correlation buffer
// refuses it if nobody can take it, so a 404 is a true refusal. If its wait closes while it is on its way, it expires.
// A refusal must leave nothing stored, so it is then published again. The correlation buffer either offers it
// to another wait, or withdraws it and refuses it.

// maxCorrelationAttempts bounds how many waits in a row may close under one request, which is then unknown.
const maxCorrelationAttempts = 4

// subscriptionPauses lie between the attempts. They let the subscription of a wait that has just opened
// reach its correlation buffer.
var subscriptionPauses = []time.Duration{25 * time.Millisecond, 250 * time.Millisecond, 725 * time.Millisecond}

// The pause between two reads of a message's status doubles each time.
const (
	firstDeliveryPause = 2 * time.Millisecond
	lastDeliveryPause  = 3 * time.Second
)

type correlationRequest struct {
	Name           string          `json:"name"`
	CorrelationKey string          `json:"correlationKey,omitempty"`
	Variables      json.RawMessage `json:"variables,omitempty"`
	TenantID       string          `json:"tenantId,omitempty"`
	BusinessID     unsupported     `json:"businessId"`
}

// Correlated answers a correlation.
type Correlated struct {
	Published
	ProcessInstanceKey Key `json:"processInstanceKey" doc:"The first instance that has taken the message or was started by it."`
}

func correlate(c *call, b *correlationRequest) *Correlated {
	if c.problem != nil {
		return nil
	}
	requestID := c.r.Header.Get(RequestIDHeader)
	resp := c.publishToReceiver(b, requestID)
	if resp.Code != api.Code_OK {
		c.problem = problemOf(resp)
		return nil
	}
	message := resp.Key
	for attempt := 1; resp.Code == api.Code_OK; attempt++ {
		message = resp.Key
		outcome := c.awaitOutcome(message)
		status := outcome.GetMessage()
		if deliveries := status.GetDeliveries(); len(deliveries) > 0 {
			return &Correlated{publishedOf(resp), Key(deliveries[0].InstanceKey)}
		}
		requestID = cmp.Or(requestID, status.GetMessageId()) // The node makes one up if the client gives none.
		withdrawnByRepeat := outcome.Code == api.Code_NOT_FOUND && requestID != ""
		if status.GetState() != api.MessageStatus_EXPIRED && !withdrawnByRepeat || attempt == maxCorrelationAttempts {
			break
		}
		resp = c.publishToReceiver(b, requestID)
	}
	if resp.Code == api.Code_NOT_FOUND {
		c.problem = problemOf(resp)
	} else {
		c.fail(api.Code_UNKNOWN, "the message is stored, but no instance is known to have taken it: repeat it with the same request id, or GET /api/v1/messages/%d", message)
	}
	return nil
}

func (c *call) publishToReceiver(b *correlationRequest, requestID string) *api.Response {
	for attempt := 0; ; attempt++ {
		resp := c.submit(&api.Request{RequestId: requestID, Tenant: b.TenantID, Op: &api.Request_Publish{Publish: &api.Publish{
			Name: b.Name, CorrelationKey: b.CorrelationKey, Variables: b.Variables, NeedsReceiver: true,
		}}})
		if resp.Code != api.Code_NOT_FOUND || attempt == len(subscriptionPauses) || !c.pause(subscriptionPauses[attempt]) {
			return resp
		}
	}
}

// awaitOutcome reads a message's status until it is no longer buffered, or for as long as a request may take. It returns the last answer.
func (c *call) awaitOutcome(message uint64) *api.Response {
	for pause := firstDeliveryPause; ; pause *= 2 {
		resp := c.submit(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: message}}})
		status := resp.GetMessage()
		if status == nil || status.State != api.MessageStatus_BUFFERED || pause > lastDeliveryPause || !c.pause(pause) {
			return resp
		}
	}
}

// pause waits, and reports whether the caller is still there.
func (c *call) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-c.r.Context().Done():
		return false
	}
}
