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

// rememberedInDoubt is how many of the latest ids an inDoubtSet holds at least. It holds at most
// twice as many.
const rememberedInDoubt = 1 << 16

// An inDoubtSet remembers the request ids of the writes that have had an attempt with an unknown
// outcome. It is safe for concurrent use.
type inDoubtSet struct {
	mu            sync.RWMutex
	recent, older map[string]bool
}

func (d *inDoubtSet) add(id string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.recent == nil || len(d.recent) == rememberedInDoubt {
		d.older = d.recent
		d.recent = map[string]bool{}
	}
	d.recent[id] = true
}

// contains reports whether an earlier call with the request id may have taken effect.
func (d *inDoubtSet) contains(ctx context.Context, id string) bool {
	if ctx.Value(inDoubtKey{}) != nil {
		return true
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.recent[id] || d.older[id]
}
