package gateway

import "github.com/millrace-io/millrace/internal/schema/api"

// A rule says how grants and tenants apply to one request. The zero rule refuses it.
type rule struct {
	// actions are those whose grants count.
	actions api.Actions
	// name, unless it is nil or empty, must be granted, and is qualified. The ids of the keys that are not zero must be granted too.
	name *string
	keys [2]uint64
	// inOneTenant says that the request acts in one tenant, even if it has no name or key.
	inOneTenant bool
	// sharesID says that the engine keeps the request's id under no name or key, so that the id itself must be qualified.
	sharesID bool
	// scope and conditions, where they are not nil, are the places in the request that get the caller's scope.
	scope      **api.Scope
	conditions *[]*api.Condition
	// ownsID says that only the same caller may repeat the request, as with a scope. A repeat could tell another the result of an instance.
	ownsID bool
}

// opensTo returns the actions that allow the request. A role within tenants allows whatever the guard can limit to those.
func (r rule) opensTo() api.Actions {
	if r.name != nil || r.keys[0] != 0 || r.inOneTenant || r.scope != nil || r.conditions != nil {
		return r.actions | api.WithinTenants
	}
	return r.actions
}

func (r rule) hasName() bool { return r.name != nil && *r.name != "" }

const (
	seeing     = api.MayRead | api.MayWrite
	monitoring = api.MayMonitor | api.MayMonitorTenants
	starting   = api.MayStart | api.MayWrite
)

func deployed(one, other uint64) [2]uint64 { return [2]uint64{one, other} }

