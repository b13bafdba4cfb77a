package shardhost

import (
	"sync/atomic"
)

// A DeletionListener tells one shard on this node which models have been deleted, so that it can give
// their memory back. A shard cannot know by itself, because deletions are not in its log. It is safe on
// any loop.
type DeletionListener struct {
	// host is the shard's latest Host. A replica that is reopened gets a new one.
	host atomic.Pointer[Host]
}

// Notify has the shard drop the parsed models for which deleted reports true. deleted is called on the
// shard's apply loop.
func (l *DeletionListener) Notify(deleted func(key uint64) bool) {
	if h := l.host.Load(); h != nil {
		h.Loop.Post(func() { h.Shard.ForgetModels(deleted) })
	}
}
