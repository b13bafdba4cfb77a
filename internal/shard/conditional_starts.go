package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// conditionalStarts evaluates the conditional start events of processes. It owns tableEvaluation.
//
// The problem: one request can start any number of instances. It must be refused as a whole or take effect
// as a whole, and each instance must start once, however often the request is repeated.
//
// The invariant: an evaluation's row lists exactly the instances that it has started, and the start events
// that it has yet to evaluate or to start. Both change in the commit that starts an instance.
//
// The steps:
//
//  1. The node sends the request to the slot of its request id, with the definitions to evaluate. All the
//     instances start on that shard, so requests spread over the cluster and none involves two shards.
//  2. The shard evaluates all the conditions, and refuses the request if it would store too much. Otherwise it
//     starts the instances. Each entry does as much as its budget allows, and nothing while the disk is nearly
//     full. A sweep goes on with the rest, so that happens even if the client gives up. Each repeat of the
//     request goes on with it too.
//  3. The request is answered when none is left, and the signal waits of the new instances are open.
//  4. Another sweep deletes the row after the dedup window, once none of its instances is kept.
type conditionalStarts struct {
	*state
	models    *modelTable
	instances *instanceTable
	starts    *startTable
}

// evaluate applies an EvaluateConditions request.
func (cs *conditionalStarts) evaluate(cmd *record.Command, op *api.EvaluateConditions) Result {
	requestID := cmd.Request.RequestId
	row := rows.In(tableEvaluation).Slot(cmd.Slot).Text(requestID)
	e := rows.Load[record.ConditionalEvaluation](cs.rows, row)
	switch {
	case e == nil && cmd.Deleted:
		return deleted(cmd)
	case e == nil && cs.meta.DiskNearlyFull:
		return refuseForDisk("and this request may start instances")
	case e == nil:
		e = &record.ConditionalEvaluation{
			Key: cs.newKey(cmd.Slot), RequestId: requestID, Fingerprint: cmd.Fingerprint, Definitions: cmd.Definitions, Variables: op.Variables,
		}
		if !cs.advance(row, e) {
			cs.sweeps.soon(sweepConditionalStarts, row)
		}
	case e.Fingerprint != cmd.Fingerprint:
		return reused(requestID)
	case !isDone(e) && !cs.meta.DiskNearlyFull:
		cs.advance(row, e)
	}
	return answerEvaluation(e)
}

// maxEvaluationBytes bounds the copies of its variables that one evaluation may store.
const maxEvaluationBytes = 1 << 30

func isDone(e *record.ConditionalEvaluation) bool {
	return len(e.GetDefinitions()) == 0 && len(e.GetHolding()) == 0
}

// advance evaluates conditions and starts instances as far as it may, saves the row, and reports whether all are done.
func (cs *conditionalStarts) advance(row rows.Key, e *record.ConditionalEvaluation) (done bool) {
	for len(e.Definitions) > 0 && !cs.meter.Exhausted() {
		cs.evaluateNext(e)
	}
	for len(e.Definitions) == 0 && len(e.Holding) > 0 && cs.mayStartMore() {
		cs.causedBy(cs.heldBy(holdOfStart(e.Key)), func() { cs.startNext(e) })
	}
	if isDone(e) {
		e.Variables = nil
		cs.sweeps.at(cs.meta.Now+cs.idLife(), sweepEvaluation, row)
	}
	cs.rows.Put(row, cs.encode(e))
	return isDone(e)
}

func (cs *conditionalStarts) evaluateNext(e *record.ConditionalEvaluation) {
	m := cs.models.process(e.Definitions[0])
	if int(e.StartsDone) == len(m.ConditionalStarts) {
		e.Definitions = e.Definitions[1:]
		e.StartsDone = 0
		return
	}
	start := m.ConditionalStarts[e.StartsDone]
	e.StartsDone++
	if cs.runner.StartConditionHolds(start, e.Key, cs.meta.Now, e.Variables) {
		e.Holding = append(e.Holding, &record.HoldingStart{Definition: m.definition.Key, Element: uint32(start.Index)})
	}
	if len(e.Holding)*len(e.Variables) > maxEvaluationBytes {
		e.TooLarge = true
		e.Definitions = nil
		e.Holding = nil
	}
}

func (cs *conditionalStarts) startNext(e *record.ConditionalEvaluation) {
	m := cs.models.process(e.Holding[0].Definition)
	start := m.Elements[e.Holding[0].Element]
	e.Holding = e.Holding[1:]
	i := cs.instances.blank(keys.Slot(e.Key), m)
	cause := process.Cause{Time: cs.meta.Now, RequestID: e.RequestId}
	cs.starts.createWithoutRequest(i, cs.runner.StartByCondition(i.Instance, m.definition.Key, cause, start, e.Key, e.Variables))
	e.Started = append(e.Started, &api.StartedInstance{Key: i.Key, DefinitionKey: m.definition.Key})
	cs.instances.release()
}

// resume goes on with an evaluation for its sweep, and reports whether it is done.
func (cs *conditionalStarts) resume(row rows.Key) (done bool) {
	e := rows.Load[record.ConditionalEvaluation](cs.rows, row)
	return isDone(e) || !cs.meta.DiskNearlyFull && cs.advance(row, e)
}

// forget deletes an evaluation's row, or looks again later if one of its instances is kept.
func (cs *conditionalStarts) forget(row rows.Key) {
	defer cs.instances.release()
	for _, started := range rows.Load[record.ConditionalEvaluation](cs.rows, row).GetStarted() {
		if until := cs.instances.keptUntil(started.Key); until != 0 {
			cs.sweeps.at(max(until, cs.meta.Passed), sweepEvaluation, row)
			return
		}
	}
	cs.rows.Delete(row)
}

// answerEvaluation returns the reply to an evaluation as it stands now.
func answerEvaluation(e *record.ConditionalEvaluation) Result {
	if !isDone(e) {
		return putOff
	}
	if e.TooLarge {
		return refuse(api.Code_TOO_LARGE, "each instance that this would start gets a copy of the variables, and together those exceed %d MiB, so none was started: "+
			"send fewer variables, or evaluate one process definition at a time", maxEvaluationBytes>>20)
	}
	return Result{Key: e.Key, Started: &api.StartedInstances{Instances: e.Started}, Hold: holdOfStart(e.Key)}
}
