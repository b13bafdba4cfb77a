package check

import (
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The known issues that a run can meet. The contract excuses none of them. So a record is
// first judged without them, and a report names each that was needed to explain a violation.
const (
	// slowPairLate lets a shard be late whose only majority has a link slower than slowPairLag.
	slowPairLate = "slow-pair-late"
)

var knownIssues = []string{slowPairLate}

// allowForKnownIssues judges a record again that has broken a rule, and finds out what each known issue explains.
func allowForKnownIssues(r *record.Record, strict *Report) *Report {
	report := applyRules(r, knownIssues)
	if len(report.excusedIn(strict)) == 0 {
		return strict
	}
	report.KnownIssues = map[string]map[string]int{}
	for i, issue := range knownIssues {
		others := slices.Delete(slices.Clone(knownIssues), i, i+1)
		if explained := report.excusedIn(applyRules(r, others)); len(explained) > 0 {
			report.KnownIssues[issue] = explained
		}
	}
	return report
}
