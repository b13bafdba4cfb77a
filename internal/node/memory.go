package node

import (
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/transport/tcp"
)

// These are the shares of memory.Standard, apart from those in engine.DefaultSizes.
const (
	// standardHeap leaves room for the block cache and the program, which are outside the Go heap.
	standardHeap            = 1500 << 20
	standardClients         = 384 << 20
	standardUnauthenticated = 128 << 20
	standardInbox           = 64 << 20
	standardPeerQueues      = 256 << 20
	// standardConnections is for the connections of unauthenticated clients, on each of the two ports.
	standardConnections = 192 << 20
	// standardMaxConnections take about a quarter of the budget on the gRPC port, and a tenth on the other.
	standardMaxConnections = 10_000
	// standardDecoders is how many large messages may be decoded at once.
	standardDecoders = 2
)

// memoryShares are the parts of a node's memory budget. Each grows and shrinks in proportion to it.
type memoryShares struct {
	budget memory.Bytes
	// heap is the garbage collector's limit. The shares below lie within it, except the block cache.
	heap              int
	clients, decoders int
	unauthenticated   int
	connections       int
	inbox, peerQueues int
	engine            engine.Sizes
}

func divide(budget memory.Bytes) memoryShares {
	return memoryShares{
		budget:          budget,
		heap:            budget.Scale(standardHeap),
		clients:         budget.Scale(standardClients),
		decoders:        max(1, budget.Scale(standardDecoders)),
		unauthenticated: budget.Scale(standardUnauthenticated),
		connections:     budget.Scale(standardConnections),
		inbox:           max(tcp.LargeFrameBytes, budget.Scale(standardInbox)),
		peerQueues:      budget.Scale(standardPeerQueues),
		engine:          engine.DefaultSizes.Scaled(budget.Scale),
	}
}
