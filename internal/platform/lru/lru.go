// Package lru is a cache that is bounded by bytes, and drops what was least recently used.
package lru

import "container/list"

// A Cache is not safe for concurrent use. It always keeps the latest entry, however large.
type Cache[K comparable, V any] struct {
	limit, bytes int
	entries      map[K]*list.Element
	// order has the most recently used entry in front.
	order list.List
}

type entry[K comparable, V any] struct {
	key   K
	value V
	bytes int
}

// New returns an empty cache of at most limit bytes.
func New[K comparable, V any](limit int) *Cache[K, V] {
	return &Cache[K, V]{limit: limit, entries: map[K]*list.Element{}}
}

// Get returns the zero value for a key that is not cached.
func (c *Cache[K, V]) Get(key K) (value V) {
	if element := c.entries[key]; element != nil {
		c.order.MoveToFront(element)
		return element.Value.(*entry[K, V]).value
	}
	return value
}

// Put caches a value that takes so many bytes.
func (c *Cache[K, V]) Put(key K, value V, bytes int) {
	c.Delete(key)
	c.entries[key] = c.order.PushFront(&entry[K, V]{key, value, bytes})
	c.bytes += bytes
	for c.bytes > c.limit && c.order.Len() > 1 {
		c.Delete(c.order.Back().Value.(*entry[K, V]).key)
	}
}

// Delete drops a key, if it is cached.
func (c *Cache[K, V]) Delete(key K) {
	if element := c.entries[key]; element != nil {
		c.bytes -= c.order.Remove(element).(*entry[K, V]).bytes
		delete(c.entries, key)
	}
}

// DeleteFunc drops the keys for which drop reports true.
func (c *Cache[K, V]) DeleteFunc(drop func(K) bool) {
	for key := range c.entries {
		if drop(key) {
			c.Delete(key)
		}
	}
}
