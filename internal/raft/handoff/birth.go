package handoff

import (
	"bytes"
	"fmt"
)

const (
	// bufferTicks and maxBuffered bound the Raft messages that a successor keeps while it is empty.
	bufferTicks = 7
	maxBuffered = 64
	// lingerTicks gives the last replicas time to fork before the parent is deleted.
	lingerTicks = 5
)

type birthState int

const (
	// awaitingFork: no fork is under way, and none has been installed.
	awaitingFork birthState = iota
	// forking: the parent is copying its store.
	forking
	// installing: the successor is being reopened on that copy.
	installing
	// forked: it has been. A fork is installed only once: if it turns out to be damaged, the parent
	// may be too, and the successor fetches a snapshot instead.
	forked
)

func (s birthState) String() string {
	return [...]string{"awaiting fork", "forking", "installing", "forked"}[s]
}

// A Birth is how one replica of a successor gets its first state from the parent on its own node.
//
//	awaiting fork → forking → installing → forked
//
// A fork that fails, or comes too late, leads back to awaiting fork. So does a failed installation.
type Birth struct {
	state birthState

	buffered []Message
	// waitedTicks counts the ticks in which messages were buffered, and ledTicks those in which the replica led.
	waitedTicks, ledTicks int
}

// A Message is one of Raft's, as it came from the network.
type Message struct {
	From    uint64
	Payload []byte
}

func (b *Birth) transition(from, to birthState) {
	if b.state != from {
		panic(fmt.Sprintf("handoff: a successor that is %q cannot go from %q to %q", b.state, from, to))
	}
	b.state = to
}

// MayFork reports whether a fork may begin.
func (b *Birth) MayFork() bool { return b.state == awaitingFork }

// Forking reports whether a fork has begun and not ended. The parent's files must stay meanwhile.
func (b *Birth) Forking() bool { return b.state == forking || b.state == installing }

// BeginFork says that the parent has begun to copy its store.
func (b *Birth) BeginFork() { b.transition(awaitingFork, forking) }

// BeginInstall says that the copy is complete, and that the successor is being reopened on it.
func (b *Birth) BeginInstall() { b.transition(forking, installing) }

// EndFork says that the parent's files are no longer needed for this attempt, however it went.
func (b *Birth) EndFork() {
	if b.state == installing {
		b.transition(installing, forked)
	} else {
		b.transition(forking, awaitingFork)
	}
}

// OnInstallFailed says that new rows, from a fork or a snapshot, could not be installed. That may
// have left the store empty, so the successor may be forked into again.
func (b *Birth) OnInstallFailed() {
	switch b.state {
	case installing:
		b.transition(installing, forking)
	case forked:
		b.transition(forked, awaitingFork)
	}
}

// Buffer is offered a Raft message for a successor that is still empty, and reports whether it has
// taken the message, or dropped it for want of room.
//
// The first replica to be forked calls an election at once. The others are about to be forked
// themselves. If they answered now, the new leader would offer them a snapshot that they do not need.
func (b *Birth) Buffer(from uint64, payload []byte) bool {
	if b.waitedTicks > bufferTicks {
		return false
	}
	if len(b.buffered) < maxBuffered {
		b.buffered = append(b.buffered, Message{From: from, Payload: bytes.Clone(payload)})
	}
	return true
}

// TakeBuffered returns the messages in the order of their arrival, and forgets them.
func (b *Birth) TakeBuffered() []Message {
	messages := b.buffered
	b.buffered = nil
	return messages
}

// Tick reports whether the buffered messages have waited so long that Raft is to have them after all.
func (b *Birth) Tick() (replay bool) {
	if len(b.buffered) == 0 {
		return false
	}
	b.waitedTicks++
	return b.waitedTicks > bufferTicks
}

// HeardFromPeers reports whether a message has waited for a tick, which shows that another replica has its state.
func (b *Birth) HeardFromPeers() bool { return b.waitedTicks > 0 }

// TickLeading counts a tick in which the replica led, and reports whether the catalog may be told.
func (b *Birth) TickLeading() (established bool) {
	b.ledTicks++
	return b.ledTicks > lingerTicks
}
