// Package handoff decides how a Raft group hands its state over to the groups that replace it.
// It does no I/O and reads no clock. Package replica feeds it events and acts on its answers.
//
// The problem: shards must split and move between nodes while they serve. Changing a group's
// members in place would complicate both Raft and disk recovery. So a group never changes its
// members. It ends, and its successors begin from the state that it ended in.
//
// The invariant: at most one of a parent and its successors applies commands to a key. The
// parent's log alone settles which: the first decision on a move in that log is final, and a
// successor gets its first state only from a store that has applied the seal.
//
// The steps:
//
//  1. The catalog announces a move. A node that is to hold a successor and has no replica of the
//     parent becomes an observer of the parent. The successors are founded like any group, but empty,
//     once the parent's leader has said that it is not sealed.
//  2. Each of those nodes reports its Stage to the parent's replicas at every tick (Participant).
//  3. Once all of them are Ready, the parent's leader logs a seal. If one makes no progress, the
//     leader logs that the move is abandoned (Coordinator). A change of leader can put both in
//     the log, and then the first one counts (Decision).
//  4. A replica that applies the seal applies nothing after it, and answers every call with MOVED.
//     It forks its store into the successors on its node (Birth).
//  5. When the successors have leaders, the catalog is told, and the parent is deleted.
//
// Steps 2 to 4 go on while the catalog is unavailable.
package handoff

import (
	"encoding/binary"
	"fmt"
)

// DecisionFormat is the first byte of an encoded Decision.
const DecisionFormat = 0x70

// A Decision is what a group's log says about a move. The zero value says that none was decided.
type Decision struct {
	Group, Move uint64
	// Sealed is true if the group has ended, and false if the move was abandoned.
	Sealed bool
}

// Encode returns the form that the decision has in the log and in the store.
func (d Decision) Encode() []byte {
	data := binary.BigEndian.AppendUint64([]byte{DecisionFormat}, d.Group)
	data = binary.BigEndian.AppendUint64(data, d.Move)
	if d.Sealed {
		return append(data, 1)
	}
	return append(data, 0)
}

// DecodeDecision reads the result of Encode, which must have passed its checksum.
func DecodeDecision(data []byte) Decision {
	return Decision{
		Group:  binary.BigEndian.Uint64(data[1:]),
		Move:   binary.BigEndian.Uint64(data[9:]),
		Sealed: data[17] == 1,
	}
}

// Apply takes the next decision in the log, and reports whether it counts. It does not if its
// move, or a later one, has been decided already.
func (d *Decision) Apply(next Decision) bool {
	if d.Sealed {
		panic(fmt.Sprintf("handoff: group %d was sealed for move %d, and then applied a decision on move %d", d.Group, d.Move, next.Move))
	}
	if next.Move <= d.Move {
		return false
	}
	*d = next
	return true
}
