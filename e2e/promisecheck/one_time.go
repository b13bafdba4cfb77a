//go:build linux

package main

import (
	"cmp"
	"slices"
)

// oneTime wants a request that was sent after another's acknowledgement to have no earlier stamp, on whichever shard.
// It leaves out published messages and signals, whose events may come after their acknowledgements.
func (v *verdict) oneTime() {
	type stamped struct {
		*Request
		sent, acked, time int64
	}
	var all []stamped
	note := func(r *Request, p place) {
		if at := r.ackAt(); at < forever {
			_, back := v.stepped(at)
			all = append(all, stamped{r, r.first(), at + back, p.e.Time})
		}
	}
	for _, r := range v.Requests {
		if places := v.effects[r.ID]; len(places) > 0 && r.Kind != "publish" && r.Kind != "signal" {
			note(r, places[0])
		}
	}
	for _, s := range v.Stories {
		for _, c := range s.Calls {
			if p := v.taken(c); p != nil && c.Owed {
				note(&c.Request, *p)
			}
		}
	}
	byAck := slices.SortedFunc(slices.Values(all), func(a, b stamped) int { return cmp.Compare(a.acked, b.acked) })
	slices.SortFunc(all, func(a, b stamped) int { return cmp.Compare(a.sent, b.sent) })
	var latest stamped
	for _, r := range all {
		for ; len(byAck) > 0 && byAck[0].acked < r.sent; byAck = byAck[1:] {
			if byAck[0].time > latest.time {
				latest = byAck[0]
			}
		}
		v.need("stamp-backwards", r.time >= latest.time, f("%v is stamped %d µs before %v", r.Request, latest.time-r.time, latest.Request))
	}
}
