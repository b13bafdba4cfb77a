package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The repair after a loss makes the shards agree again after an operator has let one of them go on without some of its writes.
//
// The problem: an envelope is sent only until it is confirmed. A shard that has gone back in time has forgotten
// envelopes that it confirmed, and also ones that it sent, and it would hand out their keys and epochs again.
//
// The invariant: a wait that is open after the loss gets the signals and messages that are acknowledged after it.
//
// The steps, which every shard takes when the catalog records a loss:
//
//  1. The losing shard skips keys and serials, so that all that it says from now on is later than what it has forgotten.
//  2. Each shard registers all its interests again. Until the catalog has heard that all are confirmed, no
//     directory is trusted, and every signal goes to every shard.
//  3. Each shard goes through its instances, and announces again the message waits that concern the lost slots.
//     A mailbox holds messages for waits that it hears of late, so nothing has to wait for this.
//  4. Each shard goes through its mailboxes, and repeats the unanswered offers from before the loss, since those or their answers may be gone.
//  5. The walk of step 3 also asks about each open call. One whose child or result is gone gets an incident.
//     It repeats each error and escalation whose thrower is waiting, too. And each child asks whether its call is still open.
//     One that is told no may be cancelled by its own key, since no parent is going to end it.
//  6. A broadcast from before the loss asks again for its shards' results when it is repeated, since those may be gone.
//  7. The repeat of a broadcast that is gone gets a new key. The shards that had the first do not deliver it again.
//
// An instance that has gone back gives the ids of its forgotten waits to new ones. So an envelope reaches a wait only
// if that is of the right kind, and an offer only if it opened at the right time; see awaitsOffer and awaitsChild.
// A call that meets the child of a forgotten one fails.

// These are more blocks of keys and more serials than a shard uses in days.
const lossBlockGap, lossSerialGap = 1 << 30, 1 << 40

// LacksLosses reports whether some losses, which may be nil, have news for the shard.
func (s *Shard) LacksLosses(losses *record.Losses) bool {
	accepted := losses.GetAccepted()
	return len(accepted) > 0 && accepted[len(accepted)-1].Version > s.latestLoss() || losses.GetRepaired() > s.meta.Losses.GetRepaired()
}

// Setbacks returns, for each loss of the shard's own, the last row of the change log that it kept. The numbers
// after that have been used again. The caller must not change the list.
func (s *Shard) Setbacks() []uint64 { return s.meta.Losses.GetSetbacks() }

// latestLoss returns the version of the last loss that the shard knows of, or zero.
func (s *state) latestLoss() uint64 { return s.meta.Losses.GetLatest() }

// directoriesInDoubt reports whether a signal's directory may lack a shard that has subscribers.
func (s *state) directoriesInDoubt() bool { return s.latestLoss() > s.meta.Losses.GetRepaired() }

// applyLosses begins the repair of the losses that are new, and reports how far the shard is.
func (s *Shard) applyLosses(losses *record.Losses) Result {
	before := s.latestLoss()
	for _, loss := range losses.Accepted {
		if loss.Version > s.latestLoss() {
			s.noteLoss(loss)
		}
	}
	if repair := s.meta.Losses; repair != nil {
		repair.Repaired = max(repair.Repaired, losses.Repaired)
	}
	if s.latestLoss() > before {
		s.signalWaits.beginRepair()
		s.sweeps.soon(sweepLostWaits, s.lossCursor(0, firstRow()))
		s.mailboxes.beginRepair()
	}
	return Result{Receipt: &record.Receipt{LossRepair: &record.StartEventsProgress{CatalogVersion: s.meta.Losses.GetRegistered(), LastSlot: s.Slots.Last}}}
}

func (s *Shard) noteLoss(loss *record.Loss) {
	repair := cmp.Or(s.meta.Losses, new(record.LossRepair))
	s.meta.Losses = repair
	repair.Latest = loss.Version
	concerned := &record.Span{First: loss.FirstSlot, Last: loss.LastSlot}
	if loss.FirstSlot <= s.Slots.Last && loss.LastSlot >= s.Slots.First {
		s.meta.Block += lossBlockGap
		s.meta.Serial += lossSerialGap
		repair.Setbacks = append(repair.Setbacks, s.meta.LastChange)
		// Its waits may have closed in the time that it has forgotten, and then no mailbox has them.
		concerned = &record.Span{Last: keys.Slots - 1}
	}
	if earlier := repair.Unannounced; earlier != nil {
		concerned = &record.Span{First: min(earlier.First, concerned.First), Last: max(earlier.Last, concerned.Last)}
	}
	repair.Unannounced = concerned
}

