package api

import (
	"fmt"
	"strings"
)

// These bound the limits of a cluster, and what one of them allows.
const MaxJobLimits, MaxJobsPerSecond, MaxActiveJobs = 1000, 10_000, 100_000

// LimitsNothing reports whether l is as good as no limit.
func (l *JobLimit) LimitsNothing() bool { return l.GetPerSecond() == 0 && l.GetMaxActive() == 0 }

// InWords returns a phrase such as "50 a second and 8 at once".
func (l *JobLimit) InWords() string {
	var bounds []string
	if l.PerSecond > 0 {
		bounds = append(bounds, fmt.Sprintf("%d a second", l.PerSecond))
	}
	if l.MaxActive > 0 {
		bounds = append(bounds, fmt.Sprintf("%d at once", l.MaxActive))
	}
	return strings.Join(bounds, " and ")
}
