package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// keptIDs remembers the ids of messages and signals that have been deleted. It owns tableKeptID.
//
// The problem: a message or a signal is deleted after the dedup window, but an instance that it has started, or that has taken the message, can
// be kept for much longer. A repeat would then take effect again. That instance may be on another shard.
//
// The invariant: an id is remembered for at least minIDLife, and for as long as any of those instances is kept.
//
// The steps:
//
//  1. The sweep of a message or a signal leaves a small row with its first answer and its instances.
//  2. Another sweep sends an InstanceQuery about the first of those. It changes nothing, and so is harmless twice.
//  3. The receipt says when to ask again, or that the instance is gone. The row is deleted once all are gone.
type keptIDs struct {
	*state
	outbox *outbox
	sweeps *sweepQueue
}

// minIDLife is far longer than a node goes on repeating one call. However short the dedup window is, those repeats must be recognized.
const minIDLife = 60 * second

// idLife returns for how long every request id is remembered.
func (s *state) idLife() int64 { return max(s.meta.Settings.DedupWindow, minIDLife) }

func keptMessageKey(slot uint32, name, correlationKey, id string) rows.Key {
	return rows.In(tableKeptID).Slot(slot).Kind('m').Text(name).Text(correlationKey).Text(id)
}

func keptSignalKey(slot uint32, name, id string) rows.Key {
	return rows.In(tableKeptID).Slot(slot).Kind('s').Text(name).Text(id)
}

// keptStatusKey is the row of the status of a message that needed a receiver, whose sender's answer is made from that.
func keptStatusKey(message uint64) rows.Key {
	return rows.In(tableKeptID).Slot(keys.Slot(message)).Kind('k').Key(message)
}

// keep remembers the id of a request that was stored at some time, if there is still a reason to.
func (ki *keptIDs) keep(row rows.Key, id *record.KeptID, storedAt int64) {
	if storedAt+minIDLife > ki.meta.Passed {
		ki.rows.Put(row, ki.encode(id))
		ki.sweeps.at(storedAt+minIDLife, sweepKeptID, row)
	} else if len(id.Instances) > 0 {
		ki.rows.Put(row, ki.encode(id))
		ki.review(row)
	}
}

// answer returns the reply to a request whose id is kept in a row, and reports whether there is such a row.
func (ki *keptIDs) answer(row rows.Key, requestID string, fingerprint uint64) (_ Result, known bool) {
	switch id := rows.Load[record.KeptID](ki.rows, row); {
	case id == nil:
		return Result{}, false
	case id.Fingerprint != fingerprint:
		return reused(requestID), true
	default:
		return Result{Key: id.Key}, true
	}
}

// review asks about a row's first instance, or deletes the row if it has none left.
func (ki *keptIDs) review(row rows.Key) {
	id := rows.Load[record.KeptID](ki.rows, row)
	if len(id.GetInstances()) == 0 {
		if id.GetHasStatus() {
			ki.rows.Delete(keptStatusKey(id.Key))
		}
		for _, lastTaken := range id.GetLastTakenRows() {
			ki.rows.Delete(lastTaken)
		}
		ki.rows.Delete(row)
		return
	}
	query := &record.InstanceQuery{Instance: id.Instances[0], Row: bytes.Clone(row)}
	ki.outbox.send(&record.Envelope{Slot: keys.Slot(query.Instance), InstanceQuery: query})
}

// onQueryConfirmed receives the time until which an instance is kept, which is zero if it is gone.
func (ki *keptIDs) onQueryConfirmed(query *record.InstanceQuery, keptUntil int64) {
	id := rows.Load[record.KeptID](ki.rows, query.Row)
	switch {
	case len(id.GetInstances()) == 0 || id.Instances[0] != query.Instance:
	case keptUntil != 0:
		ki.sweeps.at(max(keptUntil, ki.meta.Passed), sweepKeptID, query.Row)
	default:
		id.Instances = id.Instances[1:]
		ki.rows.Put(query.Row, ki.encode(id))
		ki.review(query.Row)
	}
}

// keptUntil returns a time until which the request ids of one of this shard's instances are surely needed, or zero if it is gone.
func (it *instanceTable) keptUntil(key uint64) int64 {
	i := it.get(key)
	if i == nil {
		return 0
	}
	if !i.State.Ended() {
		return it.meta.Now + max(it.meta.Settings.Retention, it.idLife())
	}
	if until := i.EndedAt + it.meta.Settings.Retention; until+minIDLife > it.meta.Passed {
		return until
	}
	return it.meta.Now + it.idLife() // It ended under a longer retention, or its sweep is behind.
}
