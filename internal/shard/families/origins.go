package families

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file implements process.Origins, and owns the annex rows of the kinds rows.AnnexMeeting and rows.AnnexOrigins.
// An origin is an encoded cause with only an effective time and a past.

// CauseWith returns the cause of a token that the running step moves.
func (ft *Table) CauseWith(origin process.Origin) state.Cause { return after(ft.Cause, []byte(origin)) }

func after(c state.Cause, origin []byte) state.Cause {
	if len(origin) == 0 {
		return c
	}
	other := state.CauseOf(rows.Parse[record.Cause](origin))
	return c.After(other, other.Arrival.At)
}

func (ft *Table) originOf(c state.Cause) process.Origin {
	return process.Origin(ft.Encode(state.Cause{Past: c.Past, Arrival: ft.Moment()}.At(c.Since()).Record()))
}

// OriginOfStep implements process.Host.
func (ft *Table) OriginOfStep(inst *process.Instance, own process.Origin) process.Origin {
	if f := ft.loaded.Get(inst.Family()); inst.Suspended() || f != nil && f.Run != nil && ft.Cause.AddsTo(state.CauseOf(f.Run)) {
		return ft.originOf(ft.CauseWith(own))
	}
	return own
}

// ForToken acts on what a token has done, under its own cause. The rest of the run keeps the cause that it has.
func (ft *Table) ForToken(inst *process.Instance, origin process.Origin, act func()) {
	if origin == "" {
		act()
		return
	}
	ft.Running(inst)
	ft.CausedBy(ft.CauseWith(origin), act)
}

// Meet implements process.Host.
func (ft *Table) Meet(inst *process.Instance, at process.Meeting, own process.Origin, isLast bool) process.Origin {
	key := rows.Annex(inst.Key, rows.AnnexMeeting).Number(at.Scope).Number(uint64(at.Join))
	row := ft.Rows.Get(key)
	all := after(ft.CauseWith(own), row)
	if !isLast {
		ft.Rows.Put(key, []byte(ft.originOf(all)))
	} else if row != nil {
		ft.Rows.Delete(key)
	}
	if !all.AddsTo(ft.Cause) {
		return ""
	}
	return ft.originOf(all)
}

// KeepOrigins implements process.Host.
func (ft *Table) KeepOrigins(inst *process.Instance, origins []process.Origin) {
	key := rows.Annex(inst.Key, rows.AnnexOrigins)
	if origins == nil {
		ft.Rows.Delete(key)
		return
	}
	var row record.Origins
	index := map[process.Origin]uint32{}
	for _, origin := range origins {
		if _, known := index[origin]; !known {
			index[origin] = uint32(len(row.Distinct))
			row.Distinct = append(row.Distinct, []byte(origin))
		}
		row.OfTokens = append(row.OfTokens, index[origin])
	}
	ft.Meter.ChargeWork(len(origins))
	ft.Rows.Put(key, ft.Encode(&row))
}

// KeptOrigins implements process.Host.
func (ft *Table) KeptOrigins(inst *process.Instance) (origins []process.Origin) {
	row := rows.Load[record.Origins](ft.Rows, rows.Annex(inst.Key, rows.AnnexOrigins))
	var distinct []process.Origin
	for _, origin := range row.GetDistinct() {
		distinct = append(distinct, process.Origin(origin))
	}
	for _, n := range row.GetOfTokens() {
		origins = append(origins, distinct[n])
	}
	return origins
}
