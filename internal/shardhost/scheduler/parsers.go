package scheduler

import (
	"slices"
	"sync"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// Parsers are the loops on which a node's leaders parse costly models; see parseQueue. There is one for each
// core, so that a shard's timers do not wait for the models of all the node's other shards. They are safe on any loop.
type Parsers struct {
	loops []loop.Loop
	mu    sync.Mutex
	// pending counts the unfinished parses of each loop.
	pending []int
}

// NewParsers starts the loops for a node with so many cores.
func NewParsers(runtime loop.Runtime, cores int) *Parsers {
	p := &Parsers{pending: make([]int, max(1, cores))}
	for range p.pending {
		p.loops = append(p.loops, runtime.NewLoop(loop.Parse))
	}
	return p
}

// post runs f on the loop that has least to do.
func (p *Parsers) post(f func()) {
	p.mu.Lock()
	n := slices.Index(p.pending, slices.Min(p.pending))
	p.pending[n]++
	p.mu.Unlock()
	p.loops[n].Post(func() {
		f()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pending[n]--
	})
}
