package mesh

import (
	"cmp"
	"slices"
	"time"
)

// Order.
//
// The problem: relayed frames overtake each other whenever their paths differ, as when a slow relay is avoided or a large frame
// goes without its copy. The receiver would take that for a loss. Both ends would then bypass the overlay, which costs
// packets and makes more frames overtake. And a leader refuses a write that comes after a later one.
//
// The invariant: all that happens here could also come from a network that delays frames.
//
// So a frame that comes ahead of its turn waits for those before it. Only if they do not come soon are they lost.
const (
	// overtakenWithin is how long a frame waits. It is well below bypassAfter.
	overtakenWithin = 80 * time.Millisecond
	// These bound the frames that wait, of one peer and of all.
	maxEarlyFrames, maxEarlyBytes = 32, 4 << 20
)

type earlyFrame struct {
	number uint64
	frame  []byte
	first  *preamble
}

// isEarly reports whether frames that a peer sent before this one may still be on their way. Those of a link never are.
func (m *Mesh) isEarly(p *peer, h *header) bool {
	return h.boot == p.boot && h.number > p.received.highest+1 && m.Runtime.Now() < p.relayedUntil && !m.isLink(p.id)
}

// keepEarly has a frame wait for its turn.
func (m *Mesh) keepEarly(p *peer, number uint64, frame []byte, first *preamble) {
	at, isCopy := slices.BinarySearchFunc(p.early, number, func(e earlyFrame, number uint64) int { return cmp.Compare(e.number, number) })
	if isCopy {
		return
	}
	e := earlyFrame{number: number, frame: slices.Clone(frame)}
	if first != nil {
		e.first = new(*first)
	}
	p.early = slices.Insert(p.early, at, e)
	m.earlyBytes += len(frame)
	if len(p.early) > maxEarlyFrames || m.earlyBytes > maxEarlyBytes {
		m.takeEarly(p, number)
	} else {
		m.Loop.After(overtakenWithin, func() { m.takeEarly(p, number) })
	}
}

// takeEarly delivers the frames whose turn has come, and those up to a number in any case.
func (m *Mesh) takeEarly(p *peer, through uint64) {
	for len(p.early) > 0 && p.early[0].number <= max(through, p.received.highest+1) {
		e := p.early[0]
		p.early = slices.Delete(p.early, 0, 1)
		m.earlyBytes -= len(e.frame)
		h, messages, _ := parseHeader(e.frame)
		m.deliverFrame(p, &h, messages, e.first, nil)
	}
}
