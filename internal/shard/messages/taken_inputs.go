package messages

import (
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
		taken := &record.TakenInput{Definition: w.inst.DefinitionKey, SinceVersion: r.GetSinceVersion(), UntilVersion: r.GetUntilVersion()}
		mw.Rows.Put(alternativeKey(w.inst.Key, a.Input), mw.Encode(taken))
	}
	if a.Record != 0 && r != nil && (w.Element().Intake == nil || w.Element().Intake.ID != "") {
		mw.Rows.Put(alternativeKey(w.inst.Key, api.MarkOfReceipt(a.Record, r.Connector)), mw.Encode(&record.TakenInput{Definition: w.inst.DefinitionKey}))
	}
}

// hasTakenInput reports whether an instance has had a message's input, so that an element must not get it by r, which may be nil.
func (mw *Waits) hasTakenInput(w *messageWait, e *bpmn.Element, a api.Audience, r *api.Receiver) bool {
	if a.Input == 0 {
		return false
	}
	switch taken := rows.Load[record.TakenInput](mw.Rows, alternativeKey(w.inst.Key, a.Input)); {
	case taken == nil:
		return slices.ContainsFunc(a.SameId, func(mark uint64) bool {
			first := rows.Load[record.TakenInput](mw.Rows, alternativeKey(w.inst.Key, mark))
			return first != nil && first.Definition != w.inst.DefinitionKey && !mw.wouldHaveGot(w, e.Route(), a, first.Definition)
		})
	case taken.Definition != w.inst.DefinitionKey:
		return !mw.wouldHaveGot(w, e.Route(), a, taken.Definition)
	default:
		return r != nil && taken.UntilVersion != 0 && (r.UntilVersion < taken.SinceVersion || taken.UntilVersion < r.SinceVersion)
	}
}

// wouldHaveGot reports whether a former definition of an instance has an event with a route that gets a message.
func (mw *Waits) wouldHaveGot(w *messageWait, route bpmn.Route, a api.Audience, definition uint64) bool {
	elements := w.inst.Models(definition).Elements
	mw.Meter.ChargeWork(len(elements))
	return slices.ContainsFunc(elements, func(e *bpmn.Element) bool {
		if !e.Awaits(w.Name) || e.Route() != route {
			return false
		}
		mw.Meter.ChargeWork(len(a.Receivers))
		r := a.Receiver(mw.Instances.Models.Definition(definition), e.ID, e.Connector)
		return e.Connector == 0 || r != nil && !r.Excluded
	})
}
