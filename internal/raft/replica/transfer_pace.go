package replica

import (
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/lane"
)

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

// transferPaces has the window for each source. It is safe on any loop.
type transferPaces struct {
	mu       sync.Mutex
	bySource map[uint64]*transferPace
	// transfers has the source of each transfer, as each lane last counted them.
	transfers [lane.Most + 1][]uint64
}

type transferPace struct {
	window           int
	quickest, usedAt time.Duration
}

// of begins afresh after a pause, in which the link may have changed. The caller holds the lock.
func (t *transferPaces) of(source uint64, now time.Duration) *transferPace {
	p := t.bySource[source]
	if p == nil || now-p.usedAt > transferTimeout {
		p = &transferPace{window: leastWindow, quickest: transferTimeout}
		t.bySource[source] = p
	}
	p.usedAt = now
	return p
}

func (h *Host) countTransfers() {
	var sources []uint64
	for _, r := range h.replicas {
		if d := r.fetcher.download; d != nil {
			sources = append(sources, d.from)
		} else if r.observer.asking {
			sources = append(sources, r.observer.source)
		}
	}
	h.paces.mu.Lock()
	defer h.paces.mu.Unlock()
	h.paces.transfers[h.lane] = sources
}

// pieceLength returns how many bytes a transfer may ask of its source next.
func (h *Host) pieceLength(source uint64) uint64 {
	h.countTransfers()
	h.paces.mu.Lock()
	defer h.paces.mu.Unlock()
	transfers := 0
	for _, sources := range h.paces.transfers {
		for _, other := range sources {
			if other == source {
				transfers++
			}
		}
	}
	transfers = max(1, transfers)
	p := h.paces.of(source, h.Runtime.Now())
	p.window = min(p.window, transfers*chunkBytes)
	return uint64(max(leastPiece, p.window/transfers))
}

// onPiece is told the size of an answer, and how long after the request it came.
func (h *Host) onPiece(source uint64, bytes int, took time.Duration) {
	h.paces.mu.Lock()
	defer h.paces.mu.Unlock()
	p := h.paces.of(source, h.Runtime.Now())
	p.quickest = min(p.quickest, took)
	if took < p.quickest+transferDelay {
		p.window += bytes
	} else {
		p.window = max(leastWindow, p.window-bytes/2)
	}
}
