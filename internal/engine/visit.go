package engine

import (
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/shardhost"
)

// VisitShard calls visit on the apply loop of this node's replica of the shard that owns a slot. If there
// is no such replica, visit gets nil, on another loop. It is safe on any goroutine.
func (e *Engine) VisitShard(slot uint32, visit func(*shardhost.Host)) {
	e.loop.Post(func() {
		if !e.member.Load() {
			visit(nil)
			return
		}
		err := e.host.Visit(e.catalog.Map().Owner(slot).Id, func(m replica.StateMachine) {
			host, _ := m.(*shardhost.Host)
			visit(host)
		})
		if err != nil {
			visit(nil)
		}
	})
}
