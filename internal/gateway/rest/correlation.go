package rest

import (
	"encoding/json"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A correlation is a publication without a time to live, whose caller wants to know who took it. The mailbox
// refuses it if nobody can take it, so a 404 is a true refusal. Once the message is stored, the answer is
// either its receiver or 504, because even an expired message can reach a wait that had opened in time.

// subscriptionPauses lie between the attempts. They let the subscription of a wait that has just opened
// reach its mailbox.
var subscriptionPauses = []time.Duration{25 * time.Millisecond, 250 * time.Millisecond}

// The pause between two reads of a message's status doubles each time.
const (
	firstDeliveryPause = 2 * time.Millisecond
	lastDeliveryPause  = 3 * time.Second
)

type correlationRequest struct {
	Name           string          `json:"name"`
	CorrelationKey string          `json:"correlationKey,omitempty"`
	Variables      json.RawMessage `json:"variables,omitempty"`
	TenantID       tenant          `json:"tenantId,omitempty"`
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
	resp := c.publishToReceiver(b)
	if resp.Code != api.Code_OK {
		c.problem = problemOf(resp)
		return nil
	}
	instance := c.awaitDelivery(resp.Key)
	if instance == 0 {
		c.fail(api.Code_UNKNOWN, "the message is stored, but no instance is known to have taken it: GET /api/v1/messages/%d says whether one has", resp.Key)
	}
	return &Correlated{publishedOf(resp), Key(instance)}
}

func (c *call) publishToReceiver(b *correlationRequest) *api.Response {
	for attempt := 0; ; attempt++ {
		resp := c.submit(&api.Request{RequestId: c.r.Header.Get(RequestIDHeader), Op: &api.Request_Publish{Publish: &api.Publish{
			Name: b.Name, CorrelationKey: b.CorrelationKey, Variables: b.Variables, NeedsReceiver: true,
		}}})
		if resp.Code != api.Code_NOT_FOUND || attempt == len(subscriptionPauses) || !c.pause(subscriptionPauses[attempt]) {
			return resp
		}
	}
}

// awaitDelivery returns the first instance that takes a message, or zero if none is seen to.
func (c *call) awaitDelivery(message uint64) uint64 {
	for pause := firstDeliveryPause; ; pause *= 2 {
		status := c.submit(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: message}}}).GetMessage()
		if deliveries := status.GetDeliveries(); len(deliveries) > 0 {
			return deliveries[0].InstanceKey
		}
		if status == nil || status.State == api.MessageStatus_EXPIRED || pause > lastDeliveryPause || !c.pause(pause) {
			return 0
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