// lossCursor returns the argument of a sweep that goes on at a row, and within an instance after a wait.
func (s *state) lossCursor(afterWait uint64, row rows.Key) []byte {
	return slices.Concat(rows.NumberValue(s.latestLoss()), rows.NumberValue(afterWait), []byte(row))
}

// readLossCursor reports false if a later loss has begun the walk anew.
func (s *state) readLossCursor(cursor []byte) (afterWait uint64, row rows.Key, current bool) {
	return rows.Number(cursor[8:]), bytes.Clone(cursor[16:]), rows.Number(cursor) == s.latestLoss()
}

// registerAgain registers some interests from a cursor on, and returns how many it has looked at. It comes back to
// the same ones until their directories have confirmed them.
func (sw *signalWaits) registerAgain(cursor []byte) int {
	_, from, current := sw.readLossCursor(cursor)
	if !current {
		return 0
	}
	found := sw.rows.FirstKeys(from, rows.In(tableInterest).End(), rowsPerItem)
	confirmed := true
	for _, key := range found {
		confirmed = sw.registerOnce(rows.TextAt(key, 1)) && confirmed
	}
	switch {
	case !confirmed:
		sw.sweeps.at(sw.meta.Now, sweepLostInterests, sw.lossCursor(0, from))
	case len(found) == rowsPerItem:
		sw.sweeps.soon(sweepLostInterests, sw.lossCursor(0, rows.After(found[len(found)-1])))
	default:
		sw.meta.Losses.Registered = sw.latestLoss()
	}
	return len(found)
}

// registerOnce registers an interest unless that has been done since the latest loss, and reports whether it is confirmed.
func (sw *signalWaits) registerOnce(name string) bool {
	interest := sw.interest(name)
	if interest.RegisteredAfterLoss == sw.latestLoss() {
		update := &record.Envelope{Slot: keys.SlotOf(sw.Salt, name), Interest: &record.InterestUpdate{Name: name, FirstSlot: sw.Slots.First}}
		return sw.outbox.pending(update) == nil
	}
	interest.RegisteredAfterLoss = sw.latestLoss()
	sw.register(name, interest, nil)
	return false
}

// announceAgain announces the message waits of some instances from a cursor on, and returns how many instances it has read.
func (s *Shard) announceAgain(cursor []byte) int {
	afterWait, from, current := s.readLossCursor(cursor)
	if !current {
		return 0
	}
	found := s.instances.rowsFrom(from)
	for n, key := range found {
		if !bytes.Equal(key, from) {
			afterWait = 0
		}
		stoppedAt := s.announceWaits(keys.FromAge(key[1:]), afterWait)
		s.instances.release()
		if stoppedAt != 0 {
			s.sweeps.soon(sweepLostWaits, s.lossCursor(stoppedAt, key))
			return n + 1
		}
		if n+1 == rowsPerItem || s.meter.Exhausted() {
			s.sweeps.soon(sweepLostWaits, s.lossCursor(0, rows.After(key)))
			return n + 1
		}
	}
	s.meta.Losses.Unannounced = nil
	return len(found)
}

// announceWaits announces an instance's message waits, calls and throws that come after some wait. If the meter stops it, it returns
// the last that it has announced.
func (s *Shard) announceWaits(key, after uint64) (stoppedAt uint64) {
	i := s.instances.get(key)
	if after == 0 && i != nil && isRunningChild(i.Instance) {
		s.calls.askAboutCall(i)
		s.calls.reportIncidents(i)
	}
	if i == nil || !i.Awaits(process.MessageWait) && !i.Awaits(process.ChildWait) && !i.Awaits(process.ParentWait) {
		return 0
	}
	lost := keys.Range{First: s.meta.Losses.Unannounced.First, Last: s.meta.Losses.Unannounced.Last}
	for w := range i.Waits() {
		switch {
		case w.ID <= after:
			continue
		case w.Kind == process.MessageWait && lost.Contains(keys.SlotOf(s.Salt, w.CorrelationKey)):
			s.messageWaits.repair(i.Instance, w)
		case w.Kind == process.ChildWait && !w.InFamily:
			s.calls.askAfterLoss(i.Instance, w, lost)
		case w.Kind == process.ParentWait && (i.Caller.InItem || i.Caller.Family == 0):
			s.calls.throwAgain(i, w)
		default:
			continue
		}
		if s.meter.Exhausted() {
			return w.ID
		}
	}
	return 0
}

