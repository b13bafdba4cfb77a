// Package cpucache asks the processor to fetch memory that will soon be read.
//
// A read that misses every cache waits for as long as a thousand instructions take. A hint does not wait, so the
// misses of many rows overlap with each other and with other work. A plain read made early would not do, because
// the processor runs only a few hundred instructions ahead of the oldest unfinished one.
package cpucache

import "unsafe"

// Fetch hints that a value will be read.
func Fetch[T any](value *T) { fetch(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// FetchBytes hints that all of b will be read.
func FetchBytes(b []byte) { fetch(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }
