package engine

import (
	"errors"

	"github.com/millrace-io/millrace/internal/replica"
)

// These are for an operator, and speak of this node alone. Each is safe on any
// goroutine, and calls done on one of the engine's loops.

var errNoCluster = errors.New("this node has not joined a cluster yet")

// Health is how a node is.
type Health struct {
	// Trouble says why the node is not ready, or is empty.
	Trouble  string
	Replicas []replica.Status
	LogBytes int64
	replica.LogWrites
}

// Health reports how the node is.
func (e *Engine) Health(done func(Health)) {
	e.loop.Post(func() {
		if e.host == nil {
			done(Health{Trouble: errNoCluster.Error()})
			return
		}
		replicas := e.host.Status()
		done(Health{e.trouble(replicas), replicas, e.log.Bytes(), e.host.LogWrites()})
	})
}

// Digest hashes this node's replica of a group; see replica.Host.Digest. If the
// replica is reopened meanwhile, done is never called.
func (e *Engine) Digest(group uint64, done func(applied, digest uint64, err error)) {
	e.loop.Post(func() {
		if e.host == nil {
			done(0, 0, errNoCluster)
		} else {
			e.host.Digest(group, done)
		}
	})
}

// AcceptLoss overrides a replica that waits for proof; see replica.Host.AcceptLoss.
func (e *Engine) AcceptLoss(group uint64, done func(silent []uint64, err error)) {
	e.loop.Post(func() {
		if e.host == nil {
			done(nil, errNoCluster)
		} else {
			done(e.host.AcceptLoss(group))
		}
	})
}

// EndPolls answers the workers that wait for jobs, so that the node can stop without
// cutting them off.
func (e *Engine) EndPolls() {
	if e.member.Load() {
		e.loop.Post(e.dispatcher.Close)
	}
}
