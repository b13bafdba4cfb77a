// Package zeebe is the gateway for Camunda 8's gRPC clients. Each method translates its message
// into one request, and translates the response back.
package zeebe

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Register serves the gateway protocol and gRPC's health service on s. Requests are checked before
// backend sees them. A node that is stopping calls drain.
func Register(s *rpc.Server, backend api.Backend) (drain func()) {
	open, stop := context.WithCancel(context.Background())
	backend = gateway.Checked(backend)
	zeebepb.RegisterGatewayServer(s, &server{backend: backend, open: open})
	registerTranslations(s, backend)
	s.Vet = refuseUnknownFields
	alive := health.NewServer()
	// The Java client checks the service's health by name.
	alive.SetServingStatus(zeebepb.Gateway_ServiceDesc.ServiceName, healthpb.HealthCheckResponse_SERVING)
	healthpb.RegisterHealthServer(s, alive)
	return func() {
		alive.Shutdown()
		stop()
	}
}

// registerTranslations adds the methods that never wait for anything but one response.
func registerTranslations(s *rpc.Server, backend api.Backend) {
	rpc.Translate(s, zeebepb.Gateway_Topology_FullMethodName, backend, topologyRequest, topologyReply)
	rpc.Translate(s, zeebepb.Gateway_CreateProcessInstance_FullMethodName, backend, startRequest, startReply)
	rpc.Translate(s, zeebepb.Gateway_CancelProcessInstance_FullMethodName, backend, cancelRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_ModifyProcessInstance_FullMethodName, backend, modifyRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_MigrateProcessInstance_FullMethodName, backend, migrateRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_SetVariables_FullMethodName, backend, setVariablesRequest, setVariablesReply)
	rpc.Translate(s, zeebepb.Gateway_ResolveIncident_FullMethodName, backend, resolveRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_PublishMessage_FullMethodName, backend, publishRequest, publishResponse)
	rpc.Translate(s, zeebepb.Gateway_BroadcastSignal_FullMethodName, backend, broadcastRequest, publishResponse)
	rpc.Translate(s, zeebepb.Gateway_EvaluateConditional_FullMethodName, backend, conditionsRequest, conditionsReply)
	rpc.Translate(s, zeebepb.Gateway_CompleteJob_FullMethodName, backend, completeRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_FailJob_FullMethodName, backend, failRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_ThrowError_FullMethodName, backend, throwRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_UpdateJobRetries_FullMethodName, backend, retriesRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_UpdateJobTimeout_FullMethodName, backend, leaseRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_UpdateJobPriority_FullMethodName, backend, priorityRequest, nothing)
	rpc.Translate(s, zeebepb.Gateway_DeleteResource_FullMethodName, backend, deleteRequest, deleteReply)
	rpc.Translate(s, zeebepb.Gateway_EvaluateDecision_FullMethodName, backend, decisionRequest, decisionReply)
}

// A server has the other methods, which stream, parse files or await an instance's end.
type server struct {
	zeebepb.UnimplementedGatewayServer
	backend api.Backend
	// open ends when the node begins to stop.
	open context.Context
}

// ask returns the response to req if its code is OK, and a gRPC status otherwise.
func (s *server) ask(ctx context.Context, req *api.Request) (*api.Response, error) {
	req.RequestId = cmp.Or(req.RequestId, rpc.RequestID(ctx))
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-rpc.Margin(time.Until(deadline))))
		defer cancel()
	}
	answered := make(chan *api.Response, 1)
	s.backend.Submit(ctx, req, func(resp *api.Response) { answered <- resp })
	select {
	case resp := <-answered:
		return resp, rpc.StatusOf(resp)
	case <-ctx.Done():
		return nil, rpc.StatusOf(rpc.Unanswered)
	}
}

// nothing is the reply to a request whose answer is only its outcome.
func nothing[In any](*In, *api.Response) *zeebepb.Nothing { return new(zeebepb.Nothing) }

func tenantsOf(named []string, all bool) []string {
	if all {
		return []string{api.AllTenants}
	}
	return named
}

// fit shortens a wait, in milliseconds, so that the engine ends it before ask gives up.
func fit(ctx context.Context, wait int64) int64 {
	deadline, ok := ctx.Deadline()
	if !ok || wait < 0 {
		return wait
	}
	if wait == 0 {
		wait = gateway.DefaultWait
	}
	left := time.Until(deadline)
	return max(1, min(wait, (left-rpc.Margin(left)-2*rpc.Transit(left)).Milliseconds()))
}

// keyOrNone takes -1, which Camunda's clients send, for no key.
func keyOrNone(key uint64) uint64 {
	if int64(key) == -1 {
		return 0
	}
	return key
}
