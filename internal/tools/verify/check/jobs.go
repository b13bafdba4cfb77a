package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// jobsAreHandedOut relies on the end of a run, where workers complete every job
// that they get until none has come for longer than a lease.
func jobsAreHandedOut(h *history, t *tally) {
	for _, w := range h.waitsOpenedBy(record.JobCreated) {
		in := w.opened.in
		t.expect(w.closed != nil, w.opened.Time, "job %d of %s, of type %s, was left undone after %d leases; the journal ends with %s",
			w.opened.Key, w.opened, in.started().Name, len(in.leases), in.steps[len(in.steps)-1])
	}
}

func leasedJobsAreCommitted(h *history, t *tally) {
	for _, lease := range h.Leases {
		var created *step
		if in := h.byKey[lease.Instance]; in != nil {
			created = in.jobCreated(lease.Job)
		}
		t.expect(created != nil && created.after <= lease.Done, lease.Done, "job %d of instance %d was handed out by %s, but its creation is %v", lease.Job, lease.Instance, &lease.Exchange, created)
	}
}

// leasesAreExclusive knows only that a lease began while its poll was under way,
// so two certainly overlap if each poll ended before the other's lease can have.
func leasesAreExclusive(h *history, t *tally) {
	for _, leases := range groupBy(h.Leases, func(l *record.Lease) record.Key { return l.Job }) {
		for i, a := range leases {
			for _, b := range leases[i+1:] {
				from := min(a.Sent, b.Sent)
				until := max(a.Done, b.Done)
				if h.mayHaveFailed(a, from, until) || h.mayHaveLostLeases(a.Instance, from, until) {
					continue
				}
				t.expect(until >= from.Add(a.Timeout-h.Run.Skew-rounding), until, "job %d of instance %d, leased for %s, was handed out by %s and by %s",
					a.Job, a.Instance, a.Timeout, &a.Exchange, &b.Exchange)
			}
		}
	}
}

// ratesAreKept counts, for each poll, the leases whose polls lie wholly within the second after it was sent. No fault is an excuse.
func ratesAreKept(h *history, t *tally) {
	limited := where(h.Leases, func(l *record.Lease) bool { return l.PerSecond > 0 })
	slices.SortFunc(limited, func(a, b *record.Lease) int { return cmp.Compare(a.Sent, b.Sent) })
	for i, first := range limited {
		end := first.Sent.Add(time.Second - h.Run.Skew - rounding)
		count := 0
		for j := i; j < len(limited) && limited[j].Sent < end; j++ {
			if limited[j].Done < end {
				count++
			}
		}
		t.expect(count <= first.PerSecond, end, "%d jobs were handed out in the second after %s, and the limit is %d", count, &first.Exchange, first.PerSecond)
	}
}

// formerTokensAreRefused judges the results that were first sent after their job had certainly been handed out again.
func formerTokensAreRefused(h *history, t *tally) {
	leases := map[record.Key][]*record.Lease{}
	for _, l := range h.Leases {
		leases[l.Job] = append(leases[l.Job], l)
	}
	for _, r := range where(h.requestsOf(record.Complete, record.Fail), func(r *request) bool { return r.LeaseToken != "" }) {
		for _, own := range where(leases[r.Target], func(l *record.Lease) bool { return l.Token == r.LeaseToken }) {
			for _, later := range where(leases[r.Target], func(l *record.Lease) bool { return own.Done < l.Sent && l.Done < r.sent }) {
				t.expect(r.ack == nil && len(r.effects) == 0, r.sent, "%s was accepted with the token of %s, although the job was handed out again by %s", r, &own.Exchange, &later.Exchange)
			}
		}
	}
}

// tokenMayBeReplaced reports whether the lease of a result's token can have ended by some time. The job may then have gone to
// a poll whose answer was lost.
func (h *history) tokenMayBeReplaced(r *request, by record.Time) bool {
	return r.LeaseToken != "" && slices.ContainsFunc(h.Leases, func(l *record.Lease) bool {
		return l.Job == r.Target && l.Token == r.LeaseToken &&
			(by >= l.Sent.Add(l.Timeout-h.Run.Skew-rounding) || h.mayHaveLostLeases(l.Instance, l.Sent, by))
	})
}

// mayHaveFailed reports whether the journal has a failure of a lease's job that can
// have been committed from one time to another.
func (h *history) mayHaveFailed(lease *record.Lease, from, until record.Time) bool {
	in := h.byKey[lease.Instance]
	return in != nil && slices.ContainsFunc(in.steps, func(s *step) bool {
		return s.Type == record.JobFailed && s.Key == lease.Job && s.after < until && s.by > from
	})
}

func backOffsAreKept(h *history, t *tally) {
	for _, in := range h.instances {
		for _, s := range where(in.steps, func(s *step) bool { return s.Type == record.JobBackOffStarted }) {
			for _, lease := range in.leases {
				if lease.Job == s.Key && lease.Sent > s.by && !h.mayHaveLostLeases(in.Key, s.after, lease.Done) {
					t.expect(h.latest(lease.Done) >= s.DueAt, lease.Done, "job %d was handed out by %s, after %s until %s", s.Key, &lease.Exchange, s, s.DueAt)
				}
			}
		}
	}
}

// mayHaveLostLeases reports whether a fault can have ended the term of a shard's leader, and kept it from passing its leases
// on. A new leader alone excuses nothing, whether it comes from balancing, a split, a move or a planned stop.
func (h *history) mayHaveLostLeases(key record.Key, from, until record.Time) bool {
	const reportingLag = 2 * time.Second
	holdsKey := func(s record.Shard) bool { return s.FirstKey <= key && key <= s.LastKey }
	since := from.Add(-deadline)
	harmed := slices.ContainsFunc(h.faultsBetween(since, until), func(f *record.Fault) bool {
		return f.Kind.Measured() || !f.Planned && h.live.holds(slices.Concat(f.Nodes, f.Peers), key, since, until)
	})
	return harmed && (h.leaderMoved(since, until.Add(reportingLag), holdsKey) || !h.live.keptMajority(h.leaderAt(since, holdsKey), key, since, until))
}

// leaderAt returns the address last reported for a matching shard's leader, if any.
func (h *history) leaderAt(moment record.Time, match func(record.Shard) bool) string {
	moment = max(moment, h.Layouts[0].At)
	for _, layout := range slices.Backward(h.Layouts) {
		if i := slices.IndexFunc(layout.Shards, match); i >= 0 && layout.At <= moment {
			return layout.Address(layout.Shards[i].Leader)
		}
	}
	return ""
}

// leaderMoved reports whether, in the given time, a matching shard was seen with a new leader or none.
func (h *history) leaderMoved(from, until record.Time, match func(record.Shard) bool) bool {
	for i, layout := range h.Layouts[1:] {
		if layout.At < from || layout.At > until {
			continue
		}
		for _, s := range where(layout.Shards, match) {
			if !slices.ContainsFunc(h.Layouts[i].Shards, func(old record.Shard) bool {
				return old.FirstKey <= s.FirstKey && s.FirstKey <= old.LastKey && old.Leader == s.Leader
			}) {
				return true
			}
		}
	}
	return false
}
