package calltrees

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A wait is unconfirmed while another shard may have acknowledged a message or a signal that it has yet to get.
//
// The problem: a correlation buffer cannot know of a wait that it has not heard of, short of asking every shard. But a
// call tree always knows which of its waits have had no answer. So it is the later input that waits, at the call tree,
// and only if there is a race.
//
// The invariant: an input is blocked by a wait that has had no answer, or that is owed a message which was stored
// before the input came. A delivery attempt is blocked only by older messages. All call trees agree on that order, so
// they cannot deadlock.
//
// Waits and inputs have a path: the items of parallel multi-instances that enclose them. They concern each other only if one
// path is a prefix of the other. Otherwise a wide instance would take one input for each round trip.

// unconfirmed is the row of such a wait.
type unconfirmed struct {
	*record.Unconfirmed
	key rows.Key
}

// In a key of rows.TableUnconfirmed, each item of the path follows inItem, and the wait follows endOfPath. A wait that
// blocks nothing, and has its row only for the sake of a reply barrier, follows barrierOnly instead.
const (
	endOfPath, inItem, barrierOnly = 0, 1, 2

	pathAt, itemSize = 9, 8
)

// waitsWithin builds a prefix in some memory, which may be nil.
func waitsWithin(room rows.Key, callTree uint64, path []byte) rows.Key {
	key := room.Kind(rows.TableUnconfirmed).Key(callTree)
	for ; len(path) > 0; path = path[itemSize:] {
		key = append(key.Kind(inItem), path[:itemSize]...)
	}
	return key
}

// waitKey returns a key that is valid until its next call.
func (ft *Table) waitKey(callTree uint64, path []byte, instance, wait uint64) rows.Key {
	ft.key = waitsWithin(ft.key[:0], callTree, path).Kind(endOfPath).Key(instance).Number(wait)
	return ft.key
}

// isOwed reports whether the correlation buffer has answered. u may be nil.
func (u *unconfirmed) isOwed() bool { return u != nil && u.Owed != nil }

// ConsumerHash stands for the place of one process at one correlation buffer.
func ConsumerHash(name, correlationKey, processID string) uint64 {
	return xxhash.Sum64(make(rows.Key, 0, 128).Text(name).Text(correlationKey).Text(processID))
}

func isFrom(o *record.DeliveryAttempt, owed *record.Owed) bool {
	return owed.Consumer == ConsumerHash(o.Name, o.CorrelationKey, o.ProcessId)
}

// isOutdatedBy reports whether a delivery attempt shows that the earlier message which a wait was owed has gone
// elsewhere. A consumer makes its attempts in order, so any that it has made since its answer shows that. u may be nil.
func (u *unconfirmed) isOutdatedBy(o *record.DeliveryAttempt) bool {
	return u.isOwed() && (u.isAttempted(o) || o.Serial > u.Owed.AttemptSerial && isFrom(o, u.Owed))
}

func (u *unconfirmed) isAttempted(o *record.DeliveryAttempt) bool {
	instance, wait := rows.InstanceAndWait(u.key)
	return o.Subscription.Instance == instance && o.Subscription.Wait == wait
}

// blocksAttempt puts older messages first. Of the members that one message is for, it puts the older ones first.
func (u *unconfirmed) blocksAttempt(o *record.DeliveryAttempt, at int64) bool {
	switch instance, _ := rows.InstanceAndWait(u.key); {
	case u.isAttempted(o) || u.isOutdatedBy(o):
		return false
	case u.Owed == nil:
		return true
	case u.Owed.Message == o.Message:
		return keys.Age(instance) < keys.Age(o.Subscription.Instance) && !isFrom(o, u.Owed)
	default:
		return cmp.Or(cmp.Compare(u.Owed.StoredAt, at), cmp.Compare(keys.Age(u.Owed.Message), keys.Age(o.Message))) < 0
	}
}

// sparesOtherItems reports whether both the wait and an input that it blocks lie within an item.
func (u *unconfirmed) sparesOtherItems(in *record.Input) bool {
	return u.key[pathAt] == inItem && len(in.Path) > 0
}

