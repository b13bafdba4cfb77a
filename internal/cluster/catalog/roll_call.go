package catalog

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// An only member whose flags name other nodes.
//
// The problem: its flags were changed so that the cluster would grow. After a reboot, either that has yet to happen, or
// the disk is a copy from before it did.
//
// The invariant: it serves alone only if it could found a cluster with these flags, were its disk empty.
//
// The steps:
//
//  1. It sends HELLO to each address in Join.
//  2. A node that knows of no later catalog answers BLANK, and a member of the grown cluster answers WELCOME.
//  3. It serves once every address has answered BLANK, and it has met Expect nodes.

// CallRoll asks the nodes that the flags of an only member name. It says which of them the member has yet
// to hear from, or returns "" if there are none.
func (b *Bootstrap) CallRoll() string {
	m := b.Cache.Map()
	if len(m.Members) != 1 || b.rollCalled || b.needsNoOther() {
		return ""
	}
	if now := b.Runtime.Now(); now >= b.nextRollCall {
		b.nextRollCall = now + helloEvery
		for _, address := range b.Join {
			b.greet(address)
		}
	}
	b.met[b.Self.PeerAddress] = sighting{member: b.Self, at: b.Runtime.Now()}
	if silent := b.silent(); len(silent) > 0 {
		return fmt.Sprintf("%v, which --join names", silent)
	}
	if met := len(b.recentlyMet()); met < b.Expect {
		return fmt.Sprintf("%d more of the nodes that --expect counts", b.Expect-met)
	}
	b.rollCalled = true
	return ""
}

// attendRollCall is both sides' part in a roll call. The greeting has been found to be of this node's cluster, or of none.
func (b *Bootstrap) attendRollCall(greeting *wire.Greeting, seen sighting) {
	m := b.Cache.Map()
	from := greeting.From.PeerAddress
	version := greeting.Gossip.GetVersion()
	alone := b.isMember() && len(m.Members) == 1
	switch {
	case greeting.Kind == wire.Greeting_BLANK && alone:
		b.noteAnswer(greeting.Dialed, seen)
	case greeting.Kind != wire.Greeting_HELLO:
	case alone && from == b.Self.PeerAddress:
		b.noteAnswer(greeting.Dialed, seen)
	case alone && version <= m.Version():
		b.meet(seen)
	case !b.isMember() && len(b.DataOf) == 0 && version >= max(1, m.Version()):
		// The version keeps a node that has been wiped since it asked from founding a cluster on this answer.
		b.send(from, wire.Greeting_BLANK, greeting.Dialed, &wire.Gossip{Version: version})
	}
}
