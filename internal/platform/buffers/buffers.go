// Package buffers recycles the memory of short-lived byte slices, such as frames.
//
// A new slice is memory that the processor has not seen for seconds, and brings the next garbage
// collection nearer. A recycled one is usually still in the cache.
package buffers

import (
	"math/bits"
	"sync"
)

// Slices are recycled in sizes that are powers of two, from 1<<leastBits to 1<<mostBits. Smaller ones
// cost too little to be worth it, and larger ones are rare.
const leastBits, mostBits = 9, 21

var pools [mostBits + 1]sync.Pool

func classOf(size int) (class int, recycled bool) {
	class = bits.Len(uint(size - 1))
	return class, leastBits <= class && class <= mostBits
}

// Get returns a slice of a given length, whose contents are undefined.
func Get(length int) []byte {
	class, recycled := classOf(length)
	if !recycled {
		return make([]byte, length)
	}
	if b, ok := pools[class].Get().(*[]byte); ok {
		return (*b)[:length]
	}
	return make([]byte, length, 1<<class)
}

// Clone returns a copy of b in a slice from Get.
func Clone(b []byte) []byte {
	clone := Get(len(b))
	copy(clone, b)
	return clone
}

// Grow returns b, or if that has no room for so many more bytes, a copy in a slice from Get that has.
func Grow(b []byte, more int) []byte {
	if len(b)+more <= cap(b) {
		return b
	}
	return append(Get(len(b) + more)[:0], b...)
}

// Put recycles a slice, none of which may be used afterwards. A slice that is never put back is simply collected.
func Put(b []byte) {
	if class, recycled := classOf(cap(b)); recycled && cap(b) == 1<<class {
		pools[class].Put(new(b))
	}
}
