package api

import "slices"

// Actions is a set of the things that a Grant can allow.
type Actions uint16

// The actions. docs/security.md lists what each allows.
const (
	// MayRead sees a process and its instances, variables included.
	MayRead Actions = 1 << iota
	// MayStart starts a process at its start event.
	MayStart
	// MayWrite does to a process and its instances whatever RoleWrite could.
	MayWrite
	// MayWork takes the jobs of a type, and gives their results.
	MayWork
	// MayClerk sees, claims and completes the caller's own user tasks in a process.
	MayClerk
	MayPublish
	MayBroadcast
	MayEvaluate
	// MayMonitor reads metrics, counts and the state of the cluster. It is about no name.
	MayMonitor
	// MayMonitorTenants is what MayMonitor becomes in a token that names its tenants. It reads their counts and gauges.
	MayMonitorTenants
	// WithinTenants is never granted. It marks what can be limited to tenants, and so is open to a TenantRole.
	WithinTenants

	// AnyAction is for a route whose requests are judged one by one, or that shows nothing of any process.
	AnyAction = WithinTenants<<1 - 1
)

// A Grant allows one action on the things of a name, which may end with * as in a Scope.
type Grant struct {
	Action Actions
	Name   string
}

// Grants is what a caller may do beyond its Role. It is not changed once a caller has it.
type Grants struct {
	Held []Grant
	// Groups are those whose user tasks a clerk may take.
	Groups []string
	// Tenants are those in which the grants hold.
	Tenants TenantSet
	// TenantRole, if it is not zero, allows within those tenants what a Role allows in all.
	TenantRole Role
}

// Has reports whether one of the actions is granted on anything.
func (g Grants) Has(actions Actions) bool {
	return slices.ContainsFunc(g.Held, func(held Grant) bool { return held.Action&actions != 0 })
}

// Allows reports whether one of the actions is granted on a name.
func (g Grants) Allows(actions Actions, name string) bool {
	return slices.ContainsFunc(g.Held, func(held Grant) bool { return held.Action&actions != 0 && standsFor(held.Name, name) })
}

// Includes reports whether g has all that other has.
func (g Grants) Includes(other Grants) bool {
	return isSubset(other.Held, g.Held) && isSubset(other.Groups, g.Groups) && g.TenantRole >= other.TenantRole &&
		g.Tenants.Includes(other.Tenants)
}

func isSubset[T comparable](some, all []T) bool {
	return slices.Equal(some, all) || !slices.ContainsFunc(some, func(one T) bool { return !slices.Contains(all, one) })
}

// Scope returns what the caller's grants of some actions reach in the default tenant.
func (c *Caller) Scope(actions Actions) *Scope {
	s := &Scope{User: c.Name}
	for _, held := range c.Held {
		switch held.Action & actions {
		case MayRead, MayStart, MayWrite, MayMonitor, MayMonitorTenants:
			s.Processes = append(s.Processes, held.Name)
		case MayWork:
			s.JobTypes = append(s.JobTypes, held.Name)
		case MayClerk:
			s.TaskProcesses = append(s.TaskProcesses, held.Name)
			s.Groups = c.Groups
		case MayPublish, MayBroadcast, MayEvaluate:
			s.Names = append(s.Names, held.Name)
		}
	}
	return s
}
