package engine

import (
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/shardhost"
)

// VisitShard calls visit on the apply loop of this node's replica of the shard that owns a slot. If there
// is no such replica, visit gets nil, on another loop. It is safe on any goroutine.
func (e *Engine) VisitShard(slot uint32, visit func(*shardhost.Host)) {
	e.visit(func() uint64 { return e.catalog.Map().Owner(slot).Id }, func(m replica.StateMachine, _ error) {
		host, _ := m.(*shardhost.Host)
		visit(host)
	})
}

// visit calls f with the machine of this node's replica of a group, on its apply loop, or else with an error on any loop.
func (e *Engine) visit(group func() uint64, f func(replica.StateMachine, error)) {
	e.loop.Post(func() {
		if !e.member.Load() {
			f(nil, errNoCluster)
			return
		}
		id := group()
		e.hosts.On(id, func(h *replica.Host) {
			if err := h.Visit(id, func(m replica.StateMachine) { f(m, nil) }); err != nil {
				f(nil, err)
			}
		})
	})
}
