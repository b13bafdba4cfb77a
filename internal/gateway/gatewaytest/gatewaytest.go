// Package gatewaytest is a fake engine for tests of the gateways and their clients.
package gatewaytest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Func is a backend that answers as it likes, or never.
type Func func(ctx context.Context, req *api.Request, done func(*api.Response))

// Submit implements api.Backend.
func (f Func) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	f(ctx, req, done)
}

// A Script is a backend that keeps the requests it gets. It answers with its
// Failures, in order, and then with Sample.
type Script struct {
	Failures []api.Code

	mu   sync.Mutex
	seen []*api.Request
}

// Submit implements api.Backend.
func (s *Script) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	s.mu.Lock()
	turn := len(s.seen)
	s.seen = append(s.seen, req)
	s.mu.Unlock()
	if turn < len(s.Failures) {
		done(&api.Response{Code: s.Failures[turn], Detail: "scripted", Key: Key})
	} else {
		done(Sample(req))
	}
}

// Seen returns the requests so far.
func (s *Script) Seen() []*api.Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.seen)
}

const (
	// Key is the key in sample responses. A float64 cannot hold it.
	Key = 1<<63 - 2
	// Time is the time in sample responses: 2026-03-01T12:00:00.050Z.
	Time = 1772366400050
)

// Sample answers req as a small cluster with one instance might.
func Sample(req *api.Request) *api.Response {
	definition := &api.Definition{Key: 9, ProcessId: "shipment", Version: 2, ResourceName: "shipment.bpmn"}
	view := &api.View{InstanceKey: Key, JournalVersion: 2, Definition: definition, ProcessName: "Shipment", BusinessId: "S-1", StartedAt: Time}
	variables := []byte(`{"port":"Oslo"}`)
	resp := &api.Response{Key: Key}
	switch op := req.Op.(type) {
	case *api.Request_Start:
		resp.Result = &api.Response_Definition{Definition: definition}
		if op.Start.Await != nil {
			resp.Result = &api.Response_Instance{Instance: &api.Instance{Summary: view, Variables: variables}}
		}
	case *api.Request_GetDocument:
		resp.Result = &api.Response_Document{Document: SampleDocument()}
	case *api.Request_EvaluateConditions:
		started := []*api.StartedInstance{{Key: 16, DefinitionKey: definition.Key}}
		resp.Result = &api.Response_StartedInstances{StartedInstances: &api.StartedInstances{Instances: started}}
	case *api.Request_Deploy:
		resp.Result = &api.Response_Deployment{Deployment: deployment(op.Deploy, definition)}
	case *api.Request_DeleteResource:
		resp.Key = op.DeleteResource.ResourceKey
	case *api.Request_EvaluateDecision:
		resp.Result = &api.Response_Evaluation{Evaluation: evaluation()}
	case *api.Request_GetResource:
		resp.Result = &api.Response_Resource{Resource: &api.StoredResource{Content: []byte("file"), Form: &api.Form{Key: 12, Id: "claim", Version: 5}}}
	case *api.Request_GetUserTask:
		resp.Result = &api.Response_UserTask{UserTask: &api.UserTask{
			JournalVersion: 2, ProcessName: "Shipment",
			Key: 7, InstanceKey: Key, Definition: definition, ElementId: "inspect", ElementInstanceKey: 6, Name: "Inspect",
			Assignee: "ada", CandidateGroups: []string{"customs"}, DueDate: "2026-03-02T12:00:00Z", Priority: 50, CreatedAt: Time,
		}}
	case *api.Request_ActivateJobs:
		resp.Result = &api.Response_Jobs{Jobs: &api.Jobs{Jobs: []*api.Job{{
			Key: 7, Type: op.ActivateJobs.Type, InstanceKey: Key, Definition: definition, ElementId: "book",
			ElementInstanceKey: 6, Worker: op.ActivateJobs.Worker, Retries: 3, Deadline: Time, Variables: variables,
		}}}}
	case *api.Request_GetView:
		resp.Result = &api.Response_View{View: view}
	case *api.Request_Search, *api.Request_Count, *api.Request_GetDefinition, *api.Request_ReadFeed, *api.Request_EvaluateExpression:
		return sampleOfViews(req, view)
	case *api.Request_GetInstance:
		waits := []*api.Wait{{Kind: "TIMER", ElementId: "hold", ElementInstanceKey: 6, Since: Time, DueAt: Time + 1000}}
		resp.Result = &api.Response_Instance{Instance: &api.Instance{Summary: view, Variables: variables, Waits: waits}}
	case *api.Request_GetJournal:
		resp.Result = &api.Response_Journal{Journal: journalPage(op.GetJournal.From, variables)}
	case *api.Request_GetMessage:
		resp.Result = &api.Response_Message{Message: &api.MessageStatus{
			Key: Key, Name: "cleared", CorrelationKey: "S-1", State: api.MessageStatus_DELIVERED, Final: true, PublishedAt: Time,
			ExpiresAt: Time + 1000, Deliveries: []*api.Delivery{{ProcessId: "shipment", InstanceKey: Key}},
		}}
	case *api.Request_GetSignal:
		resp.Result = &api.Response_Signal{Signal: &api.SignalStatus{Key: Key, Name: "closed", BroadcastAt: Time, Delivered: 5, Shards: 2, ShardsDone: 1}}
	case *api.Request_ListInstances:
		if op.ListInstances.Shard == 2 && op.ListInstances.After < Key {
			resp.Result = &api.Response_Keys{Keys: &api.Keys{Keys: []uint64{Key}}}
		}
	case *api.Request_CreateBatch:
		resp.Result = &api.Response_Batches{Batches: &api.Batches{Coverage: &api.Coverage{Position: []*api.Progress{{LastSlot: 99, Change: 12}}}, Batches: []*api.Batch{{Key: 8, Plan: op.CreateBatch}}}}
	case *api.Request_GetBatches:
		resp.Result = &api.Response_Batches{Batches: &api.Batches{Coverage: &api.Coverage{Position: []*api.Progress{{LastSlot: 99, Change: 12}}}, Batches: []*api.Batch{{
			Key: 8, Plan: &api.BatchPlan{Type: api.BatchPlan_RESOLVE_INCIDENT}, State: api.Batch_COMPLETED, CreatedAt: Time, EndedAt: Time + 1000,
			Expected: 9, Completed: 6, Failed: 1, Failures: []*api.BatchFailure{{InstanceKey: Key, Detail: "refused"}},
		}}}}
	case *api.Request_SuspendProcess:
		resp.Result = &api.Response_Deployment{Deployment: &api.Deployment{Definitions: []*api.Definition{definition}, BatchKey: 8}}
	case *api.Request_ProposeMigration:
		resp.Result = &api.Response_MigrationProposal{MigrationProposal: &api.MigrationProposal{NewEventIds: []string{"overdue"}, Mappings: []*api.ProposedMapping{
			{SourceId: "book", TargetId: "reserve"}, {SourceId: "late", IfUnmapped: api.ProposedMapping_WAIT_CLOSED, Candidates: []string{"overdue"}},
		}}}
	case *api.Request_GetAuditLog:
		entry := &api.AuditEntry{Version: 4, Time: Time, Actor: "ada", Action: "DEPLOY", Subjects: []string{"process shipment version 2"}}
		resp.Result = &api.Response_AuditLog{AuditLog: &api.AuditLog{Entries: []*api.AuditEntry{entry}}}
	case *api.Request_GetClusterVariables:
		limits := []*api.ClusterVariable{
			{Name: "limit", Value: []byte("5")}, {Name: "limit", Owner: api.DefaultTenant, Value: []byte("7")}, {Name: "limit", Owner: "acme", Value: []byte("6")},
		}
		resp.Result = &api.Response_ClusterVariables{ClusterVariables: &api.ClusterVariables{Items: limits}}
	case *api.Request_GetTenants:
		resp.Result = &api.Response_Tenants{Tenants: &api.Tenants{Tenants: []*api.Tenant{{Id: "acme", Name: "Acme"}, {Id: "zenith", Name: "Zenith"}}}}
	case *api.Request_BeginBackup:
		resp.Result = &api.Response_Backup{Backup: &api.Backup{Id: 5, Name: "c1-5", Shards: 2}}
	case *api.Request_GetBackup:
		resp.Result = &api.Response_Backup{Backup: &api.Backup{Id: 5, Name: "c1-5", Shards: 2, ShardsDone: 2}}
	case *api.Request_GetCluster:
		resp.Result = &api.Response_Cluster{Cluster: &api.Cluster{
			Id: "c1", Self: 1,
			Nodes: []*api.Node{{
				Id: 1, Address: "n1:8080", GrpcAddress: "n1:26500", PeerAddress: "n1:7000", State: "READY", Machine: "m1",
				Activity: &api.Activity{Uptime: 9000, Started: 6, Completed: 5, JobsCompleted: 4, TimersFired: 3, Refused: 2, Unknown: 1},
			}},
			Shards: []*api.Shard{
				{Id: 1, Leader: 1, Replicas: []uint64{1}, FirstKey: 1, LastKey: 99, TimerLateness: 40},
				{Id: 2, Replicas: []uint64{1}, FirstKey: 100, LastKey: Key + 1},
			},
			Moves: []*api.Move{{
				From: &api.Shard{Id: 1, Leader: 1, Replicas: []uint64{1}, FirstKey: 1, LastKey: 99},
				To:   []*api.Shard{{Id: 3, Replicas: []uint64{1}, FirstKey: 1, LastKey: 49}, {Id: 4, Replicas: []uint64{2}, FirstKey: 50, LastKey: 99}},
			}},
		}}
	}
	return resp
}

