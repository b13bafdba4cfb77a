package inbound

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/client"
)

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
	for i := range verdicts {
		if v := &verdicts[i]; !v.isAlias && isOwn[v.Definition.ProcessID] {
			w.name(v, earlier)
		}
	}
	// The id of an older version, or of another process, is not among these, since it may be that of many inputs which this one tells apart.
	for i := range verdicts {
		v := &verdicts[i]
		isOther := v.matches && w.sharesMailboxWith(v.write) && v.write.ID != w.ID && !slices.Contains(a.OtherIDs, v.write.ID)
		isNewer := v.Definition.ProcessID == w.Route.Definition.ProcessID && v.Definition.Key > w.Route.Definition.Key
		if isOther && len(w.starts) == 0 && len(a.OtherIDs) < mostListed && (isNewer || slices.ContainsFunc(earlier, v.write.isSameAs)) {
			a.OtherIDs = append(a.OtherIDs, v.write.ID)
		}
	}
	// Even if it has no alternatives yet, a repeat after a deployment may bring some.
	if id.IsUnique || w.origin != 0 || len(verdicts) > 1 {
		a.Taking = w.taking()
	}
}

// taking stands for the message of this very input. Other inputs may have its id, if the model derives that.
func (w Write) taking() uint64 { return w.publication().Mark() ^ w.origin }

// name adds an element's receiver, if the message concerns that.
func (w *Write) name(v *verdict, earlier []Write) {
	r := client.Receiver{ProcessID: v.Definition.ProcessID, Connector: v.Digest, Excluded: !v.matches || !v.write.isSameAs(*w)}
	if v.Starts && v.Bystander && w.CorrelationKey == "" {
		r.Excluded = true // Its own group may come to this input under another version. With a key, the start must keep its place among the messages.
	}
	if !v.Starts {
		r.ElementID = v.ElementID
		r.SinceVersion = v.since
	}
	wasTaker := v.isElsewhereFor(w)
	// It lends the first message in its own mailbox that is not another version's of itself.
	canLend := func(m Write) bool { return m.sharesMailboxWith(v.write) && !v.isElsewhereFor(&m) }
	r.Lends = !v.Starts && v.matches && canLend(*w) && !slices.ContainsFunc(earlier, canLend)
	if v.Message == w.Route.Message {
		r.FromVersion = v.NextVersion
	} else if !wasTaker {
		return
	}
	r.IfMigrated = wasTaker && v.matches
	if !r.Excluded || r.IfMigrated {
		r.Alternatives = v.marks
		if r.IfMigrated { // The instance may have taken the element's own message.
			r.Alternatives = sortedSet(slices.Concat(v.marks, v.marksOf(v)))
		}
		if !bytes.Equal(v.write.Variables, w.Variables) {
			r.Variables = append([]byte{}, v.write.Variables...)
		}
		w.include(v)
	}
	w.receivers = append(w.receivers, receiver{r, v.element})
}

// include makes the message suit an element that gets it.
func (w *Write) include(v *verdict) {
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
