package recovery

// # A lost disk beside rebooted replicas
//
// A replica that knows of a loss takes testimony from witnesses alone, because it cannot say what it has acknowledged.
// So a loss of power that destroys one data folder would stop the group, since nobody is a witness then.
//
// But the node may still have its state folder, in which its log has left a testament. With that, the replica knows as
// much of what it acknowledged as one that has merely rebooted, and may likewise take testimony from rebooted peers.
// Their logs then count as reaching at least to the testament's end.
//
// The testament counts only if the peers' answers bear it out:
//
//  1. They know the replica by the testament's incarnation, so it has not run elsewhere since.
//  2. They know of no later entry that all the replicas have had.
//  3. One of their logs reaches the testament's end. Otherwise the replica stays as it is, and waits for its disk.
//
// A testament that has been set back is as undetectable as a whole machine that has, and does no more harm.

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
	doubters := m.peersWhere(func(p peer) bool { return !p.answered || p.knows != t.Own })
	holders := m.peersWhere(func(p peer) bool { return p.disk == Founded && !p.last.Before(t.Last) })
	return t.Own != 0 && len(doubters) == 0 && t.Last.Index >= m.common && len(holders) > 0
}
