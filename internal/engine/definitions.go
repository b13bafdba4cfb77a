package engine

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/model/deployment"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// deploy checks the files here, so that the catalog only ever logs sound ones.
func (e *Engine) deploy(cmd *record.Command, op *api.Deploy, deadline time.Duration, done func(*api.Response)) {
	sources, err := deployment.Parse(op.Resources)
	if err != nil {
		done(api.Failure(api.Code_INVALID_ARGUMENT, "%v", err))
		return
	}
	e.changeResources(cmd, &record.CatalogCommand{Deploy: sources}, deadline, done)
}

// changeResources has the catalog make a change. Then it tells every node, and meanwhile waits for
// the shards whose start events the change concerns.
func (e *Engine) changeResources(cmd *record.Command, change *record.CatalogCommand, deadline time.Duration, done func(*api.Response)) {
	change.RequestId = cmd.Request.RequestId
	change.Fingerprint = cmd.Fingerprint
	e.ask(router.Catalog, wire.Call_WRITE, marshal(change), deadline-catalog.AnnounceFor, func(response *api.Response, receipt *record.Receipt) {
		deployed := response.GetDeployment()
		if deployed == nil {
			done(response)
			return
		}
		pending := 2
		finishOne := func() {
			pending--
			if pending == 0 {
				done(response)
			}
		}
		e.gossip.Announce(deployed.Key, deployed.UnreachedNodes, func(unreached []uint64) {
			deployed.UnreachedNodes = unreached
			finishOne()
		})
		e.awaitFence(receipt.GetRollout(), deadline, func(behind []uint64) {
			if len(behind) > 0 {
				response = api.Failure(api.Code_UNKNOWN, "this change is stored, but the shards %v have not confirmed its message and signal start events, "+
					"and may still start what they did before: repeat it with the same request id", behind)
			}
			finishOne()
		})
	})
}

// wanted names the definition that a request needs as a start does, or is nil.
func wanted(req *api.Request) *api.Start {
	if migrate := req.GetMigrate(); migrate != nil {
		return &api.Start{DefinitionKey: migrate.DefinitionKey}
	}
	return req.GetStart()
}

// definitionFor may return a deleted definition.
func definitionFor(m *catalog.Map, op *api.Start) *catalog.Definition {
	if op.DefinitionKey != 0 {
		return m.Definition(op.DefinitionKey)
	}
	return m.Process(op.ProcessId, max(0, op.Version))
}

func describeProcess(op *api.Start) string {
	switch {
	case op.DefinitionKey != 0:
		return fmt.Sprint("process definition ", op.DefinitionKey)
	case op.Version > 0:
		return fmt.Sprintf("version %d of process %q", op.Version, op.ProcessId)
	default:
		return "process " + strconv.Quote(op.ProcessId)
	}
}

// An installation is a shard's logging of a model.
type installation struct{ shard, definition uint64 }

// install sends a shard a model that a call needs, once for all the calls that need
// it, and then tries those again.
func (e *Engine) install(c *call, definition uint64) {
	id := installation{c.Group(), definition}
	_, underWay := e.installing[id]
	e.installing[id] = append(e.installing[id], c)
	if underWay {
		// It runs to the deadline of the call that began it, which may be later than c's.
		e.loop.After(c.Deadline-e.Runtime.Now(), func() {
			if at := slices.Index(e.installing[id], c); at >= 0 {
				e.installing[id] = slices.Delete(e.installing[id], at, at+1)
				c.attempt()
			}
		})
		return
	}
	e.router.Send(&router.Request{
		To: c.To, Deadline: c.Deadline, Body: marshal(&record.Command{Model: e.catalog.Map().Model(definition)}),
		Done: func(reply *wire.Reply) {
			calls := e.installing[id]
			delete(e.installing, id)
			for _, c := range calls {
				if reply.GetStatus() == wire.Reply_OVERLOADED {
					c.replied(reply)
				} else {
					c.attempt()
				}
			}
		},
	})
}
