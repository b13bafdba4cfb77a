package steward

import (
	"sync"

	"github.com/millrace-io/millrace/internal/shard"
)

// A Meter sums what a node's shards did while it led them, so that the meters of
// all nodes add up to the cluster's work. It is safe on any goroutine.
type Meter struct {
	mu    sync.Mutex
	tally shard.Tally
}

func (m *Meter) add(t *shard.Tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tally.Add(t)
}

// Tally returns the sum since the node started.
func (m *Meter) Tally() shard.Tally {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.tally
}
