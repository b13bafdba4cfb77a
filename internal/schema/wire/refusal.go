package wire

import "github.com/millrace-io/millrace/internal/schema/api"

// Overloaded returns the reply of a group that has no room for a call.
func Overloaded(refusal api.Refusal) *Reply {
	return &Reply{Status: Reply_OVERLOADED, Reason: refusal.Reason, Detail: refusal.Words}
}

// Refusal returns what Overloaded was given.
func (r *Reply) Refusal() api.Refusal { return api.Refusal{Reason: r.Reason, Words: r.Detail} }
