package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The control loop never waits for a lane to describe the node. Each other lane sends it a report at every tick instead. So
// what is read from those is about a tick old, and must be something that stays true or that decides nothing about safety.

// staleAfter is how long a lane may be without a tick before the node is not ready.
const staleAfter = time.Second

// A laneReport describes the replicas of one lane.
type laneReport struct {
	at       time.Duration
	replicas []replicaReport
	Scrubbed
}

type replicaReport struct {
	// Status has only its Group if the replica is dormant.
	Status
	dormant, trusted, upgraded bool
	members, recognizedBy      []uint64
	// loggedTime is logClock.logged.
	loggedTime int64
}

func (h *Host) report() laneReport {
	report := laneReport{at: h.Runtime.Now(), Scrubbed: h.scrubber.Scrubbed}
	for _, r := range h.replicas {
		report.replicas = append(report.replicas, replicaReport{
			Status: h.StatusOf(r.ID), dormant: r.dormant(), trusted: h.Verified(r.ID), members: r.Replicas, loggedTime: r.clock.logged,
			recognizedBy: slices.Clone(h.recognizedBy(r.ID)), upgraded: r.controlState.GetClusterVersion() >= record.ClusterVersion,
		})
	}
	return report
}

// SendReport renews what the control loop knows of this lane.
func (h *Host) SendReport() {
	if h != h.hosts.Control() {
		report := h.report()
		h.OnControl(func() { h.hosts.reports[h.lane] = report })
	}
}

// reported returns the replicas of all lanes, in the order of their groups. One that its lane has yet to report counts as being opened.
func (hs *Hosts) reported() (all []replicaReport) {
	hs.reports[0] = hs.Control().report()
	for _, lane := range hs.reports {
		for _, r := range lane.replicas {
			if r.Trouble == "" && hs.reports[0].at-lane.at > staleAfter {
				r.Trouble = "the loop that runs it is held up"
			}
			all = append(all, r)
		}
	}
	for _, g := range hs.wanted.Groups {
		if hs.of(g.ID) != hs.Control() && !slices.ContainsFunc(all, func(r replicaReport) bool { return r.Group == g.ID }) {
			isObserver := !slices.Contains(g.Replicas, hs.Control().Self)
			all = append(all, replicaReport{Status: Status{Group: g.ID, Trouble: OpeningItsStore}, dormant: isObserver || g.Origin.Pending && g.Origin.Fresh})
		}
	}
	slices.SortFunc(all, func(a, b replicaReport) int { return cmp.Compare(a.Group, b.Group) })
	return all
}

// Status describes the node's replicas in the order of their groups. It leaves out observers, sealed
// replicas, and successors whose parent is still in charge.
func (hs *Hosts) Status() (all []Status) {
	for _, r := range hs.reported() {
		if !r.dormant {
			all = append(all, r.Status)
		}
	}
	return all
}

// AllVerified reports whether the node trusts each replica of its Arrangement, and none has ended.
func (hs *Hosts) AllVerified() bool {
	all := hs.reported()
	return !slices.ContainsFunc(hs.wanted.Groups, func(g GroupConfig) bool {
		return !slices.ContainsFunc(all, func(r replicaReport) bool { return r.Group == g.ID && r.trusted })
	})
}

// Upgraded returns the groups whose rows on this node are from their seal for an upgrade, or later.
func (hs *Hosts) Upgraded() (groups []uint64) {
	for _, r := range hs.reported() {
		if r.upgraded {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

// RecognizedBy returns the peers that have vouched for the incarnation of a replica; see Host.recognizedBy.
func (hs *Hosts) RecognizedBy(group uint64) []uint64 {
	h := hs.of(group)
	if h == hs.Control() {
		return h.recognizedBy(group)
	}
	for _, r := range hs.reports[h.lane].replicas {
		if r.Group == group {
			return r.recognizedBy
		}
	}
	return nil
}

// Scrubbed returns the counts of all lanes.
func (hs *Hosts) Scrubbed() Scrubbed {
	sum := hs.Control().scrubber.Scrubbed
	for _, lane := range hs.reports[1:] {
		sum.ScrubbedBytes += lane.ScrubbedBytes
		sum.DamagedFiles += lane.DamagedFiles
	}
	return sum
}

// SnapshotRepeats counts the snapshots that were fetched because the one before had not brought a replica up to date.
func (hs *Hosts) SnapshotRepeats() uint64 { return hs.snapshotRepeats.Load() }

// loggedTime returns the latest time in the node's logs of the groups that mostly have their replicas on some nodes.
func (hs *Hosts) loggedTime(nodes []uint64) (latest int64) {
	note := func(members []uint64, logged int64) {
		shared := 0
		for _, node := range members {
			if slices.Contains(nodes, node) {
				shared++
			}
		}
		if shared > len(members)/2 {
			latest = max(latest, logged)
		}
	}
	for _, r := range hs.Control().replicas {
		note(r.Replicas, r.clock.logged)
	}
	for _, lane := range hs.reports[1:] {
		for _, r := range lane.replicas {
			note(r.members, r.loggedTime)
		}
	}
	return latest
}
