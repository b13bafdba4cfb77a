package messages

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file is the instance's side of a delivery attempt; delivery_attempt.go has the steps.

// maxAttemptWork leaves most of a batch to the other commands of the commit.
const maxAttemptWork = process.BatchWork / 6

// OnDeliveryAttempt makes a delivery attempt an input of its instance, at the time that the message was stored.
func (mw *Waits) OnDeliveryAttempt(m *record.Envelope) state.Result {
	i := mw.Instances.Get(m.DeliveryAttempt.Subscription.Instance)
	if i == nil || m.DeliveryAttempt.Message == 0 || !awaitsAttempt(i.Wait(m.DeliveryAttempt.Subscription.Wait), m.DeliveryAttempt) {
		return mw.Take(i, m) // It cannot move the instance, so it need not wait for its turn.
	}
	path := i.PathOf(i.Wait(m.DeliveryAttempt.Subscription.Wait))
	result, _ := mw.CallTrees.Submit(i, mw.Inputs.New(mw.Turn, record.Input{Envelope: m, At: m.DeliveryAttempt.StoredAt, Path: []byte(path)}))
	return result
}

// attemptedWait returns the wait that a delivery attempt is for. If that is gone it answers the attempt, and if the
// attempt is a repeat it does nothing. It then returns nil. i may be nil.
func (mw *Waits) attemptedWait(i *instances.Instance, o *record.DeliveryAttempt) *messageWait {
	if i == nil || !awaitsAttempt(i.Wait(o.Subscription.Wait), o) {
		if i == nil || !mw.isKeptReservation(o) {
			mw.answerForClosedWait(o)
		}
		return nil
	}
	w := mw.load(i.Instance, i.Wait(o.Subscription.Wait))
	if o.Message == 0 || mw.isRepeat(w, o) {
		return nil
	}
	w.PassedThrough = 0 // After a loss, that position may be another message's.
	return w
}

// Decline tells the correlation buffer that a wait will never take a delivery attempt, so that it can make another.
func (mw *Waits) Decline(i *instances.Instance, o *record.DeliveryAttempt) {
	if w := mw.attemptedWait(i, o); w != nil {
		mw.decline(i, w, o)
	}
}

func (mw *Waits) decline(i *instances.Instance, w *messageWait, o *record.DeliveryAttempt) {
	w.DeclinedBefore = o.Serial + 1
	mw.save(w)
	mw.ask(w, mw.update(w), mw.Causal)
}

// Take lets an instance, which may be nil, take what it can of a delivery attempt, and answers.
func (mw *Waits) Take(i *instances.Instance, m *record.Envelope) state.Result {
	o := m.DeliveryAttempt
	w := mw.attemptedWait(i, o)
	if w == nil {
		return state.Result{}
	}
	if !mw.gets(w, m.Variables, o.StoredAt) {
		mw.passOverRun(i, w, m)
		mw.decline(i, w, o)
		return state.Result{}
	}
	if mw.answering != nil {
		panic(fmt.Sprintf("shard: instance %d is offered a message while instance %d is taking one", i.Key, mw.answering.instance.Key))
	}
	a := mw.acceptances.New(mw.Turn, acceptance{waits: mw, instance: i, envelope: m, first: w})
	w.causal = w.storedCausal()
	unconfirmed := mw.CallTrees.CausalOfWait(i.Instance, w.Path, w.ID)
	if unconfirmed != nil {
		w.causal.Barriers = unconfirmed.Barriers
		w.causal.Links = unconfirmed.Links
	}
	mw.answering = a
	a.takeRun()
	mw.answering = nil
	a.answer(unconfirmed != nil)
	return state.Result{Ack: &record.Ack{TookThrough: w.TookThrough}}
}

// An acceptance is an instance taking the messages of one attempt.
type acceptance struct {
	waits    *Waits
	instance *instances.Instance
	envelope *record.Envelope
	// first is the wait that the attempt was made to. Its record collects what is taken.
	first *messageWait
	// opened holds the waits at the attempt's correlation buffer that the steps have opened, and that are still
	// open, oldest first. The correlation buffer has not been told of them.
	opened []*messageWait
	// causedAt is the effective time of the last message taken.
	causedAt int64
}

