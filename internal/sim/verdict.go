package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/verify/check"
	"github.com/millrace-io/millrace/internal/verify/record"
)

// A verdict says what was wrong with a run that has closed.
type verdict struct {
	// details is empty if nothing was.
	details string
	// report is nil if the run failed before its record was complete.
	report *check.Report
	rules  map[string]check.Rule
}

func (w *world) judge() verdict {
	if len(w.failures) > 0 {
		return verdict{details: strings.Join(w.failures, "\n")}
	}
	v := verdict{report: check.Check(&w.history), rules: map[string]check.Rule{}}
	for p, promise := range v.report.Promises {
		for r, rule := range promise.Rules {
			if rule.Name == expiryRule && rule.Violations > 0 {
				rule = check.Check(withoutStalledOpenings(w.history)).Promises[p].Rules[r]
			}
			v.rules[rule.Name] = rule
			for _, example := range rule.Examples {
				v.details += fmt.Sprintf("%s %s: %s\n", promise.ID, rule.Name, example.Detail)
			}
		}
	}
	return v
}

// expiryRule takes a wait to open when it is committed. For a time to live the
// contract means the time of its event, since an outage must not expire a message
// that had a taker. The two differ when a fault holds the commit up.
const expiryRule = "expired-reaches-nobody"

// withoutStalledOpenings drops the reads that did not yet show a message wait of an
// earlier time, where a fault was in force in between.
func withoutStalledOpenings(history record.Record) *record.Record {
	journals := map[record.Key][]record.Event{}
	for _, in := range history.Instances {
		journals[in.Key] = in.Events
	}
	history.Reads = slices.DeleteFunc(slices.Clone(history.Reads), func(read *record.Read) bool {
		return slices.ContainsFunc(journals[read.Key], func(e record.Event) bool {
			return e.Type == record.MessageWaitOpened && e.Version > read.Version && e.Time < read.Sent &&
				slices.ContainsFunc(history.Faults, func(f *record.Fault) bool {
					return !f.Kind.OfClients() && record.At(f.From) < read.Sent && record.At(f.Until) > e.Time
				})
		})
	})
	return &history
}
