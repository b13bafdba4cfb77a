// Package check judges a record against the promises of docs/guarantees.md. It is
// a pure function of the record, and shares no code with the engine.
//
// Each rule convicts only on evidence that no correct engine could have
// produced. Where two things were concurrent for all that the clients could
// see, either order is accepted.
package check

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	examplesPerRule = 5
	// nearby is how long before a violation a fault may have ended and still be shown with it.
	nearby = 15 * time.Second
)

// Check applies every rule to r.
func Check(r *record.Record) *Report {
	report := applyRules(r, nil)
	if slices.ContainsFunc(report.Promises, func(p Promise) bool { return p.Verdict == Violated }) {
		report = allowForKnownIssues(r, report)
	}
	if slices.ContainsFunc(r.Faults, isStall) {
		report.ExcusedByStalls = report.excusedIn(applyRules(withoutStalls(r), knownIssues))
	}
	return report
}

// applyRules excuses what the tolerated known issues explain.
func applyRules(r *record.Record, tolerated []string) *Report {
	h := newHistory(r, tolerated)
	report := &Report{Seed: r.Run.Seed, Promises: make([]Promise, len(promises))}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range promises {
		report.Promises[i] = Promise{ID: p.id, Title: p.title, Rules: make([]Rule, len(p.rules))}
		for j, rule := range p.rules {
			group.Go(func() error {
				t := tally{h: h, Rule: Rule{Name: rule.name}}
				if r.Audit.Abandoned == "" || slices.Contains(needNoJournals, rule.name) {
					rule.apply(h, &t)
				}
				report.Promises[i].Rules[j] = t.Rule
				return nil
			})
		}
	}
	report.measure(h)
	_ = group.Wait() // Rules have no errors, only violations.
	report.conclude(len(h.forgetful()) > 0, len(h.Probes) > 0)
	return report
}

// A tally counts one rule's cases.
type tally struct {
	Rule
	h *history
}

// expect counts a case. The text is only formatted for the first few violations.
func (t *tally) expect(ok bool, at record.Time, format string, args ...any) {
	t.Cases++
	if ok {
		return
	}
	t.Violations++
	if len(t.Examples) < examplesPerRule {
		example := Violation{At: at.UTC(), Detail: fmt.Sprintf(format, args...)}
		for _, f := range t.h.faultsBetween(at.Add(-nearby), at.Add(deadline)) {
			example.Faults = append(example.Faults, f.String())
		}
		t.Examples = append(t.Examples, example)
	}
}

func (r *Report) measure(h *history) {
	r.Seconds = h.Audit.Began.Sub(h.Run.Began).Seconds()
	r.Calls = len(h.Calls)
	r.Reads = len(h.Reads)
	r.Instances = len(h.instances)
	// troubled holds the times at which a call failed for a reason of the cluster's.
	var troubled, lost []record.Time
	for _, c := range h.Calls {
		switch {
		case c.Lost:
			lost = append(lost, c.Sent)
		case !c.Conclusive() || c.Done.Sub(c.Sent) > time.Second:
			troubled = append(troubled, c.Sent)
		}
		if c.Refused() {
			r.Refused++
		} else if !c.OK() {
			r.Unknown++
		}
	}
	r.LostReplies = len(lost)
	r.countFaults(h, troubled, lost)
	r.DiskStalls = h.stalls(record.DiskStall)
	r.RecorderStalls = h.stalls(record.RecorderStall)
	for _, syncs := range h.Syncs {
		r.SlowestSyncsMs = max(r.SlowestSyncsMs, syncs.Mean().Seconds()*1000)
	}
	if shift := h.Audit.ClockShift; shift.Abs() > h.Run.Skew+rounding {
		r.ClockShiftMs = shift.Milliseconds()
	}
	live, all := greatestLateness(h)
	r.TimerLateMaxMs = live.Milliseconds()
	r.TimerLateAfterOutageMaxMs = all.Milliseconds()
	wait := longestWait(h)
	r.LongestWaitMs = wait.Done.Sub(wait.Sent).Milliseconds()
	r.LongestWait = wait.String()
}

// countFaults says that a fault bit if its injector saw it do so, a call failed
// or took over a second while it was in force, or a leader moved.
func (r *Report) countFaults(h *history, troubled, lost []record.Time) {
	injected := where(h.Faults, func(f *record.Fault) bool { return !f.Kind.Measured() })
	for _, faults := range groupBy(injected, func(f *record.Fault) record.Kind { return f.Kind }) {
		count := FaultCount{Kind: faults[0].Kind, Injected: len(faults)}
		for _, f := range faults {
			from := record.At(f.From)
			until := record.At(f.Until)
			during := func(at record.Time) bool { return from <= at && at <= until }
			var bit bool
			switch f.Kind {
			case record.LostReplies, record.LateReplies:
				bit = slices.ContainsFunc(lost, during)
			case record.Flood, record.StallView, record.RebuildView:
			default:
				bit = slices.ContainsFunc(troubled, during) || h.leaderMoved(from, until, func(record.Shard) bool { return true })
			}
			if bit || f.Effect != "" {
				count.Bit++
			}
		}
		r.Faults = append(r.Faults, count)
	}
}
