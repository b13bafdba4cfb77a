package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth"
)

// asker opens a stream with a token, and returns a function that sends one request on it.
func asker(t *testing.T, l *listeners, token string) func(*api.Request) *api.Response {
	rpc, err := api.NewMillraceClient(dial(t, l)).Exchange(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token))
	require.NoError(t, err)
	return func(req *api.Request) *api.Response {
		require.NoError(t, rpc.Send(&api.RequestBatch{Requests: []*api.Request{req}}))
		batch, err := rpc.Recv()
		require.NoError(t, err)
		return batch.Responses[0]
	}
}

func deploySketch(t *testing.T, ask func(*api.Request) *api.Response, sketch string) {
	deploy := &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{{Name: "p.bpmn", Content: bpmntest.Sketch("p", sketch)}}}}}
	require.Eventually(t, func() bool { return ask(deploy).Code == api.Code_OK }, waitLimit, 10*time.Millisecond)
}

func TestSteeringABatchOperationNeedsTheRoleThatCreatesIt(t *testing.T) {
	c := loopback(t)
	c.Auth.Tokens = filepath.Join(t.TempDir(), "tokens")
	adminToken, err := auth.AddToken(c.Auth.Tokens, "ops", api.RoleAdmin, time.Time{})
	require.NoError(t, err)
	writerToken, err := auth.AddToken(c.Auth.Tokens, "app", api.RoleWrite, time.Time{})
	require.NoError(t, err)
	l := start(t, c)
	admin := asker(t, l, adminToken)
	writer := asker(t, l, writerToken)
	deploySketch(t, admin, "start -> end")

	create := func(kind api.BatchPlan_Type) uint64 {
		plan := &api.BatchPlan{Type: kind, Conditions: []*api.Condition{{Field: api.FieldDefinitionKey, Operands: []*api.Operand{{Number: 1}}}}}
		created := admin(&api.Request{Op: &api.Request_CreateBatch{CreateBatch: plan}})
		require.Equal(t, api.Code_OK, created.Code, created.Detail)
		return created.GetBatches().Batches[0].Key
	}
	suspended := admin(&api.Request{Op: &api.Request_SuspendProcess{SuspendProcess: &api.SuspendProcess{ProcessId: "p", IncludeInstances: true}}})
	require.Equal(t, api.Code_OK, suspended.Code, suspended.Detail)
	needsAdmin := map[uint64]bool{
		create(api.BatchPlan_DELETE_PROCESS_INSTANCE): true, suspended.GetDeployment().BatchKey: true, create(api.BatchPlan_CANCEL_PROCESS_INSTANCE): false,
	}
	for key, denied := range needsAdmin {
		for _, state := range []api.Batch_State{api.Batch_SUSPENDED, api.Batch_ACTIVE, api.Batch_CANCELED} {
			order := &api.Request{Op: &api.Request_SteerBatch{SteerBatch: &api.SteerBatch{BatchKey: key, State: state}}}
			require.Equal(t, denied, writer(order).Code == api.Code_PERMISSION_DENIED, state)
			require.NotEqual(t, api.Code_PERMISSION_DENIED, admin(order).Code)
		}
	}
}
