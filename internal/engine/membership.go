package engine

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// The catalog watches nobody. What it needs to know of nodes and moves, it is told by
// those who see it happen, and they say it again until their copy shows it.

const (
	watchEvery = time.Second
	// retellAfter lets news of a change come back before it is asked for again.
	retellAfter = 500 * time.Millisecond
)

type membership struct {
	// telling has the subjects of the calls under way.
	telling map[string]bool
	// silences counts how often in a row each node was found silent.
	silences map[uint64]int
	// fellows is what noteFellows last wrote.
	fellows string
}

// once runs an errand, unless one on the same subject has not called done yet.
func (e *Engine) once(subject string, errand func(done func())) {
	if !e.telling[subject] {
		e.telling[subject] = true
		errand(func() { e.loop.After(retellAfter, func() { delete(e.telling, subject) }) })
	}
}

func (e *Engine) tell(cmd *record.CatalogCommand, done func()) {
	e.router.Send(&router.Request{To: router.Catalog, Body: marshal(cmd), Done: func(*wire.Reply) { done() }})
}

// admit asks the catalog to list a node. The node asks again if this fails.
func (e *Engine) admit(node *record.Member) {
	if e.member.Load() {
		e.once("address "+node.PeerAddress, func(done func()) { e.tell(&record.CatalogCommand{Join: node}, done) })
	}
}

// correctListing tells the catalog if this node was restarted with other flags, or was given up for dead.
func (e *Engine) correctListing() {
	m := e.catalog.Map()
	if listing := m.Listing(e.Self); !proto.Equal(listing, m.Member(e.self)) {
		e.admit(listing)
	}
}

// watch gives up on a neighbour that has been silent for the whole period of grace. Only a
// leader may, since that is in touch with a majority and so is not the one that is cut off.
func (e *Engine) watch() {
	e.correctListing()
	before := e.silences
	m := e.catalog.Map()
	e.silences = map[uint64]int{}
	if e.ReplaceAfter == 0 || !e.leads() {
		return
	}
	for _, node := range e.neighbours() {
		if m.Member(node).Gone || !e.mesh.Suspect(node) {
			continue
		}
		e.silences[node] = before[node] + 1
		if time.Duration(e.silences[node])*watchEvery > e.ReplaceAfter {
			e.once(fmt.Sprint("node ", node), func(done func()) {
				e.Logger.Warn("giving up on a silent node; its replicas will be made again elsewhere", "silent", node)
				e.tell(&record.CatalogCommand{Gone: node}, done)
			})
		}
	}
}

func (e *Engine) leads() bool {
	return slices.ContainsFunc(e.host.Status(), func(s replica.Status) bool { return s.Leading })
}

// finishMove tells the catalog once every heir of a move has a leader. Each is then on a
// majority of its disks, and needs its parent no more.
func (e *Engine) finishMove(id uint64) {
	var ask func(heirs []*record.Placement, done func())
	ask = func(heirs []*record.Placement, done func()) {
		if len(heirs) == 0 {
			e.tell(&record.CatalogCommand{Outcome: &record.MoveOutcome{Move: id}}, done)
			return
		}
		e.router.Send(&router.Request{To: router.Shard(heirs[0].Id), Kind: wire.Call_PING, Done: func(reply *wire.Reply) {
			if reply != nil && reply.Status == wire.Reply_DONE {
				ask(heirs[1:], done)
			} else {
				done()
			}
		}})
	}
	if move := e.catalog.Map().Move(id); move != nil {
		e.once(moveName(id), func(done func()) { ask(move.To[1:], done) })
	}
}

func (e *Engine) abandonMove(id uint64) {
	e.once(moveName(id), func(done func()) {
		e.tell(&record.CatalogCommand{Outcome: &record.MoveOutcome{Move: id, Abandoned: true}}, done)
	})
}

func moveName(id uint64) string { return fmt.Sprint("move ", id) }

// Resign has the node pass on the lead of its groups before it stops, and calls done once
// it leads none, or when its patience is at an end. It is safe on any goroutine.
func (e *Engine) Resign(patience time.Duration, done func()) {
	deadline := e.Runtime.Now() + patience
	var look func()
	look = func() {
		if e.host == nil {
			done()
		} else {
			e.host.Resign()
			if !e.leadsWithOthers(e.catalog.Map()) || e.Runtime.Now() >= deadline {
				done()
			} else {
				e.loop.After(20*time.Millisecond, look)
			}
		}
	}
	e.loop.Post(look)
}

// leadsWithOthers reports whether the node leads a group that another could.
func (e *Engine) leadsWithOthers(m *catalog.Map) bool {
	return slices.ContainsFunc(e.host.Status(), func(s replica.Status) bool {
		return s.Leading && slices.ContainsFunc(m.Placement(s.Group).GetReplicas(), func(id uint64) bool { return id != e.self && !e.mesh.Suspect(id) })
	})
}
