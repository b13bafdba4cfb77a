package requests

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file is frozen. It serves what a suspended instance has queued under cluster version 3, and owns the auxiliary
// rows of the kind rows.AuxRefusedResult.
//
// The invariant: a job's result that a suspended instance has acknowledged lapses only if its job has gone.
// What the job refuses in its turn is kept by an incident, whose resolution tries it again.

func refusedResultKey(instance, incident uint64) rows.Key {
	return rows.Aux(instance, rows.AuxRefusedResult).Number(incident)
}

// KeepIfRefused is called after the turn of an acknowledged input, and reports whether an incident now keeps that. i may be nil.
func (ir *Handler) KeepIfRefused(i *instances.Instance, in *record.Input, result state.Result) bool {
	req := in.Request.GetRequest()
	if i == nil || result.Code == api.Code_OK || !calltrees.IsJobResult(req) {
		return false
	}
	job, _ := req.Target()
	if !i.AcceptsResult(job) || req.GetThrowError() != nil && i.IsListenersJob(job) { // Cluster version 2 queued such errors.
		return false
	}
	step, incident := ir.Runner.HoldResult(i.Instance, process.Cause{Time: ir.Meta.Now}, job, process.Refusal{Code: result.Code, Detail: result.Detail})
	ir.Rows.Insert(refusedResultKey(i.Key, incident), ir.Encode(in))
	ir.Instances.Record(i, step)
	return true
}

// retryRefusedResult makes the result that a resolved incident has kept, if any, a task of the resolution's run.
func (ir *Handler) retryRefusedResult(i *instances.Instance, incident uint64) {
	held := rows.Load[record.Input](ir.Rows, refusedResultKey(i.Key, incident))
	if held == nil {
		return
	}
	ir.Rows.Delete(refusedResultKey(i.Key, incident))
	ir.WithholdJob(i, held)
	ir.CallTrees.AddTask(i.Instance, 0, &record.Input{Instance: i.Key, Request: held.Request, Path: held.Path, Block: ir.Meta.Block, Journalled: true})
}

// TakeAcknowledgedMessage is Take for a message that a suspended instance, which may be nil, has queued. If that no longer
// fits, its catch event keeps it with an incident, as it does a published one.
func (ir *Handler) TakeAcknowledgedMessage(i *instances.Instance, cmd *record.Command) {
	if i != nil {
		causal := ir.CausalOfStep(cmd)
		causal.Acknowledged = true
		if step, refusal := ir.Run(i.Instance, cmd.Request, causal); refusal == nil {
			ir.Instances.Record(i, step)
		}
	}
}
