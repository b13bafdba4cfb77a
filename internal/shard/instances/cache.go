package instances

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// instanceCache holds the instances that the current command uses. After that it keeps only those
// with long journals, and those with large ones that have a job, since a worker is about to need them twice.
//
// A short journal is replayed for each step, into memory that the previous instance has just left and
// the processor still has in its cache. That is quicker than visiting a decoded instance that has
// waited for seconds, and leaves the garbage collector nothing to mark.
type instanceCache struct {
	inUse, spare []*Instance

	// The long instances are kept in two generations. When the young one is full, the old one is dropped
	// whole, and the young one takes its place.
	young, old  map[uint64]*Instance
	bytes, room int
	// pinned is set while an entry is applied. The meter charges only once in an entry for a long
	// instance, so the cache may then grow until it holds all that the entry's budget allows.
	pinned bool
	// keptAny is for HasKeptAny.
	keptAny bool
}

// maxSpare is how many unused instances are kept for their memory. shortJournal is the most events
// that the chunks of a short journal have: a few large events are quick to replay.
const maxSpare, shortJournal = 8, 64

func newInstanceCache(bytes int) instanceCache {
	return instanceCache{young: map[uint64]*Instance{}, room: bytes / 2}
}

// get returns a cached instance, or nil. The instance is then in use until release is called.
func (c *instanceCache) get(key uint64) *Instance {
	for _, i := range c.inUse {
		if i.Key == key {
			return i
		}
	}
	i := c.take(key)
	if i != nil {
		c.inUse = append(c.inUse, i)
	}
	return i
}

// take removes an instance from the two generations and returns it, or nil.
func (c *instanceCache) take(key uint64) *Instance {
	if i := c.young[key]; i != nil {
		c.bytes -= i.weight
		delete(c.young, key)
		return i
	}
	i := c.old[key]
	delete(c.old, key)
	return i
}

// blank returns memory for an instance. It is in use once it is passed to add.
func (c *instanceCache) blank() *Instance {
	n := len(c.spare) - 1
	if n < 0 {
		return &Instance{Instance: new(process.Instance)}
	}
	i := c.spare[n]
	*i = Instance{Instance: i.Instance, row: i.row[:0], replayBuffer: i.replayBuffer[:0], replayOffset: i.replayOffset[:0]}
	c.spare = c.spare[:n]
	return i
}

func (c *instanceCache) add(i *Instance) { c.inUse = append(c.inUse, i) }

// release ends the use of all instances. Nobody may refer to one afterwards, not
// even by a slice of its variables.
func (c *instanceCache) release() {
	for _, i := range c.inUse {
		if i.long() || i.IsChunked() && i.Awaits(process.JobWait) {
			c.keep(i)
		} else if len(c.spare) < maxSpare {
			c.spare = append(c.spare, i)
		}
	}
	clear(c.inUse)
	c.inUse = c.inUse[:0]
}

func (c *instanceCache) keep(i *Instance) {
	i.replayBuffer = nil // Its variables may be slices of that.
	c.young[i.Key] = i
	c.keptAny = true
	i.weight = cap(i.row) + i.Memory() + i.chunkBytes
	c.bytes += i.weight
	c.evict()
}

func (c *instanceCache) unpin() {
	c.pinned = false
	c.evict()
}

func (c *instanceCache) evict() {
	room := c.room
	if c.pinned {
		room += state.Budget.Loaded
	}
	if c.bytes > room {
		c.old = c.young
		c.young = map[uint64]*Instance{}
		c.bytes = 0
	}
}

// long reports whether an instance is worth keeping decoded.
func (i *Instance) long() bool { return i.Head.Snapshot > 0 || i.Head.Chunked > shortJournal }

func (c *instanceCache) drop(key uint64) {
	c.take(key)
	c.inUse = slices.DeleteFunc(c.inUse, func(i *Instance) bool { return i.Key == key })
}
