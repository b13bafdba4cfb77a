package rest

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type publicationRequest struct {
	Name           string          `json:"name"`
	CorrelationKey string          `json:"correlationKey,omitempty"`
	TimeToLive     millis          `json:"timeToLive,omitempty" doc:"Milliseconds to keep the message if nobody waits for it."`
	MessageID      string          `json:"messageId,omitempty" doc:"The request id. It wins over the Idempotency-Key header."`
	Variables      json.RawMessage `json:"variables,omitempty"`
	TenantID       string          `json:"tenantId,omitempty"`
	BusinessID     unsupported     `json:"businessId"`
}

func publish(_ *call, b *publicationRequest) *api.Request {
	return &api.Request{RequestId: b.MessageID, Tenant: b.TenantID, Op: &api.Request_Publish{Publish: &api.Publish{
		Name: b.Name, CorrelationKey: b.CorrelationKey, TimeToLive: int64(b.TimeToLive), Variables: b.Variables,
	}}}
}

// Published answers a publication.
type Published struct {
	MessageKey Key    `json:"messageKey"`
	TenantID   string `json:"tenantId"`
}

func publishedOf(resp *api.Response) Published {
	return Published{Key(resp.Key), api.TenantID(resp.Tenant)}
}

type messageRequest struct {
	Name      string          `json:"name"`
	MessageID string          `json:"messageId,omitempty" doc:"The request id. It wins over the Idempotency-Key header."`
	Variables json.RawMessage `json:"variables,omitempty"`
}

func sendMessage(c *call, b *messageRequest) *api.Request {
	return &api.Request{RequestId: b.MessageID, Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{
		InstanceKey: c.path("key"), Name: b.Name, Variables: b.Variables,
	}}}
}

func getMessage(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: c.path("key")}}}
}

type messageStatus struct {
	MessageKey     Key        `json:"messageKey"`
	Name           string     `json:"name"`
	CorrelationKey string     `json:"correlationKey"`
	MessageID      string     `json:"messageId,omitempty"`
	State          string     `json:"state" doc:"BUFFERED, DELIVERED or EXPIRED."`
	Final          bool       `json:"final" doc:"The state will not change. EXPIRED becomes DELIVERED if a wait turns out to have opened in time."`
	PublishedAt    Time       `json:"publishedAt"`
	ExpiresAt      Time       `json:"expiresAt"`
	Deliveries     []delivery `json:"deliveries"`
	TenantID       string     `json:"tenantId,omitempty" doc:"Left out for the default tenant."`
}

type delivery struct {
	ProcessDefinitionID string `json:"processDefinitionId"`
	ProcessInstanceKey  Key    `json:"processInstanceKey"`
}

func messageStatusOf(resp *api.Response) messageStatus {
	m := resp.GetMessage()
	return messageStatus{
		MessageKey: Key(m.GetKey()), Name: m.GetName(), CorrelationKey: m.GetCorrelationKey(), MessageID: m.GetMessageId(), TenantID: m.GetTenant(),
		State: m.GetState().String(), Final: m.GetFinal(), PublishedAt: timeOf(m.GetPublishedAt()), ExpiresAt: timeOf(m.GetExpiresAt()),
		Deliveries: list(m.GetDeliveries(), func(d *api.Delivery) delivery { return delivery{d.ProcessId, Key(d.InstanceKey)} }),
	}
}

type broadcastRequest struct {
	SignalName string          `json:"signalName"`
	Variables  json.RawMessage `json:"variables,omitempty"`
	TenantID   string          `json:"tenantId,omitempty"`
}

func broadcast(_ *call, b *broadcastRequest) *api.Request {
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: b.SignalName, Variables: b.Variables}}}
}

// Broadcast answers a broadcast.
type Broadcast struct {
	SignalKey Key    `json:"signalKey"`
	TenantID  string `json:"tenantId"`
}

func broadcastOf(resp *api.Response) Broadcast {
	return Broadcast{Key(resp.Key), api.TenantID(resp.Tenant)}
}

func getSignal(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: c.path("key")}}}
}

type signalStatus struct {
	SignalKey   Key    `json:"signalKey"`
	SignalName  string `json:"signalName"`
	BroadcastAt Time   `json:"broadcastAt"`
	Complete    bool   `json:"complete"`
	Delivered   uint64 `json:"delivered" doc:"The instances reached by the shards that are done."`
	Shards      uint32 `json:"shards"`
	ShardsDone  uint32 `json:"shardsDone"`
	TenantID    string `json:"tenantId,omitempty" doc:"Left out for the default tenant."`
}

func signalStatusOf(resp *api.Response) signalStatus {
	s := resp.GetSignal()
	return signalStatus{
		SignalKey: Key(s.GetKey()), SignalName: s.GetName(), BroadcastAt: timeOf(s.GetBroadcastAt()), TenantID: s.GetTenant(),
		Complete: s.GetComplete(), Delivered: s.GetDelivered(), Shards: s.GetShards(), ShardsDone: s.GetShardsDone(),
	}
}
