package families

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file implements process.ConditionSpans, and owns the annex rows of the kind rows.AnnexCondition.
// A span without a known beginning has always held, so that doubt loses no signal.

// maxEndedSpans bounds a row. The oldest two are joined beyond it.
const maxEndedSpans = 8

func conditionKey(inst *process.Instance, scope uint64, expression string) rows.Key {
	return rows.Annex(inst.Key, rows.AnnexCondition).Number(scope).Number(xxhash.Sum64String(expression))
}

// NoteCondition implements process.Host.
func (ft *Table) NoteCondition(inst *process.Instance, scope uint64, expression string, by process.Origin, held, holds bool) {
	key := conditionKey(inst, scope, expression)
	spans := cmp.Or(rows.Load[record.ConditionSpans](ft.Rows, key), new(record.ConditionSpans))
	switch write := ft.CauseWith(by); {
	case !held || holds && write.Since().Before(after(state.Cause{}, spans.Since).Since()):
		spans.Since = []byte(ft.originOf(write))
	case holds:
		return
	default:
		spans.Ended = append(spans.Ended, &record.ConditionSpan{Since: spans.Since, Until: &record.InputPlace{At: write.From, Serial: write.Serial}})
		spans.Since = nil
	}
	if len(spans.Ended) > maxEndedSpans {
		spans.Ended[1].Since = spans.Ended[0].Since
		spans.Ended = spans.Ended[1:]
	}
	ft.Rows.Put(key, ft.Encode(spans))
}

// SinceCondition implements process.Host.
func (ft *Table) SinceCondition(inst *process.Instance, scope uint64, expression string, own process.Origin) process.Origin {
	spans := rows.Load[record.ConditionSpans](ft.Rows, conditionKey(inst, scope, expression))
	token := ft.CauseWith(own)
	write := spans.GetSince()
	if n := slices.IndexFunc(spans.GetEnded(), func(s *record.ConditionSpan) bool { return token.Since().Before(momentOf(s.Until)) }); n >= 0 {
		write = spans.Ended[n].Since
	}
	if both := after(token, write); token.Since().Before(both.Since()) {
		return ft.beyondStep(both)
	}
	return own
}
