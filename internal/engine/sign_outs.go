package engine

import (
	"errors"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// SignOut adds a token to the catalog's list of those that are signed out, and gives done no entries. It is safe on any goroutine.
func (e *Engine) SignOut(entry *record.SignOut, done func([]*record.SignOut, error)) {
	e.callSignOuts(wire.Call_WRITE, wire.Marshal(&record.CatalogCommand{SignOut: entry}), done)
}

// SignOutsAfter reads that list from a sequence number on. It is safe on any goroutine.
func (e *Engine) SignOutsAfter(sequence uint64, done func([]*record.SignOut, error)) {
	e.callSignOuts(wire.Call_READ, catalog.SignOutsQuery(sequence), done)
}

// RestoredAt returns when the cluster began from a backup, which has no sign-outs, or else the zero time. It is safe on any goroutine.
func (e *Engine) RestoredAt() time.Time {
	if m := e.catalog.Map(); m.Restored() != nil {
		return time.UnixMilli(m.Changes[0].FoundedAt)
	}
	return time.Time{}
}

func (e *Engine) callSignOuts(kind wire.Call_Kind, body []byte, done func([]*record.SignOut, error)) {
	if !e.member.Load() {
		done(nil, errNoCluster)
		return
	}
	e.loop.Post(func() {
		e.router.Send(&router.Request{
			To: router.Catalog, Kind: kind, Body: body, Deadline: e.runtime.Now() + router.Timeout,
			OnAnswer: func(reply *wire.Reply) {
				if reply.Response.GetCode() != api.Code_OK {
					done(nil, errors.New(reply.Response.Detail))
				} else {
					done(reply.Ack.GetSignOuts(), nil)
				}
			},
			OnFailure: func(router.Failure) { done(nil, errors.New("the catalog does not answer")) },
		})
	})
}
