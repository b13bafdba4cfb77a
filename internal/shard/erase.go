package shard

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// eraser deletes ended instances before their retention is over. It owns tableErased.
//
// The journal goes at once, as it would in a sweep. The request ids stay for the dedup window, or else
// the repeat of a start would create the instance again. So does the result of an awaited start; see start_awaited.go.
// The change log still names the instance, so a row in tableErased tells the change feed that these events
// were not lost by accident. The sweep that would have deleted the journal deletes that row.
type eraser struct {
	*state
	instances *instanceTable
	sweeper   *sweeper
}

func erasedKey(instance uint64) rows.Key { return rows.In(tableErased).Key(instance) }

// Erased reports whether an instance has been erased, and would otherwise still be kept.
func (s *Shard) Erased(instance uint64) bool { return s.rows.Get(erasedKey(instance)) != nil }

// apply answers an Erase request.
func (e *eraser) apply(cmd *record.Command) Result {
	key, noun := cmd.Request.Target()
	id := cmd.Request.RequestId
	i := e.instances.get(key)
	switch fingerprint := e.instances.receipt(i, key, key, id); {
	case fingerprint == cmd.Fingerprint:
		return Result{}
	case fingerprint != 0:
		return reused(id)
	case i == nil:
		return notFound(noun, key)
	case i.State == api.State_ACTIVE:
		return refuse(api.Code_INVALID_STATE, "instance %d is active: cancel it, and then erase it", key)
	}
	e.rows.Put(receiptKey(key, key, id), rows.NumberValue(cmd.Fingerprint))
	e.erase(i, e.meta.Now+e.idLife())
	return Result{}
}

// erase deletes an ended instance, and keeps its request ids until idsEnd.
func (e *eraser) erase(i *instance, idsEnd int64) {
	key := i.Key
	swept := i.head.chunked > 0
	e.rows.Put(erasedKey(key), []byte{1})
	e.sweeper.deleteJournal(i, idsEnd)
	if !swept {
		e.sweeper.sweep(sweepAnnex, rows.NumberValue(key)) // Even a short journal can have left user tasks there.
	}
}
