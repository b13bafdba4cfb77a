package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file takes an operator's order to let a group go on with this node's replica alone; see catalog/survivors.go.
// A replica that waits has had the order to end its wait first.

// isSurvivor reports whether a group, which may be nil, has other replicas than this node's and all of them are gone.
func (l *losses) isSurvivor(group *record.Placement, gone []uint64) bool {
	left := slices.DeleteFunc(slices.Clone(group.GetReplicas()), func(node uint64) bool { return slices.Contains(gone, node) })
	return len(group.GetReplicas()) > 1 && slices.Equal(left, []uint64{l.self})
}

func (l *losses) peersIn(group *record.Placement) []uint64 {
	return slices.DeleteFunc(slices.Clone(group.Replicas), func(node uint64) bool { return node == l.self })
}

func (l *losses) whyNotAlone(at inspection, group *record.Placement) error {
	if peers := l.peersIn(group); slices.ContainsFunc(peers, func(node uint64) bool { return !l.mesh.Suspect(node) }) {
		return fmt.Errorf("of nodes %v, one still answers: stop it, or leave it out of --gone", peers)
	}
	if status := at[group.Id]; !status.Verified || !status.HasRows {
		return fmt.Errorf("this replica cannot go on alone yet, since it %s: try again", status.Trouble)
	}
	return nil
}

func (l *losses) goOnAlone(at inspection, group *record.Placement, gone []uint64, actor string, done func(silent []uint64, err error)) {
	peers := l.peersIn(group)
	cmd := &record.CatalogCommand{Survivor: &record.Survivor{Group: group.Id, Node: l.self}, GivenUp: gone, Actor: actor}
	tell := func() {
		l.tell(cmd, func() {
			l.gossip.Refresh(func(bool) {
				if len(l.catalog.Map().Placement(group.Id).GetReplicas()) > 1 {
					done(nil, errors.New("the catalog has not recorded the order: recover it first, or try again"))
				} else {
					done(peers, nil)
				}
			})
		})
	}
	switch err := l.whyNotAlone(at, group); {
	case err != nil:
		done(nil, err)
	case !l.catalog.Map().HoldsCatalog(group.Id):
		cmd.Loss = l.lossOf(group)
		tell()
	default:
		l.gossip.PollVersions(l.rand.Uint64(), gone, func(silent, differing []uint64) {
			if err := dissentOf(silent, differing, gone); err != nil {
				done(nil, err)
				return
			}
			l.holdings.runAlone(group.Id)
			tell()
		})
	}
}
