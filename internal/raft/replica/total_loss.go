package replica

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A group that began from a parent or a backup cannot be rebuilt from its log. If none of the replicas at hand has a
// store, none may lead, and the group waits for one that has. An operator can have it begin again with no rows.

// emptyPosition is where the log of such a group begins. It is the same on each replica that is told so.
var emptyPosition = store.Position{Index: 1, Term: 1}

// seeksRows reports whether only a peer can give the replica its first state, and no leader is doing so.
func (r *Replica) seeksRows() bool {
	fromOwnNode := r.Origin.Pending || r.Origin.OpenPart != nil || r.birth.Forking()
	return r.uninitialized() && !fromOwnNode && r.recovery.MayRun() && (r.node == nil || r.node.leader == 0) && !r.fetcher.active()
}

// askWhoHasRows keeps the peers' answers fresh.
func (r *Replica) askWhoHasRows() {
	if r.seeksRows() {
		for _, peer := range r.others() {
			r.host.Mesh.Send(peer, mesh.Probe, mesh.Immediate, &wire.Probe{Group: r.ID})
		}
	}
}

// noteRows records whether a peer has said that it has a store.
func (r *Replica) noteRows(peer uint64, has bool) {
	r.peersWithoutRows = slices.DeleteFunc(r.peersWithoutRows, func(id uint64) bool { return id == peer })
	if !has {
		r.peersWithoutRows = append(r.peersWithoutRows, peer)
	}
}

// nobodyHasRows reports whether the replica seeks its first state, and every peer that is in touch lacks that too.
func (r *Replica) nobodyHasRows() bool {
	return r.seeksRows() && !slices.ContainsFunc(r.others(), func(peer uint64) bool {
		return !r.host.Mesh.Suspect(peer) && !slices.Contains(r.peersWithoutRows, peer)
	})
}

// beginEmpty installs a store without rows. If that fails the replica still waits, and the operator repeats the order.
func (r *Replica) beginEmpty() {
	r.logger.Warn("an operator accepted the loss of all of this group's rows")
	a := r.applier
	r.open(func() error {
		err := a.setFlag(flagInstalling, true)
		if err == nil {
			err = store.InstallEmpty(r.dir, r.host.Store, emptyPosition)
		}
		if err != nil {
			r.logger.Error("cannot make an empty store", "error", err)
		}
		return nil
	})
}