// takeRun takes the attempt's messages for as long as each leaves the call tree at rest, and waiting for the next.
func (a *acceptance) takeRun() {
	mw := a.waits
	o := a.envelope.DeliveryAttempt
	since := mw.Runner.Work()
	a.first.Took = o.Message
	a.first.TookFollowing = nil
	a.first.AfterLoss = o.AfterLoss
	a.take(a.first, &record.FollowingMessage{
		Message: o.Message, MessageId: o.MessageId, Position: o.Position, StoredAt: o.StoredAt, StoredSerial: o.StoredSerial, HasTimeToLive: o.HasTimeToLive,
	}, a.envelope.Variables)
	for n, next := range o.Following {
		w := a.nextWait()
		if w == nil || mw.Runner.Work()-since >= maxAttemptWork || mw.Meter.Exhausted() || !a.mayTake(w, next) {
			return
		}
		content := a.envelope.FollowingVariables[n]
		switch storedAt := next.StoredAt; {
		case mw.gets(w, content, storedAt):
			a.take(w, next, content)
			a.first.TookFollowing = append(a.first.TookFollowing, next.Message)
		case mw.isForSibling(w, content, storedAt):
			return // The wait must decline it in an answer of its own.
		default:
			a.first.PassedThrough = next.Position
		}
	}
}

// mayTake reports whether the call tree would take a delivery attempt of the next message at once.
func (a *acceptance) mayTake(w *messageWait, next *record.FollowingMessage) bool {
	if a.first.LeftForSibling && w.Element() != a.first.Element() {
		return false // An earlier message may be for it.
	}
	return a.waits.admitsFollowing(a.instance, w, a.envelope, next)
}

// admitsFollowing reports whether no queued input comes before a later message of a delivery attempt.
func (mw *Waits) admitsFollowing(i *instances.Instance, w *messageWait, m *record.Envelope, next *record.FollowingMessage) bool {
	o := m.DeliveryAttempt
	attempt := &record.DeliveryAttempt{
		Name: o.Name, CorrelationKey: o.CorrelationKey, ProcessId: o.ProcessId, Serial: o.Serial + 1, Subscription: o.Subscription, Message: next.Message, StoredAt: next.StoredAt,
	}
	return mw.CallTrees.Admits(i, &record.Input{Envelope: &record.Envelope{DeliveryAttempt: attempt}, Path: w.Path})
}

func (a *acceptance) take(w *messageWait, msg *record.FollowingMessage, variables []byte) {
	mw := a.waits
	mw.CausedBy(a.causalOf(w, msg), func() {
		a.causedAt = mw.Causal.From
		taken := process.Message{Key: msg.Message, Name: w.Name, CorrelationKey: w.CorrelationKey}
		taken.Variables, taken.Failure = mw.accept(w, variables, msg.StoredAt)
		mw.Instances.Record(a.instance, mw.Runner.Correlate(w.inst, process.Cause{Time: mw.Meta.Now, RequestID: msg.MessageId}, w.ID, taken))
	})
	a.first.TookThrough = msg.Position
}

// causalOf returns the causal context of the run that a message begins. The publisher of an acknowledged message has
// gone on, so that run is late. It is a further link for the request that opened the wait, if that is still held.
func (a *acceptance) causalOf(w *messageWait, msg *record.FollowingMessage) state.CausalContext {
	stored := state.Moment{At: msg.StoredAt, Serial: msg.StoredSerial}
	both := state.CausalContext{}.At(stored).After(w.causal, w.OpenedAt)
	c := a.waits.Causal
	c.History = both.History
	if both.From < c.From || a.waits.ClockMayStand { // The time that the message has spent in line must not expire those behind it.
		c = c.At(both.Since())
	}
	if !msg.HasTimeToLive {
		c.History = c.History.WithMessage(msg.Message)
	}
	o := a.envelope.DeliveryAttempt
	held := o.AckDelayedFrom != 0 && msg.Position >= o.AckDelayedFrom
	if held && msg.Position > o.HandedThrough {
		return c
	}
	if held { // Its publisher may be waiting, or may have gone on.
		c.Late = true
		return c
	}
	onward := w.causal.Onward().At(both.Since())
	onward.Late = true
	onward.HasPreempted = c.HasPreempted
	onward.History = c.History
	return onward
}

