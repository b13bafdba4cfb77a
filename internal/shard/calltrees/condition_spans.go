package calltrees

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file implements process.ConditionSpans, and owns the auxiliary rows of the kind rows.AuxCondition.
// A span without a known beginning has always held, so that doubt loses no signal.

// maxEndedSpans bounds a row. The oldest two are joined beyond it.
const maxEndedSpans = 8

func conditionKey(inst *process.Instance, scope uint64, expression string) rows.Key {
	return rows.Aux(inst.Key, rows.AuxCondition).Number(scope).Number(xxhash.Sum64String(expression))
}

// NoteCondition implements process.Host.
func (ft *Table) NoteCondition(inst *process.Instance, scope uint64, expression string, by process.TokenContext, held, holds bool) {
	key := conditionKey(inst, scope, expression)
	spans := cmp.Or(rows.Load[record.ConditionSpans](ft.Rows, key), new(record.ConditionSpans))
	switch write := ft.CausalWith(by); {
	case !held || holds && write.Since().Before(after(state.CausalContext{}, spans.Since).Since()):
		spans.Since = []byte(ft.tokenContextOf(write))
	case holds:
		return
	default:
		spans.Ended = append(spans.Ended, &record.ConditionSpan{Since: spans.Since, Until: &record.InputPosition{At: write.From, Serial: write.Serial}})
		spans.Since = nil
	}
	if len(spans.Ended) > maxEndedSpans {
		spans.Ended[1].Since = spans.Ended[0].Since
		spans.Ended = spans.Ended[1:]
	}
	ft.Rows.Put(key, ft.Encode(spans))
}

// SinceCondition implements process.Host.
func (ft *Table) SinceCondition(inst *process.Instance, scope uint64, expression string, own process.TokenContext) process.TokenContext {
	spans := rows.Load[record.ConditionSpans](ft.Rows, conditionKey(inst, scope, expression))
	token := ft.CausalWith(own)
	write := spans.GetSince()
	if n := slices.IndexFunc(spans.GetEnded(), func(s *record.ConditionSpan) bool {
		return token.Since().Before(state.Moment{At: s.Until.At, Serial: s.Until.Serial})
	}); n >= 0 {
		write = spans.Ended[n].Since
	}
	if both := after(token, write); token.Since().Before(both.Since()) {
		return ft.beyondStep(both)
	}
	return own
}

// JudgeLater implements process.Host. It keeps the oldest former value of each variable, and the latest token context.
func (ft *Table) JudgeLater(inst *process.Instance, scope uint64, by process.TokenContext, former []byte) {
	ft.Running(inst).Unjudged = true
	key := rows.Aux(inst.CallTree(), rows.AuxUnjudged).Key(inst.Key).Number(scope)
	row := cmp.Or(rows.Load[record.Input](ft.Rows, key), &record.Input{Writes: []*record.ScopeWrite{{}}})
	kept := row.Writes[0]
	tokenContext := ft.tokenContextOf(after(ft.CausalWith(by), row.TokenContext))
	isNew := after(state.CausalContext{}, row.TokenContext).Since().Before(ft.CausalWith(by).Since())
	for name, value := range variables.All(former) {
		if variables.Get(kept.Variables, string(name)) == nil {
			kept.Variables = variables.Append(kept.Variables, name, value)
			isNew = true
		}
	}
	if isNew {
		row.TokenContext = []byte(tokenContext)
		ft.Rows.Put(key, ft.Encode(row))
	}
}

// JudgesLater implements process.Host.
func (ft *Table) JudgesLater(inst *process.Instance) bool {
	f := ft.loaded.Get(inst.CallTree())
	return f != nil && f.Unjudged
}

// judgeNext is the last work of a run that has any left to judge.
func (ft *Table) judgeNext(f *callTree) {
	all := rows.Aux(f.key, rows.AuxUnjudged)
	found := ft.Rows.FirstKeys(all, all.End(), 1)
	f.Unjudged = len(found) > 0
	for _, key := range found {
		row := rows.Load[record.Input](ft.Rows, key)
		ft.Rows.Delete(key)
		instance, scope := rows.InstanceAndWait(key)
		if i := ft.Instances.Get(instance); i != nil {
			ft.Runner.Judge(i.Instance, ft.Meta.Now, scope, process.TokenContext(row.TokenContext), row.Writes[0].Variables)
		}
	}
}
