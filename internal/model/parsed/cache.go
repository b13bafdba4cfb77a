// Package parsed keeps models in parsed form, for all the shards of a node.
package parsed

import (
	"cmp"
	"maps"
	"math"
	"sync"
	"weak"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/platform/lru"
)

// A Cache holds the models that were used last. All the shards of a node share one, because they
// mostly run the same models. It is safe on any goroutine.
type Cache struct {
	mu     sync.Mutex
	recent *lru.Cache[ID, Model]
	// inUse finds a process that has left the cache while a cached instance still refers to it. Without
	// it, each such instance could come to hold a copy of its own.
	inUse map[ID]weak.Pointer[bpmn.Process]
	// idle has the unwanted models that nobody has asked for since the last call of ForgetIdle.
	idle map[ID]bool
}

// An ID includes the hash of the source, so that a shard only ever runs what its own log holds.
type ID struct{ Key, Hash uint64 }

// A Model has one of its fields set, or none if there is no such model.
type Model struct {
	Process *bpmn.Process
	Graph   *dmn.Graph
}

// NewCache returns a cache of about so many bytes, or of any size if that is zero.
func NewCache(bytes int) *Cache {
	return &Cache{recent: lru.New[ID, Model](cmp.Or(bytes, math.MaxInt)), inUse: map[ID]weak.Pointer[bpmn.Process]{}}
}

// Get returns a model if it is in memory.
func (c *Cache) Get(id ID, bytes int) (_ Model, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.idle, id)
	if m := c.recent.Get(id); m != (Model{}) {
		return m, true
	}
	m := Model{Process: c.inUse[id].Value()}
	if m.Process != nil {
		c.recent.Put(id, m, bytes)
	}
	return m, m.Process != nil
}

// Add caches a model and returns it, or else the copy that another shard has parsed meanwhile.
func (c *Cache) Add(id ID, m Model, bytes int) Model {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.Process != nil {
		m.Process = cmp.Or(c.inUse[id].Value(), m.Process)
		c.inUse[id] = weak.Make(m.Process)
	}
	delete(c.idle, id)
	c.recent.Put(id, m, bytes)
	return m
}

// Forget drops from memory the models for which unwanted reports true. One that is needed again
// is parsed again, so this never changes a result.
func (c *Cache) Forget(unwanted func(key uint64) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(func(id ID) bool { return unwanted(id.Key) })
}

// ForgetIdle is Forget, but spares the models that were used since its last call. A deleted model comes back whenever
// the log is replayed, or one of its instances is read or expires.
func (c *Cache) ForgetIdle(unwanted func(key uint64) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wasIdle := c.idle
	c.idle = map[ID]bool{}
	c.drop(func(id ID) bool {
		if unwanted(id.Key) && !wasIdle[id] {
			c.idle[id] = true
		}
		return wasIdle[id]
	})
}

// drop needs mu.
func (c *Cache) drop(unwanted func(ID) bool) {
	c.recent.DeleteFunc(unwanted)
	maps.DeleteFunc(c.inUse, func(_ ID, p weak.Pointer[bpmn.Process]) bool { return p.Value() == nil })
}
