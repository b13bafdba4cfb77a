package starts

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Conditionals evaluates the conditional start events of processes. It owns rows.TableEvaluation.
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
type Conditionals struct {
	*state.State
	Models    *instances.Models
	Instances *instances.Table
	Starts    *Table
}

// Evaluate applies an EvaluateConditions request.
func (cs *Conditionals) Evaluate(cmd *record.Command, op *api.EvaluateConditions) state.Result {
	requestID := cmd.Request.RequestId
	row := rows.In(rows.TableEvaluation).Slot(cmd.Slot).Text(requestID)
	e := rows.Load[record.ConditionalEvaluation](cs.Rows, row)
	switch {
	case e == nil && cmd.Deleted:
		return state.Deleted(cmd)
	case e == nil && cs.Meta.DiskNearlyFull:
		return state.RefuseForDisk("and this request may start instances")
	case e == nil:
		e = &record.ConditionalEvaluation{
			Key: cs.NewKey(cmd.Slot), RequestId: requestID, Fingerprint: cmd.Fingerprint, Definitions: cmd.Definitions, Variables: op.Variables,
		}
		if !cs.advance(row, e) {
			cs.Sweeps.Soon(state.SweepConditionalStarts, row)
		}
	case !cmd.Repeats(e.Fingerprint):
		return state.Reused(requestID)
	case !isDone(e) && !cs.Meta.DiskNearlyFull:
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
func (cs *Conditionals) advance(row rows.Key, e *record.ConditionalEvaluation) (done bool) {
	for len(e.Definitions) > 0 && !cs.Meter.Exhausted() {
		cs.evaluateNext(e)
	}
	for len(e.Definitions) == 0 && len(e.Holding) > 0 && cs.MayStartMore() {
		cs.CausedBy(cs.WithBarrier(outbox.BarrierOfStart(e.Key)), func() { cs.startNext(e) })
	}
	if isDone(e) {
		e.Variables = nil
		cs.Sweeps.At(cs.Meta.Now+cs.IdLife(), state.SweepEvaluation, row)
	}
	cs.Rows.Put(row, cs.Encode(e))
	return isDone(e)
}

func (cs *Conditionals) evaluateNext(e *record.ConditionalEvaluation) {
	m := cs.Models.Process(e.Definitions[0])
	if int(e.StartsDone) == len(m.ConditionalStarts) {
		e.Definitions = e.Definitions[1:]
		e.StartsDone = 0
		return
	}
	start := m.ConditionalStarts[e.StartsDone]
	e.StartsDone++
	if cs.Runner.StartConditionHolds(start, e.Key, cs.Meta.Now, e.Variables) {
		e.Holding = append(e.Holding, &record.HoldingStart{Definition: m.Definition.Key, Element: uint32(start.Index)})
	}
	if len(e.Holding)*len(e.Variables) > maxEvaluationBytes {
		e.TooLarge = true
		e.Definitions = nil
		e.Holding = nil
	}
}

func (cs *Conditionals) startNext(e *record.ConditionalEvaluation) {
	m := cs.Models.Process(e.Holding[0].Definition)
	start := m.Elements[e.Holding[0].Element]
	e.Holding = e.Holding[1:]
	i := cs.Instances.Blank(keys.Slot(e.Key), m)
	causal := process.Cause{Time: cs.Meta.Now, RequestID: e.RequestId}
	cs.Starts.CreateWithoutRequest(i, cs.Runner.StartByCondition(i.Instance, m.Definition.Key, causal, start, e.Key, e.Variables))
	e.Started = append(e.Started, &api.StartedInstance{Key: i.Key, DefinitionKey: m.Definition.Key})
	cs.Instances.Release()
}

// Resume goes on with an evaluation for its sweep, and reports whether it is done.
func (cs *Conditionals) Resume(row rows.Key) (done bool) {
	e := rows.Load[record.ConditionalEvaluation](cs.Rows, row)
	return isDone(e) || !cs.Meta.DiskNearlyFull && cs.advance(row, e)
}

// Forget deletes an evaluation's row, or looks again later if one of its instances is kept.
func (cs *Conditionals) Forget(row rows.Key) {
	defer cs.Instances.Release()
	for _, started := range rows.Load[record.ConditionalEvaluation](cs.Rows, row).GetStarted() {
		if until := cs.Instances.KeptUntil(started.Key); until != 0 {
			cs.Sweeps.At(max(until, cs.Meta.Passed), state.SweepEvaluation, row)
			return
		}
	}
	cs.Rows.Delete(row)
}

// answerEvaluation returns the reply to an evaluation as it stands now.
func answerEvaluation(e *record.ConditionalEvaluation) state.Result {
	if !isDone(e) {
		return state.PutOff
	}
	if e.TooLarge {
		return state.Refuse(api.Code_TOO_LARGE, "each instance that this would start gets a copy of the variables, and together those exceed %d MiB, so none was started: "+
			"send fewer variables, or evaluate one process definition at a time", maxEvaluationBytes>>20)
	}
	return state.Result{Key: e.Key, Started: &api.StartedInstances{Instances: e.Started}, Barrier: outbox.BarrierOfStart(e.Key)}
}
