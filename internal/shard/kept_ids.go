package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// keptIDs remembers the ids of messages and signals that have been deleted. It owns tableKeptID.
//
// The problem: a message or a signal is deleted after the dedup window, but an instance that it has started or reached can
// be kept for much longer. A repeat would then take effect again. That instance may be on another shard.
//
// The invariant: an id is remembered for at least minIDLife, and for as long as any of those instances is kept.
//
// The steps:
//
//  1. The sweep of a message or a signal leaves a small row with its first answer and its instances.
//  2. Another sweep sends an InstanceQuery about the first of those. It changes nothing, and so is harmless twice.
//  3. The receipt says when to ask again, or that the instance is gone. The row is deleted once all are gone.
//
// A signal can reach millions of instances, so its row has ranges that include them: the oldest and the newest on each shard.
type keptIDs struct {
	*state
	outbox *outbox
	// forgetLastTaken deletes a row that a mailbox has left to an id.
	forgetLastTaken func(row []byte)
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

// ofStart is the row of the instance that a message from another shard has started.
func ofStart(slot uint32, start *record.MessageStart) rows.Key {
	return rows.In(tableKeptID).Slot(slot).Kind('r').Key(start.Key).Number(start.Definition)
}

// keepStatus stores the last status of the message of an id that is about to be kept.
func (ki *keptIDs) keepStatus(id *record.KeptID, status *api.MessageStatus) {
	id.HasStatus = true
	ki.rows.Put(keptStatusKey(id.Key), ki.encode(status))
}

// status returns what keepStatus has stored, or nil.
func (ki *keptIDs) status(message uint64) *api.MessageStatus {
	return rows.Load[api.MessageStatus](ki.rows, keptStatusKey(message))
}

// keep remembers the id of a request that was stored at some time, if there is still a reason to.
func (ki *keptIDs) keep(row rows.Key, id *record.KeptID, storedAt int64) {
	if storedAt+minIDLife > ki.meta.Passed {
		ki.rows.Put(row, ki.encode(id))
		ki.sweeps.at(storedAt+minIDLife, sweepKeptID, row)
	} else if len(id.Instances)+len(id.Reaches) > 0 {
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

// review asks about a row's first instance or range, or deletes the row if it has none left.
func (ki *keptIDs) review(row rows.Key) {
	id := rows.Load[record.KeptID](ki.rows, row)
	query := &record.InstanceQuery{Row: bytes.Clone(row)}
	switch {
	case len(id.GetInstances()) > 0:
		query.Instance = id.Instances[0]
		ki.outbox.send(&record.Envelope{Slot: keys.Slot(query.Instance), InstanceQuery: query})
	case len(id.GetReaches()) > 0:
		query.Reach = id.Reaches[0]
		ki.outbox.send(&record.Envelope{Slot: query.Reach.FirstSlot, InstanceQuery: query})
	default:
		if id.GetHasStatus() {
			ki.rows.Delete(keptStatusKey(id.Key))
		}
		for _, lastTaken := range id.GetLastTakenRows() {
			ki.forgetLastTaken(lastTaken)
		}
		ki.rows.Delete(row)
	}
}

// onQueryConfirmed receives the time until which an instance is kept, which is zero if it is gone. A row has one query at a time.
func (ki *keptIDs) onQueryConfirmed(query *record.InstanceQuery, receipt *record.Receipt) {
	id := rows.Load[record.KeptID](ki.rows, query.Row)
	switch {
	case receipt.GetKeptUntil() != 0:
		ki.sweeps.at(max(receipt.KeptUntil, ki.meta.Passed), sweepKeptID, query.Row)
		return
	case len(id.GetInstances()) > 0 && id.Instances[0] == query.Instance:
		id.Instances = id.Instances[1:]
	case query.Reach == nil || len(id.GetReaches()) == 0:
		return
	case receipt.GetRest() != 0:
		id.Reaches[0].FirstSlot = receipt.Rest
	default:
		id.Reaches = id.Reaches[1:]
	}
	ki.rows.Put(query.Row, ki.encode(id))
	ki.review(query.Row)
}

// maxReaches bounds the row of a wide signal.
const maxReaches = 16

// addReach adds a range of instances to a list. If that is full, the last range grows to include it.
func addReach(reaches []*record.Reach, r *record.Reach) []*record.Reach {
	if len(reaches) < maxReaches {
		return append(reaches, r)
	}
	last := reaches[maxReaches-1]
	last.FirstSlot = min(last.FirstSlot, r.FirstSlot)
	last.LastSlot = max(last.LastSlot, r.LastSlot)
	last.Oldest = min(last.Oldest, r.Oldest)
	last.Newest = max(last.Newest, r.Newest)
	return reaches
}

// answerQuery answers for this shard's slots, and says where those end if the query is about more.
func (it *instanceTable) answerQuery(query *record.InstanceQuery) *record.Receipt {
	r := query.Reach
	if r == nil {
		return &record.Receipt{KeptUntil: it.keptUntil(query.Instance)}
	}
	receipt := new(record.Receipt)
	if r.LastSlot > it.Slots.Last {
		receipt.Rest = it.Slots.Last + 1
	}
	for _, key := range it.rows.FirstKeys(instanceKey(keys.New(0, r.Oldest)), instanceKey(keys.New(0, r.Newest+1)), 1) {
		receipt.KeptUntil = it.keptUntil(keys.FromAge(key[1:]))
	}
	return receipt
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
	if until := i.EndedAt + it.meta.Settings.Retention; until > it.meta.Passed || until+minIDLife > it.meta.Passed && i.Caller.Instance == 0 {
		return until
	}
	return it.meta.Now + it.idLife() // Its parent keeps it, it ended under a longer retention, or its sweep is behind.
}
