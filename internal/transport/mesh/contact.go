package mesh

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/lane"
)

// A contact is what all lanes know of another node. It is safe on any goroutine. Apart from the labels, it holds only hints.
type contact struct {
	id uint64
	// lanes is the lane.Count in its latest frame, or zero.
	lanes atomic.Uint32

	// heardAt is when anything last came from it. refused says that its machine has refused a connection since.
	heardAt moment
	refused atomic.Bool
	// stuckSince is when it began to say that it can store nothing, and lossAt when a loss or a restart was last noticed.
	stuckSince, lossAt moment
	// relayDelay is what it last said of itself, and allowance how much later than a link it may answer; see slow_relays.go.
	relayDelay, allowance moment
	// queriedAt is when a lane last asked whether it is suspect.
	queriedAt moment
	// active says that the control loop attends to it. It was last in use at usedAt.
	active atomic.Bool
	usedAt moment

	// askedAt is when the oldest label was relayed to it that no reply has followed; see bypass.go.
	askedAt moment
	// Labels go directly while it is bypassed and until directUntil by our own decision, and until asksDirectUntil by the other's.
	bypassed                     atomic.Bool
	directUntil, asksDirectUntil moment
	// The control loop publishes these of the trunk: since when it has waited for an echo, and the latest round trip plus one.
	trunkWaitingSince, trunkRoundTrip moment

	trunk trunkBuffer
}

// contacts are those of one node.
type contacts struct {
	// byID is replaced under the mutex, and never changed.
	byID atomic.Pointer[byNode[*contact]]

	mu sync.Mutex
	// woken has those that have become active, and filled those whose trunks have got labels, until the control loop takes them.
	woken, filled []*contact
	// inUse counts the active ones.
	inUse int
}

// contact returns nil for a node without an address, so that ids from the network cannot use up memory. A node that has
// just joined is soon known, and retries.
func (n *Node) contact(id uint64) *contact {
	if c := n.byID.Load().get(id); c != nil || id == n.Self || n.Address(id) == "" {
		return c
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	all := *n.byID.Load()
	if all.get(id) == nil {
		all = slices.Clone(all).with(id, &contact{id: id})
		n.byID.Store(&all)
	}
	return all[id]
}

// touch has the control loop attend to a contact for a while.
func (n *Node) touch(c *contact, now time.Duration) {
	c.usedAt.advance(now)
	if c.active.Load() || c.active.Swap(true) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.woken = append(n.woken, c)
	n.inUse++
	if n.inUse > n.DirectPeers {
		n.usesRelays.Store(true)
	}
}

// release undoes touch, unless another lane has just touched the contact again.
func (n *Node) release(c *contact, now time.Duration) {
	c.active.Store(false)
	n.mu.Lock()
	n.inUse--
	if n.inUse < n.DirectPeers*3/4 {
		n.usesRelays.Store(false)
	}
	n.mu.Unlock()
	if now-c.usedAt.get() < activeFor {
		n.touch(c, now)
	}
}

// take empties one of the lists of contacts.
func (cs *contacts) take(list *[]*contact, into []*contact) []*contact {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	into = append(into[:0], *list...)
	*list = (*list)[:0]
	return into
}

// hear records what every frame and label says about its sender.
func (c *contact) hear(now time.Duration, s condition) {
	c.heardAt.advance(now)
	setFlag(&c.refused, false)
	if c.relayDelay.get() != s.relayDelay {
		c.relayDelay.set(s.relayDelay)
	}
	switch wasStuck := c.stuckSince.get() != 0; {
	case s.stuck && !wasStuck:
		c.stuckSince.set(now)
	case !s.stuck && wasStuck:
		c.stuckSince.set(0)
	}
}

// A remote is another node as one lane sees it.
type remote struct {
	*contact
	// assumed is the number of its lanes for which messages are addressed. It is a guess until isKnown.
	assumed lane.Count
	isKnown bool
	// ends has those of its lanes with which this one has exchanged frames.
	ends []*peer
}

// remote returns nil if there is no such contact.
func (m *Mesh) remote(id uint64) *remote {
	r := m.remotes.get(id)
	if r == nil {
		c := m.contact(id)
		if c == nil {
			return nil
		}
		r = &remote{contact: c, assumed: m.Lanes}
		m.remotes = m.remotes.with(id, r)
	}
	if count := lane.Count(r.lanes.Load()); count != 0 {
		r.isKnown = true
		if count != r.assumed {
			m.regroup(r, count)
		}
	}
	return r
}

// regroup is for a node that has other lanes than was assumed. It would drop what is queued for them.
func (m *Mesh) regroup(r *remote, count lane.Count) {
	r.assumed = count
	r.lossAt.set(m.Runtime.Now())
	for _, p := range r.ends {
		p.frame = nil
		p.nearFor = 0
		if p.out != nil {
			m.endStream(p.out)
		}
		if !p.isTrunk { // The end stays, because the numbers of its frames must go on if it is ever used again.
			p.awaited = 0
			p.pings = false
			p.owedEcho = false
		}
	}
}

// find returns the end for a lane, or nil.
func (r *remote) find(id lane.ID) *peer {
	for _, p := range r.ends {
		if p.lane == id {
			return p
		}
	}
	return nil
}

// end is find, but creates the end if need be.
func (m *Mesh) end(r *remote, id lane.ID) *peer {
	p := r.find(id)
	if p == nil {
		p = &peer{remote: r, lane: id, isTrunk: m.id == 0 && id == 0}
		r.ends = append(r.ends, p)
	}
	return p
}

// trunkTo may be called only on the control loop, for a node that has a contact.
func (m *Mesh) trunkTo(node uint64) *peer { return m.end(m.remote(node), 0) }
