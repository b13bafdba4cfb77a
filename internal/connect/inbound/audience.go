package inbound

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/client"
)

// mostOtherIDs keeps a message within the limit of the API.
const mostOtherIDs = 64

// address says who gets a message, and with what. Its name and key alone would take it to every element that waits for
// those, whatever that one's own connector makes of the input. earlier has the input's writes before it.
func (w *Write) address(verdicts []verdict, earlier []Write, id Identity) {
	a := &w.audience
	// Elements without a connector get one message of a name and key for an input. One for an older version is only for that version's.
	a.OnlyReceivers = w.Route.Standing == Dormant || slices.ContainsFunc(earlier, func(other Write) bool {
		return other.Route.Message == w.Route.Message && (other.CorrelationKey == w.CorrelationKey || w.Route.Standing != Latest)
	})
	w.isOptional = w.Route.Standing == Dormant || w.Route.Standing != Latest && len(earlier) > 0 && earlier[0].Route.Standing == Latest
	// A consumer group publishes only for its own processes, so that each gets the records in one group's order.
	isOwn := map[string]bool{}
	for _, v := range verdicts {
		if !v.Bystander && v.Message == w.Route.Message {
			isOwn[v.Definition.ProcessID] = true
		}
	}
	for _, v := range verdicts {
		if isOwn[v.Definition.ProcessID] && !v.isAlias {
			w.name(v, verdicts, earlier)
		}
	}
	for _, other := range earlier {
		if id.IsUnique && len(w.starts) == 0 && w.sharesMailboxWith(other) && len(a.OtherIDs) < mostOtherIDs {
			a.OtherIDs = append(a.OtherIDs, other.ID)
		}
	}
	// A repeat that is known for one may bring alternatives later, if a version has been deployed by then.
	if id.IsUnique || slices.ContainsFunc(w.receivers, func(r receiver) bool { return len(r.Alternatives) > 0 }) {
		a.Taking = w.taking()
	}
}

// taking stands for the message of this very input. Other inputs may have its id, if the model derives that.
func (w Write) taking() uint64 { return w.publication().Mark() ^ w.origin }

// name adds an element's receiver, if the message concerns that.
func (w *Write) name(v verdict, verdicts []verdict, earlier []Write) {
	r := client.Receiver{ProcessID: v.Definition.ProcessID, Connector: v.Digest, Excluded: !v.matches || !v.write.isSameAs(*w)}
	if v.Starts && v.Bystander && w.CorrelationKey == "" {
		r.Excluded = true // Its own group may come to this input under another version. With a key, the start must keep its place among the messages.
	}
	if !v.Starts {
		r.ElementID = v.ElementID
		r.SinceVersion = v.since
	}
	others := v.inOtherVersions(verdicts)
	wasTaker := slices.ContainsFunc(others, func(other verdict) bool { return other.write.isSameAs(*w) })
	// It lends the first message in its own mailbox that is not another version's of itself.
	canLend := func(m Write) bool {
		return m.sharesMailboxWith(v.write) && !slices.ContainsFunc(others, func(other verdict) bool { return other.write.isSameAs(m) })
	}
	r.Lends = !v.Starts && v.matches && canLend(*w) && !slices.ContainsFunc(earlier, canLend)
	if v.Message == w.Route.Message {
		r.FromVersion = v.NextVersion
	} else if !wasTaker {
		return
	}
	r.IfMigrated = wasTaker && v.matches
	if r.IfMigrated {
		others = append(others, v) // The instance may have taken the element's own message.
	}
	if !r.Excluded || r.IfMigrated {
		r.Alternatives = v.marksOf(others, verdicts)
		if !bytes.Equal(v.write.Variables, w.Variables) {
			r.Variables = append([]byte{}, v.write.Variables...)
		}
		w.include(v)
	}
	w.receivers = append(w.receivers, receiver{r, v.element})
}

// include makes the message suit an element that gets it.
func (w *Write) include(v verdict) {
	if v.Starts {
		w.starts = append(w.starts, v.Definition)
	}
	if id := v.Definition.ProcessID; w.mayBeShared() && !v.Bystander && !slices.Contains(w.audience.Processes, id) {
		w.audience.Processes = append(w.audience.Processes, id)
	}
	if v.Standing != Dormant || w.Route.Standing == Dormant {
		w.audience.TimeToLive = max(w.audience.TimeToLive, v.TimeToLive)
	}
}

// marksOf returns a mark for each way in which an instance may have taken other versions' messages. Which element
// has taken one matters only if it is for a sibling too.
func (v verdict) marksOf(others, verdicts []verdict) (marks []uint64) {
	for _, other := range others {
		taking := other.write.taking()
		if v.hasSiblingFor(other.write, verdicts) || other.hasSiblingFor(other.write, verdicts) {
			marks = append(marks, client.MarkOfTaking(taking, other.ElementID), client.MarkOfTaking(taking, v.ElementID))
		} else {
			marks = append(marks, taking)
		}
	}
	slices.Sort(marks)
	return slices.Compact(marks)
}

// inOtherVersions returns the verdicts by which the input reaches this element in other versions, by other messages.
func (v verdict) inOtherVersions(verdicts []verdict) (found []verdict) {
	for _, other := range verdicts {
		if !other.isSent || v.Starts || other.Starts || !v.isSameAs(other.Route) || v.matches && v.write.isSameAs(other.write) {
			continue
		}
		if v.ElementID == other.ElementID || !v.hasSiblingFor(other.write, verdicts) && !other.hasSiblingFor(v.write, verdicts) {
			found = append(found, other)
		}
	}
	return found
}

// hasSiblingFor reports whether an element beside this one gets a message.
func (v verdict) hasSiblingFor(w Write, verdicts []verdict) bool {
	return slices.ContainsFunc(verdicts, func(s verdict) bool {
		return s.Definition.ProcessID == v.Definition.ProcessID && !v.isSameAs(s.Route) && s.matches && !s.Starts && s.write.isSameAs(w)
	})
}
