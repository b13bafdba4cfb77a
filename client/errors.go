package client

import (
	"errors"
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// ErrClosed is wrapped by the errors of calls that [Client.Close] ended.
var ErrClosed = errors.New("the client is closed")

// A Code says why a call failed.
type Code int32

// The codes. Only CodeUnknown, CodeResourceExhausted and CodeUnavailable are retried.
const (
	CodeOK              = Code(api.Code_OK)
	CodeUnknown         = Code(api.Code_UNKNOWN)
	CodeInvalidArgument = Code(api.Code_INVALID_ARGUMENT)
	CodeNotFound        = Code(api.Code_NOT_FOUND)
	// CodeAlreadyExists means that the business id is in use, by the instance at [Error.Key].
	CodeAlreadyExists = Code(api.Code_ALREADY_EXISTS)
	// CodeInvalidState means that the target exists but cannot take the request as it is.
	CodeInvalidState = Code(api.Code_INVALID_STATE)
	// CodeRequestIDReused means that the request id was used before with other content.
	CodeRequestIDReused   = Code(api.Code_REQUEST_ID_REUSED)
	CodeTooLarge          = Code(api.Code_TOO_LARGE)
	CodeResourceExhausted = Code(api.Code_RESOURCE_EXHAUSTED)
	CodeUnavailable       = Code(api.Code_UNAVAILABLE)
	// CodeUnauthenticated means that the token is missing, unknown or expired.
	CodeUnauthenticated = Code(api.Code_UNAUTHENTICATED)
	// CodePermissionDenied means that the token's role is too weak.
	CodePermissionDenied = Code(api.Code_PERMISSION_DENIED)
)

func (c Code) String() string { return api.Code(c).String() }

func (c Code) transient() bool {
	return c == CodeUnknown || c == CodeResourceExhausted || c == CodeUnavailable
}

// An Outcome says whether a write took effect.
type Outcome string

// The three outcomes of a write. A read that fails is always Refused.
const (
	// Acknowledged writes are durable on a quorum of their shard's replicas.
	Acknowledged Outcome = "acknowledged"
	// Refused writes stored nothing and never will.
	Refused Outcome = "refused"
	// Unknown writes may take effect. Repeat them with [Error.RequestID].
	Unknown Outcome = "unknown"
)

// Error is the type of every error that a call returns.
type Error struct {
	Code Code
	// Outcome covers all the call's attempts, and earlier calls that are [InDoubt]. It can be
	// Unknown beside a code such as CodeNotFound, because an earlier attempt may still be on its way.
	Outcome Outcome
	Detail  string
	// Key is set with CodeAlreadyExists.
	Key int64
	// RequestID is the id under which a write was sent.
	RequestID string

	cause error
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%s: %s", e.Code, e.Detail)
	if e.cause != nil {
		text += ": " + e.cause.Error()
	}
	if e.Outcome == Unknown {
		text += fmt.Sprintf(" (it may take effect: repeat it with request id %q)", e.RequestID)
	}
	return text
}

// Unwrap returns what ended the call early, if anything: its context's error or [ErrClosed].
func (e *Error) Unwrap() error { return e.cause }

// CodeOf returns the code of a call's error: CodeOK for nil.
func CodeOf(err error) Code { return inspect(err).Code }

// OutcomeOf returns the outcome of the write that returned err.
func OutcomeOf(err error) Outcome { return inspect(err).Outcome }

func inspect(err error) Error {
	if err == nil {
		return Error{Code: CodeOK, Outcome: Acknowledged}
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return *e
	}
	return Error{Code: CodeUnknown, Outcome: Unknown}
}

// newError reports a call's last response. inDoubt says that some attempt may take effect.
func newError(req *api.Request, last *api.Response, inDoubt bool, cause error) *Error {
	e := &Error{
		Code: Code(last.Code), Outcome: Refused, Detail: last.Detail,
		Key: int64(last.Key), RequestID: req.RequestId, cause: cause,
	}
	isWrite := req.RequestId != ""
	switch {
	case isWrite && inDoubt:
		e.Outcome = Unknown
		if e.Code.transient() {
			e.Code = CodeUnknown
		}
	case e.Code == CodeUnknown:
		e.Code = CodeUnavailable
	}
	return e
}

func invalid(cause error) *Error {
	return &Error{Code: CodeInvalidArgument, Outcome: Refused, Detail: "cannot encode the request", cause: cause}
}
