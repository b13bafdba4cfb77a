package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Stalls sums up the stalls of one kind that were measured on the machine under a local cluster.
type Stalls struct {
	Count     int   `json:"count"`
	TotalMs   int64 `json:"totalMs"`
	LongestMs int64 `json:"longestMs"`
}

func (h *history) stalls(kind record.Kind) (sum Stalls) {
	for _, f := range where(h.Faults, func(f *record.Fault) bool { return f.Kind == kind }) {
		length := f.Until.Sub(f.From).Milliseconds()
		sum.Count++
		sum.TotalMs += length
		sum.LongestMs = max(sum.LongestMs, length)
	}
	return sum
}

func (s Stalls) String() string {
	if s.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("%d (%d ms in all, the longest %d ms)", s.Count, s.TotalMs, s.LongestMs)
}

// recorderStalled returns for how long the recorder did not run, from one time to another.
func (h *history) recorderStalled(from, until record.Time) (total time.Duration) {
	for _, f := range h.faultsBetween(from, until) {
		if f.Kind == record.RecorderStall {
			total += min(until, record.At(f.Until)).Sub(max(from, record.At(f.From)))
		}
	}
	return total
}

func isStall(f *record.Fault) bool { return f.Kind.Measured() }

func withoutStalls(r *record.Record) *record.Record {
	stripped := *r
	stripped.Faults = slices.DeleteFunc(slices.Clone(r.Faults), isStall)
	return &stripped
}

// excusedIn counts, by rule, the violations that a stricter report on the same run has in addition.
func (r *Report) excusedIn(stricter *Report) map[string]int {
	excused := map[string]int{}
	for i, p := range stricter.Promises {
		for j, rule := range p.Rules {
			if more := rule.Violations - r.Promises[i].Rules[j].Violations; more > 0 {
				excused[rule.Name] = more
			}
		}
	}
	return excused
}
