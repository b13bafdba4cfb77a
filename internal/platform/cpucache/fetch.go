//go:build amd64 || arm64

package cpucache

import "unsafe"

// fetch gives the hint for each line of 64 bytes that the range touches. It reads nothing, and cannot fault.
//
//go:noescape
func fetch(from unsafe.Pointer, bytes uintptr)