func ruleOf(req *api.Request, caller *api.Caller) rule {
	byKey := func(actions api.Actions) rule { return rule{actions: actions, scope: &req.Scope} }
	switch op := req.Op.(type) {
	case *api.Request_Start:
		actions := starting
		if len(op.Start.StartBefore)+len(op.Start.TerminateAfter) > 0 {
			actions = api.MayWrite // These skip steps.
		}
		return rule{actions: actions, name: &op.Start.ProcessId, keys: deployed(op.Start.DefinitionKey, 0), ownsID: true}
	case *api.Request_EvaluateConditions:
		if key := op.EvaluateConditions.DefinitionKey; key != 0 {
			return rule{actions: starting, keys: deployed(key, 0), ownsID: true, sharesID: true}
		}
		return rule{inOneTenant: true, sharesID: true}
	case *api.Request_Publish:
		return rule{actions: api.MayPublish, name: &op.Publish.Name}
	case *api.Request_GetMessage:
		return byKey(api.MayPublish)
	case *api.Request_ListMessages:
		return rule{actions: api.MayPublish, name: &op.ListMessages.Name, scope: &op.ListMessages.Scope}
	case *api.Request_Broadcast:
		return rule{actions: api.MayBroadcast, name: &op.Broadcast.Name}
	case *api.Request_GetSignal:
		return byKey(api.MayBroadcast)
	case *api.Request_EvaluateDecision:
		return rule{actions: api.MayEvaluate, name: &op.EvaluateDecision.DecisionId, keys: deployed(op.EvaluateDecision.DecisionKey, 0)}
	case *api.Request_ActivateJobs:
		return rule{actions: api.MayWork, name: &op.ActivateJobs.Type}
	case *api.Request_CompleteJob, *api.Request_FailJob, *api.Request_ThrowError, *api.Request_UpdateJob:
		return byKey(api.MayWork | api.MayWrite)
	case *api.Request_GetUserTask:
		return byKey(api.MayClerk | seeing)
	case *api.Request_CompleteUserTask:
		return byKey(api.MayClerk | api.MayWrite)
	case *api.Request_AssignUserTask:
		if to := op.AssignUserTask.Assignee; to == "" || to == caller.Name {
			return byKey(api.MayClerk | api.MayWrite)
		}
		return byKey(api.MayWrite)
	case *api.Request_Cancel, *api.Request_ResolveIncident, *api.Request_SetVariables, *api.Request_ActivateAdHoc, *api.Request_Modify,
		*api.Request_UpdateUserTask, *api.Request_MoveTimer, *api.Request_Suspend, *api.Request_SendMessage, *api.Request_SteerBatch:
		return byKey(api.MayWrite)
	case *api.Request_Migrate:
		return rule{actions: api.MayWrite, keys: deployed(op.Migrate.DefinitionKey, 0), scope: &req.Scope}
	case *api.Request_GetView, *api.Request_GetInstance, *api.Request_GetJournal:
		return byKey(seeing)
	case *api.Request_CreateBatch:
		return rule{actions: api.MayWrite, keys: deployed(op.CreateBatch.DefinitionKey, 0), conditions: &op.CreateBatch.Conditions, sharesID: true}
	case *api.Request_GetBatches:
		return rule{actions: seeing, scope: &op.GetBatches.Scope}
	case *api.Request_ReadFeed:
		return rule{actions: seeing, scope: &op.ReadFeed.Scope}
	case *api.Request_ProposeMigration:
		return rule{actions: seeing, keys: deployed(op.ProposeMigration.SourceKey, op.ProposeMigration.TargetKey)}
	case *api.Request_GetDefinition:
		return rule{actions: seeing | api.MayStart, keys: deployed(op.GetDefinition.DefinitionKey, 0)}
	case *api.Request_GetResource:
		switch op.GetResource.Kind {
		case api.GetResource_USER_TASK:
			return byKey(api.MayClerk | seeing)
		case api.GetResource_DEFINITION:
			return rule{actions: seeing | api.MayStart, keys: deployed(op.GetResource.Key, 0)}
		}
		return rule{keys: deployed(op.GetResource.Key, 0)}
	case *api.Request_Erase:
		return byKey(0)
	case *api.Request_Deploy:
		return rule{inOneTenant: true, sharesID: true}
	case *api.Request_DeleteResource:
		return rule{keys: deployed(op.DeleteResource.ResourceKey, 0), sharesID: true}
	case *api.Request_SuspendProcess:
		return rule{name: &op.SuspendProcess.ProcessId, keys: deployed(op.SuspendProcess.DefinitionKey, 0), scope: &req.Scope, sharesID: true}
	case *api.Request_IndexVariable:
		return rule{name: &op.IndexVariable.ProcessId, sharesID: true}
	case *api.Request_GetAuditLog:
		return rule{scope: &op.GetAuditLog.Scope}
	case *api.Request_GetTenants:
		return rule{actions: api.AnyAction, scope: &op.GetTenants.Scope}
	case *api.Request_EvaluateExpression:
		return rule{actions: api.MayClerk | seeing | api.WithinTenants} // It reads nothing that is stored, and a task's form needs it.
	case *api.Request_Search:
		return ruleOfSearch(op.Search, req.Tenant, caller)
	case *api.Request_Count:
		if query := op.Count.Statistics; query != nil { // It can show the values of variables, so it is not for monitors.
			return rule{actions: seeing, name: &query.ProcessId, scope: &op.Count.Scope}
		}
		if caller.Has(api.MayMonitor) && req.Tenant == "" || op.Count.TimerHours > 0 { // Timers are not counted by process.
			return rule{actions: api.MayMonitor}
		}
		return rule{actions: seeing | monitoring, scope: &op.Count.Scope}
	case *api.Request_GetBackup:
		return rule{actions: api.MayMonitor}
	case *api.Request_GetCluster:
		return rule{actions: api.AnyAction} // Stock clients ask for the topology as they connect.
	}
	return rule{}
}

func ruleOfSearch(op *api.Search, tenant string, caller *api.Caller) rule {
	r := rule{actions: seeing, conditions: &op.Conditions}
	switch op.Kind {
	case api.Search_DEFINITIONS:
		r.actions |= api.MayStart
		if op.Inventory {
			break // It lists only what GetDefinition gives.
		}
		if caller.Has(api.MayMonitor) && tenant == "" {
			return rule{actions: api.MayMonitor} // Counts name every process anyway.
		}
		r.actions |= monitoring
	case api.Search_USER_TASKS, api.Search_TASK_VARIABLES, api.Search_EFFECTIVE_TASK_VARIABLES:
		r.actions |= api.MayClerk
	case api.Search_DECISIONS:
		r.actions = api.MayEvaluate
	case api.Search_REQUIREMENTS:
		r.actions = 0 // A file may have decisions that are not granted.
	}
	return r
}