// announceAgain queues an open wait at a mailbox that may not have it.
func (mw *messageWaits) announceAgain(w *messageWait) {
	update := mw.opening(w)
	if w.Took != 0 { // An answer queues no wait, so the opening goes before it.
		update.Before = append(update.Before, openingOf(update.Wait))
	}
	if w.inst.Suspended() {
		mw.outbox.send(update)
	} else {
		mw.ask(w, update, mw.unheld())
	}
}

// offerAgain repeats the unanswered offers of some mailboxes from a cursor on, and returns how many mailboxes it has read.
func (mb *mailboxTable) offerAgain(cursor []byte) int {
	_, from, current := mb.readLossCursor(cursor)
	if !current {
		return 0
	}
	found := mb.rows.FirstKeys(from, rows.In(tableMailbox).End(), rowsPerItem)
	for n, key := range found {
		mb.repeatOffers(rows.Load[record.Mailbox](mb.rows, key))
		if n+1 == rowsPerItem || mb.meter.Exhausted() {
			mb.sweeps.soon(sweepLostOffers, mb.lossCursor(0, rows.After(key)))
			return n + 1
		}
	}
	return len(found)
}

// repeatOffers calls offerAgainAfterLoss for each consumer in a mailbox's row that has an offer in flight.
func (mb *mailboxTable) repeatOffers(row *record.Mailbox) {
	for _, stored := range row.Consumers {
		if stored.OfferedTo != nil {
			b := mb.loadFor(stored.OfferedMessage, mb.message(stored.OfferedMessage))
			mb.offerAgainAfterLoss(b, b.consumer(stored.ProcessId))
			mb.save(b)
		}
	}
}

// offerAgainAfterLoss repeats a consumer's unanswered offer if a loss has been accepted since it was made.
func (mb *mailboxTable) offerAgainAfterLoss(b *mailbox, consumer *record.Consumer) {
	if consumer.OfferedAfterLoss == mb.latestLoss() {
		return
	}
	t := consumer.OfferedTo
	consumer.OfferedTo = nil
	mb.offer(b, consumer, match{t, mb.bufferedAfter(b, consumer.OfferedPosition-1), mb.message(consumer.OfferedMessage)})
}

// isRepeat reports whether a wait has taken or declined an offer before.
//
// A wait that stays open is offered a mailbox's messages in order, so their positions tell, unless there has been a loss in between.
// Then the mailbox may have given the same positions to other messages, or may have lost the answer, which is sent again.
func (mw *messageWaits) isRepeat(w *messageWait, o *record.Offer) bool {
	switch {
	case o.Serial < w.DeclinedBefore:
		return true
	case w.Took == 0 || o.AfterLoss == w.AfterLoss:
		return o.Position <= w.TookThrough || o.Message == w.Took
	case o.AfterLoss < w.AfterLoss:
		return true
	case o.Message == w.Took:
		mw.announceAgain(w)
		return true
	default:
		return false
	}
}

// awaitsOffer reports whether a wait, which may be nil, is the one that an offer was made to.
func awaitsOffer(w *process.Wait, o *record.Offer) bool {
	return w != nil && w.Kind == process.MessageWait && w.Name == o.Name && w.CorrelationKey == o.CorrelationKey &&
		w.OpenedAt == o.Subscription.OpenedAt
}

// awaitsChild reports whether a wait, which may be nil, is a call that can have a child. Zero stands for any.
func awaitsChild(w *process.Wait, child uint64) bool {
	return w != nil && w.Kind == process.ChildWait && (w.Child == 0 || child == 0 || w.Child == child)
}

// replacesLostChild reports whether a child is a later one of the call that a wait, which may be nil, has made. A call
// that is still unconfirmed when its child is lost starts another.
func replacesLostChild(w *process.Wait, c *record.Caller, child uint64) bool {
	return awaitsChild(w, 0) && w.Child != 0 && w.OpenedAt == c.OpenedAt && keys.Block(child) > keys.Block(w.Child)
}

// askAfterLoss asks the child's shard about an open call, if its slot is among the lost.
func (ct *callTable) askAfterLoss(inst *process.Instance, w *process.Wait, lost keys.Range) {
	caller := nameOfCall(inst, w)
	if !lost.Contains(callSlot(ct.Salt, caller)) {
		return
	}
	m := ct.pendingCall(caller)
	if m == nil {
		m = ct.callEnvelope(&record.Call{Caller: caller})
	}
	m.Call.AfterLoss = true
	ct.outbox.persist(m)
}

