package api

import (
	"cmp"
	"slices"
)

// Selects returns the kind of search that the plan's conditions belong to.
func (p *BatchPlan) Selects() Search_Kind {
	if p.Type == BatchPlan_UPDATE_JOB {
		return Search_JOBS
	}
	return Search_INSTANCES
}

// Search returns the search for what the plan applies to.
func (p *BatchPlan) Search() *Search { return &Search{Kind: p.Selects(), Conditions: p.Selection()} }

// Selection returns the conditions that an instance or a job must meet for the plan to apply to it. These are
// the client's, and those without which the operation would make no sense.
func (p *BatchPlan) Selection() []*Condition {
	all := slices.Clone(p.Conditions)
	require := func(field string, operator Condition_Operator, operands ...*Operand) {
		all = append(all, &Condition{Field: field, Operator: operator, Operands: operands})
	}
	state := func(s State) *Operand { return &Operand{Text: s.String()} }
	switch {
	case p.Type == BatchPlan_UPDATE_JOB:
		require(FieldEndTime, Condition_ABSENT)
	case p.Type == BatchPlan_DELETE_PROCESS_INSTANCE:
		require(FieldState, Condition_IN, state(State_COMPLETED), state(State_TERMINATED))
	case p.Type == BatchPlan_SUSPEND_PROCESS_INSTANCE && len(p.HoldBefore) == 0:
		require(FieldState, Condition_IN, state(State_ACTIVE))
	case p.Type == BatchPlan_RESUME_PROCESS_INSTANCE:
		require(FieldState, Condition_IN, state(State_SUSPENDED))
	default:
		require(FieldState, Condition_IN, state(State_ACTIVE), state(State_SUSPENDED))
	}
	switch p.Type {
	case BatchPlan_CANCEL_PROCESS_INSTANCE:
		require(FieldParentKey, Condition_ABSENT) // A child ends with its parent.
	case BatchPlan_RESOLVE_INCIDENT:
		require(FieldHasOwnIncident, Condition_IN, &Operand{Number: 1})
	case BatchPlan_MIGRATE_PROCESS_INSTANCE:
		require(FieldDefinitionKey, Condition_NOT_IN, &Operand{Number: int64(p.DefinitionKey)})
	case BatchPlan_MODIFY_PROCESS_INSTANCE:
		var sources []*Operand
		for _, move := range p.Mappings {
			sources = append(sources, &Operand{Text: move.SourceId})
		}
		require(FieldElementID, Condition_IN, sources...)
	}
	return all
}

// IncidentConditions returns the conditions that say which of an instance's incidents are meant. Without any, all are.
func IncidentConditions(conditions []*Condition) []*Condition {
	return slices.DeleteFunc(slices.Clone(conditions), func(c *Condition) bool { return !FiltersIncidents(c.Field) })
}

// Ended reports whether the operation will change no more instances.
func (b *Batch) Ended() bool {
	return b.State == Batch_COMPLETED || b.State == Batch_CANCELED || b.State == Batch_FAILED
}

// AddOrders adds the orders that the operation lacks, and keeps them sorted from the oldest to the
// newest. The result does not depend on the sequence in which orders arrive, or on repeats.
func (b *Batch) AddOrders(orders []*BatchOrder) {
	for _, order := range orders {
		if at, found := slices.BinarySearchFunc(b.Orders, order, compareOrders); !found {
			b.Orders = slices.Insert(b.Orders, at, order)
		}
	}
}

func compareOrders(a, b *BatchOrder) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Id, b.Id))
}

// OrderedState returns the state that the orders ask for. A cancellation is final. Otherwise the newest
// order holds.
func (b *Batch) OrderedState() Batch_State {
	state := Batch_ACTIVE
	for _, order := range b.Orders {
		if state != Batch_CANCELED {
			state = order.State
		}
	}
	return state
}

// MaxListedBatches bounds a list of batch operations.
const MaxListedBatches = 50

// MaxSiftedBatches bounds the operations among which those of a Scope are looked for.
const MaxSiftedBatches = 500