// Ask makes a wait unconfirmed and unanswered. If it was unconfirmed already, it keeps its causal context, which is
// returned. slot is the one that is to answer.
func (ft *Table) Ask(inst *process.Instance, path []byte, wait uint64, c state.CausalContext, slot uint32) state.CausalContext {
	f := ft.change(inst)
	key := ft.waitKey(f.key, path, inst.Key, wait)
	if known := ft.unconfirmedAt(f, key); known != nil {
		ft.putWait(f, key, &record.Unconfirmed{Causal: known.Causal, Noted: known.Noted, HeardAt: ft.Meta.Now, Slot: slot, ListedAt: known.ListedAt})
		return state.CausalContextOf(known.Causal)
	}
	u := ft.blankWait()
	c.CopyTo(u.Causal)
	u.HeardAt = ft.askedAt(f, slot)
	u.Slot = slot
	if len(f.OnlyWaitKey) > 0 {
		ft.Rows.Insert(f.OnlyWaitKey, f.OnlyWait)
		f.dropOnlyWait()
	}
	f.Unconfirmed++
	if f.Unconfirmed > 1 {
		ft.Rows.Insert(key, ft.Encode(u))
	} else {
		f.OnlyWaitKey = append(f.OnlyWaitKey, key...)
		ft.putWait(f, key, u)
	}
	return c
}

// A call tree seldom has more than one unconfirmed wait, and until then it keeps that one's row in its own.
func (f *callTree) isOnlyWait(key rows.Key) bool { return bytes.Equal(f.OnlyWaitKey, key) }

func (f *callTree) dropOnlyWait() {
	f.OnlyWaitKey = f.keyRoom[:0]
	f.OnlyWait = f.waitRoom[:0]
}

func (ft *Table) blankWait() *record.Unconfirmed {
	return ft.waits.New(ft.Turn, record.Unconfirmed{Causal: ft.Causals.Zero(ft.Turn)})
}

// putWait changes the row of an unconfirmed wait.
func (ft *Table) putWait(f *callTree, key rows.Key, u *record.Unconfirmed) {
	if f.isOnlyWait(key) {
		f.OnlyWait = append(f.OnlyWait[:0], ft.Encode(u)...)
	} else {
		ft.Rows.Put(key, ft.Encode(u))
	}
}

// scanWaits visits the rows of a call tree's unconfirmed waits in [from, to).
func (ft *Table) scanWaits(f *callTree, from, to rows.Key, visit func(key, value []byte) bool) {
	if len(f.OnlyWaitKey) == 0 {
		ft.Rows.Scan(from, to, visit)
	} else if bytes.Compare(from, f.OnlyWaitKey) <= 0 && bytes.Compare(f.OnlyWaitKey, to) < 0 {
		visit(f.OnlyWaitKey, f.OnlyWait)
	}
}

// unconfirmedAt returns a row of a call tree, or nil.
func (ft *Table) unconfirmedAt(f *callTree, key rows.Key) *record.Unconfirmed {
	switch {
	case f.isOnlyWait(key):
		u := ft.blankWait()
		rows.Decode(f.OnlyWait, u)
		return u
	case f.Unconfirmed == 0:
		return nil
	default:
		return rows.Load[record.Unconfirmed](ft.Rows, key)
	}
}

// CausalOfWait returns the causal context of an unconfirmed wait, or nil if it is confirmed.
func (ft *Table) CausalOfWait(inst *process.Instance, path []byte, wait uint64) *record.CausalContext {
	f := ft.peek(inst.CallTree())
	if f == nil {
		return nil
	}
	return ft.unconfirmedAt(f, ft.waitKey(f.key, path, inst.Key, wait)).GetCausal()
}

// Answer records a correlation buffer's ack for a wait. Without one, or if nothing is owed, the wait is no longer
// unconfirmed. It returns the wait's row, or nil if it had none.
func (ft *Table) Answer(callTree uint64, path []byte, instance, wait uint64, ack *record.Ack) *record.Unconfirmed {
	f := ft.peek(callTree)
	if f == nil {
		return nil
	}
	key := ft.waitKey(callTree, path, instance, wait)
	u := ft.unconfirmedAt(f, key)
	if u == nil {
		return nil
	}
	if ack.GetOwed() == nil && len(u.ListedAt) > 0 { // Cluster version 3 listed resumed waits.
		ft.Rows.Delete(slices.Concat(u.ListedAt, key))
	}
	switch {
	case ack.GetOwed() == nil && f.isOnlyWait(key):
		f.dropOnlyWait()
		f.Unconfirmed--
	case ack.GetOwed() == nil:
		ft.Rows.Delete(key)
		f.Unconfirmed--
	default:
		if !ack.Owed.Stalled {
			u.HeardAt = ft.Meta.Now
		}
		u.Owed = ack.Owed
		u.OwedAt = u.Owed.StoredAt
		ft.putWait(f, key, u)
	}
	ft.touch(f)
	ft.stepBack(f, instance, wait)
	return u
}

