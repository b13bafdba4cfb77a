package api

import (
	"fmt"
	"strings"
)

// A refusal speaks only for the attempt that it answers. These end its text, and say what is known of earlier ones.
const (
	notLookedFor = "; this attempt was not stored, and an earlier attempt was not looked for: try again later with the same request id"
	noneFound    = "; this attempt was not stored, and no earlier attempt has been stored so far: try again later with the same request id"
)

// RefuseForNow builds the refusal of a write that is turned away before anybody has looked at its request id.
func RefuseForNow(code Code, format string, args ...any) *Response {
	return &Response{Code: code, Detail: fmt.Sprintf(format, args...) + notLookedFor}
}

// NoEarlierAttempt returns a refusal from RefuseForNow as it reads once the request id has been looked up in vain.
func NoEarlierAttempt(refusal *Response) *Response {
	return &Response{Code: refusal.Code, Detail: strings.TrimSuffix(refusal.Detail, notLookedFor) + noneFound}
}
