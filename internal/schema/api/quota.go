package api

import (
	"cmp"
	"fmt"
	"strings"
)

// MaxQuotaRate bounds the starts and the milliseconds of searching that a quota allows in a second.
const MaxQuotaRate = 1_000_000_000

// IsOverQuota reports whether a response, which may be nil, is a refusal that a quota has caused.
func (r *Response) IsOverQuota() bool { return r.GetReason() == Reason_OVER_QUOTA }

// LimitsNothing reports whether q is as good as no quota.
func (q *Quota) LimitsNothing() bool {
	return q.GetStartsPerSecond() == 0 && q.GetStoredBytes() == 0 && q.GetSearchMillisPerSecond() == 0
}

// InWords returns a phrase such as "50 starts a second, 1048576 stored bytes".
func (q *Quota) InWords() string {
	var bounds []string
	add := func(bound int64, unit string) {
		if bound > 0 {
			bounds = append(bounds, fmt.Sprint(bound, " ", unit))
		}
	}
	add(q.GetStartsPerSecond(), "starts a second")
	add(q.GetStoredBytes(), "stored bytes")
	add(q.GetSearchMillisPerSecond(), "ms of searching a second")
	return cmp.Or(strings.Join(bounds, ", "), "no quota")
}
