//go:build cgo

package shard

// With cgo, Pebble keeps the blocks that it reads outside Go's heap.
const allocationsPerLoadedByte = 0
