package calltrees

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file implements process.TokenContexts, and owns the auxiliary rows of the kinds rows.AuxJoinPoint and
// rows.AuxTokenContexts. A token context is an encoded causal context with only an effective time and a causal history.

// CausalWith returns the causal context of a token that the running step moves.
func (ft *Table) CausalWith(tokenContext process.TokenContext) state.CausalContext {
	return after(ft.Causal, []byte(tokenContext))
}

func after(c state.CausalContext, tokenContext []byte) state.CausalContext {
	if len(tokenContext) == 0 {
		return c
	}
	other := state.CausalContextOf(rows.Parse[record.CausalContext](tokenContext))
	return c.After(other, other.Arrival.At)
}

func (ft *Table) tokenContextOf(c state.CausalContext) process.TokenContext {
	return ft.TokenContextAt(c, ft.Moment())
}

// TokenContextAt returns the token context of a token that a causal context has brought somewhere at some moment.
func (ft *Table) TokenContextAt(c state.CausalContext, came state.Moment) process.TokenContext {
	return process.TokenContext(ft.Encode(state.CausalContext{History: c.History, Arrival: came}.At(c.Since()).Record()))
}

// beyondStep returns the token context of a token with some causal context, which includes that of the running step.
func (ft *Table) beyondStep(c state.CausalContext) process.TokenContext {
	if !c.AddsTo(ft.Causal) {
		return ""
	}
	return ft.tokenContextOf(c)
}

// MergeContexts implements process.Host.
func (ft *Table) MergeContexts(a, b process.TokenContext) process.TokenContext {
	return ft.beyondStep(after(ft.CausalWith(a), []byte(b)))
}

func joinPointKey(inst *process.Instance, at process.JoinPoint) rows.Key {
	return rows.Aux(inst.Key, rows.AuxJoinPoint).Number(at.Scope).Number(uint64(at.Join))
}

// OpenCondition keeps the token context of a new ConditionWait, if that says more than the time of its opening.
func (ft *Table) OpenCondition(inst *process.Instance, w *process.Wait) {
	if c := ft.Causal; c.From < w.OpenedAt || !c.History.IsEmpty() || ft.ClockMayStand {
		ft.Rows.Insert(joinPointKey(inst, process.JoinPoint{Scope: w.ID}), []byte(ft.tokenContextOf(c)))
	}
}

// CloseCondition undoes OpenCondition.
func (ft *Table) CloseCondition(inst *process.Instance, w *process.Wait) {
	if key := joinPointKey(inst, process.JoinPoint{Scope: w.ID}); ft.Rows.Get(key) != nil {
		ft.Rows.Delete(key)
	}
}

// ContextOfCondition returns that of a ConditionWait.
func (ft *Table) ContextOfCondition(inst *process.Instance, w *process.Wait) process.TokenContext {
	if row := ft.Rows.Get(joinPointKey(inst, process.JoinPoint{Scope: w.ID})); row != nil {
		return process.TokenContext(row)
	}
	return ft.TokenContextAt(state.CausalContext{From: w.OpenedAt}, state.Moment{At: w.OpenedAt})
}

// ContextOfStep implements process.Host.
func (ft *Table) ContextOfStep(inst *process.Instance, own process.TokenContext) process.TokenContext {
	if f := ft.loaded.Get(inst.CallTree()); f != nil && f.Run != nil && ft.Causal.AddsTo(state.CausalContextOf(f.Run)) {
		return ft.tokenContextOf(ft.CausalWith(own))
	}
	return own
}

// ForToken acts on what a token has done, under its own causal context. The rest of the run keeps the causal context
// that it has.
func (ft *Table) ForToken(inst *process.Instance, tokenContext process.TokenContext, act func()) {
	if tokenContext == "" {
		act()
		return
	}
	ft.Running(inst)
	ft.CausedBy(ft.CausalWith(tokenContext), act)
}

// ArriveAtJoin implements process.Host.
func (ft *Table) ArriveAtJoin(inst *process.Instance, at process.JoinPoint, own process.TokenContext, isLast bool) process.TokenContext {
	key := joinPointKey(inst, at)
	row := ft.Rows.Get(key)
	all := after(ft.CausalWith(own), row)
	if !isLast {
		ft.Rows.Put(key, []byte(ft.tokenContextOf(all)))
	} else if row != nil {
		ft.Rows.Delete(key)
	}
	return ft.beyondStep(all)
}

// SaveContexts implements process.Host.
func (ft *Table) SaveContexts(inst *process.Instance, tokenContexts []process.TokenContext) {
	key := rows.Aux(inst.Key, rows.AuxTokenContexts)
	if tokenContexts == nil {
		ft.Rows.Delete(key)
		return
	}
	var row record.TokenContexts
	index := map[process.TokenContext]uint32{}
	for _, tokenContext := range tokenContexts {
		if _, known := index[tokenContext]; !known {
			index[tokenContext] = uint32(len(row.Distinct))
			row.Distinct = append(row.Distinct, []byte(tokenContext))
		}
		row.OfTokens = append(row.OfTokens, index[tokenContext])
	}
	ft.Meter.ChargeWork(len(tokenContexts))
	ft.Rows.Put(key, ft.Encode(&row))
}

// SavedContexts implements process.Host.
func (ft *Table) SavedContexts(inst *process.Instance) (tokenContexts []process.TokenContext) {
	row := rows.Load[record.TokenContexts](ft.Rows, rows.Aux(inst.Key, rows.AuxTokenContexts))
	var distinct []process.TokenContext
	for _, tokenContext := range row.GetDistinct() {
		distinct = append(distinct, process.TokenContext(tokenContext))
	}
	for _, n := range row.GetOfTokens() {
		tokenContexts = append(tokenContexts, distinct[n])
	}
	return tokenContexts
}
