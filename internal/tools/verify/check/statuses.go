package check

import (
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// statusesAreFinal holds every status of a message to what came after it. DELIVERED is never taken back,
// and only a repeat that renews a message can end an EXPIRED that was called final.
func statusesAreFinal(h *history, t *tally) {
	seen := map[record.Key][]*record.Status{}
	for _, s := range where(h.Statuses, func(s *record.Status) bool { return s.Op == record.Publish && s.OK() }) {
		seen[s.Key] = append(seen[s.Key], s)
	}
	for _, m := range where(h.requestsOf(record.Publish), func(m *request) bool { return m.ack != nil }) {
		statuses := seen[m.ack.Key]
		for _, s := range statuses {
			if !s.Final && s.State != "DELIVERED" || s.State == "EXPIRED" && m.mayHaveBeenRepeatedAfter(s.Sent) {
				continue
			}
			changed := slices.ContainsFunc(statuses, func(later *record.Status) bool { return later.Sent > s.Done && later.State != s.State })
			taken := len(m.effects) > 0
			t.expect(!changed && taken == (s.State == "DELIVERED"), s.Done,
				"the status %s of %s was %s, but it was last %s, and its effects are %v", &s.Exchange, m, s.State, statuses[len(statuses)-1].State, m.effects)
		}
	}
}

func (r *request) mayHaveBeenRepeatedAfter(moment record.Time) bool {
	return slices.ContainsFunc(r.calls, func(c *record.Call) bool { return !c.Refused() && appliedBy(c) > moment })
}
