package families

import (
	"bytes"
	"cmp"
	"math"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file implements process.TokenTurns, and owns the annex rows of the kinds rows.AnnexRepair and rows.AnnexTokenTurn.

func repairKey(instance uint64, at state.Moment) rows.Key {
	return rows.Annex(instance, rows.AnnexRepair).Time(at.At).Number(at.Serial)
}

func tokenTurnKey(instance, token uint64) rows.Key {
	return rows.Annex(instance, rows.AnnexTokenTurn).Number(token)
}

// BeginRepair returns the place of a request that a suspended instance is about to take ahead of earlier work or inputs,
// and the cause of the tokens that it moves.
func (ft *Table) BeginRepair() (*record.InputPlace, state.Cause) {
	place := &record.InputPlace{At: ft.Meta.Now, Serial: ft.NextSerial(), Block: ft.Meta.Block}
	return place, ft.Cause.At(momentOf(place))
}

// NotePassing is told of a repair that has passed queued inputs, and of the instance's version before it. Its row lasts until the first turn at its place.
func (ft *Table) NotePassing(inst *process.Instance, version uint64, place *record.InputPlace) {
	ft.Rows.Insert(repairKey(inst.Key, momentOf(place)), ft.Encode(&record.PassingRepair{Version: version, Place: place}))
	if !ft.Rows.Any(backlogOf(inst).Time(place.At).Number(place.Serial)) {
		in := ft.inputAt(place)
		in.Token = new(record.TokenTurn)
		ft.Collect(inst, in)
	}
}

func (ft *Table) endPassing(instance uint64, in *record.Input) {
	if key := repairKey(instance, state.Moment{At: in.At, Serial: in.Serial}); ft.Rows.Get(key) != nil {
		ft.Rows.Delete(key)
	}
}

// repairOf returns the repair from which a token has its effective time, or nil.
func (ft *Table) repairOf(inst *process.Instance, of process.Origin) (repair *record.PassingRepair) {
	since := ft.CauseWith(of).Since()
	last := state.Moment{At: since.At, Serial: cmp.Or(since.Serial, math.MaxUint64)} // A message wait keeps only the millisecond.
	ft.Rows.Scan(repairKey(inst.Key, since), rows.After(repairKey(inst.Key, last)), func(_, value []byte) bool {
		repair = rows.Parse[record.PassingRepair](value)
		return false
	})
	return repair
}

// RepairedAt implements process.Host.
func (ft *Table) RepairedAt(inst *process.Instance, of process.Origin) uint64 {
	if !ft.isCatchingUp(inst) {
		return 0
	}
	return ft.repairOf(inst, of).GetVersion()
}

// placeOfToken returns the place in the queue that a token's effective time stands for.
func (ft *Table) placeOfToken(inst *process.Instance, of process.Origin) *record.InputPlace {
	since := ft.CauseWith(of).Since()
	return cmp.Or(ft.repairOf(inst, of).GetPlace(), &record.InputPlace{At: since.At, Serial: since.Serial, Block: ft.Meta.Block})
}

// QueueToken implements process.Host. The turn follows the early writes at its place, and replaces any that the token had.
func (ft *Table) QueueToken(inst *process.Instance, of process.Origin, turn process.Turn) {
	place := ft.placeOfToken(inst, of)
	in := ft.inputAt(place)
	in.Cause = ft.CauseWith(of).Released().At(momentOf(place)).Record()
	in.Token = &record.TokenTurn{Id: turn.Token, Move: uint32(turn.Move)}
	for _, w := range turn.Sources {
		in.Token.Sources = append(in.Token.Sources, &record.ScopeWrite{Scope: w.Scope, Variables: w.Variables})
	}
	ft.Collect(inst, in)
	ft.Rows.Put(tokenTurnKey(inst.Key, turn.Token), rows.NumberValue(in.Serial))
}

// HasTurnQueued implements process.Host.
func (ft *Table) HasTurnQueued(inst *process.Instance, token uint64) bool {
	return (inst.Suspended() || ft.isCatchingUp(inst)) && ft.Rows.Get(tokenTurnKey(inst.Key, token)) != nil
}

// QueuedTokens implements process.Host.
func (ft *Table) QueuedTokens(inst *process.Instance) (tokens []uint64) {
	all := rows.Annex(inst.Key, rows.AnnexTokenTurn)
	ft.Rows.Scan(all, all.End(), func(key, _ []byte) bool {
		tokens = append(tokens, rows.Number(key[len(all):]))
		return true
	})
	return tokens
}

// QueueEvent implements process.Host.
func (ft *Table) QueueEvent(inst *process.Instance, of process.Origin, wait uint64) {
	if place := ft.placeOfToken(inst, of); !ft.hasEvent(inst.Key, place.Serial, nil, wait) {
		ft.queueEvent(inst, wait, place)
	}
}

func (ft *Table) takeTokenTurn(inst *process.Instance, in *record.Input) (step []byte) {
	key := tokenTurnKey(inst.Key, in.Token.Id)
	if !bytes.Equal(ft.Rows.Get(key), rows.NumberValue(in.Serial)) {
		return nil
	}
	ft.Rows.Delete(key)
	turn := process.Turn{Token: in.Token.Id, Move: process.Move(in.Token.Move)}
	for _, w := range in.Token.Sources {
		turn.Sources = append(turn.Sources, process.Write{Scope: w.Scope, Variables: w.Variables})
	}
	return ft.Runner.TakeTurn(inst, process.Cause{Time: ft.Meta.Now}, turn, ft.pendingOf(inst.Key).has)
}
