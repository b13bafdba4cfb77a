package api

import "context"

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
