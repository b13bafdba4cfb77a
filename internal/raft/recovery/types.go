package recovery

import (
	"cmp"
	"fmt"
)

// A Position names an entry of a Raft log.
type Position struct{ Index, Term uint64 }

// Before reports whether a log that ends at p is less up to date than one that ends at
// other, by the rule that Raft uses for votes.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func later(a, b Position) Position {
	if a.Before(b) {
		return b
	}
	return a
}

// A Log describes what a replica's Raft log holds on disk.
type Log struct {
	Term uint64
	Last Position
	// Committed is the latest entry that the replica knows to be committed.
	Committed Position
	// Common is the index up to which it knows that all the replicas have stored committed entries.
	Common uint64
}

// Disk is what a replica has recorded about the history of its own disk.
//
// An empty disk belongs either to a new group or to a replica that was wiped. A group counts as new only
// if some replica has proof of that, and so is Fresh. It then goes through Founding to Founded in
// lockstep. A replica takes each step only when all its peers have taken the one before, and votes only
// when all are Founded. So a replica that meets a Founded one before it is Founding must have been wiped,
// and so must replicas that are all Blank.
type Disk uint8

const (
	// Blank is the state of a disk that has no record of the group.
	Blank Disk = iota
	// Fresh is the state of a blank disk whose node has proof that the group is new.
	Fresh
	// Founding says that the group was new, and no peer was Founded, when this disk was empty.
	Founding
	// Founded says that the replica is a member, and knows of no loss.
	Founded
	// Lost says that the replica may have acknowledged entries that it no longer has.
	Lost
)

func (d Disk) String() string {
	return [...]string{"blank", "fresh", "founding", "founded", "lost"}[d]
}

// Durable is the part of a Machine that is stored in the Raft log, beside the term and the vote.
type Durable struct {
	Disk Disk
	// Moved says that the disk may be a copy on another machine, on which the replica has yet to run; see incarnation.go.
	Moved bool
	// Fenced is the peer with which this replica has promised not to form a quorum, or zero.
	Fenced uint64
	// Own is the replica's incarnation. It is zero until the replica has seen its group founded.
	Own Incarnation
	// Peers has the latest incarnation that it knows of each peer, in the order of Config.Peers.
	Peers [maxPeers]Incarnation
	// Arbiter is the latest that it knows of the group's arbiter. That is a mere count, which fits in half a word.
	Arbiter Incarnation
}

// The first word has the disk's state and movedBit in its lowest byte, then a node's id in three bytes, and then the arbiter's incarnation.
const movedBit, fencedShift, arbiterShift = 1 << 7, 8, 32

// Encode packs the state into words. Those of a blank disk are zero.
func (d Durable) Encode() [4]uint64 {
	first := uint64(d.Arbiter)<<arbiterShift | d.Fenced<<fencedShift | uint64(d.Disk)
	if d.Moved {
		first |= movedBit
	}
	return [...]uint64{first, uint64(d.Own), uint64(d.Peers[0]), uint64(d.Peers[1])}
}

// Decode reverses Encode.
func Decode(words [4]uint64) Durable {
	d := Durable{Disk: Disk(words[0] &^ movedBit), Fenced: uint64(uint32(words[0]) >> fencedShift), Arbiter: Incarnation(words[0] >> arbiterShift), Own: Incarnation(words[1])}
	d.Moved = words[0]&movedBit != 0
	d.Peers = [...]Incarnation{Incarnation(words[2]), Incarnation(words[3])}
	if d.Disk > Lost {
		panic(fmt.Sprintf("recovery: the stored state %#x names no known state of a disk", words))
	}
	return d
}

// RolledBack returns the state for a disk that is known to be an older copy of itself.
func (d Durable) RolledBack() Durable {
	if d.Disk < Founded {
		// The peers can tell whether the group has been founded since the copy was made.
		return Durable{}
	}
	d.Disk = Lost
	return d
}

// OnAnotherMachine returns the state for a disk that has come from another machine.
func (d Durable) OnAnotherMachine() Durable {
	d.Moved = d.Disk >= Founded
	return d
}

// A Phase says what a replica may do in its group.
type Phase uint8

const (
	// Polling is the phase of a replica that lacks answers from its peers. It takes no part in Raft.
	Polling Phase = iota
	// Blocked is the phase of a replica whose peers have answered, but cannot vouch for what it may have
	// forgotten, because their own disks are lost or in doubt. It takes no part in Raft.
	Blocked
	// CatchingUp is the phase of a replica that knows how long a log must be to hold all that
	// it ever acknowledged, and whose own is shorter. It follows a leader and votes for
	// logs of that length, but does not stand for election.
	CatchingUp
	// Verified is the phase of a replica that has forgotten nothing. It is an ordinary member.
	Verified
)

func (p Phase) String() string {
	return [...]string{"polling", "blocked", "catching up", "verified"}[p]
}

// A Purpose says why a probe is sent.
type Purpose uint8

const (
	// Observe asks only for the peer's report, and changes nothing.
	Observe Purpose = iota
	// Recover asks what the sender may have acknowledged before it started.
	Recover
	// RequestFence asks the peer to fence off the third replica.
	RequestFence
	// ReleaseFence asks the peer to stop relying on the sender's fence.
	ReleaseFence
	// OfferFence says that the sender is about to stop, and wants to be asked for a fence.
	OfferFence
)

// A Probe is a question for a peer. The answer repeats its purpose and its nonce.
type Probe struct {
	To      uint64
	Purpose Purpose
	Nonce   uint64
	// Own is the sender's incarnation.
	Own Incarnation
}

// A Report is the answer to a probe.
type Report struct {
	Purpose Purpose
	Nonce   uint64

	Log  Log
	Disk Disk
	// Moved is that of the sender's Durable.
	Moved bool
	// Witness says that the sender knows how much it has ever acknowledged. That is no more than
	// its log holds, or than Floor.
	Witness bool
	Floor   Position
	// Own is the sender's incarnation. Yours and Third are the latest that it knows of the receiver
	// and of the third replica, and Arbiter of the group's arbiter.
	Own, Yours, Third, Arbiter Incarnation
	// Waives says that an operator has had the sender accept a loss while the receiver was waiting too.
	Waives bool
	// Fences says that the sender promises not to form a quorum with the third replica.
	Fences bool
	// HoldsFence says that the sender relies on such a promise from the receiver, or cannot release it yet.
	HoldsFence bool
	// Attests says that the sender's log also covers all that the receiver acknowledged before
	// that promise. The receiver then needs no answer from the third replica.
	Attests bool
}

// WithLog returns the report with a later state of the sender's log.
func (r Report) WithLog(log Log) Report {
	r.Log.Term = max(r.Log.Term, log.Term)
	r.Log.Last = log.Last
	r.Log.Committed = later(r.Log.Committed, log.Committed)
	return r
}
