package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// instanceRequests applies the requests that address an instance, or one of its jobs, tasks or
// incidents.
//
// These are idempotent. The step that a request causes carries its request id and fingerprint in the
// journal, so a repeat is recognized for as long as the journal, or the dedup window, lasts.
type instanceRequests struct {
	*state
	instances   *instanceTable
	jobs        *jobQueues
	fanouts     *signalFanouts
	barriers    *ackBarriers
	suspensions *suspensions
}

// apply answers a repeat from its receipt. Otherwise it runs the request and records its step.
func (ir *instanceRequests) apply(cmd *record.Command) Result {
	req := cmd.Request
	target, noun := req.Target()
	key, i := ir.instances.owner(target)
	if noun == api.NounInstance && key != target {
		return notFound(noun, target)
	}
	if fingerprint := ir.instances.receipt(i, key, target, req.RequestId); fingerprint == cmd.Fingerprint {
		return Result{Barrier: key}
	} else if fingerprint != 0 {
		return reused(req.RequestId)
	}
	if i == nil {
		return notFound(noun, target)
	}
	if cmd.Deleted {
		return deleted(cmd)
	}
	if ir.instances.disk.refuses(key, req) {
		return refuseForDisk("and this instance's journal has been growing quickly")
	}

	if !ir.fanouts.catchUp(i) {
		return putOff
	}
	if pause := pauseBefore(req, i.Instance, ir.meta.Now); pause != nil {
		ir.instances.record(i, ir.runner.FireTimer(i.Instance, process.Cause{Time: ir.meta.Now}, pause.ID))
	}
	if req.GetCompleteJob() != nil || req.GetCompleteUserTask() != nil {
		ir.runPathsBeforeResult(i, target)
	}
	mark := ir.barriers.mark(i)
	step, refusal := ir.run(i.Instance, req, process.Cause{
		Time:      ir.meta.Now,
		RequestID: req.RequestId,
		Actor:     cmd.Actor,
		Receipt:   process.Receipt{Target: target, Fingerprint: cmd.Fingerprint},
	})
	if refusal != nil {
		return Result{Code: refusal.Code, Detail: refusal.Detail}
	}
	ir.instances.record(i, step)
	return Result{Barrier: ir.barriers.keySince(mark, i)}
}

// runPathsBeforeResult lets a paused instance take a few more steps, if those may interrupt the task that is about to get its result.
// It does not put the request off until the instance has caught up, because the task's timer could then beat that result.
func (ir *instanceRequests) runPathsBeforeResult(i *instance, task uint64) {
	for since := ir.runner.Work(); ir.runner.Work()-since < process.BatchWork && !ir.meter.Exhausted(); {
		pause := i.DuePause(ir.meta.Now)
		if pause == nil || !ir.runner.MayOvertakeCondition(i.Instance, task) {
			return
		}
		ir.instances.record(i, ir.runner.FireTimer(i.Instance, process.Cause{Time: ir.meta.Now}, pause.ID))
	}
}

// pauseBefore returns the timer of a pause that is to end before a request runs, or nil.
func pauseBefore(req *api.Request, inst *process.Instance, now int64) *process.Wait {
	switch {
	case req.GetCancel() != nil:
		// The step may be one that a late timer or signal has postponed, and that would otherwise have run by now.
		return inst.DuePause(now)
	case bringsResult(req):
		return inst.PauseBefore(nil, now)
	default:
		return nil
	}
}

// bringsResult reports whether a request can end a wait.
func bringsResult(req *api.Request) bool {
	return req.GetCompleteJob() != nil || req.GetThrowError() != nil || req.GetCompleteUserTask() != nil || req.GetSendMessage() != nil
}

// run passes a request to the runner, and returns the step or the refusal.
func (ir *instanceRequests) run(inst *process.Instance, req *api.Request, cause process.Cause) ([]byte, *process.Refusal) {
	switch op := req.Op.(type) {
	case *api.Request_CompleteJob:
		return ir.runner.CompleteJob(inst, cause, op.CompleteJob)
	case *api.Request_FailJob:
		return ir.runner.FailJob(inst, cause, op.FailJob)
	case *api.Request_ThrowError:
		return ir.runner.ThrowError(inst, cause, op.ThrowError)
	case *api.Request_UpdateJob:
		return ir.jobs.update(inst, cause, op.UpdateJob)
	case *api.Request_ResolveIncident:
		return ir.runner.ResolveIncident(inst, cause, op.ResolveIncident)
	case *api.Request_SetVariables:
		return ir.runner.SetVariables(inst, cause, op.SetVariables)
	case *api.Request_SendMessage:
		return ir.runner.Send(inst, cause, op.SendMessage)
	case *api.Request_Modify:
		return ir.runner.Modify(inst, cause, op.Modify)
	case *api.Request_MoveTimer:
		return ir.runner.MoveTimer(inst, cause, op.MoveTimer)
	case *api.Request_Suspend:
		return ir.suspensions.apply(inst, cause, op.Suspend)
	case *api.Request_Migrate:
		ir.instances.models.pay(op.Migrate.DefinitionKey)
		return ir.runner.Migrate(inst, cause, op.Migrate)
	case *api.Request_CompleteUserTask:
		return ir.runner.CompleteUserTask(inst, cause, op.CompleteUserTask)
	case *api.Request_AssignUserTask:
		return ir.runner.AssignUserTask(inst, cause, op.AssignUserTask)
	case *api.Request_UpdateUserTask:
		return ir.runner.UpdateUserTask(inst, cause, op.UpdateUserTask)
	case *api.Request_ActivateAdHoc:
		return ir.runner.ActivateAdHoc(inst, cause, op.ActivateAdHoc)
	case *api.Request_Cancel:
		if ir.isOrphan(inst) {
			return ir.runner.Terminate(inst, cause), nil
		}
		return ir.runner.Cancel(inst, cause)
	default:
		return nil, &process.Refusal{Code: api.Code_INVALID_ARGUMENT, Detail: "this request is not a write"}
	}
}

func notFound(noun string, key uint64) Result {
	return refuse(api.Code_NOT_FOUND, "there is no %s with key %d: it never existed, or is no longer kept", noun, key)
}
