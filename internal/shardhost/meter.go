package shardhost

import (
	"sync"

	"github.com/millrace-io/millrace/internal/shard"
)

// A Counters sums what a node's shards did while it led them, so that the meters of
// all nodes add up to the cluster's work. It is safe on any goroutine.
type Counters struct {
	mu    sync.Mutex
	tally shard.Tally
	// viewLags has the replicas whose views are behind, by shard, led here or not.
	viewLags map[uint64]uint64
}

func (m *Counters) add(t *shard.Tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tally.Add(t)
}

// Tally returns the sum since the node started.
func (m *Counters) Tally() shard.Tally {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.tally
}

func (m *Counters) noteViewLag(shard, changes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.viewLags == nil {
		m.viewLags = map[uint64]uint64{}
	}
	m.viewLags[shard] = changes
	if changes == 0 {
		delete(m.viewLags, shard)
	}
}

// ViewLag returns how many commits the view of a replica has yet to take in.
func (m *Counters) ViewLag(shard uint64) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.viewLags[shard]
}
