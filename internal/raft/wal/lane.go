package wal

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/platform/lane"
)

// A Lane is one loop's handle on the log. It holds the groups that this loop has asked for.
//
// Lanes leave no trace on the disk. What a lane's readers see changes only in that lane's own calls, and once each has
// submitted a part, no write waits for any of them.
type Lane struct {
	*Log
	id  lane.ID
	own []*Group // by id

	pending bool
	// submitted counts the parts, and unfinished has those that are not yet visible, oldest first.
	submitted  uint64
	unfinished []*Part
	// finishedAt is where the log ended when the lane last finished a part.
	finishedAt int64
	// keepsFrom is the start of the oldest segment that the lane may use. The writer reads it; see extent.go.
	keepsFrom atomic.Int64

	// readers lists the group of each staged read, oldest first, and reading is the outstanding read.
	readers []*Group
	reading *Read
	// carriedIn is the segment that was the newest when the lane last looked for stuck groups. carryWaits says that
	// the entries of one are being read, in order to be carried forward.
	carriedIn  uint64
	carryWaits bool
}

// A Part is what one lane's groups have staged between two calls of Submit.
type Part struct {
	Lane lane.ID
	// Number counts the lane's parts from one.
	Number uint64

	changes   []*change
	standings []standing
	bytes     int64
	// notBefore is where the log ended when the part was submitted.
	notBefore int64

	// These are set by the writer. start is that of the part's batch.
	start   int64
	written bool
}

// Bytes returns what the part adds to the log.
func (p *Part) Bytes() int64 { return p.bytes }

// A standing is what the mark is to say of a group.
type standing struct {
	group    *Group
	verified bool
	floor    Floor
}

// ID names the lane.
func (l *Lane) ID() lane.ID { return l.id }

// Group returns a group's log, which is blank if the id is new. The group then belongs to this lane, until Forget.
func (l *Lane) Group(id uint64) *Group {
	at, found := findGroup(l.own, id)
	if !found {
		l.own = slices.Insert(l.own, at, l.claim(id))
	}
	return l.own[at]
}

func (l *Lane) claim(id uint64) *Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := l.group(id)
	if g.lane != nil {
		panic(fmt.Sprintf("wal: lane %d asks for group %d, which belongs to lane %d", l.id, id, g.lane.id))
	}
	g.lane = l
	if len(g.slots) > 0 {
		l.keepsFrom.Store(min(l.keepsFrom.Load(), l.published.Load().segmentAt(g.slots[0].position).start))
	}
	return g
}

// Forget removes a group that has durably been made Blank, so that new segments do not restate it.
func (l *Lane) Forget(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isIt := func(g *Group) bool { return g.id == id && g.lane == l }
	l.own = slices.DeleteFunc(l.own, isIt)
	l.groups = slices.DeleteFunc(l.groups, isIt)
}

// Pending reports whether something is staged that needs a batch.
func (l *Lane) Pending() bool { return l.pending }

// RequestBatch makes the lane pending, even if nothing is staged.
func (l *Lane) RequestBatch() { l.pending = true }

// Tick makes the lane pending if it keeps old segments without need, or has changes that were waiting for any batch. It must
// be called now and then, because the log grows by the other lanes' writes too.
func (l *Lane) Tick() {
	l.askToGiveUp()
	held := l.published.Load()
	l.pending = l.pending || l.isTimeToCarry(held) && slices.ContainsFunc(l.own, func(g *Group) bool { return g.isStuck(held) })
	missedBatch := len(l.unfinished) == 0 && held.end > l.finishedAt
	l.pending = l.pending || missedBatch && slices.ContainsFunc(l.own, (*Group).changed)
}

// Submit queues everything staged for the next batch. Earlier parts need not be finished, and staging may go on.
func (l *Lane) Submit() {
	held := l.published.Load()
	if l.isTimeToCarry(held) {
		l.carryForward(held)
	}
	l.submitted++
	p := &Part{Lane: l.id, Number: l.submitted, notBefore: held.end}
	for _, g := range l.own {
		if g.staged.standingChanged {
			g.staged.standingChanged = false
			p.standings = append(p.standings, standing{g, g.staged.verified, g.staged.floor})
		}
		if g.changed() {
			c := g.takeChange()
			p.changes = append(p.changes, c)
			p.bytes += changeBytes(c.entries)
		}
	}
	l.giveUpReleased(held)
	l.pending = false
	l.unfinished = append(l.unfinished, p)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued = append(l.queued, p)
	if p.Number == 1 {
		l.silent--
	}
}

// Finish makes the lane's oldest unfinished part visible, once the Write of its batch has succeeded.
func (l *Lane) Finish(p *Part) {
	if at := slices.Index(l.unfinished, p); at != 0 || !p.written {
		panic(fmt.Sprintf("wal: lane %d finishes part %d of lane %d: place in line %d, written %t", l.id, p.Number, p.Lane, at, p.written))
	}
	l.unfinished = slices.Delete(l.unfinished, 0, 1)
	l.finishedAt = l.published.Load().end
	for _, c := range p.changes {
		c.owner.unfinished = slices.Delete(c.owner.unfinished, 0, 1)
		c.owner.apply(c)
	}
	for _, s := range p.standings {
		s.group.verified = s.verified
		s.group.floor = Floor{}
		if s.floor.Known {
			s.group.floor = s.floor
		}
	}
	for _, g := range l.own {
		g.evictBefore(p.start - cachedSegments*l.options.SegmentBytes)
	}
}
