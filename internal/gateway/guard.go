package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The guard decides what a caller may do who lacks the role of a request, but has grants.
//
// The problem: most requests name only a key, and only the key's shard knows which process, job type or assignee is
// behind it. Asking it first would cost a round trip, and the answer could be out of date by the time of the write.
//
// The invariant: such a request reaches the engine only with all that it names allowed, and with a Scope for the rest.
// What lies outside a scope gets the same answer as what does not exist.
//
// The steps, of which ruleOf chooses some for each kind of request:
//
//  1. A request that gives a name is refused here unless the name is granted.
//  2. The key of a definition or a decision is turned into its id, which never changes, and is judged here too.
//  3. Any other key goes to its shard with the scope. The shard judges it as it reads, or as it applies the command.
//  4. A search or a batch operation gets the scope as one more condition, and so do counts and the feed.
type guard struct {
	engine api.Backend
	// ids has the id of each deployed thing that has been looked up, by its deployedKey.
	ids sync.Map
}

// A rule says how grants apply to one request. The zero rule refuses it.
type rule struct {
	// actions are those whose grants count.
	actions api.Actions
	// name, unless it is empty, must be granted, and so must the ids of the keys that are not zero.
	name string
	keys [2]deployedKey
	// scope and conditions, where they are not nil, are the places in the request that get the caller's scope.
	scope      **api.Scope
	conditions *[]*api.Condition
	// ownsID says that only the same caller may repeat the request, as with a scope. A repeat could tell another the result of an instance.
	ownsID bool
}

type deployedKey struct {
	key        uint64
	isDecision bool
}

const (
	seeing   = api.MayRead | api.MayWrite
	starting = api.MayStart | api.MayWrite
)

func definitions(one, other uint64) [2]deployedKey { return [2]deployedKey{{key: one}, {key: other}} }

func ruleOf(req *api.Request, caller *api.Caller) rule {
	byKey := func(actions api.Actions) rule { return rule{actions: actions, scope: &req.Scope} }
	switch op := req.Op.(type) {
	case *api.Request_Start:
		actions := starting
		if len(op.Start.StartBefore)+len(op.Start.TerminateAfter) > 0 {
			actions = api.MayWrite // These skip steps.
		}
		return rule{actions: actions, name: op.Start.ProcessId, keys: definitions(op.Start.DefinitionKey, 0), ownsID: true}
	case *api.Request_EvaluateConditions:
		if key := op.EvaluateConditions.DefinitionKey; key != 0 {
			return rule{actions: starting, keys: definitions(key, 0), ownsID: true}
		}
	case *api.Request_Publish:
		return rule{actions: api.MayPublish, name: op.Publish.Name}
	case *api.Request_GetMessage:
		return byKey(api.MayPublish)
	case *api.Request_ListMessages:
		return rule{actions: api.MayPublish, scope: &op.ListMessages.Scope}
	case *api.Request_Broadcast:
		return rule{actions: api.MayBroadcast, name: op.Broadcast.Name}
	case *api.Request_GetSignal:
		return byKey(api.MayBroadcast)
	case *api.Request_EvaluateDecision:
		return rule{actions: api.MayEvaluate, name: op.EvaluateDecision.DecisionId, keys: [2]deployedKey{{op.EvaluateDecision.DecisionKey, true}}}
	case *api.Request_ActivateJobs:
		return rule{actions: api.MayWork, name: op.ActivateJobs.Type}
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
		return rule{actions: api.MayWrite, keys: definitions(op.Migrate.DefinitionKey, 0), scope: &req.Scope}
	case *api.Request_GetView, *api.Request_GetInstance, *api.Request_GetJournal:
		return byKey(seeing)
	case *api.Request_CreateBatch:
		return rule{actions: api.MayWrite, keys: definitions(op.CreateBatch.DefinitionKey, 0), conditions: &op.CreateBatch.Conditions}
	case *api.Request_GetBatches:
		return rule{actions: seeing, scope: &op.GetBatches.Scope}
	case *api.Request_ReadFeed:
		return rule{actions: seeing, scope: &op.ReadFeed.Scope}
	case *api.Request_ProposeMigration:
		return rule{actions: seeing, keys: definitions(op.ProposeMigration.SourceKey, op.ProposeMigration.TargetKey)}
	case *api.Request_GetDefinition:
		return rule{actions: seeing | api.MayStart, keys: definitions(op.GetDefinition.DefinitionKey, 0)}
	case *api.Request_GetResource:
		switch op.GetResource.Kind {
		case api.GetResource_USER_TASK:
			return byKey(api.MayClerk | seeing)
		case api.GetResource_DEFINITION:
			return rule{actions: seeing | api.MayStart, keys: definitions(op.GetResource.Key, 0)}
		}
	case *api.Request_Search:
		return ruleOfSearch(op.Search, caller)
	case *api.Request_Count:
		// Timers are not counted by process, and statistics can show the values of variables.
		if op.Count.Statistics == nil && (caller.Has(api.MayMonitor) || op.Count.TimerHours > 0) {
			return rule{actions: api.MayMonitor}
		}
		return rule{actions: seeing, scope: &op.Count.Scope}
	case *api.Request_GetBackup:
		return rule{actions: api.MayMonitor}
	case *api.Request_GetCluster:
		return rule{actions: api.AnyAction} // Stock clients ask for the topology as they connect.
	}
	return rule{}
}

