package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// instanceRequest runs a request that addresses an instance or a part of one.
func (s *Shard) instanceRequest(cmd *record.Command) Result {
	req := cmd.Request
	target, noun := req.Target()
	key, i := s.owner(target)
	if noun == api.NounInstance && key != target {
		return notFound(noun, target)
	}
	if fingerprint := s.receipt(i, key, target, req.RequestId); fingerprint == cmd.Fingerprint {
		return Result{Barrier: s.hold(i)}
	} else if fingerprint != 0 {
		return reused(req.RequestId)
	}
	if i == nil {
		return notFound(noun, target)
	}
	if cmd.Deleted {
		return deleted(cmd)
	}

	if !s.catchUp(i) {
		return putOff
	}
	step, refusal := s.run(i.Instance, req, process.Cause{
		Time:      s.meta.Now,
		RequestID: req.RequestId,
		Receipt:   process.Receipt{Target: target, Fingerprint: cmd.Fingerprint},
	})
	if refusal != nil {
		return Result{Code: refusal.Code, Detail: refusal.Detail}
	}
	s.record(i, step)
	return Result{Barrier: s.hold(i)}
}

func (s *Shard) run(inst *process.Instance, req *api.Request, cause process.Cause) ([]byte, *process.Refusal) {
	switch op := req.Op.(type) {
	case *api.Request_CompleteJob:
		return s.runner.CompleteJob(inst, cause, op.CompleteJob)
	case *api.Request_FailJob:
		return s.runner.FailJob(inst, cause, op.FailJob)
	case *api.Request_ThrowError:
		return s.runner.ThrowError(inst, cause, op.ThrowError)
	case *api.Request_UpdateJob:
		return s.updateJob(inst, cause, op.UpdateJob)
	case *api.Request_ResolveIncident:
		return s.runner.ResolveIncident(inst, cause, op.ResolveIncident)
	case *api.Request_SetVariables:
		return s.runner.SetVariables(inst, cause, op.SetVariables)
	case *api.Request_SendMessage:
		return s.runner.Send(inst, cause, op.SendMessage)
	case *api.Request_Modify:
		return s.runner.Modify(inst, cause, op.Modify)
	case *api.Request_Migrate:
		return s.migrate(inst, cause, op.Migrate)
	case *api.Request_CompleteUserTask:
		return s.runner.CompleteUserTask(inst, cause, op.CompleteUserTask)
	case *api.Request_AssignUserTask:
		return s.runner.AssignUserTask(inst, cause, op.AssignUserTask)
	case *api.Request_UpdateUserTask:
		return s.runner.UpdateUserTask(inst, cause, op.UpdateUserTask)
	case *api.Request_Cancel:
		return s.runner.Cancel(inst, cause)
	default:
		return nil, &process.Refusal{Code: api.Code_INVALID_ARGUMENT, Detail: "this request is not a write"}
	}
}

func notFound(noun string, key uint64) Result {
	return refuse(api.Code_NOT_FOUND, "there is no %s with key %d: it never existed, or is no longer kept", noun, key)
}

// processHost is the shard as a running instance sees it. It keeps a row for each
// open wait, by which the thing waited for finds the instance.
type processHost Shard

func (x *processHost) NextKey(instance, last uint64) uint64 {
	if next, ok := keys.Next(last); ok {
		return next
	}
	block := (*Shard)(x).newKey(keys.Slot(instance))
	x.rows.Insert(in(tableAlias).key(block), numberValue(instance))
	x.rows.Insert(annex(instance, annexAlias).key(block), []byte{})
	return block
}

func (x *processHost) Listening(signal string) bool {
	return (*Shard)(x).interest(signal).GetListening()
}

func (x *processHost) WaitOpened(inst *process.Instance, w *process.Wait) {
	switch s := (*Shard)(x); w.Kind {
	case process.JobWait:
		s.queueJob(inst, w)
	case process.TimerWait:
		s.setTimer(inst, w)
	case process.MessageWait:
		s.awaitMessage(inst, w)
	case process.SignalWait:
		s.subscribe(inst, w)
	case process.DecisionWait:
		s.askForDecision(inst, w)
	case process.ChildWait:
		s.call(inst, w)
	}
}

func (x *processHost) WaitClosed(inst *process.Instance, w *process.Wait) {
	switch s := (*Shard)(x); w.Kind {
	case process.JobWait:
		s.unqueueJob(w)
	case process.TimerWait:
		s.rows.Delete(timerKey(inst, w))
	case process.MessageWait:
		s.stopAwaitingMessage(inst, w)
	case process.SignalWait:
		s.unsubscribe(inst, w)
	case process.ChildWait:
		s.callOff(inst, w)
	}
}
