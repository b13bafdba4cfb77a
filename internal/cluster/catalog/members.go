package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func isActive(member *record.Member) bool { return !member.Gone && !member.Draining }

// isNew reports whether a member has joined and has not been given a place yet.
func isNew(member *record.Member) bool { return member.Cell == 0 }

// replaceSilent returns silent members as given up, one for each new node that is alive.
//
// The grace period saves copying data for a node that may come back. A new node is about to be sent
// a share of the data anyway, so it had better be the share that is short of a replica. No more
// nodes are given up than have come, so an outage during a join does not set the whole cluster moving.
func (m *Map) replaceSilent(silent map[uint64]bool) (givenUp []*record.Member) {
	active := m.active()
	spares := 0
	for _, member := range active {
		if isNew(member) && !silent[member.Id] {
			spares++
		}
	}
	for _, member := range active {
		if silent[member.Id] && !isNew(member) && len(givenUp) < spares {
			gone := proto.CloneOf(member)
			gone.Gone = true
			givenUp = append(givenUp, gone)
		}
	}
	return givenUp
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

// Listing returns how the catalog should list a node that is running and describes itself so.
func (m *Map) Listing(self *record.Member) *record.Member {
	listing := proto.CloneOf(self)
	known := m.MemberAt(self.PeerAddress)
	listing.Id = known.GetId()
	listing.Cell = known.GetCell()
	listing.Draining = known.GetDraining()
	listing.Gone = false
	if known == nil {
		listing.Id = uint64(len(m.Members) + 1)
	}
	return listing
}

// sharedBehaviour passes over the nodes that are gone. One that returns with an older build stops by itself.
func sharedBehaviour(members []*record.Member) (shared uint32) {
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
		return api.Failure(api.Code_INVALID_STATE, "the node does not know behaviour %d: run a newer build", m.current.ClusterVersion)
	}
	return m.list(m.current.Listing(node))
}

func (m *StateMachine) list(member *record.Member) *api.Response {
	if !proto.Equal(member, m.current.Member(member.Id)) {
		m.commit(&record.Change{Members: []*record.Member{member}})
		m.raiseBehaviour()
		if m.arranger != nil {
			m.arranger.stir()
		}
	}
	return &api.Response{Key: m.current.Version()}
}

// raiseBehaviour switches the cluster to the latest behaviour that all its members know.
func (m *StateMachine) raiseBehaviour() {
	if shared := sharedBehaviour(m.current.Members); shared > m.current.ClusterVersion {
		m.commit(&record.Change{ClusterVersion: shared})
	}
}

// amend changes what the catalog says of a node.
func (m *StateMachine) amend(id uint64, change func(*record.Member)) *api.Response {
	if m.current.Member(id) == nil {
		return api.Failure(api.Code_NOT_FOUND, "there is no node %d: millrace status lists them", id)
	}
	member := proto.CloneOf(m.current.Member(id))
	change(member)
	return m.list(member)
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
	return m.amend(op.Node, func(member *record.Member) { member.Draining = !op.Cancel })
}
