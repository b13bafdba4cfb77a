package api

import "context"

// Audited reports whether the sender of a request is recorded. That is so for whatever an operator or a person
// does. It is not for starts, messages, signals and the results of jobs, which programs send in great numbers.
func (r *Request) Audited() bool {
	switch r.Op.(type) {
	case *Request_Start, *Request_Publish, *Request_Broadcast, *Request_EvaluateConditions, *Request_SendMessage:
		return false
	case *Request_ActivateJobs, *Request_CompleteJob, *Request_FailJob, *Request_ThrowError:
		return false
	}
	return r.Role() >= RoleWrite
}

// Actor returns the name of a call's caller. It is empty on a node that asks for no credentials.
func Actor(ctx context.Context) string {
	if caller := CallerOf(ctx); caller != nil {
		return caller.Name
	}
	return ""
}

// SignInHeader is on the answers to calls without an Authorization header, if people can sign in to the node.
// It has the path at which they do so.
const SignInHeader = "Millrace-Sign-In"
