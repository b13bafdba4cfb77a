package messages

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/keptid"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A message can name receivers, as a connector's does. This file owns the annex rows of the kind rows.AnnexAlternative.
//
// The problem: elements that wait for the same message may each have a condition and variables of their own. A mailbox
// knows neither the element of a wait nor its version, and a migration changes both.
//
// The steps:
//
//  1. The receivers travel with the variables, and the mailbox offers the message like any other.
//  2. The instance looks up its element. If that is excluded, it declines the offer and names the message's position.
//  3. The wait then counts as having overtaken the message, which is left to the other waits (offer.go).

func alternativeKey(instance, mark uint64) rows.Key {
	return rows.Annex(instance, rows.AnnexAlternative).Number(mark)
}

// receiverOf returns what a message with some content is to a wait.
func (mw *Waits) receiverOf(w *messageWait, content []byte) api.Reception {
	if !api.HasReceivers(content) {
		return api.Reception{Variables: content}
	}
	in := func(definition uint64) api.Reception {
		return api.ReceiverOf(content, mw.Instances.Models.Definition(definition), w.ElementID())
	}
	r := in(w.inst.DefinitionKey)
	// A wait that a migration has kept still has the name and the key of the version that opened it.
	if former := w.inst.DefinitionsSince(w.ID); r.Excluded && len(former) > 0 {
		r = in(former[len(former)-1])
		r.Excluded = r.Excluded && r.Named
	}
	r.Excluded = r.Excluded || slices.ContainsFunc(r.Alternatives, func(mark uint64) bool { return mw.Rows.Get(alternativeKey(w.inst.Key, mark)) != nil })
	return r
}

// accept returns the variables that a wait gets from a message, and keeps its instance from taking an alternative later.
func (mw *Waits) accept(w *messageWait, messageID string, content []byte) []byte {
	r := mw.receiverOf(w, content)
	if len(r.Alternatives) > 0 {
		mw.Rows.Put(alternativeKey(w.inst.Key, api.MessageMark(w.Name, w.CorrelationKey, messageID)), []byte{1})
	}
	return r.Variables
}

// notePassed keeps a subscription from being offered again what its wait has declined as not for it.
func (mb *Mailboxes) notePassed(b *mailbox, consumer *record.Consumer, update *record.SubscriptionUpdate) {
	isPassed := func(o *record.OpenOffer) bool { return o.Position == update.PassedThrough && answers(update, o) }
	if update.PassedThrough == 0 || !hasOffer(consumer, isPassed) {
		return
	}
	t := mb.findSubscription(b, consumer, update.Subscription)
	if t == nil || t.TakenBefore >= update.PassedThrough {
		return
	}
	t.TakenBefore = update.PassedThrough
	noteSkipped(consumer, t.TakenBefore)
	if t != consumer.First {
		mb.Rows.Put(messageSubscriptionKey(b, consumer, t), mb.Encode(t))
	}
}

// outOfReach refuses a repeat that is for a process which the stored message cannot reach, or is to start one that it
// cannot start. The first answer would say otherwise. first is nil unless the message is still buffered.
func (mb *Mailboxes) outOfReach(cmd *record.Command, op *api.Publish, first *record.BufferedMessage) (refusal state.Result, isRefused bool) {
	var reached []string
	var shutOut map[string]bool
	switch {
	case len(op.Processes) == 0:
		return refusal, false
	case first != nil:
		msg := mb.Message(first.Message)
		reached = mb.processesOf(msg)
		shutOut = api.ShutOut(msg.Variables)
	default:
		reached = rows.Load[record.KeptID](mb.Rows, keptid.OfMessage(cmd.Slot, op.Name, op.CorrelationKey, cmd.Request.RequestId)).GetProcesses()
		if len(reached) == 0 {
			return refusal, false
		}
	}
	isToStart := map[string]bool{}
	for _, key := range op.Starts {
		if mb.Models.HasLogged(key) { // A deleted one need not be.
			isToStart[api.Bare(mb.Models.Definition(key).GetProcessId())] = true
		}
	}
	for i, id := range op.Processes {
		if (first == nil || shutOut[id] || isToStart[id]) && !slices.ContainsFunc(reached, func(other string) bool { return api.Bare(other) == id }) {
			refusal = state.Refuse(api.Code_ALREADY_EXISTS, "the message is stored already, and cannot reach process %.256q: publish it for that one under another id", id)
			refusal.Key = uint64(i + 1)
			return refusal, true
		}
	}
	return refusal, false
}

// processesOf returns the processes that have taken a message, or that it could start.
func (mb *Mailboxes) processesOf(msg *record.Message) (ids []string) {
	for _, d := range msg.Deliveries {
		ids = append(ids, d.ProcessId)
	}
	for _, key := range msg.Starts {
		if d := mb.Models.Definition(key); !api.ReceiverOf(msg.Variables, d, "").Excluded {
			ids = append(ids, d.ProcessId)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
