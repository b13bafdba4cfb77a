package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// instanceRequests applies the requests that address an instance, or one of its jobs, tasks or
// incidents.
//
// These are idempotent. The step that a request causes carries its request id and fingerprint in the
// journal, so a repeat is recognized for as long as the journal, or the dedup window, lasts. While a request
// is in its family's queue, its hold has the fingerprint instead.
type instanceRequests struct {
	*state
	instances    *instanceTable
	jobs         *jobQueues
	calls        *callTable
	timers       *timerQueue
	messageWaits *messageWaits
	fanouts      *signalFanouts
	families     *familyTable
	holds        *holdTable
}

var growsTooQuickly = refuseForDisk("and this instance's journal has been growing quickly")

// apply answers a repeat as the first attempt is answered. Any other request becomes an input.
func (ir *instanceRequests) apply(cmd *record.Command) Result {
	req := cmd.Request
	target, noun := req.Target()
	key, i := ir.instances.owner(target)
	if noun == api.NounInstance && key != target {
		return notFound(noun, target)
	}
	hold := holdOfRequest(req)
	queued := ir.holds.read(hold).GetQueued()
	switch fingerprint := cmp.Or(queued, ir.instances.receipt(i, key, target, req.RequestId)); {
	case fingerprint == cmd.Fingerprint:
		return Result{Hold: hold, Provisional: queued != 0}
	case fingerprint != 0:
		return reused(req.RequestId)
	case i == nil:
		return notFound(noun, target)
	case cmd.Deleted:
		return deleted(cmd)
	case ir.instances.disk.refuses(key, req):
		return growsTooQuickly
	case !ir.fanouts.catchUp(i):
		return putOff
	}
	ir.cause = ir.heldBy(hold)
	result := ir.submit(i, cmd, hold)
	if result.Code == api.Code_OK {
		result.Hold = hold
	}
	return result
}

func holdOfRequest(req *api.Request) uint64 {
	target, _ := req.Target()
	return holdFor(keys.Slot(target), target, req.RequestId)
}

func (ir *instanceRequests) submit(i *instance, cmd *record.Command, hold uint64) Result {
	target, _ := cmd.Request.Target()
	path, exists := i.PathOfKey(target)
	// A key never comes back, so a request for one that is gone can only be refused. A suspension waits for nothing.
	if suspend := cmd.Request.GetSuspend(); !exists || suspend != nil && !suspend.Resume {
		return ir.take(i, cmd)
	}
	in := &record.Input{Request: cmd, Path: []byte(path)}
	if !ir.families.hasRoom(i.Instance) && !isImpatient(in) {
		return refuse(api.Code_RESOURCE_EXHAUSTED, "too many requests are waiting for their turn at instance %d; nothing was stored, try again later", i.Key)
	}
	result, isQueued := ir.families.submit(i, in)
	if isQueued {
		ir.holds.change(hold).Queued = cmd.Fingerprint
		ir.withholdJob(i, in)
		result.Provisional = true
	}
	return result
}

// answer passes on the result of an input that has left the queue, if that is a request.
func (ir *instanceRequests) answer(in *record.Input, result Result) {
	if in.Request != nil {
		result.Hold = holdOfRequest(in.Request.Request)
		ir.holds.change(result.Hold).Queued = 0
		ir.effects.Outcomes = append(ir.effects.Outcomes, result)
	}
}

