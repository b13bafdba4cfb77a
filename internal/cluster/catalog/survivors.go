package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Going on with one replica.
//
// The problem: when two of a group's three nodes are gone for good, it can neither serve nor move, since both take a quorum.
//
// The invariant: a group's members change only by an operator's order, and only to one of them. Whatever that replica
// lacks is recorded as a loss in the same change, so no node learns of the one without the other.
//
// The steps:
//
//  1. The operator gives the order to the survivor's node, which has the catalog record it. If the group is the catalog's
//     own, that node first polls the members as for any loss there, and then lets its replica run alone.
//  2. The replica opens again without peers, and so leads.
//  3. The group is short of replicas, like that of a cluster of one that others have joined. So it is moved.
//  4. The other replicas' disks never rejoin the cluster; see given_up.go.

// canSurvive reports whether a group has that replica and others. s may be nil.
func (m *Map) canSurvive(s *record.Survivor) bool {
	replicas := m.Placement(s.GetGroup()).GetReplicas()
	return len(replicas) > 1 && slices.Contains(replicas, s.GetNode())
}

func (m *Map) leaveToSurvivor(s *record.Survivor) {
	m.orders = append(slices.Clip(m.orders), order{s.Order, m.givenUpBy(s), uint64(len(m.Members))})
	old := m.groups[s.Group]
	left := proto.CloneOf(old)
	left.Replicas = []uint64{s.Node}
	m.replacePlacement(old, left)
}

// replacePlacement replaces a placement wherever m refers to it.
func (m *Map) replacePlacement(old, changed *record.Placement) {
	m.groups[old.Id] = changed
	if old == m.Catalog {
		m.Catalog = changed
	} else if at := slices.Index(m.Shards, old); at >= 0 {
		m.Shards[at] = changed
	} else {
		move := &record.Move{From: m.origins[old.Id].From, To: slices.Clone(m.origins[old.Id].To)}
		move.To[slices.Index(move.To, old)] = changed
		m.Moves[slices.Index(m.Moves, m.origins[old.Id])] = move
		m.movesFrom[move.From] = move
		for _, successor := range move.To {
			m.origins[successor.Id] = move
		}
	}
}

// recordSurvivor is idempotent. It also gives up the nodes, so that their other replicas are made again at once.
func (m *StateMachine) recordSurvivor(cmd *record.CatalogCommand) *api.Response {
	if m.current.canSurvive(cmd.Survivor) {
		if cmd.Loss != nil {
			cmd.Loss.Version = m.current.Stamp() + 1
		}
		cmd.Survivor.Order = max(m.current.latestOrder()+1, uint64(max(0, m.now)))
		m.commit(&record.Change{Survivor: cmd.Survivor, Loss: cmd.Loss, LoggedAt: m.now, Actor: cmd.Actor})
		m.giveUp(cmd.GivenUp)
	}
	return &api.Response{Key: m.current.Version()}
}

func (m *StateMachine) giveUp(nodes []uint64) {
	for _, node := range nodes {
		m.updateMember(node, func(member *record.Member) { member.Gone = true })
	}
}
