package bench

// callStack is enough for a call through the client, down to the allocator.
const callStack = 6 << 10

// growStack is for the beginning of a goroutine that makes a call. Its stack would otherwise be doubled twice
// on the way down, and copying all those frames took a quarter of the generator's time.
//
//go:noinline
func growStack(at int) byte {
	var room [callStack]byte
	room[at] = 1
	return room[callStack-1-at]
}
