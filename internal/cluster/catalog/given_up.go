package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Keeping out the nodes that a group has gone on without (survivors.go).
//
// The problem: on their old disks, those nodes are still a quorum. If they return, they make a second history under the
// cluster's id, whose versions, groups and members are numbered like the true ones. No comparison of those tells which is true.
//
// The invariant: the operator's latest order decides. The cluster takes nothing from a disk that an order has given up,
// and a node on such a disk stops as soon as it meets the cluster.
//
// The steps:
//
//  1. The catalog numbers each order by its time. Every frame and greeting names the latest order that its sender follows.
//     That is the latest in its cache, or the one under which it was welcomed with an empty disk.
//  2. A member drops the frames of a node that is behind, unless the orders since have kept that node. It sends an invitation.
//  3. The node says HELLO. It is told to stop if one of those orders has given it up, or if it has changes of another
//     history. Otherwise it is welcomed, and catches up.
//  4. A node also stops, in place of saving it, at a change that gives it up. So it never comes to follow that order.
//  5. One that meets nobody stops if it can read the storage of the continuous backup; see engine/given_up.go.

// joinedFilePrefix and an order make the name of an empty file in the cache's directory: the disk was empty after that order.
const joinedFilePrefix = "joined-after-"

// An order has left one group to its survivor.
type order struct {
	number  uint64
	givenUp []uint64
	// members is how many the cluster had.
	members uint64
}

// givenUpBy returns the replicas that s takes from a group of m.
func (m *Map) givenUpBy(s *record.Survivor) []uint64 {
	return slices.DeleteFunc(slices.Clone(m.Placement(s.Group).GetReplicas()), func(node uint64) bool { return node == s.Node })
}

func (m *Map) latestOrder() uint64 {
	if len(m.orders) == 0 {
		return 0
	}
	return m.orders[len(m.orders)-1].number
}

// hasGivenUp reports whether an order later than some number has given up a node.
func (m *Map) hasGivenUp(node, since uint64) bool {
	return slices.ContainsFunc(m.orders, func(o order) bool { return o.number > since && slices.Contains(o.givenUp, node) })
}

// GivenUp returns, for each node that has ever been given up, the latest order that did so.
func (m *Map) GivenUp() map[uint64]uint64 {
	latest := map[uint64]uint64{}
	for _, o := range m.orders {
		for _, node := range o.givenUp {
			latest[node] = o.number
		}
	}
	return latest
}

// hasKept reports whether a node was a member, and remained a live one, at every order later than some number.
func (m *Map) hasKept(node, since uint64) bool {
	return !m.hasGivenUp(node, since) && !slices.ContainsFunc(m.orders, func(o order) bool {
		return o.number > since && (node > o.members || m.Member(node).GetGone())
	})
}

// Order returns the latest order that the node follows, or zero. Once the node is a member, it is safe on any goroutine.
func (c *LocalCache) Order() uint64 { return max(c.joinedAfter, c.Map().latestOrder()) }

// joinAfter notes the order under which an empty cache gets its first changes. That is on the disk before they are.
func (c *LocalCache) joinAfter(order uint64) {
	if c.accepted.version == 0 {
		c.joinedAfter = order
	}
}

// givesUp reports whether some changes, which follow those that the cache has accepted, give up the node's disk.
func (c *LocalCache) givesUp(changes []*record.Change) bool {
	isNews := func(change *record.Change) bool { return change.Survivor.GetOrder() > c.joinedAfter }
	if !slices.ContainsFunc(changes, isNews) {
		return false
	}
	next := c.Map().With(slices.Concat(c.unpublished, changes)...)
	return next.hasGivenUp(next.MemberAt(c.owner.address).GetId(), c.joinedAfter)
}

// Hears reports whether the node may take a message from another, which follows some order. It is safe on any goroutine.
func (c *LocalCache) Hears(node, order uint64) bool {
	m := c.Map()
	return order >= m.latestOrder() || m.hasKept(node, order)
}

// Challenge sends an invitation to a node that was not heard, unless it has just been sent one.
func (b *Bootstrap) Challenge(node uint64) {
	member := b.Cache.Map().Member(node)
	if now := b.Runtime.Now(); member != nil && now >= b.nextChallenge[node] {
		b.nextChallenge[node] = now + helloEvery
		b.Invite(member.PeerAddress)
	}
}

// settlesByOrder deals with a greeting between two sides of an order, and reports whether that is all there is to do.
func (b *Bootstrap) settlesByOrder(greeting *wire.Greeting) bool {
	m := b.Cache.Map()
	from := greeting.From.PeerAddress
	theirs := greeting.Gossip
	switch {
	case greeting.Kind == wire.Greeting_GIVEN_UP:
		// The answer may be meant for the disk that this node had before.
		if m.Version() > 0 && theirs.GetOrder() > b.Cache.Order() {
			b.GivenUp()
		}
	case theirs.GetCluster() == 0 || theirs.Order >= m.latestOrder():
		return false
	case greeting.Kind == wire.Greeting_WELCOME:
		b.Invite(from)
	case m.hasGivenUp(m.MemberAt(from).GetId(), theirs.Order) || theirs.Version > m.Version() || m.contradicts(theirs):
		b.Logger.Warn("stopping a node that has returned with data from before millrace recover gave it up, or has joined such nodes", "address", from)
		b.send(from, wire.Greeting_GIVEN_UP, "", &wire.Gossip{Cluster: m.Cluster, Order: m.latestOrder()})
	default:
		return false
	}
	return true
}
