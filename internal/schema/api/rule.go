package api

// A Rule says how grants and tenants apply to one request. The zero Rule lets only a role for the whole cluster through.
type Rule struct {
	// Actions are those whose grants count.
	Actions Actions
	// Name, unless it is nil or empty, must be granted, and is qualified. The ids of the Keys that are not zero must be granted too.
	Name *string
	Keys [2]uint64
	// InOneTenant says that the request acts in one tenant, even if it has no name or key.
	InOneTenant bool
	// SharesID says that the engine keeps the request's id under no name or key, so that the id itself must be qualified.
	SharesID bool
	// Scope and Conditions, where they are not nil, are the places in the request that get the caller's scope.
	Scope      **Scope
	Conditions *[]*Condition
	// OwnsID says that only the same caller may repeat the request, as with a scope. A repeat could tell another the result of an instance.
	OwnsID bool
}

// OpensTo returns the actions that allow the request. A role within tenants allows whatever can be limited to those.
func (r Rule) OpensTo() Actions {
	if r.Name != nil || r.Keys[0] != 0 || r.InOneTenant || r.Scope != nil || r.Conditions != nil {
		return r.Actions | WithinTenants
	}
	return r.Actions
}

// HasName reports whether the request names something that must be granted.
func (r Rule) HasName() bool { return r.Name != nil && *r.Name != "" }

// Each of these has the actions that allow one thing.
const (
	Seeing     = MayRead | MayWrite
	Starting   = MayStart | MayWrite
	working    = MayWork | MayWrite
	monitoring = MayMonitor | MayMonitorTenants
)

func deployed(one, other uint64) [2]uint64 { return [2]uint64{one, other} }

// byKey is the rule of a request whose shard checks the caller's scope against what it addresses.
func (r *Request) byKey(actions Actions) Rule { return Rule{Actions: actions, Scope: &r.Scope} }

func always[T any](rule Rule) func(T, *Request, *Caller) Rule {
	return func(T, *Request, *Caller) Rule { return rule }
}

func ruleOfStart(op *Start, _ *Request, _ *Caller) Rule {
	actions := Starting
	if len(op.StartBefore)+len(op.TerminateAfter) > 0 {
		actions = MayWrite // These skip steps.
	}
	return Rule{Actions: actions, Name: &op.ProcessId, Keys: deployed(op.DefinitionKey, 0), OwnsID: true}
}

func ruleOfConditions(op *EvaluateConditions, _ *Request, _ *Caller) Rule {
	if op.DefinitionKey != 0 {
		return Rule{Actions: Starting, Keys: deployed(op.DefinitionKey, 0), OwnsID: true, SharesID: true}
	}
	return Rule{InOneTenant: true, SharesID: true}
}

func ruleOfAssignment(op *AssignUserTask, r *Request, caller *Caller) Rule {
	if op.Assignee == "" || op.Assignee == caller.Name {
		return r.byKey(MayClerk | MayWrite)
	}
	return r.byKey(MayWrite)
}

func ruleOfResource(op *GetResource, r *Request, _ *Caller) Rule {
	switch op.Kind {
	case GetResource_USER_TASK:
		return r.byKey(MayClerk | Seeing)
	case GetResource_DEFINITION:
		return Rule{Actions: Seeing | MayStart, Keys: deployed(op.Key, 0)}
	}
	return Rule{Keys: deployed(op.Key, 0)}
}

func ruleOfCount(op *Count, r *Request, caller *Caller) Rule {
	if query := op.Statistics; query != nil { // It can show the values of variables, so it is not for monitors.
		return Rule{Actions: Seeing, Name: &query.ProcessId, Scope: &op.Scope}
	}
	if caller.Has(MayMonitor) && r.Tenant == "" || op.TimerHours > 0 { // Timers are not counted by process.
		return Rule{Actions: MayMonitor}
	}
	return Rule{Actions: Seeing | monitoring, Scope: &op.Scope}
}

func ruleOfSearch(op *Search, r *Request, caller *Caller) Rule {
	rule := Rule{Actions: Seeing, Conditions: &op.Conditions}
	switch op.Kind {
	case Search_DEFINITIONS:
		rule.Actions |= MayStart
		if op.Inventory {
			break // It lists only what GetDefinition gives.
		}
		if caller.Has(MayMonitor) && r.Tenant == "" {
			return Rule{Actions: MayMonitor} // Counts name every process anyway.
		}
		rule.Actions |= monitoring
	case Search_USER_TASKS, Search_TASK_VARIABLES, Search_EFFECTIVE_TASK_VARIABLES:
		rule.Actions |= MayClerk
	case Search_DECISIONS:
		rule.Actions = MayEvaluate
	case Search_REQUIREMENTS:
		rule.Actions = 0 // A file may have decisions that are not granted.
	}
	return rule
}
