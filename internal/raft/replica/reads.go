package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A readQueue makes a leader's reads linearizable, by Raft's ReadIndex. It lasts for one term.
//
// The problem: a leader may have been deposed without knowing it, and its apply loop may be behind.
//
// The invariant: a read sees every write that was acknowledged before the read arrived.
//
// The steps: the reads that have gathered form a batch. Raft confirms with a quorum that this
// replica still leads, and names the commit index. Once the entries up to that index have been
// handed to the apply loop, the reads are queued behind them.
type readQueue struct {
	// waiting are in no batch yet.
	waiting []query
	// batches are in the order of their ids.
	batches   []readBatch
	lastBatch uint64
}

type query struct {
	// A query without a call gets an empty reply, which shows only that the group has not been sealed.
	noCall bool
	kind   wire.Call_Kind
	body   []byte
	reply  Reply
}

type readBatch struct {
	id uint64
	// index is zero until Raft has confirmed the batch.
	index   uint64
	queries []query
}

func (q *readQueue) empty() bool { return len(q.waiting) == 0 }

func (q *readQueue) add(call *wire.Call, reply Reply) {
	q.waiting = append(q.waiting, query{noCall: call == nil, kind: call.GetKind(), body: call.GetBody(), reply: reply})
}

// beginBatch returns the context by which Raft is to confirm the waiting reads. It includes the term,
// because each term numbers its batches from one.
func (q *readQueue) beginBatch(term uint64) (context []byte) {
	q.lastBatch++
	q.batches = append(q.batches, readBatch{id: q.lastBatch, queries: q.waiting})
	q.waiting = nil
	return binary.AppendUvarint(binary.AppendUvarint(nil, term), q.lastBatch)
}

func (q *readQueue) onConfirmed(term uint64, confirmed raft.ReadState) {
	batchTerm, n := binary.Uvarint(confirmed.RequestCtx)
	id, _ := binary.Uvarint(confirmed.RequestCtx[n:])
	for i := range q.batches {
		if b := &q.batches[i]; batchTerm == term && b.id == id {
			b.index = confirmed.Index
		}
	}
}

// takeReady returns the oldest batch, if it is confirmed and its entries have been handed to the apply loop.
func (q *readQueue) takeReady(handed uint64) (_ []query, ok bool) {
	if len(q.batches) == 0 || q.batches[0].index == 0 || q.batches[0].index > handed {
		return nil, false
	}
	queries := q.batches[0].queries
	q.batches[0] = readBatch{}
	q.batches = q.batches[1:]
	return queries, true
}

// onLeadLost refuses every read.
func (q *readQueue) onLeadLost() {
	refuseQueries(q.waiting)
	for _, b := range q.batches {
		refuseQueries(b.queries)
	}
	q.waiting = nil
	q.batches = nil
}

func refuseQueries(queries []query) {
	for _, q := range queries {
		q.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
