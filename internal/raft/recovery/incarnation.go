package recovery

// # A node that returns to its former machine
//
// A high-water mark proves only that a log is the last one that was used under that mark. The node may
// since have run on another machine, with another disk. Only its peers can know of that.
//
// The invariant is that before a replica takes part in Raft under a new mark, its peers have stored an
// incarnation that is later than any which it has had under another.
//
//  1. The answers to its probes tell a recovering replica the latest incarnation that its peers know.
//  2. Once nothing else keeps it waiting, it claims the next one. Its probes carry that, and it waits
//     until the answers show that the peers have stored it.
//  3. Raft's messages carry the incarnation too. A replica drops those of an earlier one, takes no
//     testimony from it, and tells the sender, whose disk then counts as Lost.
//
// Each answer also has what its sender knows of the third replica, which a wiped replica so learns again.
// It may have confirmed a claim just before it was wiped, and may ask before the other peer has the claim. So step 2 has
// two rounds. The peers store a provisional incarnation, and only when both have it are they asked to store the final one.
//
// Two replicas that move at once could store each other's claims on their copies, and their former disks would later go on
// together, knowing of nothing. So until a replica has run on its new machine, it relies on no peer of which the same holds.
// The first to run has then left its claim on a disk that stays. Towards a peer that has stayed, a move counts as a reboot.

// An Incarnation names the time in which a replica ran under one high-water mark. Its upper half grows with each
// claim and is odd in a provisional one, and its lower half is the mark's id. So a later incarnation is greater.
type Incarnation uint64

// claimStep is one in the upper half.
const claimStep = 1 << 32

func (i Incarnation) mark() uint32 { return uint32(i) }

func (i Incarnation) isProvisional() bool { return i&claimStep != 0 }

// next returns an incarnation under a mark, such that it and its provisional form are later than i.
func (i Incarnation) next(mark uint32) Incarnation { return (((i>>32+1)|1)+1)<<32 | Incarnation(mark) }

// Admits notes the incarnation from which a peer has sent something, and reports whether no later one is known.
func (m *Machine) Admits(peer uint64, sender Incarnation) bool {
	at := m.indexOf(peer)
	if sender > m.durable.Peers[at] {
		m.durable.Peers[at] = sender
		if p := &m.peers[at]; p.testified && !m.MayRun() && !m.proven {
			// The testimony may have come from a disk that the peer had left behind, so it must answer again.
			p.testified = false
			p.testimony = Position{}
			p.disk = Blank
		}
	}
	return sender == m.durable.Peers[at]
}

// Superseded reports whether an answer shows that the replica has run on another disk since it was on this one.
// If the replica is running, the caller must then call OnSuperseded.
func (m *Machine) Superseded(report Report) bool {
	return report.Yours > m.durable.Own && (m.durable.Disk != Lost || m.MayRun() || m.hadFloor)
}

// OnSuperseded is OnLogLoss for a replica that has heard of a later incarnation of itself. It keeps that, because the
// party that knows of it may not be among those with which the replica recovers.
func (m *Machine) OnSuperseded(nonce uint64, latest Incarnation) {
	m.OnLogLoss(nonce)
	m.durable.Own = max(m.durable.Own, latest)
}

// claimIncarnation takes the incarnation that goes with the replica's mark, and reports whether its peers know it.
func (m *Machine) claimIncarnation() bool {
	if m.proven {
		// The replica is founding its group, so it has had no other incarnation.
		m.durable.Own = Incarnation(m.mark)
		return true
	}
	own := &m.durable.Own
	*own = max(*own, m.peers[0].knows, m.peers[1].knows)
	if own.mark() != m.mark {
		*own = own.next(m.mark) - claimStep
	}
	if own.isProvisional() && (m.lossAccepted || len(m.uninformedPeers()) == 0) {
		*own += claimStep
	}
	return m.lossAccepted || len(m.uninformedPeers()) == 0
}

// uninformedPeers returns those that have yet to confirm the replica's incarnation.
func (m *Machine) uninformedPeers() []uint64 {
	return m.peersWhere(func(p peer) bool { return !p.excused && p.knows != m.durable.Own })
}
