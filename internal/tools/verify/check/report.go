package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Verdict is what a run showed about a promise.
type Verdict string

// The verdicts. Only Held is a pass.
const (
	Held        Verdict = "held"
	Violated    Verdict = "VIOLATED"
	NotExamined Verdict = "NOT EXAMINED"
	// NotAttempted is for P8 in a run where no disk or machine was harmed, and for
	// readiness in one that did not watch /readyz.
	NotAttempted Verdict = "not attempted"
)

// A Report is the result of a check.
type Report struct {
	Seed     uint64       `json:"seed"`
	Passed   bool         `json:"passed"`
	Promises []Promise    `json:"promises"`
	Faults   []FaultCount `json:"faults"`
	// No replica counts as live during these.
	DiskStalls     Stalls `json:"diskStalls"`
	RecorderStalls Stalls `json:"recorderStalls"`
	// SlowestSyncsMs is the highest mean time of a sync of that disk over a few seconds. It excuses nothing.
	SlowestSyncsMs float64 `json:"slowestSyncsMs,omitempty"`
	// ClockShiftMs is how far the machine's clock moved during the run, if that is more than the skew. Each step of up to 2 s is allowed for from then on, where the engine's times meet the recorder's.
	ClockShiftMs int64 `json:"clockShiftMs,omitempty"`
	// ExcusedByStalls counts, by rule, the violations that the run would have but for those stalls.
	// The nodes may have caused a stall themselves, so these must not pass unseen.
	ExcusedByStalls map[string]int `json:"excusedByStalls,omitempty"`
	// KnownIssues counts, by issue and rule, the violations that are put down to a known issue.
	KnownIssues map[string]map[string]int `json:"knownIssues,omitempty"`

	Seconds     float64 `json:"seconds"`
	Instances   int     `json:"instances"`
	Calls       int     `json:"calls"`
	Reads       int     `json:"reads"`
	Refused     int     `json:"refused"`
	Unknown     int     `json:"unknown"`
	LostReplies int     `json:"lostReplies"`

	// TimerLateMaxMs covers the timers whose shard had a live majority.
	TimerLateMaxMs            int64 `json:"timerLateMaxMs"`
	TimerLateAfterOutageMaxMs int64 `json:"timerLateAfterOutageMaxMs"`
	// LongestWaitMs covers the requests during which every shard had a live
	// majority within reach, and LongestWait says which it was.
	LongestWaitMs int64  `json:"longestWaitMs"`
	LongestWait   string `json:"longestWait"`
}

// A Promise is the sum of its rules.
type Promise struct {
	ID         string  `json:"id"`
	Title      string  `json:"title"`
	Verdict    Verdict `json:"verdict"`
	Cases      int     `json:"cases"`
	Violations int     `json:"violations"`
	Rules      []Rule  `json:"rules"`
}

// A Rule counts the cases in which it could have been broken, and those in which it was.
type Rule struct {
	Name       string      `json:"name"`
	Cases      int         `json:"cases"`
	Violations int         `json:"violations"`
	Examples   []Violation `json:"examples,omitempty"`
}

// A Violation is one broken case, with the faults around it.
type Violation struct {
	At     time.Time `json:"at"`
	Detail string    `json:"detail"`
	Faults []string  `json:"faults,omitempty"`
}

// A FaultCount says how many faults of a kind had an effect that could be seen.
type FaultCount struct {
	Kind     record.Kind `json:"kind"`
	Injected int         `json:"injected"`
	Bit      int         `json:"bit"`
}

func (r *Report) conclude(disksHarmed, readinessWatched bool) {
	for i := range r.Promises {
		p := &r.Promises[i]
		for _, rule := range p.Rules {
			p.Cases = p.Cases + rule.Cases
			p.Violations = p.Violations + rule.Violations
		}
		switch {
		case p.Violations > 0:
			p.Verdict = Violated
		case p.Cases > 0:
			p.Verdict = Held
		case p.ID == disks && !disksHarmed, p.ID == readiness && !readinessWatched:
			p.Verdict = NotAttempted
		default:
			p.Verdict = NotExamined
		}
	}
	r.Passed = r.Err() == nil
}

