package node

import (
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// callRoles has the role that each gRPC call needs. One that is missing is refused
// to everybody, and fails a test.
var callRoles = map[string]api.Role{
	// Each request on the stream is then checked for the role that it needs.
	api.Millrace_Exchange_FullMethodName: api.RoleRead,

	zeebepb.Gateway_Topology_FullMethodName:         api.RoleRead,
	zeebepb.Gateway_EvaluateDecision_FullMethodName: api.RoleRead,

	zeebepb.Gateway_CreateProcessInstance_FullMethodName:           api.RoleWrite,
	zeebepb.Gateway_CreateProcessInstanceWithResult_FullMethodName: api.RoleWrite,
	zeebepb.Gateway_CancelProcessInstance_FullMethodName:           api.RoleWrite,
	zeebepb.Gateway_ModifyProcessInstance_FullMethodName:           api.RoleWrite,
	zeebepb.Gateway_MigrateProcessInstance_FullMethodName:          api.RoleWrite,
	zeebepb.Gateway_SetVariables_FullMethodName:                    api.RoleWrite,
	zeebepb.Gateway_ResolveIncident_FullMethodName:                 api.RoleWrite,
	zeebepb.Gateway_PublishMessage_FullMethodName:                  api.RoleWrite,
	zeebepb.Gateway_BroadcastSignal_FullMethodName:                 api.RoleWrite,
	zeebepb.Gateway_EvaluateConditional_FullMethodName:             api.RoleWrite,
	zeebepb.Gateway_ActivateJobs_FullMethodName:                    api.RoleWrite,
	zeebepb.Gateway_StreamActivatedJobs_FullMethodName:             api.RoleWrite,
	zeebepb.Gateway_CompleteJob_FullMethodName:                     api.RoleWrite,
	zeebepb.Gateway_FailJob_FullMethodName:                         api.RoleWrite,
	zeebepb.Gateway_ThrowError_FullMethodName:                      api.RoleWrite,
	zeebepb.Gateway_UpdateJobRetries_FullMethodName:                api.RoleWrite,
	zeebepb.Gateway_UpdateJobPriority_FullMethodName:               api.RoleWrite,
	zeebepb.Gateway_UpdateJobTimeout_FullMethodName:                api.RoleWrite,

	zeebepb.Gateway_DeployResource_FullMethodName: api.RoleAdmin,
	zeebepb.Gateway_DeployProcess_FullMethodName:  api.RoleAdmin,
	zeebepb.Gateway_DeleteResource_FullMethodName: api.RoleAdmin,

	// These need a token, or an unauthenticated client could make the node read large messages. Probes can use /healthz.
	"/grpc.health.v1.Health/Check": api.RoleRead,
	"/grpc.health.v1.Health/List":  api.RoleRead,
	"/grpc.health.v1.Health/Watch": api.RoleRead,
}