// take runs a request in its turn and records its step. i may be nil.
func (ir *instanceRequests) take(i *instance, cmd *record.Command) Result {
	req := cmd.Request
	target, noun := req.Target()
	if i == nil {
		return notFound(noun, target)
	}
	_, exists := i.PathOfKey(target)
	if exists && i.Suspended() && !isRepair(req) && (i.Running() || ir.hasInputsAhead(i)) {
		return refuse(api.Code_INVALID_STATE, "instance %d is suspended, and has earlier inputs to take first: resume it, and try again", i.Key)
	}
	isEarly := req.GetSetVariables() != nil && i.ShownState() == api.State_SUSPENDED && ir.hasInputsAhead(i)
	if isEarly && exists && i.Watches(req.GetSetVariables().Variables) { // The condition's event must not pass earlier inputs.
		return ir.families.taker.Park(i, &record.Input{Request: cmd, At: ir.meta.Now, Block: ir.meta.Block})
	}
	if isEarly && !ir.canPark(i, req.SizeVT()) {
		return noRoomToPark(i)
	}
	step, refusal := ir.run(i.Instance, req, ir.causeOfStep(cmd))
	if refusal != nil {
		return Result{Code: refusal.Code, Detail: refusal.Detail}
	}
	if req.GetSuspend() != nil {
		ir.applySuspension(i)
	}
	if isEarly {
		ir.families.collect(i.Instance, &record.Input{Written: req.GetSetVariables(), At: ir.meta.Now, Block: ir.meta.Block, Cause: ir.unheld().record()})
	}
	ir.instances.record(i, step)
	return Result{}
}

func (ir *instanceRequests) causeOfStep(cmd *record.Command) process.Cause {
	target, _ := cmd.Request.Target()
	return process.Cause{
		Time: ir.meta.Now, RequestID: cmd.Request.RequestId, Actor: cmd.Actor, Receipt: process.Receipt{Target: target, Fingerprint: cmd.Fingerprint},
	}
}

// isRepair reports whether a request is one of an operator's, which a suspended instance takes ahead of its backlog.
func isRepair(req *api.Request) bool {
	switch req.Op.(type) {
	case *api.Request_CompleteUserTask, *api.Request_AssignUserTask, *api.Request_UpdateUserTask, *api.Request_ActivateAdHoc:
		return false
	default:
		return !isJobResult(req)
	}
}

func isJobResult(req *api.Request) bool { return endsJob(req) || req.GetFailJob() != nil }

// endsJob reports whether a request, which may be nil, is the last result of a job.
func endsJob(req *api.Request) bool { return req.GetCompleteJob() != nil || req.GetThrowError() != nil }

// withholdJob keeps a job from being handed out again while an input that ends it waits for its turn.
func (ir *instanceRequests) withholdJob(i *instance, in *record.Input) {
	if req := in.Request.GetRequest(); endsJob(req) {
		job, _ := req.Target()
		ir.jobs.reserve(i.Instance, job, req.RequestId)
	}
}

// restoreJob undoes withholdJob once the input has had its turn. i may be nil.
func (ir *instanceRequests) restoreJob(i *instance, in *record.Input) {
	if req := in.Request.GetRequest(); i != nil && endsJob(req) {
		job, _ := req.Target()
		ir.jobs.release(i.Instance, job)
	}
}

// refuseToPark returns why a suspended instance cannot queue a request. Its code is OK if it can.
func (ir *instanceRequests) refuseToPark(i *instance, in *record.Input) Result {
	req := in.Request.Request
	job, _ := req.Target()
	switch {
	case isJobResult(req) && ir.jobs.hasOtherResult(i.Instance, job, req.RequestId):
		return refuse(api.Code_NOT_FOUND, "job %d has had a result already, which its instance will take when it is resumed", job)
	case !endsJob(req) && !ir.canPark(i, in.SizeVT()+i.Weight()):
		return noRoomToPark(i)
	default:
		return Result{}
	}
}

func (ir *instanceRequests) canPark(i *instance, size int) bool {
	return int(ir.families.backlog(i.Key).Bytes)+size <= api.MaxInstanceVariables
}

func noRoomToPark(i *instance) Result {
	return refuse(api.Code_TOO_LARGE, "instance %d is suspended, and has no room to queue this: resume it, and try again", i.Key)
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
		return ir.runner.Suspend(inst, cause, op.Suspend)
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
		if ir.calls.isOrphan(inst) {
			return ir.runner.Terminate(inst, cause, op.Cancel.SkipListeners), nil
		}
		return ir.runner.Cancel(inst, cause, op.Cancel)
	default:
		return nil, &process.Refusal{Code: api.Code_INVALID_ARGUMENT, Detail: "this request is not a write"}
	}
}

func notFound(noun string, key uint64) Result {
	return refuse(api.Code_NOT_FOUND, "there is no %s with key %d: it never existed, or is no longer kept", noun, key)
}