// Err names the promises that were violated, or else those that had no cases.
func (r *Report) Err() error {
	with := map[Verdict][]string{}
	for _, p := range r.Promises {
		with[p.Verdict] = append(with[p.Verdict], p.ID)
	}
	if ids := with[Violated]; len(ids) > 0 {
		if r.ClockShiftMs != 0 {
			return fmt.Errorf("violated: %s; this machine's clock moved by %d ms during the run, which is allowed for unless it jumped by over 2 s at once",
				strings.Join(ids, ", "), r.ClockShiftMs)
		}
		return fmt.Errorf("violated: %s", strings.Join(ids, ", "))
	}
	if ids := with[NotExamined]; len(ids) > 0 {
		return fmt.Errorf("the run had no cases for %s: raise --duration or --rate", strings.Join(ids, ", "))
	}
	return nil
}

func (r *Report) String() string {
	var text strings.Builder
	r.writeViolations(&text)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, p := range r.Promises {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d cases\t%s\n", p.ID, p.Title, p.Verdict, p.Cases, p.remarks())
	}
	table.Flush()
	fmt.Fprintf(&text, "\nSeed %d, %.0f s: %d instances, %d reads, %d writes sent (%d refused, %d unknown), %d replies lost\n",
		r.Seed, r.Seconds, r.Instances, r.Reads, r.Calls, r.Refused, r.Unknown, r.LostReplies)
	var kinds []string
	var bit, injected int
	for _, f := range r.Faults {
		kinds = append(kinds, fmt.Sprintf("%s %d/%d", f.Kind, f.Bit, f.Injected))
		bit = bit + f.Bit
		injected = injected + f.Injected
	}
	fmt.Fprintf(&text, "Faults that bit: %d of %d (%s)\n", bit, injected, strings.Join(kinds, ", "))
	fmt.Fprintf(&text, "Measured stalls: of the disk %s, of the recorder %s\n", r.DiskStalls, r.RecorderStalls)
	if r.SlowestSyncsMs > 0 {
		fmt.Fprintf(&text, "While the disk was slowest, a sync took %.1f ms on average\n", r.SlowestSyncsMs)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.ExcusedByStalls)) {
		fmt.Fprintf(&text, "Excused only by these stalls: %d of %s\n", r.ExcusedByStalls[rule], rule)
	}
	for _, issue := range slices.Sorted(maps.Keys(r.KnownIssues)) {
		for _, rule := range slices.Sorted(maps.Keys(r.KnownIssues[issue])) {
			fmt.Fprintf(&text, "Put down to the known issue %s: %d of %s\n", issue, r.KnownIssues[issue][rule], rule)
		}
	}
	fmt.Fprintf(&text, "Greatest timer lateness: %d ms with a live majority, %d ms counting outages\n", r.TimerLateMaxMs, r.TimerLateAfterOutageMaxMs)
	fmt.Fprintf(&text, "Longest wait with a live majority: %d ms %s\n", r.LongestWaitMs, r.LongestWait)
	return text.String()
}

func (p Promise) remarks() string {
	var remarks []string
	for _, rule := range p.Rules {
		if rule.Violations > 0 {
			remarks = append(remarks, fmt.Sprintf("%s broken %d times", rule.Name, rule.Violations))
		} else if rule.Cases == 0 && p.Cases > 0 {
			remarks = append(remarks, "no cases for "+rule.Name)
		}
	}
	return strings.Join(remarks, ", ")
}

func (r *Report) writeViolations(text *strings.Builder) {
	for _, p := range r.Promises {
		for _, rule := range where(p.Rules, func(rule Rule) bool { return rule.Violations > 0 }) {
			fmt.Fprintf(text, "%s %s: broken in %d of %d cases (times are UTC)\n", p.ID, rule.Name, rule.Violations, rule.Cases)
			for _, v := range rule.Examples {
				fmt.Fprintf(text, "  - %s\n", v.Detail)
				for _, f := range v.Faults {
					fmt.Fprintf(text, "      near %s\n", f)
				}
			}
			text.WriteByte('\n')
		}
	}
}