func barrierOnlyKey(inst *process.Instance, w *process.Wait) rows.Key {
	return waitsWithin(nil, inst.CallTree(), nil).Kind(barrierOnly).Key(inst.Key).Number(w.ID)
}

// AwaitAnswer makes a pending signal wait a part of the current reply barriers. If it blocks, it is unconfirmed too.
func (ft *Table) AwaitAnswer(inst *process.Instance, w *process.Wait, blocks bool) {
	if len(ft.Causal.Barriers) > 0 {
		ft.Barriers.Add(ft.Causal.Barriers)
		ft.Rows.Insert(barrierOnlyKey(inst, w), ft.Encode(ft.Causal.Record()))
	}
	if blocks && !ft.isLateForOthers(inst, w.Name) {
		ft.Ask(inst, []byte(inst.Caller.Path), w.ID, ft.Causal, keys.SlotOf(ft.Salt, w.Name))
	}
}

// BarriersOf returns the reply barriers that a pending signal wait is a part of.
func (ft *Table) BarriersOf(inst *process.Instance, w *process.Wait) []uint64 {
	return rows.Load[record.CausalContext](ft.Rows, barrierOnlyKey(inst, w)).GetBarriers()
}

// Answered undoes awaitAnswer, if that was called.
func (ft *Table) Answered(inst *process.Instance, w *process.Wait) {
	if barriers := ft.BarriersOf(inst, w); barriers != nil {
		ft.Barriers.Remove(barriers)
		ft.Rows.Delete(barrierOnlyKey(inst, w))
	}
	ft.Answer(inst.CallTree(), []byte(inst.Caller.Path), inst.Key, w.ID, nil)
}

// visitBlockers visits the waits that block an input, the outermost first, until visit returns false.
func (ft *Table) visitBlockers(f *callTree, in *record.Input, visit func(*unconfirmed) bool) {
	attemptedAt := in.Envelope.GetDeliveryAttempt().GetStoredAt()
	within := in.Path
	if f.isOld(in) {
		within = nil
	}
	for depth, more := 0, f.Unconfirmed > 0; more && depth <= len(within); depth += itemSize {
		end := byte(inItem)
		if depth == len(within) {
			end = barrierOnly // The waits further within count too.
		}
		path := in.Path[:depth]
		ft.scanWaits(f, waitsWithin(nil, f.key, path), waitsWithin(nil, f.key, path).Kind(end), func(key, value []byte) bool {
			if u := rows.Parse[record.Unconfirmed](value); ft.blocks(key, u, in, attemptedAt) {
				more = visit(&unconfirmed{Unconfirmed: u, key: bytes.Clone(key)})
			}
			return more
		})
	}
}

// blocker returns a wait that blocks an input, or nil.
func (ft *Table) blocker(f *callTree, in *record.Input) (first *unconfirmed) {
	ft.visitBlockers(f, in, func(u *unconfirmed) bool {
		first = u
		return false
	})
	return first
}

func (ft *Table) blocks(key []byte, u *record.Unconfirmed, in *record.Input, attemptedAt int64) bool {
	switch o := in.Envelope.GetDeliveryAttempt(); {
	case u.BlocksThrough != 0:
		return in.At <= u.BlocksThrough && !in.Batch.GetWithCaller()
	case o != nil:
		return (&unconfirmed{Unconfirmed: u, key: key}).blocksAttempt(o, attemptedAt)
	case in.Batch.GetWithCaller():
		return false // It is a part of a resumption that has had its turn.
	case u.Owed == nil:
		return true
	default:
		return ft.storedBefore(u.Owed, u.OwedAt, in)
	}
}

func owedBy(o *record.DeliveryAttempt) *record.Owed {
	return &record.Owed{StoredAt: o.StoredAt, Message: o.Message, Consumer: ConsumerHash(o.Name, o.CorrelationKey, o.ProcessId), AttemptSerial: o.Serial}
}

// storedBefore reports whether a message that was stored at some local time came before an input. Within one
// millisecond on one shard, as always in a sandbox, the order of the log decides.
func (ft *Table) storedBefore(m *record.Owed, at int64, in *record.Input) bool {
	came := in.At
	if in.Timer != 0 {
		came = in.QueuedAt // A late timer would have lost to the message if the wait had been confirmed.
	}
	if at == came && ft.Slots.Contains(keys.Slot(m.Message)) {
		return keys.Block(m.Message) <= in.Block
	}
	return at <= came
}
