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
	return &Response{Code: refusal.Code, Reason: refusal.Reason, Detail: strings.TrimSuffix(refusal.Detail, notLookedFor) + noneFound}
}

// A Refusal says why there is no room for a request. It is zero if there is.
type Refusal struct {
	// Reason is what programs go by.
	Reason Reason
	// Words are for people. They complete a sentence about the shard or the node.
	Words string
}

// Refuses reports whether r is not zero.
func (r Refusal) Refuses() bool { return r.Reason != Reason_NO_REASON }

// NoRoomForWrite is RefuseForNow with the code RESOURCE_EXHAUSTED.
func NoRoomForWrite(reason Reason, format string, args ...any) *Response {
	response := RefuseForNow(Code_RESOURCE_EXHAUSTED, format, args...)
	response.Reason = reason
	return response
}

// NoRoomForRead is the same for a request that stores nothing.
func NoRoomForRead(reason Reason, format string, args ...any) *Response {
	return &Response{Code: Code_RESOURCE_EXHAUSTED, Reason: reason, Detail: fmt.Sprintf(format, args...) + "; try again later"}
}