func decision() *api.Decision {
	return &api.Decision{Key: 11, Id: "duty", Version: 3, Name: "Duty", RequirementsKey: 10, RequirementsId: "customs"}
}

// deployment answers several files with one thing of each kind.
func deployment(op *api.Deploy, definition *api.Definition) *api.Deployment {
	d := &api.Deployment{Key: 8, Definitions: []*api.Definition{definition}}
	if len(op.Resources) > 1 {
		d.Decisions = []*api.Decision{decision()}
		d.Requirements = []*api.Requirements{{Key: 10, Id: "customs", Version: 4, Name: "Customs", ResourceName: "customs.dmn"}}
		d.Forms = []*api.Form{{Key: 12, Id: "claim", Version: 5, ResourceName: "claim.form"}}
	}
	return d
}

func evaluation() *api.Evaluation {
	return &api.Evaluation{Decision: decision(), Output: []byte("7"), Decisions: []*api.EvaluatedDecision{{
		Decision: decision(), Type: "DECISION_TABLE", Output: []byte("7"),
		Inputs: []*api.EvaluatedValue{{Id: "in", Name: "Port", Value: []byte(`"Oslo"`)}},
		Rules:  []*api.MatchedRule{{Id: "north", Index: 2, Outputs: []*api.EvaluatedValue{{Id: "out", Name: "Rate", Value: []byte("7")}}}},
	}}}
}

// journalPage holds one event at most, so that readers must turn pages.
func journalPage(from uint64, variables []byte) *api.Journal {
	events := []*api.Event{
		{Version: 1, Type: "INSTANCE_STARTED", Time: Time, RequestId: "r1", Variables: variables},
		{Version: 2, Type: "TIMER_SCHEDULED", Time: Time, ElementId: "hold", DueAt: Time + 1000},
	}
	page := &api.Journal{JournalVersion: 2}
	from = max(from, 1)
	if from <= page.JournalVersion {
		page.Events = events[from-1 : from]
	}
	return page
}

// BatchInterval returns a fixed value in place of a node's batch interval.
func BatchInterval() time.Duration { return 5 * time.Millisecond }
