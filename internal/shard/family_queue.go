package shard

import (
	"bytes"
	"cmp"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A family's queue has several lanes, each in order of time. It takes the earliest of their first inputs, unless an
// unconfirmed wait blocks that. Three things keep a blocked input from holding up too much:
//
//   - An offer passes it if it is waiting for a message, since the offer may be what that message is waiting for.
//   - An impatient input passes it after a while, with the acknowledged inputs that came before.
//   - An input to one item of a multi-instance steps aside until its wait is answered, so the other items go on.

// The lanes of tableInput, with the rest of each key.
const (
	lanePatient   = 'p' // time, serial
	laneImpatient = 'i' // time, serial
	laneOffers    = 'o' // the mailbox's time, message, serial
	laneAside     = 'a' // the instance and the wait that it waits for, time, serial
	laneBacklog   = 'b' // instance, time, serial; see family_backlog.go
	laneTasks     = 't' // turn, order, serial; see family_run.go

	laneAt = 9
)

const (
	// patience is how long an impatient input waits for other shards.
	patience = second
	// offerPatience is how long an offer waits for an older message. Its mailbox makes no other offer meanwhile, and
	// two families could each wait for the mailbox that the other keeps busy.
	offerPatience = second / 2
	// A queue with so many inputs or bytes takes no more requests.
	maxQueued, maxQueuedBytes = 1024, 16 << 20
)

// queued is an input and the key of its row.
type queued struct {
	*record.Input
	key rows.Key
}

func lane(family uint64, kind byte) rows.Key { return rows.In(tableInput).Key(family).Kind(kind) }

// hasQueue leaves out the inputs that have stepped aside, and the backlogs of suspended members.
func (f *family) hasQueue() bool { return f.Patient+f.Impatient+f.Offers > 0 || len(f.Backlogs) > 0 }

// hasRoom reports whether an instance's family can queue an input that its sender could also repeat.
func (ft *familyTable) hasRoom(inst *process.Instance) bool {
	f := ft.peek(inst.Family())
	return f == nil || f.Patient+f.Aside < maxQueued && f.QueuedBytes < maxQueuedBytes
}

// isImpatient reports whether an input is a timer, a cancellation or a termination.
func isImpatient(in *record.Input) bool {
	return in.Timer != 0 || in.Request.GetRequest().GetCancel() != nil || in.Envelope.GetCall().GetCancelled() || in.Batch.GetCancels()
}

// enqueue adds an input to the queue under the present cause. One that has been there before keeps its place.
func (ft *familyTable) enqueue(inst *process.Instance, in *record.Input) {
	f := ft.change(inst)
	if in.Serial == 0 {
		in.Serial = ft.nextSerial()
		in.QueuedAt = ft.meta.Now
	}
	if isImpatient(in) && f.Impatient == 0 && in.At > f.ImpatientUntil {
		f.ImpatientSince = ft.meta.Now
	}
	in.Cause = ft.cause.record()
	ft.holds.add(in.Cause.Holds)
	ft.put(f, queued{in, placeOf(f, in)})
}

// endOfPatience counts the time that an impatient input has spent behind others, so that their waits do not add up.
func (f *family) endOfPatience(in queued) int64 {
	return max(in.At-in.Overdue, f.ImpatientSince) + patience
}

func placeOf(f *family, in *record.Input) rows.Key {
	switch o := in.Envelope.GetOffer(); {
	case o != nil:
		return lane(f.key, laneOffers).Time(o.StoredAt).Key(o.Message).Number(in.Serial)
	case isImpatient(in):
		return lane(f.key, laneImpatient).Time(in.At).Number(in.Serial)
	default:
		return lane(f.key, lanePatient).Time(in.At).Number(in.Serial)
	}
}

func (f *family) lengthOf(kind byte) *uint32 {
	switch kind {
	case lanePatient:
		return &f.Patient
	case laneImpatient:
		return &f.Impatient
	case laneOffers:
		return &f.Offers
	default:
		return &f.Aside
	}
}

func (ft *familyTable) put(f *family, q queued) {
	ft.rows.Insert(q.key, ft.encode(q))
	*f.lengthOf(q.key[laneAt])++
	f.QueuedBytes += int64(q.SizeVT())
}

func (ft *familyTable) drop(f *family, q queued) {
	ft.rows.Delete(q.key)
	*f.lengthOf(q.key[laneAt])--
	f.QueuedBytes -= int64(q.SizeVT())
}

// firstIn returns the first input under a prefix. Its Input is nil if there is none.
func (ft *familyTable) firstIn(prefix rows.Key) (first queued) {
	ft.rows.Scan(prefix, prefix.End(), func(key, value []byte) bool {
		first = queued{rows.Parse[record.Input](value), bytes.Clone(key)}
		return false
	})
	return first
}

func (ft *familyTable) firstOf(f *family, kind byte) queued {
	if *f.lengthOf(kind) == 0 {
		return queued{}
	}
	return ft.firstIn(lane(f.key, kind))
}

func earlier(a, b queued) queued {
	if a.Input == nil || b.Input != nil && cmp.Or(cmp.Compare(b.At, a.At), cmp.Compare(b.Serial, a.Serial)) < 0 {
		return b
	}
	return a
}

// serveQueue is proceed for a family whose run has ended.
func (ft *familyTable) serveQueue(f *family) bool {
	impatient := ft.firstOf(f, laneImpatient)
	urgent := earlier(ft.firstOfBacklogs(f), impatient)
	head := earlier(urgent, ft.firstOf(f, lanePatient))
	offer := ft.firstOf(f, laneOffers)

	var blocker *unconfirmed
	if head.Input != nil {
		blocker = ft.blocker(f, head.Input)
	}
	offerIsNext := offer.Input != nil && (head.Input == nil || ft.offeredBefore(offer, head) || blocker.isOwed())
	switch {
	case offerIsNext && ft.isOutdated(blocker, offer.Input) && !ft.offeredBefore(offer, head):
		blocker.Owed = owedBy(offer.Envelope.Offer)
		blocker.OwedAt = offer.At
		blocker.OwedFrom = offer.At
		ft.rows.Put(blocker.key, ft.encode(blocker))
	case offerIsNext && ft.serveOffer(f, offer):
	case head.Input == nil:
		return false
	case blocker == nil:
		ft.take(f, head, false)
	case head.key[laneAt] == lanePatient && blocker.sparesOtherItems(head.Input):
		ft.stepAside(f, head, blocker)
	case impatient.Input == nil || !ft.giveUpAt(f, f.endOfPatience(impatient)):
		return false
	case offer.Input != nil && !offer.Envelope.Offer.NothingOwed && ft.offeredBefore(offer, urgent):
		ft.hurry(f, offer)
	default:
		ft.hurry(f, urgent)
	}
	return true
}

func (ft *familyTable) offeredBefore(offer, other queued) bool {
	return ft.storedBefore(owedBy(offer.Envelope.Offer), offer.At, other.Input)
}

// serveOffer takes the first offer or moves it out of the way, and reports false if it has to wait.
func (ft *familyTable) serveOffer(f *family, offer queued) bool {
	switch blocker := ft.blocker(f, offer.Input); {
	case blocker == nil:
		ft.take(f, offer, false)
	case !blocker.isOwed() && blocker.sparesOtherItems(offer.Input):
		ft.stepAside(f, offer, blocker)
	case blocker.isOwed() && ft.giveUpAt(f, offer.QueuedAt+offerPatience):
		ft.drop(f, offer)
		ft.taker.Decline(offer.Input)
		ft.holds.remove(offer.Cause.Holds)
	default:
		return false
	}
	return true
}

func (ft *familyTable) hurry(f *family, q queued) {
	ft.noteMissed(f, q.Input)
	ft.take(f, q, true)
}

// take gives a queued input its turn.
func (ft *familyTable) take(f *family, q queued, hurried bool) {
	c := causeOf(q.Cause)
	c.hurried = hurried
	if q.key[laneAt] == laneImpatient {
		f.ImpatientUntil = ft.meta.Now
	}
	if q.key[laneAt] == laneBacklog {
		c.holds = ft.leaveBacklog(f, q)
		ft.holds.add(c.holds)
	} else {
		ft.drop(f, q)
	}
	ft.causedBy(c, func() { ft.taker.TakeOrPark(q.Input) })
	ft.holds.remove(c.holds)
}

func asideFor(f *family, instance, wait uint64) rows.Key {
	return lane(f.key, laneAside).Key(instance).Number(wait)
}

func (ft *familyTable) stepAside(f *family, q queued, blocker *unconfirmed) {
	ft.drop(f, q)
	instance, wait := instanceAndWait(blocker.key)
	ft.put(f, queued{q.Input, asideFor(f, instance, wait).Time(q.At).Number(q.Serial)})
}

// stepBack returns the inputs that have stepped aside for a wait to their places.
func (ft *familyTable) stepBack(f *family, instance, wait uint64) {
	for f.Aside > 0 {
		q := ft.firstIn(asideFor(f, instance, wait))
		if q.Input == nil {
			return
		}
		ft.drop(f, q)
		ft.put(f, queued{q.Input, placeOf(f, q.Input)})
	}
}