// nextWait returns the wait that can take the next message, or nil.
func (a *acceptance) nextWait() *messageWait {
	if a.instance.Wait(a.first.ID) != nil {
		return a.first // The correlation buffer has judged its claim.
	}
	// A wait that has just opened has a claim to all that the last one had, because no time lies between them.
	if len(a.opened) == 0 {
		return nil
	}
	return a.opened[0]
}

// answer tells the correlation buffer what was taken, and of the waits that were kept back.
func (a *acceptance) answer(wasUnconfirmed bool) {
	mw := a.waits
	o := a.envelope.DeliveryAttempt
	w := a.first
	answer := mw.update(w)
	for n, next := range a.opened {
		opening := mw.opening(next)
		isSuccessor := n == 0 && !slices.ContainsFunc(opening.Before, opens)
		if isSuccessor {
			answer.Wait.Successor = opening.Wait.Subscription
		}
		if isSuccessor && o.NothingOwed {
			mw.Outbox.Send(opening) // The correlation buffer goes on holding publications for this instance, so the wait can miss nothing.
		} else {
			mw.ask(next, opening, next.causal)
		}
	}
	if a.instance.Wait(w.ID) == nil {
		mw.forget(w, answer.Wait, a.causedAt)
		if len(a.opened) == 0 {
			mw.keepReservation(w.inst, answer.Wait)
		}
		mw.Outbox.Send(answer)
		return
	}
	if o.AfterLoss < mw.LatestLoss() {
		// The correlation buffer may have dropped the wait since it made the attempt, and this answer replaces the
		// wait's announcement.
		answer.Before = []*record.SubscriptionUpdate{openingOf(answer.Wait)}
	}
	mw.save(w)
	if wasUnconfirmed && !o.NothingOwed {
		mw.ask(w, answer, w.causal)
	} else {
		mw.confirm(w)
		mw.Outbox.Send(answer)
	}
}

// openingOfSuccessor returns the update which says that the wait named in Successor has opened.
func openingOfSuccessor(answer *record.SubscriptionUpdate) *record.SubscriptionUpdate {
	processID := cmp.Or(answer.SuccessorProcessId, answer.ProcessId)
	return &record.SubscriptionUpdate{Name: answer.Name, CorrelationKey: answer.CorrelationKey, ProcessId: processID, Subscription: answer.Successor}
}

// concerns reports whether a wait is one of the taking instance, at the attempt's correlation buffer. a may be nil.
func (a *acceptance) concerns(inst *process.Instance, w *process.Wait) bool {
	return a != nil && inst.Key == a.instance.Key && w.Name == a.first.Name && w.CorrelationKey == a.first.CorrelationKey
}

// defersOpening reports whether the opening of a wait is kept back, because the wait may yet take a
// message of the attempt. a may be nil.
func (a *acceptance) defersOpening(w *messageWait) bool {
	if !a.concerns(w.inst, w.Wait) {
		return false
	}
	a.opened = append(a.opened, w)
	return true
}

// absorbsClosing reports whether a wait's closing needs no update of its own, because the answer will
// tell of it or because its opening was kept back. a may be nil.
func (a *acceptance) absorbsClosing(inst *process.Instance, w *process.Wait) bool {
	if a == nil || inst.Key != a.instance.Key {
		return false
	}
	if n := slices.IndexFunc(a.opened, func(kept *messageWait) bool { return kept.ID == w.ID }); n >= 0 {
		a.waits.deleteRecord(a.opened[n])
		a.opened = slices.Delete(a.opened, n, n+1)
		return true
	}
	return w.ID == a.first.ID
}

// awaitsAttempt reports whether a wait, which may be nil, is the one that a delivery attempt was made to.
func awaitsAttempt(w *process.Wait, o *record.DeliveryAttempt) bool {
	return w != nil && w.Kind == process.MessageWait && w.Name == o.Name && w.CorrelationKey == o.CorrelationKey &&
		w.OpenedAt == o.Subscription.OpenedAt
}
