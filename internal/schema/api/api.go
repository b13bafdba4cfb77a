// Package api has the types that a node's gateways and its engine share: the generated requests and
// responses, and the limits on them.
package api

import (
	"context"
	"fmt"
	"time"
)

// The limits of the contract.
const (
	DefaultRequestVariables = 1 << 20
	MaxInstanceVariables    = 4 << 20
	MaxDeployment           = 4 << 20
	MaxName                 = 256
)

// MaxRequestVariables is the most to which a node can raise DefaultRequestVariables. A shard cannot know
// which node a request came through, so the bounds on a log entry are derived from this.
const MaxRequestVariables = 3 << 19

// RetryAfter is how long a client is told to wait before it repeats a request that was refused for now.
const RetryAfter = time.Second

// MaxPriority is the highest priority of a user task.
const MaxPriority = 100

// A Backend answers requests.
type Backend interface {
	// Submit takes over req and calls done exactly once, on any goroutine and
	// possibly before it returns. done must not block. Every request is answered
	// within a bounded time; ctx only tells a waiting job activation that its
	// caller has left.
	Submit(ctx context.Context, req *Request, done func(*Response))
}

// Failure builds a response with a code other than OK.
func Failure(code Code, format string, args ...any) *Response {
	return &Response{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// InstanceOfFailure returns the instance that a failure is about: the one that holds the business
// id, or the one whose end was awaited in vain. It is zero for other failures.
func (r *Response) InstanceOfFailure() uint64 {
	if r.Code == Code_ALREADY_EXISTS || r.Code == Code_UNKNOWN {
		return r.Key
	}
	return 0
}

// Name returns the event's name, or "" for a job that is not a listener's.
func (e ListenerEvent) Name() string {
	if e == ListenerEvent_UNSPECIFIED {
		return ""
	}
	return e.String()
}

// Ended reports whether an instance in this state will change no more.
func (s State) Ended() bool { return s == State_COMPLETED || s == State_TERMINATED }

// MaxListedJoins bounds Instance.Joins.
const MaxListedJoins = 1000
