package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/mesh"
	"github.com/millrace-io/millrace/internal/store"
	"github.com/millrace-io/millrace/internal/wire"
)

// proof is how a replica comes to trust its disk.
//
// Raft assumes that a disk never forgets, and an older copy of one looks sound
// from within. The log's high-water mark settles it after a mere restart. Failing
// that, the replica stays silent until all the others have told it their term and
// the end of their log. Whatever it promised before, it promised to one of them, so:
//
//   - it moves to a term above theirs, which voids its old votes and makes the
//     next leader forget how much of the log it once had;
//   - it votes for no log shorter than the best of theirs, its own included, until
//     its own has got that far.
//
// The best of them may end in entries that were never committed, and that are gone
// with that replica's disk. So while there is no leader, the replica asks again. A
// later answer proves as much as the first.
//
// All this holds while only a minority has forgotten. Replicas that know they have
// say so, and if too few are left to speak for every majority, they wait.
type proof struct {
	// lost says that the replica is known to have forgotten something.
	lost bool

	nonce   uint64
	awaited []uint64
	term    uint64
	// ends has the shortest log that each of the others has answered with, and floor
	// is the best of those.
	ends  map[uint64]store.Position
	floor store.Position
	// alsoLost has the others whose last answer was that they have forgotten too.
	alsoLost []uint64
	// bound says that the replica runs, held to the floor.
	bound bool
	// canvassed counts the ticks for which an only replica has been asking around, from one.
	canvassed int
}

// canvassTicks is how long an only replica waits for silent nodes, unless it knows of a loss.
const canvassTicks = 30

