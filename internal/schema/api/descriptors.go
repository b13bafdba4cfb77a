package api

// NounInstance is what Target calls a process instance.
const NounInstance = "process instance"

const nounJob, nounUserTask = "job", "user task"

// What programs send: starts, messages, signals and jobs.
var workDescriptors = []described{
	describe((*Request).GetStart, descriptor[*Start]{role: RoleWrite, bulk: true, rule: ruleOfStart}),
	describe((*Request).GetEvaluateConditions, descriptor[*EvaluateConditions]{role: RoleWrite, bulk: true, rule: ruleOfConditions}),
	describe((*Request).GetPublish, descriptor[*Publish]{role: RoleWrite, bulk: true,
		rule: func(op *Publish, _ *Request, _ *Caller) Rule { return Rule{Actions: MayPublish, Name: &op.Name} }}),
	describe((*Request).GetBroadcast, descriptor[*Broadcast]{role: RoleWrite, bulk: true,
		rule: func(op *Broadcast, _ *Request, _ *Caller) Rule { return Rule{Actions: MayBroadcast, Name: &op.Name} }}),
	describe((*Request).GetSendMessage, descriptor[*SendMessage]{role: RoleWrite, bulk: true, key: (*SendMessage).GetInstanceKey, noun: NounInstance, actions: MayWrite}),
	describe((*Request).GetActivateJobs, descriptor[*ActivateJobs]{role: RoleWrite, bulk: true,
		rule: func(op *ActivateJobs, _ *Request, _ *Caller) Rule { return Rule{Actions: MayWork, Name: &op.Type} }}),
	describe((*Request).GetCompleteJob, descriptor[*CompleteJob]{role: RoleWrite, bulk: true, key: (*CompleteJob).GetJobKey, noun: nounJob, actions: working}),
	describe((*Request).GetFailJob, descriptor[*FailJob]{role: RoleWrite, bulk: true, key: (*FailJob).GetJobKey, noun: nounJob, actions: working}),
	describe((*Request).GetThrowError, descriptor[*ThrowError]{role: RoleWrite, bulk: true, key: (*ThrowError).GetJobKey, noun: nounJob, actions: working}),
	describe((*Request).GetUpdateJob, descriptor[*UpdateJob]{role: RoleWrite, key: (*UpdateJob).GetJobKey, noun: nounJob, actions: working}),
}

// What operators and other people do to instances.
var instanceDescriptors = []described{
	describe((*Request).GetCancel, descriptor[*Cancel]{role: RoleWrite, key: (*Cancel).GetInstanceKey, noun: NounInstance, actions: MayWrite}),
	describe((*Request).GetSuspend, descriptor[*Suspend]{role: RoleWrite, key: (*Suspend).GetInstanceKey, noun: NounInstance, actions: MayWrite}),
	describe((*Request).GetMoveTimer, descriptor[*MoveTimer]{role: RoleWrite, key: (*MoveTimer).GetInstanceKey, noun: NounInstance, actions: MayWrite}),
	describe((*Request).GetModify, descriptor[*Modify]{role: RoleWrite, key: (*Modify).GetInstanceKey, noun: NounInstance, actions: MayWrite}),
	describe((*Request).GetMigrate, descriptor[*Migrate]{role: RoleWrite, key: (*Migrate).GetInstanceKey, noun: NounInstance,
		rule: func(op *Migrate, r *Request, _ *Caller) Rule {
			return Rule{Actions: MayWrite, Keys: deployed(op.DefinitionKey, 0), Scope: &r.Scope}
		}}),
	describe((*Request).GetErase, descriptor[*Erase]{role: RoleAdmin, key: (*Erase).GetInstanceKey, noun: NounInstance,
		logged: func(op *Erase) []any { return []any{"instance", op.InstanceKey} }}),
	describe((*Request).GetResolveIncident, descriptor[*ResolveIncident]{role: RoleWrite, key: (*ResolveIncident).GetIncidentKey, noun: "incident", actions: MayWrite}),
	describe((*Request).GetSetVariables, descriptor[*SetVariables]{role: RoleWrite, key: (*SetVariables).GetScopeKey, noun: "element instance", actions: MayWrite}),
	describe((*Request).GetActivateAdHoc, descriptor[*ActivateAdHoc]{role: RoleWrite, key: (*ActivateAdHoc).GetSubprocessKey, noun: "ad-hoc subprocess", actions: MayWrite}),
	describe((*Request).GetCompleteUserTask, descriptor[*CompleteUserTask]{role: RoleWrite, key: (*CompleteUserTask).GetUserTaskKey, noun: nounUserTask, actions: MayClerk | MayWrite}),
	describe((*Request).GetAssignUserTask, descriptor[*AssignUserTask]{role: RoleWrite, key: (*AssignUserTask).GetUserTaskKey, noun: nounUserTask, rule: ruleOfAssignment}),
	describe((*Request).GetUpdateUserTask, descriptor[*UpdateUserTask]{role: RoleWrite, key: (*UpdateUserTask).GetUserTaskKey, noun: nounUserTask, actions: MayWrite}),
	describe((*Request).GetCreateBatch, descriptor[*BatchPlan]{roleOf: (*BatchPlan).Role,
		rule: func(op *BatchPlan, _ *Request, _ *Caller) Rule {
			return Rule{Actions: MayWrite, Keys: deployed(op.DefinitionKey, 0), Conditions: &op.Conditions, SharesID: true}
		},
		logged: func(op *BatchPlan) []any {
			if op.Type != BatchPlan_DELETE_PROCESS_INSTANCE {
				return nil
			}
			return []any{"type", op.Type.String()} // The filter may quote what is being erased.
		}}),
	// The engine also holds this one to the role of the operation's plan, once it has read that.
	describe((*Request).GetSteerBatch, descriptor[*SteerBatch]{role: RoleWrite, actions: MayWrite,
		logged: func(op *SteerBatch) []any { return []any{"batch", op.BatchKey, "state", op.State.String()} }}),
}

