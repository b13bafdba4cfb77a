package record

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A Part is one shard's share of a position: its keys, and how many commits have changed its journals.
type Part struct {
	First, Last Key
	Commits     uint64
}

// A Position says what an answer reflects.
type Position []Part

// Find returns the part that has key.
func (p Position) Find(key Key) (Part, bool) {
	for _, part := range p {
		if part.First <= key && key <= part.Last {
			return part, true
		}
	}
	return Part{}, false
}

// An Answer is a successful reply to a question for every shard.
type Answer struct {
	Exchange
	Position Position
	// Asked is the least position that the reader would take.
	Asked   Position `json:",omitempty"`
	Missing []int    `json:",omitempty"`
}

// A Search lists the active instances of a process, from the first page to the last.
type Search struct {
	Process string
	Pages   []Answer
	Keys    []Key
}

// A Count is the number of instances of a process in each state.
type Count struct {
	Answer
	Process                       string
	Active, Completed, Terminated int
}

// A FeedPage is a reply of the change feed whose cursor the consumer went on with.
type FeedPage struct {
	Exchange
	Events []FeedEvent
}

// A FeedEvent stands for an event of the change feed.
type FeedEvent struct {
	Instance Key
	Version  int
	Gist     uint64
}

// Gist sums up what e says. Unlike its Digest, it is the same in a journal and in the feed.
func (e *Event) Gist() uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%s %d %s %s %s %t %d %d", e.Type, e.Time, e.Element, e.RequestID, e.Variables, e.Local, e.DueAt, e.Key))
}