// throwAgain repeats the throw of a ParentWait, since any shard on its way up or back may have lost it.
// The event before the one that opened the wait says what was thrown.
func (ct *callTable) throwAgain(i *instance, w *process.Wait) {
	e := ct.instances.events(i, w.ID-1, 1)[0]
	t := &record.Throw{Thrower: i.Key, Wait: w.ID, AfterLoss: ct.latestLoss(), Code: w.Name, Message: e.ErrorMessage, Variables: e.Variables}
	switch e.Type {
	case "ESCALATION_THROWN":
		t.Escalation = true
	case "ERROR_THROWN", "JOB_ERROR_THROWN":
	default:
		panic(fmt.Sprintf("shard: the throw %d of instance %d follows %s", w.ID, i.Key, e.Type))
	}
	ct.throwUp(i, t)
}

// disown answers a throw that has found no open call. Without a loss, the child is about to be terminated, or has been.
// After one, the call or its cancellation may be gone, and only the child's shard can tell.
func (ct *callTable) disown(t *record.Throw) {
	if t.AfterLoss == 0 || ct.pendingCall(t.To).GetCall().GetCancelled() {
		return
	}
	m := returnOf(t, t.To.Instance)
	m.Slot = keys.Slot(t.From)
	m.Throw.Orphan = t.From
	ct.outbox.send(m)
}

// onOrphanedThrow sends a throw back as uncaught if the child that passed it up runs on without a call.
func (ct *callTable) onOrphanedThrow(t *record.Throw) {
	if i := ct.instances.get(t.Orphan); i != nil && isRunningChild(i.Instance) {
		ct.outbox.send(returnOf(t, i.Key))
	}
}

// isRunningChild is true only for the child of a spread call. A loss cannot part the members of a family.
func isRunningChild(inst *process.Instance) bool {
	return inst.Caller.Instance != 0 && inst.Caller.Family == 0 && inst.State == api.State_ACTIVE && !inst.Terminating()
}

// askAboutCall asks a child's parent whether it still has the call. It does so whichever slots were lost, because an
// answer holds only until the next loss.
func (ct *callTable) askAboutCall(child *instance) {
	ct.outbox.send(&record.Envelope{Slot: keys.Slot(child.Caller.Instance), Throw: &record.Throw{
		Thrower: child.Key, From: child.Key, To: ct.callOf(child), AfterLoss: ct.latestLoss(), AboutCall: true,
	}})
}

// askIfCalledBeforeLoss has a new child, which may be zero, ask about a call that was on its way during a loss. The walk may have passed it.
func (ct *callTable) askIfCalledBeforeLoss(child uint64, call *record.Call) {
	if child == 0 || call.LatestLoss >= ct.latestLoss() {
		return
	}
	if i := ct.instances.get(child); isRunningChild(i.Instance) {
		ct.askAboutCall(i)
	}
}

// onQuestionAboutCall tells a child if its parent neither waits for it nor is about to end it. It does not move the parent.
func (ct *callTable) onQuestionAboutCall(t *record.Throw) {
	if parent := ct.instances.get(t.To.Instance); parent != nil {
		w := parent.Wait(t.To.Wait)
		if awaitsChild(w, t.From) && !areOtherCalls(t.To.OpenedAt, w.OpenedAt) || replacesLostChild(w, t.To, t.From) {
			return
		}
	}
	if !ct.pendingCall(t.To).GetCall().GetCancelled() {
		ct.outbox.send(&record.Envelope{Slot: keys.Slot(t.From), Throw: &record.Throw{
			Thrower: t.From, From: t.To.Instance, Orphan: t.From, AfterLoss: t.AfterLoss, AboutCall: true,
		}})
	}
}

// markOrphan notes that a child has no call, unless a later loss may have brought that back.
func (ct *callTable) markOrphan(t *record.Throw) {
	if i := ct.instances.get(t.Orphan); i != nil && isRunningChild(i.Instance) && t.AfterLoss == ct.latestLoss() {
		ct.rows.Put(annex(i.Key, annexOrphan), rows.NumberValue(t.AfterLoss))
	}
}

// forgetOrphan deletes the mark of a child that has ended, if it has one.
func (ct *callTable) forgetOrphan(child uint64) {
	if key := annex(child, annexOrphan); ct.latestLoss() != 0 && ct.rows.Get(key) != nil {
		ct.rows.Delete(key)
	}
}

