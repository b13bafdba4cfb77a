package sim

import (
	"fmt"
	"strings"

	"github.com/millrace-io/millrace/internal/tools/verify/check"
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
			if amend := w.amendments()[rule.Name]; amend != nil && rule.Violations > 0 {
				rule.Violations = 0
				rule.Examples = nil
				for _, history := range amend(w.history) {
					again := check.Check(&history).Promises[p].Rules[r]
					rule.Violations = rule.Violations + again.Violations
					rule.Examples = append(rule.Examples, again.Examples...)
				}
			}
			v.rules[rule.Name] = rule
			for _, example := range rule.Examples {
				v.details += fmt.Sprintf("%s %s: %s\n", promise.ID, rule.Name, example.Detail)
			}
		}
	}
	v.details += w.judgeDeadlines()
	return v
}
