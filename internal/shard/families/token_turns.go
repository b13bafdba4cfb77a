package families

import (
	"bytes"
	"cmp"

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

// NotePassing is told of a repair that has passed queued inputs, and of the instance's version before it.
func (ft *Table) NotePassing(instance, version uint64, place *record.InputPlace) {
	ft.Rows.Insert(repairKey(instance, momentOf(place)), ft.Encode(&record.PassingRepair{Version: version, Block: place.Block}))
}

// repairOf returns the repair from which a token has its effective time, or nil.
func (ft *Table) repairOf(inst *process.Instance, of process.Origin) *record.PassingRepair {
	return rows.Load[record.PassingRepair](ft.Rows, repairKey(inst.Key, ft.CauseWith(of).Since()))
}

// RepairedAt implements process.Host.
func (ft *Table) RepairedAt(inst *process.Instance, of process.Origin) uint64 {
	if !ft.IsAheadOfBacklog(inst) {
		return 0
	}
	return ft.repairOf(inst, of).GetVersion()
}

// placeOfToken returns the place in the queue that a token's effective time stands for.
func (ft *Table) placeOfToken(inst *process.Instance, of process.Origin) *record.InputPlace {
	since := ft.CauseWith(of).Since()
	return &record.InputPlace{At: since.At, Serial: since.Serial, Block: cmp.Or(ft.repairOf(inst, of).GetBlock(), ft.Meta.Block)}
}

// QueueToken implements process.Host. The turn follows the early writes at its place, and replaces any that the token had.
func (ft *Table) QueueToken(inst *process.Instance, of process.Origin, token uint64, move process.Move) {
	in := ft.inputAt(ft.placeOfToken(inst, of))
	in.Cause = ft.CauseWith(of).Released().Record()
	in.Token = &record.TokenTurn{Id: token, Move: uint32(move)}
	ft.Collect(inst, in)
	ft.Rows.Put(tokenTurnKey(inst.Key, token), rows.NumberValue(in.Serial))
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
	return ft.Runner.TakeTurn(inst, process.Cause{Time: ft.Meta.Now}, in.Token.Id, process.Move(in.Token.Move))
}
