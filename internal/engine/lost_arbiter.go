package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file takes an operator's order to let a group go on without its arbiter; see catalog/arbiters.go.
// A replica that waits has had the order to end its wait first.

// hasLostArbiter reports whether the node has a replica of a group, which may be nil, whose arbiter is gone.
func (l *losses) hasLostArbiter(group *record.Placement, gone []uint64) bool {
	return group.GetArbiter() != 0 && slices.Contains(gone, group.Arbiter) && slices.Contains(group.Replicas, l.self)
}

func (l *losses) goOnWithoutArbiter(group *record.Placement, gone []uint64, actor string, done func(silent []uint64, err error)) {
	if at := slices.IndexFunc(gone, func(node uint64) bool { return !l.mesh.Suspect(node) }); at >= 0 {
		done(nil, fmt.Errorf("node %d still answers: stop it, or leave it out of --gone", gone[at]))
		return
	}
	cmd := &record.CatalogCommand{GivenUp: gone, Actor: actor}
	if l.catalog.Map().HoldsCatalog(group.Id) {
		l.arbiterOrder = cmd
		l.holdings.runWithoutArbiter(group.Id)
	}
	l.tell(cmd, func() {
		l.gossip.Refresh(func(bool) {
			if l.catalog.Map().Placement(group.Id).GetArbiter() != 0 {
				done(nil, errors.New("the catalog has not recorded the order: recover it first, or try again"))
			} else {
				done(gone, nil)
			}
		})
	})
}

// repeatArbiterOrder goes on until the catalog has no such arbiter. One that returned before then would not know of all commits.
func (l *losses) repeatArbiterOrder() {
	cmd := l.arbiterOrder
	if cmd == nil {
		return
	}
	isNamed := func(p *record.Placement) bool { return slices.Contains(cmd.GivenUp, p.Arbiter) }
	if slices.ContainsFunc(l.catalog.Map().Groups(), isNamed) {
		l.once("arbiter", func(done func()) { l.tell(cmd, done) })
	} else {
		l.arbiterOrder = nil
	}
}
