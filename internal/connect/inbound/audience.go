package inbound

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/client"
)

// address says who gets a message, and with what. Its name and key alone would take it to every element that waits for
// those, whatever that one's own connector makes of the input. earlier has the input's writes before it.
func (w *Write) address(verdicts []verdict, earlier []Write) {
	a := &w.audience
	// Elements without a connector get one message of a name and key for an input, and none more for the sake of an older version.
	a.OnlyReceivers = w.Route.Standing == Dormant || slices.ContainsFunc(earlier, func(other Write) bool {
		return other.Route.Message == w.Route.Message && (other.CorrelationKey == w.CorrelationKey || w.Route.Standing != Latest)
	})
	isSameForAll := !a.OnlyReceivers
	for _, v := range verdicts {
		if v.Message != w.Route.Message {
			if v.Starts { // Its next version may start on this message.
				a.Unstarted = append(a.Unstarted, client.Receiver{ProcessID: v.Definition.ProcessID, FromVersion: v.Definition.Version + 1})
			}
			continue
		}
		r := client.Receiver{ProcessID: v.Definition.ProcessID, FromVersion: v.firstVersion, Excluded: !v.matches || !v.write.isSameAs(*w)}
		if !v.Starts {
			r.ElementID = v.ElementID
		} else if v.Bystander && w.CorrelationKey == "" {
			r.Excluded = true // Its own group may come to this input under another version. With a key, the start must keep its place among the messages.
		}
		if !r.Excluded {
			w.include(v, &r)
			r.Alternatives = v.alternatives(verdicts)
		}
		isSameForAll = isSameForAll && !r.Excluded && r.Variables == nil && r.Alternatives == nil
		a.Receivers = append(a.Receivers, r)
	}
	w.receivers = a.Receivers
	if isSameForAll {
		a.Receivers = nil
		w.dormant = nil
	}
}

// include makes the message suit an element that gets it, and whose receiver is the next.
func (w *Write) include(v verdict, r *client.Receiver) {
	if v.Starts {
		w.starts = append(w.starts, v.Definition)
	}
	if id := v.Definition.ProcessID; w.isOrdered() && v.IsLive() && !v.Bystander && !slices.Contains(w.audience.Processes, id) {
		w.audience.Processes = append(w.audience.Processes, id)
	}
	if !bytes.Equal(v.write.Variables, w.Variables) {
		r.Variables = append([]byte{}, v.write.Variables...)
	}
	if v.Standing == Dormant && w.Route.Standing != Dormant {
		w.dormant = append(w.dormant, len(w.audience.Receivers))
	} else {
		w.audience.TimeToLive = max(w.audience.TimeToLive, v.TimeToLive)
	}
}

// alternatives returns the messages by which the input reaches this element in other versions.
func (v verdict) alternatives(verdicts []verdict) (marks []uint64) {
	for _, other := range verdicts {
		if v.isSameAs(other.Route) && other.matches && !v.Starts && !other.Starts && !v.write.isSameAs(other.write) {
			marks = append(marks, other.write.publication().Mark())
		}
	}
	slices.Sort(marks)
	return slices.Compact(marks)
}
