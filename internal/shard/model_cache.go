package shard

import (
	"cmp"
	"maps"
	"math"
	"sync"
	"weak"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/platform/lru"
)

// A ModelCache holds the parsed models that were used last. All the shards of a node share one, because they
// mostly run the same models. It is safe on any goroutine.
type ModelCache struct {
	mu     sync.Mutex
	recent *lru.Cache[modelID, parsedModel]
	// inUse finds a process that has left the cache while a cached instance still refers to it. Without
	// it, each such instance could come to hold a copy of its own.
	inUse map[modelID]weak.Pointer[bpmn.Process]
}

// A modelID includes the hash of the source, so that a shard only ever runs what its own log holds.
type modelID struct{ key, hash uint64 }

// A parsedModel has one of its fields set, or none if there is no such model.
type parsedModel struct {
	process *bpmn.Process
	dmnFile *dmnFile
}

// NewModelCache returns a cache of about so many bytes, or of any size if that is zero.
func NewModelCache(bytes int) *ModelCache {
	return &ModelCache{recent: lru.New[modelID, parsedModel](cmp.Or(bytes, math.MaxInt)), inUse: map[modelID]weak.Pointer[bpmn.Process]{}}
}

// get returns a model if it is in memory.
func (c *ModelCache) get(id modelID, bytes int) (_ parsedModel, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m := c.recent.Get(id); m != (parsedModel{}) {
		return m, true
	}
	m := parsedModel{process: c.inUse[id].Value()}
	if m.process != nil {
		c.recent.Put(id, m, bytes)
	}
	return m, m.process != nil
}

// add caches a model and returns it, or else the copy that another shard has parsed meanwhile.
func (c *ModelCache) add(id modelID, m parsedModel, bytes int) parsedModel {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.process != nil {
		m.process = cmp.Or(c.inUse[id].Value(), m.process)
		c.inUse[id] = weak.Make(m.process)
	}
	c.recent.Put(id, m, bytes)
	return m
}

// ForgetModels drops from memory the models for which unwanted reports true. One that is needed again
// is parsed again, so this never changes a result.
func (s *Shard) ForgetModels(unwanted func(key uint64) bool) {
	c := s.Models
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent.DeleteFunc(func(id modelID) bool { return unwanted(id.key) })
	maps.DeleteFunc(c.inUse, func(_ modelID, p weak.Pointer[bpmn.Process]) bool { return p.Value() == nil })
}
