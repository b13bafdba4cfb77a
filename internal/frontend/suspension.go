package frontend

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// suspendProcess suspends or resumes definitions, and then perhaps creates a batch operation for their instances.
//
// The order matters. Once the rollout is over, every shard starts new instances in the new state. The batch
// operation then finds all the older ones, so even a process that starts itself cannot outrun it.
func (f *Frontend) suspendProcess(cmd *record.Command, op *api.SuspendProcess, deadline time.Duration, done func(*api.Response)) {
	if len(op.HoldBefore) == 0 {
		f.changeSuspension(cmd, op, deadline, done)
		return
	}
	f.readCatalog(resourceFlow, op.SizeVT(), func(m *catalog.Map) *api.Response { return f.checkHoldBefore(m.Selected(op), op.HoldBefore) }, func(verdict *api.Response) {
		if verdict.Code == api.Code_OK {
			f.changeSuspension(cmd, op, deadline, done)
		} else {
			done(verdict)
		}
	})
}

// maxCheckedVersions bounds the versions of a process, from the newest, that are parsed to find an element.
const maxCheckedVersions = 16

// checkHoldBefore refuses an element that none of some definitions has. If there are none, the catalog refuses the request.
func (f *Frontend) checkHoldBefore(definitions []*catalog.Definition, ids []string) *api.Response {
	unknown := slices.Clone(ids)
	for _, d := range slices.Backward(definitions[max(0, len(definitions)-maxCheckedVersions):]) {
		model, err := f.parse(d)
		if err != nil {
			return unreadableFile(err)
		}
		unknown = slices.DeleteFunc(unknown, model.CanHoldBefore)
		if len(unknown) == 0 {
			break
		}
	}
	if len(unknown) == 0 || len(definitions) == 0 {
		return new(api.Response)
	}
	refusal := api.Failure(api.Code_INVALID_ARGUMENT, bpmn.CannotHoldBefore, unknown[0], api.Bare(definitions[0].Definition.ProcessId))
	if len(definitions) > maxCheckedVersions {
		refusal.Detail += fmt.Sprintf(", or name its version if that is older than the newest %d", maxCheckedVersions)
	}
	return refusal
}

func (f *Frontend) changeSuspension(cmd *record.Command, op *api.SuspendProcess, deadline time.Duration, done func(*api.Response)) {
	f.changeResources(cmd, &record.CatalogCommand{Suspend: op}, deadline, func(response *api.Response) {
		changed := response.GetDeployment()
		if changed == nil || !op.IncludeInstances {
			done(response)
			return
		}
		create := &api.Request{RequestId: cmd.Request.RequestId, Op: &api.Request_CreateBatch{CreateBatch: suspensionPlan(op, changed.Definitions, cmd.Scope)}}
		batch := &record.Command{Request: create, Fingerprint: fingerprint(create), Actor: cmd.Actor}
		batchCoordinator{f}.createByKey(op.DefinitionKey, batch, op.Address(), deadline, func(created *api.Response) {
			if created.Code != api.Code_OK {
				// The catalog has stored its part, so this request can no longer be refused.
				done(api.Failure(api.Code_UNKNOWN, "the definitions are changed, but the batch operation for their instances was not confirmed: %s", created.Detail))
				return
			}
			changed.BatchKey = created.GetBatches().Batches[0].Key
			done(response)
		})
	})
}

func suspensionPlan(op *api.SuspendProcess, definitions []*api.Definition, scope *api.Scope) *api.BatchPlan {
	selected := &api.Condition{Field: api.FieldDefinitionKey}
	for _, d := range definitions {
		selected.Operands = append(selected.Operands, &api.Operand{Number: int64(d.Key)})
	}
	plan := &api.BatchPlan{Type: api.BatchPlan_SUSPEND_PROCESS_INSTANCE, Conditions: []*api.Condition{selected}, FollowsDefinition: true, HoldBefore: op.HoldBefore}
	if scope != nil { // This lets the tenant see the operation.
		plan.Conditions = append(plan.Conditions, scope.Condition())
	}
	if op.Resume {
		plan.Type = api.BatchPlan_RESUME_PROCESS_INSTANCE
	}
	return plan
}
