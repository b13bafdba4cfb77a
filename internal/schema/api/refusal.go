package api

import (
	"fmt"
	"strings"
)

// A refusal applies only to the attempt that it answers. These suffixes of its text say what is
// known about earlier attempts.
const (
	notLookedFor = "; this attempt was not stored, and an earlier attempt was not looked for: try again later with the same request id"
	noneFound    = "; this attempt was not stored, and no earlier attempt has been stored so far: try again later with the same request id"
)

// RefuseForNow builds the refusal of a write whose request id has not been looked up, so an earlier
// attempt may have been stored.
func RefuseForNow(code Code, format string, args ...any) *Response {
	return &Response{Code: code, Detail: fmt.Sprintf(format, args...) + notLookedFor}
}

// NoEarlierAttempt rewords a refusal from RefuseForNow once a look-up has found no attempt with the
// request id.
func NoEarlierAttempt(refusal *Response) *Response {
	return &Response{Code: refusal.Code, Detail: strings.TrimSuffix(refusal.Detail, notLookedFor) + noneFound}
}
