package client_test

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// requireRequests compares requests with their text form, tags apart. All are first attempts.
func requireRequests(t *testing.T, got []*api.Request, want ...string) {
	t.Helper()
	require.Len(t, got, len(want))
	for i, text := range want {
		req := new(api.Request)
		require.NoError(t, prototext.Unmarshal([]byte(text), req))
		req.Tag = got[i].Tag
		req.ProbablyNew = req.GetStart() != nil
		req.CallerRenews = req.GetPublish() != nil
		require.True(t, proto.Equal(req, got[i]), "want %v\n got %v", req, got[i])
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestWritesCarryEveryField(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := new(gatewaytest.Script)
		c := oneNode(t, engine)
		ctx := t.Context()
		v := map[string]int{"a": 1}
		must(c.Start(ctx, client.StartRequest{ProcessID: "p", Version: 2, BusinessID: "b", Variables: v, RequestID: "r"}))
		must(c.Publish(ctx, client.PublishRequest{Name: "m", CorrelationKey: "k", TimeToLive: time.Second, Variables: v, RequestID: "r"}))
		must(c.Broadcast(ctx, client.BroadcastRequest{Name: "s", Variables: v, RequestID: "r"}))
		require.NoError(t, c.SendMessage(ctx, client.SendMessageRequest{InstanceKey: 5, Name: "m", Variables: v, RequestID: "r"}))
		require.NoError(t, c.Cancel(ctx, client.CancelRequest{InstanceKey: 5, RequestID: "r"}))
		require.NoError(t, c.UpdateJob(ctx, client.UpdateJobRequest{JobKey: 5, Retries: 2, RequestID: "r"}))
		require.NoError(t, c.ResolveIncident(ctx, client.ResolveIncidentRequest{IncidentKey: 5, RequestID: "r"}))
		require.NoError(t, c.SetVariables(ctx, client.SetVariablesRequest{ScopeKey: 5, Variables: v, Local: true, RequestID: "r"}))
		requireRequests(t, engine.Seen(),
			`request_id: "r" start {process_id: "p" version: 2 business_id: "b" variables: '{"a":1}'}`,
			`request_id: "r" publish {name: "m" correlation_key: "k" time_to_live: 1000 variables: '{"a":1}'}`,
			`request_id: "r" broadcast {name: "s" variables: '{"a":1}'}`,
			`request_id: "r" send_message {instance_key: 5 name: "m" variables: '{"a":1}'}`,
			`request_id: "r" cancel {instance_key: 5}`,
			`request_id: "r" update_job {job_key: 5 retries: 2}`,
			`request_id: "r" resolve_incident {incident_key: 5}`,
			`request_id: "r" set_variables {scope_key: 5 variables: '{"a":1}' local: true}`)
	})
}

func TestRepairsAndUserTasksCarryEveryField(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := new(gatewaytest.Script)
		c := oneNode(t, engine)
		ctx := t.Context()
		v := map[string]int{"a": 1}
		noDate := ""
		priority := int32(0)
		must(c.Start(ctx, client.StartRequest{ProcessID: "p", StartBefore: []string{"pack"}, RequestID: "r"}))
		must(c.DeleteResource(ctx, client.DeleteResourceRequest{ResourceKey: 5, RequestID: "r"}))
		require.NoError(t, c.UpdateJob(ctx, client.UpdateJobRequest{JobKey: 5, Timeout: time.Second, RequestID: "r"}))
		require.NoError(t, c.Modify(ctx, client.ModifyRequest{
			InstanceKey: 5, TerminateKeys: []int64{6}, TerminateElements: []string{"ship"}, RequestID: "r",
			Activate: []client.Activation{{ElementID: "pack", AncestorKey: 7, Variables: map[string]any{"pack": v}}},
		}))
		require.NoError(t, c.Migrate(ctx, client.MigrateRequest{InstanceKey: 5, DefinitionKey: 2, Mappings: map[string]string{"a": "b"}, RequestID: "r"}))
		require.NoError(t, c.CompleteUserTask(ctx, client.CompleteUserTaskRequest{UserTaskKey: 5, Variables: v, RequestID: "r"}))
		require.NoError(t, c.AssignUserTask(ctx, client.AssignUserTaskRequest{UserTaskKey: 5, Assignee: "ada", OnlyIfUnassigned: true, RequestID: "r"}))
		require.NoError(t, c.UpdateUserTask(ctx, client.UpdateUserTaskRequest{
			UserTaskKey: 5, CandidateGroups: []string{}, DueDate: &noDate, Priority: &priority, RequestID: "r",
		}))
		requireRequests(t, engine.Seen(),
			`request_id: "r" start {process_id: "p" start_before: "pack"}`,
			`get_resource {key: 5 kind: ANY}`, // The gateway looks up its tenant.
			`request_id: "r" delete_resource {resource_key: 5}`,
			`request_id: "r" update_job {job_key: 5 timeout: 1000}`,
			`request_id: "r" modify {instance_key: 5 terminate {element_instance_key: 6} terminate {element_id: "ship"}
				activate {element_id: "pack" ancestor_key: 7 variables {scope_id: "pack" variables: '{"a":1}'}}}`,
			`request_id: "r" migrate {instance_key: 5 definition_key: 2 mappings {source_id: "a" target_id: "b"}}`,
			`request_id: "r" complete_user_task {user_task_key: 5 variables: '{"a":1}'}`,
			`request_id: "r" assign_user_task {user_task_key: 5 assignee: "ada" only_if_unassigned: true}`,
			`request_id: "r" update_user_task {user_task_key: 5 candidate_groups {} due_date: "" priority: 0}`)
	})
}

func TestReadsComeBackInGoTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const key = gatewaytest.Key
		c := oneNode(t, new(gatewaytest.Script))
		ctx := t.Context()
		now := time.UnixMilli(gatewaytest.Time)
		due := now.Add(time.Second)
		view := client.View{
			InstanceKey: key, JournalVersion: 2, State: client.Active, BusinessID: "S-1", StartedAt: now,
			Definition: client.Definition{Key: 9, ProcessID: "shipment", Version: 2, ResourceName: "shipment.bpmn"},
		}
		require.Equal(t, view, must(c.View(ctx, key, 2)))
		require.Equal(t, client.Instance{
			View: view, Variables: json.RawMessage(`{"port":"Oslo"}`),
			Waits: []client.Wait{{Kind: "TIMER", ElementID: "hold", ElementInstanceKey: 6, Since: now, DueAt: due}},
		}, must(c.Instance(ctx, key)))
		require.Equal(t, client.Journal{
			JournalVersion: 2, Events: []client.Event{{Version: 2, Type: "TIMER_SCHEDULED", Time: now, ElementID: "hold", DueAt: due}},
		}, must(c.Journal(ctx, key, 2, 0)))
		require.Equal(t, client.MessageStatus{
			Key: key, Name: "cleared", CorrelationKey: "S-1", State: "DELIVERED", Final: true, PublishedAt: now, ExpiresAt: due,
			Deliveries: []client.Delivery{{ProcessID: "shipment", InstanceKey: key}},
		}, must(c.MessageStatus(ctx, key)))
		require.Equal(t, client.SignalStatus{Key: key, Name: "closed", BroadcastAt: now, Delivered: 5, Shards: 2, ShardsDone: 1}, must(c.SignalStatus(ctx, key)))
		require.Equal(t, []int64{key}, must(c.ShardInstances(ctx, 2, 0)))
		require.Empty(t, must(c.ShardInstances(ctx, 2, key)))
		require.Equal(t, client.Shard{ID: 1, Leader: 1, Replicas: []int64{1}, FirstKey: 1, LastKey: 99}, must(c.Cluster(ctx)).Shards[0])
	})
}

func TestDecisionsComeBackInGoTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := new(gatewaytest.Script)
		c := oneNode(t, engine)
		ctx := t.Context()
		duty := client.Decision{Key: 11, ID: "duty", Version: 3, RequirementsKey: 10}
		require.Equal(t, client.Evaluation{Decision: duty, Output: json.RawMessage("7")},
			must(c.Evaluate(ctx, client.EvaluateRequest{DecisionID: "duty", Variables: map[string]int{"a": 1}})))
		requireRequests(t, engine.Seen(), `evaluate_decision {decision_id: "duty" variables: '{"a":1}'}`)

		deployed := must(c.Deploy(ctx, client.DeployRequest{Resources: []client.Resource{{Name: "customs.dmn"}, {Name: "claim.form"}}}))
		require.Equal(t, []client.Decision{duty}, deployed.Decisions)
		require.Equal(t, []client.Form{{Key: 12, ID: "claim", Version: 5}}, deployed.Forms)
	})
}
