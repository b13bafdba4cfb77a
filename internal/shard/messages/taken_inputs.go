package messages

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The problem: a call or a record has one message for each name and key among the versions of a process. An instance can meet
// those of several versions, if it is migrated, or if its own version is later than the input and has the events of both.
//
// The invariant: it takes a second message of an input only where one version gives it both.
//
// If the model gives the id, a repeat may have another content, and so another mark. It is then known by the message that the
// instance has taken, provided that the connector which took that one accepts the repeat too.

// noteInput keeps what hasTakenInput needs. r may be nil.
func (mw *Waits) noteInput(w *messageWait, a api.Audience, r *api.Receiver) {
	if a.Input != 0 {
		taken := cmp.Or(mw.takenInput(w, a.Input), &record.TakenInput{Definition: w.inst.DefinitionKey})
		narrowed, _ := mw.takenWith(taken, w, w.Element(), a, r)
		mw.Rows.Put(takenInputKey(w.inst.Key, a.Input), mw.Encode(narrowed))
	} else if len(a.Receivers) > 0 {
		mw.Rows.Put(rows.Aux(w.inst.Key, rows.AuxUnmarkedUntil), rows.NumberValue(uint64(mw.Meta.Now)))
	}
	if a.Record != 0 && r != nil && (w.Element().Intake == nil || w.Element().Intake.ID != "") {
		mw.Rows.Put(takenInputKey(w.inst.Key, api.MarkOfConnector(a.Record, r.Connector)), mw.Encode(&record.TakenInput{Definition: w.inst.DefinitionKey}))
	}
}

// UnmarkedUntil returns the time after which an instance has taken no connector's input without a mark, or zero. The connect of
// cluster version 3 sends those for as long as it runs.
func (mw *Waits) UnmarkedUntil(instance uint64) int64 {
	if row := mw.Rows.Get(rows.Aux(instance, rows.AuxUnmarkedUntil)); row != nil {
		return max(mw.Meta.UnmarkedUntil, int64(rows.Number(row)))
	}
	return mw.Meta.UnmarkedUntil
}

// hasTakenInput reports whether an instance has had a message's input, so that an element must not get it by r, which may be nil.
func (mw *Waits) hasTakenInput(w *messageWait, e *bpmn.Element, a api.Audience, r *api.Receiver) bool {
	if a.Input == 0 {
		return false
	}
	if taken := mw.takenInput(w, a.Input); taken != nil {
		_, isOwed := mw.takenWith(taken, w, e, a, r)
		return !isOwed
	}
	return slices.ContainsFunc(a.SameId, func(mark uint64) bool {
		first := mw.takenInput(w, mark)
		if first == nil {
			return false
		}
		_, isOwed := mw.takenWith(first, w, e, a, r)
		return !isOwed
	})
}

// takenWith narrows what an instance has taken of an input to the versions that give it one more message, and reports whether any does.
// That goes by the definition which it had when it took the first.
func (mw *Waits) takenWith(taken *record.TakenInput, w *messageWait, e *bpmn.Element, a api.Audience, r *api.Receiver) (_ *record.TakenInput, isOwed bool) {
	isOwed = true
	if taken.Definition != w.inst.DefinitionKey {
		r, isOwed = mw.wouldHaveGot(w, e.Route(), a, taken.Definition)
	}
	if r.GetUntilVersion() == 0 { // It names no versions.
		return taken, isOwed
	}
	since := max(taken.SinceVersion, r.SinceVersion)
	until := min(cmp.Or(taken.UntilVersion, r.UntilVersion), r.UntilVersion)
	return &record.TakenInput{Definition: taken.Definition, SinceVersion: since, UntilVersion: until}, since <= until
}

// wouldHaveGot reports whether a former definition of an instance has an event with a route that gets a message, and by which receiver.
// That is nil without a connector.
func (mw *Waits) wouldHaveGot(w *messageWait, route bpmn.Route, a api.Audience, definition uint64) (_ *api.Receiver, gets bool) {
	elements := w.inst.Models(definition).Elements
	mw.Meter.ChargeWork(len(elements))
	for _, e := range elements {
		if !e.Awaits(w.Name) || e.Route() != route {
			continue
		}
		if e.Connector == 0 {
			return nil, true
		}
		mw.Meter.ChargeWork(len(a.Receivers))
		if r := a.Receiver(mw.Instances.Models.Definition(definition), e.ID, e.Connector); r != nil && !r.Excluded {
			return r, true
		}
	}
	return nil, false
}
