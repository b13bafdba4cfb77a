package exchange

import "google.golang.org/grpc/mem"

// Buffers gives out less than twice what it is asked for, from 1 KiB to MaxMessage. gRPC's own pool gives
// a message of 33 KiB a whole MiB, so the length of what a client leaves unread would not bound its memory.
var Buffers = func() mem.BufferPool {
	var exponents []uint8
	for exponent := uint8(10); 1<<exponent <= MaxMessage; exponent++ {
		exponents = append(exponents, exponent)
	}
	pool, err := mem.NewBinaryTieredBufferPool(exponents...)
	if err != nil {
		panic(err)
	}
	return pool
}()