func comparePositions(a, b store.Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func (g *group) prove() {
	p := &g.proof
	p.lost = p.lost || g.applier.wasLost || g.host.Log.Belied() || g.log.HardState().GetTerm() == 0
	switch {
	case g.log.Proven() || p.bound:
		g.start()
	case g.host.TrustDisks && !p.lost:
		g.log.SetProven(true)
		g.then(g.start)
	default:
		g.applier.note(flagLost, p.lost, func() {
			p.nonce, p.awaited, p.ends = g.host.Rand.Uint64(), g.others(), map[uint64]store.Position{}
			if len(p.awaited) == 0 {
				g.canvass()
			} else {
				g.sendProbes()
			}
		})
	}
}

// canvass is the proof of a group's only replica. Its disk may be from before the group
// moved on to more nodes, and then any of those has a later catalog, which ends it here too.
func (g *group) canvass() {
	p, behind := &g.proof, false
	p.awaited, behind = g.host.Canvass()
	knowsOfLoss := p.lost && g.log.HardState().GetTerm() > 0
	if p.canvassed++; !behind && (len(p.awaited) == 0 || !knowsOfLoss && p.canvassed > canvassTicks) {
		g.conclude()
	}
}

// distrust is for a log that was taken on trust, and turns out to have lost its end.
func (g *group) distrust() {
	g.logger.Error("this replica's log lacks entries that it acknowledged; asking the others")
	g.log.SetProven(false)
	g.open(nil)
	g.proof.lost = true
}

func (g *group) sendProbes() {
	asked := g.proof.awaited
	if g.proof.bound && g.run.leader == 0 {
		asked = g.others()
	}
	for _, id := range asked {
		g.host.Mesh.Send(id, mesh.Probe, mesh.Now, &wire.Probe{Group: g.ID, Nonce: g.proof.nonce})
	}
}

func (g *group) receiveProbe(from uint64, probe *wire.Probe) {
	p := &g.proof
	if !probe.Answer && g.squared && !g.apprentice() {
		g.answerProbe(from, probe.Nonce)
	}
	if probe.Answer {
		g.hearOfStore(from, probe.Stored)
	}
	if !probe.Answer || p.ends == nil || probe.Nonce != p.nonce {
		return
	}
	theirs := store.Position{Index: probe.LastIndex, Term: probe.LastTerm}
	if before, known := p.ends[from]; !known || comparePositions(theirs, before) < 0 {
		p.ends[from] = theirs
		p.floor = slices.MaxFunc(slices.Collect(maps.Values(p.ends)), comparePositions)
	}
	if p.alsoLost = slices.DeleteFunc(p.alsoLost, func(id uint64) bool { return id == from }); probe.Lost {
		p.alsoLost = append(p.alsoLost, from)
	}
	if at := slices.Index(p.awaited, from); at >= 0 {
		p.awaited, p.term = slices.Delete(p.awaited, at, at+1), max(p.term, probe.Term)
		g.concludeIfAnswered()
	}
}

// answerProbe waits for the log first: a leader sends entries before it has
// synced them, and the asker may have acknowledged those.
func (g *group) answerProbe(to, nonce uint64) {
	if g.run != nil {
		g.run.drain()
	}
	g.then(func() {
		last := g.last()
		g.host.Mesh.Send(to, mesh.Probe, mesh.Now, &wire.Probe{
			Group: g.ID, Nonce: nonce, Answer: true, Lost: g.proof.lost && !g.log.Proven(),
			Term: g.log.HardState().GetTerm(), LastTerm: last.Term, LastIndex: last.Index, Stored: g.durable.Index,
		})
	})
}

func (g *group) concludeIfAnswered() {
	p := &g.proof
	if len(p.awaited) > 0 {
		return
	}
	// If all logs are empty, the group is new and nothing was lost.
	if majority := len(g.Replicas)/2 + 1; p.lost && 1+len(p.alsoLost) >= majority && p.floor.Index > g.Origin.newAt() {
		p.awaited = slices.Sorted(slices.Values(p.alsoLost))
		return
	}
	g.conclude()
}

func (g *group) conclude() {
	p := &g.proof
	p.awaited, p.canvassed = nil, 0
	// With no term anywhere, the group is new and nothing was ever promised. An heir takes one
	// all the same: it may stay empty for long, and a reboot must not make it look wiped.
	if hard := g.log.HardState(); max(p.term, hard.GetTerm()) > 0 || g.Origin.inherits() {
		g.log.SetHardState(max(p.term, hard.GetTerm())+1, g.host.Self, hard.GetCommit())
	}
	g.then(func() {
		if g.reachedFloor() {
			g.vouch(g.start)
		} else {
			p.bound = true
			g.start()
		}
	})
}

func (g *group) reachedFloor() bool { return comparePositions(g.last(), g.proof.floor) >= 0 }

// vouch ends the proof. The note of a loss goes first, or a replica that others
// count on could come back from a reboot saying that it has forgotten.
func (g *group) vouch(then func()) {
	g.applier.note(flagLost, false, func() {
		g.log.SetProven(true)
		g.host.wake()
		g.proof = proof{}
		then()
	})
}

func (g *group) tickProof() {
	if g.proof.canvassed > 0 {
		g.canvass()
	} else if g.squared {
		g.sendProbes()
		if g.proof.bound && g.reachedFloor() {
			g.vouch(func() {})
		}
	}
}

// Proven reports whether this node trusts its replica of a group that has not ended.
func (h *Host) Proven(id uint64) bool {
	g := h.byID[id]
	return g != nil && g.log.Proven() && !g.decision.sealed
}

// AcceptLoss lets a replica that waits for proof go on without the answers that it
// lacks. Writes that only the silent replicas hold are then lost. It returns those
// nodes, whose disks must be wiped before they come back.
func (h *Host) AcceptLoss(id uint64) ([]uint64, error) {
	g := h.byID[id]
	if g != nil && g.stranded() {
		g.logger.Warn("an operator accepted the loss of all that came after this replica's store", "index", g.durable.Index)
		a := g.applier
		g.open(func() error { return a.setFlag(flagHollow, false) })
		return g.others(), nil
	}
	if g == nil || len(g.proof.awaited) == 0 {
		return nil, errors.New("this node has no replica of that shard that waits for others")
	}
	silent := g.proof.awaited
	g.logger.Warn("an operator accepted the loss of writes that only these nodes hold", "nodes", silent)
	g.conclude()
	return silent, nil
}