var readDescriptors = []described{
	describe((*Request).GetGetView, descriptor[*GetView]{role: RoleRead, key: (*GetView).GetInstanceKey, noun: NounInstance, actions: Seeing}),
	describe((*Request).GetGetInstance, descriptor[*GetInstance]{role: RoleRead, key: (*GetInstance).GetInstanceKey, noun: NounInstance, actions: Seeing}),
	describe((*Request).GetGetJournal, descriptor[*GetJournal]{role: RoleRead, key: (*GetJournal).GetInstanceKey, noun: NounInstance, actions: Seeing}),
	describe((*Request).GetGetUserTask, descriptor[*GetUserTask]{role: RoleRead, key: (*GetUserTask).GetUserTaskKey, noun: nounUserTask, actions: MayClerk | Seeing}),
	describe((*Request).GetGetMessage, descriptor[*GetMessage]{role: RoleRead, key: (*GetMessage).GetMessageKey, noun: "message", actions: MayPublish}),
	describe((*Request).GetGetSignal, descriptor[*GetSignal]{role: RoleRead, key: (*GetSignal).GetSignalKey, noun: "signal", actions: MayBroadcast}),
	describe((*Request).GetListMessages, descriptor[*ListMessages]{role: RoleRead,
		rule: func(op *ListMessages, _ *Request, _ *Caller) Rule {
			return Rule{Actions: MayPublish, Name: &op.Name, Scope: &op.Scope}
		}}),
	describe((*Request).GetListInstances, descriptor[*ListInstances]{role: RoleRead, rule: always[*ListInstances](Rule{})}),
	describe((*Request).GetSearch, descriptor[*Search]{role: RoleRead, rule: ruleOfSearch}),
	describe((*Request).GetCount, descriptor[*Count]{role: RoleRead, rule: ruleOfCount}),
	describe((*Request).GetReadFeed, descriptor[*ReadFeed]{role: RoleRead,
		rule: func(op *ReadFeed, _ *Request, _ *Caller) Rule { return Rule{Actions: Seeing, Scope: &op.Scope} }}),
	describe((*Request).GetGetBatches, descriptor[*GetBatches]{role: RoleRead,
		rule: func(op *GetBatches, _ *Request, _ *Caller) Rule { return Rule{Actions: Seeing, Scope: &op.Scope} }}),
	describe((*Request).GetGetDefinition, descriptor[*GetDefinition]{role: RoleRead,
		rule: func(op *GetDefinition, _ *Request, _ *Caller) Rule {
			return Rule{Actions: Seeing | MayStart, Keys: deployed(op.DefinitionKey, 0)}
		}}),
	describe((*Request).GetGetResource, descriptor[*GetResource]{role: RoleRead, rule: ruleOfResource}),
	describe((*Request).GetProposeMigration, descriptor[*ProposeMigration]{role: RoleRead,
		rule: func(op *ProposeMigration, _ *Request, _ *Caller) Rule {
			return Rule{Actions: Seeing, Keys: deployed(op.SourceKey, op.TargetKey)}
		}}),
	describe((*Request).GetEvaluateDecision, descriptor[*EvaluateDecision]{role: RoleRead,
		rule: func(op *EvaluateDecision, _ *Request, _ *Caller) Rule {
			return Rule{Actions: MayEvaluate, Name: &op.DecisionId, Keys: deployed(op.DecisionKey, 0)}
		}}),
	// This one reads nothing that is stored, and a task's form needs it.
	describe((*Request).GetEvaluateExpression, descriptor[*EvaluateExpression]{role: RoleRead, rule: always[*EvaluateExpression](Rule{Actions: MayClerk | Seeing | WithinTenants})}),
	describe((*Request).GetGetAuditLog, descriptor[*GetAuditLog]{role: RoleRead,
		rule: func(op *GetAuditLog, _ *Request, _ *Caller) Rule { return Rule{Scope: &op.Scope} }}),
	describe((*Request).GetGetTenants, descriptor[*GetTenants]{role: RoleRead,
		rule: func(op *GetTenants, _ *Request, _ *Caller) Rule { return Rule{Actions: AnyAction, Scope: &op.Scope} }}),
	describe((*Request).GetGetJobLimits, descriptor[*GetJobLimits]{role: RoleRead,
		rule: func(op *GetJobLimits, _ *Request, _ *Caller) Rule { return Rule{Scope: &op.Scope} }}),
	describe((*Request).GetGetClusterVariables, descriptor[*GetClusterVariables]{role: RoleRead,
		rule: func(op *GetClusterVariables, _ *Request, _ *Caller) Rule { return Rule{Scope: &op.Scope} }}),
	describe((*Request).GetGetBackup, descriptor[*GetBackup]{role: RoleRead, rule: always[*GetBackup](Rule{Actions: MayMonitor})}),
	// Stock clients ask for the topology as they connect.
	describe((*Request).GetGetCluster, descriptor[*GetCluster]{role: RoleRead, rule: always[*GetCluster](Rule{Actions: AnyAction})}),
}

