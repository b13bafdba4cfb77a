package recovery

// # A lost disk beside rebooted replicas
//
// A replica that knows of a loss takes testimony from witnesses alone, because it cannot say what it has acknowledged.
// So a data folder that is lost while a peer reboots would stop the group, since that peer is no witness yet.
//
// But unless it has rebooted too, the node still has its high-water mark, in which its log has left a testament.
// With that, the replica knows as much of what it acknowledged as one that has merely rebooted, and may likewise take
// testimony from rebooted peers. Their logs then count as reaching at least to the testament's end.
//
// The testament counts only if the peers' answers bear it out:
//
//  1. They know the replica by the testament's incarnation, so it has not run elsewhere since. A peer may have yet
//     to hear of the first, which a founder takes without asking.
//  2. They know of no later entry that all the replicas have had.
//  3. One of their logs reaches the testament's end. Otherwise the replica stays as it is, and waits for its disk.
//
// A testament must not come from a disk. If it were set back beside a restored peer, the group would forget.

// A Testament says where a replica's log ended when the replica last promised anything, and that it was Verified then.
// The zero Testament says nothing.
type Testament struct {
	Own Incarnation
	// Term is the latest in which it may have voted.
	Term uint64
	Last Position
}

// testamentHolds reports whether the peers' latest answers bear the testament out.
func (m *Machine) testamentHolds() bool {
	t := m.testament
	doubters := m.peersWhere(func(p peer) bool { return !p.answered || p.knows != t.Own && !(p.knows == 0 && t.Own.isFirst()) })
	holders := m.peersWhere(func(p peer) bool { return p.disk == Founded && !p.last.Before(t.Last) })
	return t.Own != 0 && len(doubters) == 0 && t.Last.Index >= m.common && len(holders) > 0
}
