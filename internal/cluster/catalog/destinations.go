package catalog

import (
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: the cluster knows a repeat only within a message's name and key. If a version sends an input to another than the
// versions before it did, its repeat is new there, and a second instance of the process can take it.
//
// The invariant: unless it accepts repeats, no deployment or deletion brings a destination into force whose condition may hold
// for an input that some version sends to another address and not to this one.
// A deleted version counts until a later deployment accepts repeats.

// maxComparisons bounds the catalog's work for one process, in requirements and values. A change that needs more is refused.
const maxComparisons = 1 << 22

// destinationsInForce returns, by source, those of the newest version that has any. A deleted one counts only where no other does.
func destinationsInForce(history []version) map[string][]*record.Destination {
	all := map[string][]*record.Destination{}
	for _, deleted := range []bool{false, true} {
		for _, v := range slices.Backward(history) {
			own := map[string]bool{}
			for _, d := range v.Destinations {
				if v.isDeleted == deleted && (all[d.Source] == nil || own[d.Source]) {
					own[d.Source] = true
					all[d.Source] = append(all[d.Source], d)
				}
			}
		}
	}
	return all
}

type destinationID struct {
	source, address string
	condition       uint64
}

func idOfDestination(d *record.Destination) destinationID {
	return destinationID{d.Source, d.Address, d.Condition}
}

type destinationSet map[destinationID]bool

// covers reports whether an address surely gets all that meets a destination's condition.
func (s destinationSet) covers(d *record.Destination, address string) bool {
	return s[destinationID{d.Source, address, d.Condition}] || s[destinationID{d.Source, address, 0}]
}

// An earlierDestination is one to which an input may have gone whose repeat is still to come.
type earlierDestination struct {
	*record.Destination
	// versions are those that have it.
	versions []destinationSet
}

// earlierDestinations returns them by source.
func earlierDestinations(history []version) map[string][]*earlierDestination {
	all := map[string][]*earlierDestination{}
	byID := map[destinationID]*earlierDestination{}
	for _, v := range slices.Backward(history) {
		set := destinationSet{}
		for i := 0; !v.isSettled && i < len(v.Destinations); i++ {
			d := v.Destinations[i]
			id := idOfDestination(d)
			if byID[id] == nil {
				byID[id] = &earlierDestination{Destination: d}
				all[d.Source] = append(all[d.Source], byID[id])
			}
			set[id] = true
			byID[id].versions = append(byID[id].versions, set)
		}
	}
	return all
}

// isDivertedBy reports whether another destination may get one of its inputs, at an address that has not had that.
func (e *earlierDestination) isDivertedBy(d *record.Destination, budget *int) bool {
	*budget--
	if *budget < 0 {
		return true
	}
	return e.Address != d.Address && !areDisjoint(d, e.Destination, budget) && slices.ContainsFunc(e.versions, func(v destinationSet) bool {
		*budget--
		return !v.covers(e.Destination, d.Address)
	})
}

// refusalOfDestinations compares those of a process before and after a change, for the sources of the version that it concerns.
func refusalOfDestinations(id string, concerned *record.Identities, before, after []version) *api.Response {
	was := destinationSet{}
	for _, all := range destinationsInForce(before) {
		for _, d := range all {
			was[idOfDestination(d)] = true
		}
	}
	earlier := earlierDestinations(before)
	now := destinationsInForce(after)
	budget := maxComparisons
	for _, own := range concerned.Destinations {
		for _, d := range now[own.Source] {
			if was.covers(d, d.Address) {
				continue
			}
			if at := slices.IndexFunc(earlier[d.Source], func(e *earlierDestination) bool { return e.isDivertedBy(d, &budget) }); at >= 0 {
				return refusalOfDiversion(id, earlier[d.Source][at].Destination, d, budget < 0)
			}
		}
		delete(now, own.Source)
	}
	return nil
}

func refusalOfDiversion(id string, from, to *record.Destination, isUnproved bool) *api.Response {
	if isUnproved {
		return api.Failure(api.Code_INVALID_STATE, "the versions of process %q have too many conditions for %.256s to show that no input goes to another message: "+
			"use another webhook id or topic, or %s", api.Bare(id), to.Source, orAccept)
	}
	compact := func(address string) string { return strings.ReplaceAll(address, " . ", ".") }
	return api.Failure(api.Code_INVALID_STATE, "in process %q, an input of %.256s that has gone to %.300s may now go to %.300s, so a second instance could take it or its repeat: "+
		`keep the message and the key, use another webhook id or topic, tell the two apart by conditions such as type = "a" and type = "b", or %s`,
		api.Bare(id), to.Source, compact(from.Address), compact(to.Address), orAccept)
}

// areDisjoint reports whether their requirements show that no input meets both conditions.
func areDisjoint(a, b *record.Destination, budget *int) bool {
	for _, x := range a.Requirements {
		for _, y := range b.Requirements {
			*budget -= 1 + len(x.Values) + len(y.Values)
			if x.Variable == y.Variable && (excludes(x, y) || excludes(y, x)) {
				return true
			}
		}
	}
	return false
}

// excludes reports whether x rules out each value that y lists as possible.
func excludes(x, y *record.Requirement) bool {
	return !y.IsNegated && !slices.ContainsFunc(y.Values, func(value uint64) bool {
		_, isListed := slices.BinarySearch(x.Values, value)
		return isListed != x.IsNegated
	})
}

// settledVersions returns the keys of those that were deleted before a deployment of their process accepted repeats.
func (m *Map) settledVersions(id string) map[uint64]bool {
	var accepting *record.Change
	for _, d := range m.versions[id] {
		if d.Identities.GetAcceptsRepeats() {
			accepting = d.deployment
		}
	}
	settled := map[uint64]bool{}
	for i := 0; accepting != nil && m.Changes[i] != accepting; i++ {
		settled[m.Changes[i].Deleted] = true
	}
	return settled
}
