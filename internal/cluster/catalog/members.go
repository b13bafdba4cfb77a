package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// isActive reports whether a member is to hold replicas.
func isActive(member *record.Member) bool {
	return isStaying(member) && member.Arbiter != record.Member_ONLY
}

func isStaying(member *record.Member) bool { return !member.Gone && !member.Draining }

// isNew reports whether a member has joined and has not been assigned to a cell yet.
func isNew(member *record.Member) bool { return member.Cell == 0 }

// replaceSilent returns silent members marked as gone, one for each new node that is alive.
//
// The grace period avoids copying the data of a node that may come back. But a new node is about to
// be sent a share of the data anyway, and that had better be the share which is short of a replica.
// No more nodes are given up than have joined, so an outage during a join does not set the whole
// cluster moving.
func (m *Map) replaceSilent(silent map[uint64]bool) []*record.Member {
	isIdle := func(member *record.Member) bool { return !m.Needs(member.Id) }
	return append(replaceAmong(m.active(), isNew, silent), replaceAmong(m.onlyArbiters(), isIdle, silent)...)
}

// replaceAmong is replaceSilent for the members of one role.
func replaceAmong(members []*record.Member, isSpare func(*record.Member) bool, silent map[uint64]bool) (givenUp []*record.Member) {
	spares := 0
	for _, member := range members {
		if isSpare(member) && !silent[member.Id] {
			spares++
		}
	}
	for _, member := range members {
		if silent[member.Id] && !isSpare(member) && len(givenUp) < spares {
			gone := proto.CloneOf(member)
			gone.Gone = true
			givenUp = append(givenUp, gone)
		}
	}
	return givenUp
}

// onlyArbiters returns the nodes that are to stay, and to hold no replicas.
func (m *Map) onlyArbiters() []*record.Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(member *record.Member) bool { return isActive(member) || !isStaying(member) })
}

// active returns the nodes that are to hold replicas.
func (m *Map) active() []*record.Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(member *record.Member) bool { return !isActive(member) })
}

func (m *Map) activeOf(ids []uint64) (nodes []*record.Member) {
	for _, id := range ids {
		if member := m.Member(id); isActive(member) {
			nodes = append(nodes, member)
		}
	}
	return nodes
}

// Listing returns the entry that the catalog should have for a running node, given that node's
// description of itself.
func (m *Map) Listing(self *record.Member) *record.Member {
	listing := proto.CloneOf(self)
	known := m.MemberAt(self.PeerAddress)
	listing.Id = known.GetId()
	listing.Cell = known.GetCell()
	listing.SecondCell = known.GetSecondCell()
	listing.Speed = known.GetSpeed()
	listing.Draining = known.GetDraining()
	listing.FirstDisk = known.GetFirstDisk()
	listing.Gone = false
	if known == nil {
		listing.Id = uint64(len(m.Members) + 1)
	} else {
		listing.FirstTrial = known.FirstTrial
	}
	return listing
}

// sharedClusterVersion returns the latest cluster version that all members know. It ignores those
// that are gone: one that returns with an older build stops by itself.
func sharedClusterVersion(members []*record.Member) (shared uint32) {
	first := true
	for _, member := range members {
		if !member.Gone && (first || member.ClusterVersion < shared) {
			shared = member.ClusterVersion
			first = false
		}
	}
	return shared
}

func (m *StateMachine) join(node *record.Member) *api.Response {
	if node.ClusterVersion < m.current.ClusterVersion {
		return api.Failure(api.Code_INVALID_STATE, "the node does not know cluster version %d: run a newer build", m.current.ClusterVersion)
	}
	return m.putMember(m.current.Listing(node))
}

func (m *StateMachine) putMember(member *record.Member) *api.Response {
	if !proto.Equal(member, m.current.Member(member.Id)) {
		m.commit(&record.Change{Members: []*record.Member{member}})
		m.raiseClusterVersion()
		if m.rebalancer != nil {
			m.rebalancer.memberChanged()
		}
	}
	return &api.Response{Key: m.current.Version()}
}

// raiseClusterVersion switches the cluster to the latest version that all its members know.
func (m *StateMachine) raiseClusterVersion() {
	if shared := sharedClusterVersion(m.current.Members); shared > m.current.ClusterVersion {
		m.commit(&record.Change{ClusterVersion: shared})
	}
}

// updateMember changes a node's entry in the catalog.
func (m *StateMachine) updateMember(id uint64, change func(*record.Member)) *api.Response {
	if m.current.Member(id) == nil {
		return api.Failure(api.Code_NOT_FOUND, "there is no node %d: millrace status lists them", id)
	}
	member := proto.CloneOf(m.current.Member(id))
	change(member)
	return m.putMember(member)
}

func (m *StateMachine) drain(op *api.Drain) *api.Response {
	others := slices.DeleteFunc(m.current.active(), func(member *record.Member) bool { return member.Id == op.Node })
	// A move under way may be giving a group more replicas, and no group ever gets fewer.
	needed := 0
	for _, group := range m.current.Groups() {
		needed = max(needed, len(group.Replicas))
	}
	if !op.Cancel && len(others) < needed && m.current.Member(op.Node) != nil {
		return api.Failure(api.Code_INVALID_STATE,
			"each shard has %d replicas, and only %d other nodes can hold one: add a node before draining this one", needed, len(others))
	}
	return m.updateMember(op.Node, func(member *record.Member) { member.Draining = !op.Cancel })
}
