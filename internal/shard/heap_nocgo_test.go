//go:build !cgo

package shard

// Without cgo, as in releases, Pebble allocates each block that it reads on Go's heap, once packed and once unpacked.
const allocationsPerLoadedByte = 2