// isOrphan reports whether an instance is a running child whose parent has said, since the latest loss, that it has no call for it.
func (ct *callTable) isOrphan(inst *process.Instance) bool {
	return isRunningChild(inst) && bytes.Equal(ct.rows.Get(annex(inst.Key, annexOrphan)), rows.NumberValue(ct.latestLoss()))
}

// willAnswer reports whether a call's child, which may be zero, has yet to end or to have that confirmed by its parent.
func (ct *callTable) willAnswer(c *record.Caller, child uint64) bool {
	if i := ct.instances.get(child); i != nil && i.State == api.State_ACTIVE {
		return true
	}
	return ct.outbox.pending(&record.Envelope{Slot: keys.Slot(c.Instance), Child: &record.ChildUpdate{Caller: c}}) != nil
}

// reportLostChild fails a call. A parent that has had the result meanwhile ignores that.
func (ct *callTable) reportLostChild(c *record.Caller) { ct.outbox.send(toParent(lostChild(c))) }

func lostChild(c *record.Caller) *record.ChildUpdate {
	return &record.ChildUpdate{Caller: c, Failure: "its instance or its result was among the writes whose loss an operator accepted"}
}

// areOtherCalls reports whether two calls with one id were made at different times. Zero stands for any.
func areOtherCalls(openedAt, other int64) bool {
	return openedAt != 0 && other != 0 && openedAt != other
}

// isForgotten reports whether a child belongs to a call that its parent has lost, and whose id a later call has taken.
func (ct *callTable) isForgotten(c *record.Caller, child uint64) bool {
	parent := ct.instances.get(c.Instance)
	return parent != nil && awaitsChild(parent.Wait(c.Wait), child) && areOtherCalls(c.OpenedAt, parent.Wait(c.Wait).OpenedAt)
}

// remindAfterLoss asks the shards that have logged a signal for their results, if a loss has been accepted since it was sent.
func (sd *signalDirectory) remindAfterLoss(key uint64, b *record.Broadcast) {
	if b.AfterLoss == sd.latestLoss() || b.Unlogged > 0 {
		return
	}
	b.AfterLoss = sd.latestLoss()
	sd.sendToSpans(b, &record.Signal{Key: key, Name: b.Name, RequestId: b.RequestId, Reminder: true}, keys.Range{Last: keys.Slots - 1})
	sd.saveBroadcast(key, b)
}

// repeatsLostSignal reports whether a signal is one that this shard has seen under an earlier key, and that the name's shard
// has lost since. Only a loss leaves so wide a gap between two keys. seen may be nil.
func (sf *signalFanouts) repeatsLostSignal(signal *record.Signal, seen *record.SeenSignal) bool {
	return seen != nil && seen.Fingerprint == signal.Fingerprint && sf.meta.Passed < seen.At+sf.meta.Settings.DedupWindow &&
		keys.Block(signal.Key) > keys.Block(seen.Key)+lossBlockGap/2
}

// adopt makes the delivery of a lost signal count as that of its repeat.
func (sf *signalFanouts) adopt(signal *record.Signal, seen *record.SeenSignal) {
	seen.Key = signal.Key
	sf.rows.Put(seenSignalKey(signal.Name, signal.RequestId), sf.encode(seen))
	if !sf.open().giveKey(signal) {
		sf.outbox.send(sf.resultEnvelope(signal, 0))
	}
}

// reportAgain answers a reminder, unless the result is still to come. The count has been lost with the first answer.
func (sf *signalFanouts) reportAgain(signal *record.Signal) {
	if m := sf.resultEnvelope(signal, 0); !sf.isUnfinished(signal.Key) && sf.outbox.pending(m) == nil {
		sf.outbox.send(m)
	}
}

// beginRepair schedules registerAgain after a loss.
func (sw *signalWaits) beginRepair() {
	sw.sweeps.soon(sweepLostInterests, sw.lossCursor(0, rows.In(tableInterest)))
}

// beginRepair schedules offerAgain after a loss.
func (mb *mailboxTable) beginRepair() {
	mb.sweeps.soon(sweepLostOffers, mb.lossCursor(0, rows.In(tableMailbox)))
}

// repair announces an open wait again after a loss.
func (mw *messageWaits) repair(inst *process.Instance, w *process.Wait) {
	mw.announceAgain(mw.load(inst, w))
}
