package shardhost

import (
	"math"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// barrierTimeout is how long one attempt waits at a barrier. A router that still wants the answer asks again.
const barrierTimeout = 2 * time.Second

// ackBarriers holds the replies that wait at acknowledgement barriers.
//
// A client that has been told "done" may broadcast a signal next, and expects its instance to get it.
// But a signal wait is open only once the directory, usually on another shard, has confirmed it. So
// the shard raises a barrier on the instance's key, and releases it in a later commit. The barrier
// is in the shard's rows. Only the waiting replies are kept here, and a caller whose reply is dropped
// repeats its request and meets the same barrier.
type ackBarriers struct {
	// held has the replies for each key, oldest first.
	held map[uint64][]heldReply
	// order has every reply that was held within barrierTimeout, oldest first, even if it has been released.
	order []heldKey
}

type heldKey struct {
	key   uint64
	since time.Duration
}

type heldReply struct {
	reply replica.Reply
	with  *wire.Reply
	since time.Duration
	// serial is that of the shard when the reply began to wait.
	serial uint64
	// depth is the shard.Result.Depth.
	depth uint32
}

func (b *ackBarriers) hold(key uint64, h heldReply) {
	b.held[key] = append(b.held[key], h)
	b.order = append(b.order, heldKey{key, h.since})
}

func (b *ackBarriers) holds(key uint64) bool { return b.held[key] != nil }

// release sends the replies that waited for a key.
func (b *ackBarriers) release(key uint64) {
	held := b.held[key]
	delete(b.held, key)
	for _, h := range held {
		h.reply(h.with)
	}
}

// releasePassed sends the oldest replies for a key, as far as they have passed its barrier.
func (b *ackBarriers) releasePassed(key uint64, hasPassed func(key, serial uint64) bool) {
	held := b.held[key]
	for len(held) > 0 && hasPassed(key, held[0].serial) {
		held[0].reply(held[0].with)
		held = held[1:]
	}
	b.held[key] = held
	if len(held) == 0 {
		delete(b.held, key)
	}
}

// releaseDeeper sends the replies that wait at a depth at which a key's barrier has ended, although it stands for requests.
func (b *ackBarriers) releaseDeeper(key uint64, standsAt func(key uint64, depth uint32) bool) {
	var stands uint32 // It stands at this depth, and so at all that are less.
	b.held[key] = slices.DeleteFunc(b.held[key], func(h heldReply) bool {
		if h.depth <= stands || standsAt(key, h.depth) {
			stands = max(stands, h.depth)
			return false
		}
		h.reply(h.with)
		return true
	})
	if len(b.held[key]) == 0 {
		delete(b.held, key)
	}
}

func (b *ackBarriers) expire(now time.Duration) { b.dropBefore(now - barrierTimeout) }

func (b *ackBarriers) dropAll() { b.dropBefore(math.MaxInt64) }

// dropBefore tells the callers that have waited since before some time to ask again.
func (b *ackBarriers) dropBefore(limit time.Duration) {
	for len(b.order) > 0 && b.order[0].since < limit {
		key := b.order[0].key
		b.order = b.order[1:]
		held := b.held[key]
		for len(held) > 0 && held[0].since < limit {
			held[0].reply(&wire.Reply{Status: wire.Reply_NOT_YET})
			held = held[1:]
		}
		b.held[key] = held
		if len(held) == 0 {
			delete(b.held, key)
		}
	}
}
