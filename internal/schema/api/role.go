package api

import (
	"context"
	"errors"
)

// A Role is what a caller holds, and what a route, a call or a request needs.
// Each allows all that the ones before it do.
type Role int8

// The zero Role marks a route or request that has not declared one. Nobody may use those.
const (
	// RoleAnyone needs no credential.
	RoleAnyone Role = iota + 1
	// RoleRead sees everything, variables included, and changes nothing.
	RoleRead
	// RoleWrite starts and steers instances, and works on jobs.
	RoleWrite
	// RoleAdmin changes the models and the cluster, and erases instances.
	RoleAdmin
)

func (r Role) String() string {
	return [...]string{"undeclared", "anyone", "read", "write", "admin"}[r]
}

// Role returns the role that it takes to create a batch operation, and to suspend, resume or cancel it.
func (p *BatchPlan) Role() Role {
	if p.GetType() == BatchPlan_DELETE_PROCESS_INSTANCE || p.GetFollowsDefinition() {
		return RoleAdmin
	}
	return RoleWrite
}

// A Caller is the result of authenticating a call's credential.
type Caller struct {
	Role Role
	// Name is the name of its token, or who its provider says that it is.
	Name string
	Grants
	// Audit, if not nil, records a request that was refused to the caller. about has names and values in turn.
	Audit func(caller *Caller, operation string, outcome Code, about ...any)
	// AuthFailure, if not nil, is the refusal that says why the credential was not accepted.
	AuthFailure *Response
}

// ErrCredentialLapsed is the cause with which a call's context ends when its credential expires or
// is revoked.
var ErrCredentialLapsed = errors.New("the token expired or was revoked during the request")

type callerKey struct{}

// WithCaller attaches the caller to a call, which makes Forbids enforce roles. A node that has no
// credentials configured does not call it.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, &caller)
}

// AsNode returns a context for a read that the node makes for itself, and whose answer no caller sees.
func AsNode(ctx context.Context) context.Context {
	return context.WithValue(ctx, callerKey{}, (*Caller)(nil))
}

// CallerOf returns nil on a node that asks for no credentials.
func CallerOf(ctx context.Context) *Caller {
	caller, _ := ctx.Value(callerKey{}).(*Caller)
	return caller
}

// ReachesAllTenants reports whether the caller's Role applies to the data of every tenant. Otherwise it applies to the
// default tenant's, and to what is about the cluster itself.
func (c *Caller) ReachesAllTenants() bool {
	return c.Role == RoleAdmin || c.Tenants.IsAll()
}

// Keeps reports whether a caller may still do all that it could when its call began.
func (c Caller) Keeps(earlier Caller) bool {
	return c.Role >= earlier.Role && c.Includes(earlier.Grants)
}

// Known reports whether a call needs no credential, or has one that allows anything at all.
func Known(ctx context.Context) bool { return CallerOf(ctx).Forbids(ctx, RoleRead, AnyAction) == nil }

// Forbids returns the refusal of a call that lacks the needed role, or whose credential has lapsed since it began.
// It returns nil for any other. Grants do not count.
func Forbids(ctx context.Context, needed Role) *Response {
	return CallerOf(ctx).Forbids(ctx, needed, 0)
}

// Refuses is Forbids for an entry point that grants of some actions open too. It records a refusal under the name of the operation.
func Refuses(ctx context.Context, operation string, needed Role, otherwise Actions) *Response {
	caller := CallerOf(ctx)
	refusal := caller.Forbids(ctx, needed, otherwise)
	if refusal.GetCode() == Code_PERMISSION_DENIED {
		caller.Refused(operation, refusal.Code)
	}
	return refusal
}

// Deny records that the caller may not do something, and returns the refusal. The caller may be nil.
func (c *Caller) Deny(operation, why string, about ...any) *Response {
	if c != nil {
		c.Refused(operation, Code_PERMISSION_DENIED, about...)
	}
	return Failure(Code_PERMISSION_DENIED, "%s", why)
}

// Refused records a refusal.
func (c *Caller) Refused(operation string, outcome Code, about ...any) {
	if c.Audit != nil {
		c.Audit(c, operation, outcome, about...)
	}
}

// Forbids returns the refusal of a caller that has neither the needed role nor a grant of one of some actions. No grant stands
// for RoleAdmin. The caller may be nil.
func (c *Caller) Forbids(ctx context.Context, needed Role, otherwise Actions) *Response {
	switch {
	case c == nil || needed == RoleAnyone:
		return nil
	case c.AuthFailure != nil:
		return c.AuthFailure
	case ctx.Err() != nil && errors.Is(context.Cause(ctx), ErrCredentialLapsed):
		return Failure(Code_UNAUTHENTICATED, "%v: repeat it with a valid token", ErrCredentialLapsed)
	case needed == 0:
		return Failure(Code_PERMISSION_DENIED, "this node knows of no role that allows this: check the call, or upgrade the node")
	case c.Role >= needed || needed < RoleAdmin && c.Has(otherwise) || c.TenantRole >= needed && otherwise&WithinTenants != 0:
		return nil
	case c.TenantRole >= needed:
		return Failure(Code_PERMISSION_DENIED, "this is about the whole cluster, and the token is only for some tenants: use one that names no tenant")
	case len(c.Held) > 0 || c.TenantRole != 0:
		return Failure(Code_PERMISSION_DENIED, "this needs the role %s, and the token's roles do not allow it: GET /api/v1/caller lists them", needed)
	}
	return Failure(Code_PERMISSION_DENIED, "this needs the role %s, and the token has %s: use a token with that role", needed, c.Role)
}