// These are sent only by the node itself, for the routes of documents; see WithStore.
var documentDescriptors = []described{
	describe((*Request).GetStoreDocument, descriptor[*StoreDocument]{role: RoleWrite, key: (*StoreDocument).GetInstanceKey, noun: NounInstance,
		rule: func(op *StoreDocument, r *Request, _ *Caller) Rule {
			if op.Document == nil {
				return r.byKey(0)
			}
			return ruleOfDocument(usingDocuments&^MayRead, &op.Document.Id, r)
		}}),
	describe((*Request).GetGetDocument, descriptor[*GetDocument]{role: RoleRead,
		rule: func(op *GetDocument, r *Request, _ *Caller) Rule { return ruleOfDocument(usingDocuments, &op.Id, r) }}),
	describe((*Request).GetDeleteDocument, descriptor[*DeleteDocument]{role: RoleWrite,
		rule: func(op *DeleteDocument, r *Request, _ *Caller) Rule {
			return ruleOfDocument(usingDocuments&^MayRead, &op.Id, r)
		},
		logged: func(op *DeleteDocument) []any { return []any{"tenant", TenantOf(op.Id), "document", Bare(op.Id)} }}),
	describe((*Request).GetListDiscards, descriptor[*ListDiscards]{role: RoleRead, rule: always[*ListDiscards](Rule{})}),
	describe((*Request).GetForgetDiscard, descriptor[*Discard]{role: RoleAdmin, rule: always[*Discard](Rule{})}),
	describe((*Request).GetChooseStore, descriptor[*ChooseStore]{role: RoleAdmin, rule: always[*ChooseStore](Rule{})}),
}

// What changes the models and the cluster.
var adminDescriptors = []described{
	describe((*Request).GetDeploy, descriptor[*Deploy]{role: RoleAdmin, rule: always[*Deploy](Rule{InOneTenant: true, SharesID: true})}),
	describe((*Request).GetDeleteResource, descriptor[*DeleteResource]{role: RoleAdmin,
		rule: func(op *DeleteResource, _ *Request, _ *Caller) Rule {
			return Rule{Keys: deployed(op.ResourceKey, 0), SharesID: true}
		}}),
	describe((*Request).GetSuspendProcess, descriptor[*SuspendProcess]{role: RoleAdmin,
		rule: func(op *SuspendProcess, r *Request, _ *Caller) Rule {
			return Rule{Name: &op.ProcessId, Keys: deployed(op.DefinitionKey, 0), Scope: &r.Scope, SharesID: true}
		}}),
	describe((*Request).GetIndexVariable, descriptor[*IndexVariable]{role: RoleAdmin,
		rule: func(op *IndexVariable, _ *Request, _ *Caller) Rule { return Rule{Name: &op.ProcessId, SharesID: true} }}),
	describe((*Request).GetSetJobLimit, descriptor[*JobLimit]{role: RoleAdmin,
		rule: func(op *JobLimit, _ *Request, _ *Caller) Rule { return Rule{Name: &op.Type, SharesID: true} }}),
	describe((*Request).GetSetClusterVariable, descriptor[*SetClusterVariable]{role: RoleAdmin,
		rule: func(op *SetClusterVariable, _ *Request, _ *Caller) Rule {
			if op.Global {
				return Rule{}
			}
			return Rule{Name: &op.Name, SharesID: true}
		}}),
	describe((*Request).GetSaveTenant, descriptor[*SaveTenant]{role: RoleAdmin, rule: always[*SaveTenant](Rule{})}),
	describe((*Request).GetChangeSettings, descriptor[*Settings]{role: RoleAdmin, rule: always[*Settings](Rule{})}),
	describe((*Request).GetBeginBackup, descriptor[*BeginBackup]{role: RoleAdmin, rule: always[*BeginBackup](Rule{})}),
	describe((*Request).GetDrain, descriptor[*Drain]{role: RoleAdmin, rule: always[*Drain](Rule{}),
		logged: func(op *Drain) []any { return []any{"drained", op.Node, "cancel", op.Cancel} }}),
}
