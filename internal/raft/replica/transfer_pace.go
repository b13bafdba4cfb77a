package replica

import "time"

// The pace of transfers.
//
// The problem: snapshots and observers' entries share a link with the heartbeats, in the order of sending. A wiped node
// fetches all its groups at once, and a large piece for each can be many seconds of a modest link.
//
// The invariant: what a node has asked of one source, for all groups together, delays that link by about transferDelay.
//
// So the transfers from one source share a window of bytes, and each asks for one piece of it at a time. The window doubles
// in each round whose answers come nearly as soon as the quickest did, and halves in any other.
const (
	transferDelay           = 100 * time.Millisecond
	leastWindow, leastPiece = 64 << 10, 1 << 10
)

// A transferPace is the window for one source. It belongs to the control loop.
type transferPace struct {
	window           int
	quickest, usedAt time.Duration
}

// paceOf begins afresh after a pause, in which the link may have changed.
func (h *Host) paceOf(source uint64) *transferPace {
	now := h.Runtime.Now()
	p := h.paces[source]
	if p == nil || now-p.usedAt > transferTimeout {
		p = &transferPace{window: leastWindow, quickest: transferTimeout}
		h.paces[source] = p
	}
	p.usedAt = now
	return p
}

// pieceLength returns how many bytes a transfer may ask of its source next.
func (h *Host) pieceLength(source uint64) uint64 {
	transfers := 0
	for _, r := range h.replicas {
		if d := r.fetcher.download; d != nil && d.from == source || d == nil && r.observer.asking && r.observer.source == source {
			transfers++
		}
	}
	transfers = max(1, transfers)
	p := h.paceOf(source)
	p.window = min(p.window, transfers*chunkBytes)
	return uint64(max(leastPiece, p.window/transfers))
}

// onPiece is told the size of an answer, and how long after the request it came.
func (p *transferPace) onPiece(bytes int, took time.Duration) {
	p.quickest = min(p.quickest, took)
	if took < p.quickest+transferDelay {
		p.window += bytes
	} else {
		p.window = max(leastWindow, p.window-bytes/2)
	}
}
