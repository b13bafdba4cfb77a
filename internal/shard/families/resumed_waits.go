package families

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The order of a resumed instance's messages and the inputs of its other items.
//
// The problem: an unconfirmed wait blocks only its own item. But the message of a parked wait has been acknowledged, and may be
// older than what another item has queued.
//
// The invariant: such a wait also blocks the inputs of other items that came after its message, and no others. It is listed by the
// age of that message, so an input looks only at the oldest few.
//
// The waits of one consumer are all owed the same message. Once one has taken it, just one of the others asks again for them all.
// The rest are kept at the end of the list, where they block nothing, because their own answers may be outdated as they arrive.

// oldestListed is more than one, because waits that share a message or a millisecond need not block alike.
const oldestListed = 64

// listOf returns the prefix of the list of the instances at a path.
func listOf(f *family, path string) rows.Key {
	return waitsWithin(nil, f.key, nil).Kind(byAge).Text(path)
}

// ListByAge is called after Ask, for a wait that has been parked. from is the earliest place that its message can have.
func (ft *Table) ListByAge(inst *process.Instance, path []byte, wait uint64, from state.Moment) {
	if len(path) == len(inst.Caller.Path) {
		return
	}
	f := ft.change(inst)
	key := ft.waitKey(f.key, path, inst.Key, wait)
	u := ft.unconfirmedAt(f, key)
	ft.relist(f, key, u, listOf(f, inst.Caller.Path), from)
}

func (ft *Table) list(key rows.Key, u *record.Unconfirmed, list rows.Key, at state.Moment) {
	ft.unlist(key, u)
	u.ListedAt = slices.Concat(list, at.Place())
	ft.Rows.Insert(slices.Concat(u.ListedAt, key), []byte{})
}

func (ft *Table) unlist(key rows.Key, u *record.Unconfirmed) {
	if len(u.ListedAt) > 0 {
		ft.Rows.Delete(slices.Concat(u.ListedAt, key))
	}
}

// listByOwed moves a listed wait to the place of the message that its mailbox has named.
func (ft *Table) listByOwed(key rows.Key, u *record.Unconfirmed) {
	n := len(u.ListedAt) - state.PlaceSize
	if n <= 0 || u.Owed == nil {
		return
	}
	if at := state.MomentAt(u.ListedAt[n:]).At; at != u.OwedFrom && at != state.Never {
		ft.list(key, u, u.ListedAt[:n], state.Moment{At: u.OwedFrom})
	}
}

func outdatedOf(list rows.Key, consumer uint64) rows.Key {
	return slices.Concat(list, state.Moment{At: state.Never, Serial: consumer}.Place())
}

// OutdateListed is called when an item has taken an offer, whose first message was stored at some time. It returns
// the wait that is to ask again, or zeros.
func (ft *Table) OutdateListed(inst *process.Instance, o *record.Offer, storedAt int64) (instance, wait uint64) {
	f := ft.peek(inst.Family())
	if f == nil || f.ResumedAt == 0 {
		return 0, 0
	}
	list := listOf(f, inst.Caller.Path)
	consumer := ConsumerHash(o.Name, o.CorrelationKey, o.ProcessId)
	for from, others := list, 0; others < oldestListed; {
		next := ft.Rows.FirstKeys(from, outdatedOf(list, 0), 1)
		if len(next) == 0 {
			break
		}
		from = rows.After(next[0])
		key := next[0][len(list)+state.PlaceSize:]
		if u := ft.unconfirmedAt(f, key); u.Owed.GetConsumer() == consumer {
			ft.relist(f, key, u, list, state.Moment{At: state.Never, Serial: consumer})
		} else {
			others++
		}
	}
	outdated := outdatedOf(list, consumer)
	for _, row := range ft.Rows.FirstKeys(outdated, outdated.End(), 1) {
		key := row[len(outdated):]
		ft.relist(f, key, ft.unconfirmedAt(f, key), list, state.Moment{At: storedAt})
		return rows.InstanceAndWait(key)
	}
	return 0, 0
}

func (ft *Table) relist(f *family, key rows.Key, u *record.Unconfirmed, list rows.Key, at state.Moment) {
	ft.list(key, u, list, at)
	ft.storeWait(f, key, u)
	ft.touch(f)
}

// visitListed is visitBlockers for the list of the instances at a path. It returns false if visit has.
func (ft *Table) visitListed(f *family, path []byte, in *record.Input, offeredAt int64, visit func(*unconfirmed) bool) bool {
	list := listOf(f, string(path))
	for _, row := range ft.Rows.FirstKeys(list, outdatedOf(list, 0), oldestListed) {
		key := row[len(list)+state.PlaceSize:]
		u := ft.unconfirmedAt(f, key)
		if u.Owed == nil && cameBefore(in, state.MomentAt(row[len(list):])) {
			continue
		}
		if ft.blocks(key, u, in, offeredAt) && !visit(&unconfirmed{u, key, true}) {
			return false
		}
	}
	return true
}

// cameBefore reports whether an input is certainly older than some moment. The time of an offer is by another shard's clock.
func cameBefore(in *record.Input, moment state.Moment) bool {
	if in.Envelope.GetOffer() != nil {
		return in.At+state.MaxMargin < moment.At
	}
	return isAcknowledged(in) && state.Moment{At: in.At, Serial: in.Serial}.Before(moment)
}