func ruleOfSearch(op *api.Search, caller *api.Caller) rule {
	r := rule{actions: seeing, conditions: &op.Conditions}
	switch op.Kind {
	case api.Search_DEFINITIONS:
		if caller.Has(api.MayMonitor) {
			return rule{actions: api.MayMonitor} // Counts name every process anyway.
		}
		r.actions |= api.MayStart
	case api.Search_USER_TASKS, api.Search_TASK_VARIABLES, api.Search_EFFECTIVE_TASK_VARIABLES:
		r.actions |= api.MayClerk
	case api.Search_DECISIONS:
		r.actions = api.MayEvaluate
	case api.Search_REQUIREMENTS:
		return rule{} // A file may have decisions that are not granted.
	}
	return r
}

// submit takes a valid request from a caller that lacks its role, and has a grant of one of the rule's actions.
func (g *guard) submit(ctx context.Context, caller *api.Caller, r rule, req *api.Request, done func(*api.Response)) {
	if r.name != "" && !caller.Allows(r.actions, r.name) {
		caller.Refused(req.Operation(), api.Code_PERMISSION_DENIED, "name", r.name)
		done(api.Failure(api.Code_PERMISSION_DENIED, "the token's roles do not allow this for %q: GET /api/v1/caller lists them", r.name))
		return
	}
	for i, deployed := range r.keys {
		if deployed.key != 0 {
			r.keys[i].key = 0
			g.submitIfGranted(ctx, caller, deployed, r, req, done)
			return
		}
	}
	if r.ownsID {
		req.Scope = &api.Scope{User: caller.Name}
	}
	if r.scope != nil {
		*r.scope = caller.Scope(r.actions)
		done = auditingNotFound(caller, req, done)
	}
	if r.conditions != nil {
		narrow(req, r.conditions, caller.Scope(r.actions))
	}
	if req.GetGetCluster() != nil && !caller.Has(api.MayMonitor) {
		done = showingOnlyTopology(done)
	}
	g.engine.Submit(ctx, req, done)
}

// narrow adds a scope to the conditions of a search or a batch operation.
func narrow(req *api.Request, conditions *[]*api.Condition, scope *api.Scope) {
	if search := req.GetSearch(); search != nil {
		// A gateway that reads page after page sends the same search again, so that stays as it is.
		search = proto.CloneOf(search)
		req.Op = &api.Request_Search{Search: search}
		conditions = &search.Conditions
	} else if req.RequestId != "" {
		// An operation's key follows from its request id alone, so another caller's id would lead to that one's operation.
		req.RequestId = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q%s", scope.User, req.RequestId)))
	}
	*conditions = append(*conditions, scope.Condition())
}

// submitIfGranted goes on with submit if the caller has a grant for the id of a key.
func (g *guard) submitIfGranted(ctx context.Context, caller *api.Caller, deployed deployedKey, r rule, req *api.Request, done func(*api.Response)) {
	judge := func(id string) {
		if id != "" && caller.Allows(r.actions, id) {
			g.submit(ctx, caller, r, req, done)
			return
		}
		caller.Refused(req.Operation(), api.Code_NOT_FOUND, "key", deployed.key)
		done(api.Failure(api.Code_NOT_FOUND, "there is no definition with key %d for which the token's roles allow this", deployed.key))
	}
	if id, known := g.ids.Load(deployed); known {
		judge(id.(string))
		return
	}
	g.engine.Submit(ctx, deployed.lookUp(), func(response *api.Response) {
		switch items := response.GetFound().GetItems(); {
		case len(items) > 0:
			id := cmp.Or(items[0].Decision.GetId(), items[0].Instance.GetDefinition().GetProcessId())
			g.ids.Store(deployed, id)
			judge(id)
		case response.Code == api.Code_OK || response.Code == api.Code_NOT_FOUND:
			judge("")
		default:
			done(api.RefuseForNow(api.Code_UNAVAILABLE, "this node cannot find out whether the token's roles allow this"))
		}
	})
}

func (d deployedKey) lookUp() *api.Request {
	if !d.isDecision {
		return &api.Request{Op: &api.Request_GetDefinition{GetDefinition: &api.GetDefinition{DefinitionKey: d.key}}}
	}
	byKey := &api.Condition{Field: api.FieldDecisionKey, Operands: []*api.Operand{{Number: int64(d.key)}}}
	return &api.Request{Op: &api.Request_Search{Search: &api.Search{Kind: api.Search_DECISIONS, Limit: 1, Conditions: []*api.Condition{byKey}}}}
}

// auditingNotFound records that a key was not found in the caller's scope. Not even this node is told whether it exists outside that.
func auditingNotFound(caller *api.Caller, req *api.Request, done func(*api.Response)) func(*api.Response) {
	key, _ := req.Target()
	key = cmp.Or(key, req.GetGetResource().GetKey(), req.GetSteerBatch().GetBatchKey(), req.GetGetBatches().GetBatchKey())
	if key == 0 {
		return done
	}
	operation := req.Operation()
	return func(response *api.Response) {
		if response.Code == api.Code_NOT_FOUND {
			caller.Refused(operation, response.Code, "key", key)
		}
		done(response)
	}
}

// showingOnlyTopology leaves out of a description of the cluster what tells of the work in it.
func showingOnlyTopology(done func(*api.Response)) func(*api.Response) {
	return func(response *api.Response) {
		response = proto.CloneOf(response)
		if cluster := response.GetCluster(); cluster != nil {
			cluster.Queues = nil
			for _, node := range cluster.Nodes {
				node.Activity = nil
			}
		}
		done(response)
	}
}
