// Package direct has what it takes to write a file past the page cache.
package direct

import "unsafe"

// BlockBytes is a multiple of the alignment that direct I/O needs on all common disks.
const BlockBytes = 4096

// Buffer returns memory that is aligned to a block.
func Buffer(size int) []byte {
	memory := make([]byte, size+BlockBytes)
	skip := -uintptr(unsafe.Pointer(&memory[0])) % BlockBytes
	return memory[skip:][:size:size]
}
