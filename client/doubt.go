package client

import (
	"context"
	"sync"
)

type inDoubtKey struct{}

// InDoubt returns a context for repeating a write whose earlier attempt may have taken
// effect. Such a call ends with the first answer or as [Unknown], never as [Refused], and an
// overloaded node tries harder to find the first answer.
//
// A Client knows this by itself of its own recent calls. Use InDoubt where the earlier attempt
// was made by another Client, as before your program restarted.
func InDoubt(ctx context.Context) context.Context {
	return context.WithValue(ctx, inDoubtKey{}, true)
}

// rememberedDoubts is how many of the latest ids a doubts holds at least. At most it holds twice as many.
const rememberedDoubts = 1 << 16

// doubts remembers the request ids of the writes that have had an attempt with an unknown outcome.
// It is safe on any goroutine.
type doubts struct {
	mu            sync.RWMutex
	recent, older map[string]bool
}

func (d *doubts) add(id string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.recent == nil || len(d.recent) == rememberedDoubts {
		d.older = d.recent
		d.recent = map[string]bool{}
	}
	d.recent[id] = true
}

// cover reports whether an earlier call with a request id may have taken effect.
func (d *doubts) cover(ctx context.Context, id string) bool {
	if ctx.Value(inDoubtKey{}) != nil {
		return true
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.recent[id] || d.older[id]
}
