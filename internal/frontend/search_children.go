package frontend

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// maxRoutingCost bounds what the event loop spends on one filter. A costlier one is sent to all shards.
const maxRoutingCost = 2 * time.Millisecond

// mayMatchNamedChildren reports whether a filter allows a process whose instances may have another business id than their root.
func mayMatchNamedChildren(m *catalog.Map, conditions []*api.Condition) bool {
	if len(m.NamedChildren) == 0 {
		return false
	}
	meter := &search.Meter{Limit: maxRoutingCost}
	filter := search.NewMeteredFilter(conditions, meter)
	for tenant, processes := range m.NamedChildren {
		if filter.Judge(factsOfTenant(tenant)) == search.Fails {
			continue
		}
		if processes[0] == catalog.AnyProcess(tenant) {
			return true
		}
		if slices.ContainsFunc(processes, func(id string) bool { return filter.Judge(factsOfProcess(m, id, meter)) != search.Fails }) {
			return true
		}
	}
	return meter.Exceeded()
}

func factsOfTenant(tenant string) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch {
		case c.Field == api.FieldTenant:
			return c.Texts(tenant)
		case c.Field == api.FieldScope && !c.Scope.HasTenant(tenant):
			return c.InScope(false)
		}
		return search.Unknown
	}
}

// factsOfProcess returns those that all its versions share, even the ones that this node has yet to hear of.
func factsOfProcess(m *catalog.Map, id string, meter *search.Meter) search.Facts {
	ofDefinition := search.OfDefinition(&api.Definition{ProcessId: id})
	mayBeItsKey := func(o *api.Operand) bool {
		meter.Charge(50 * time.Nanosecond)
		d := m.Definition(uint64(o.Number))
		return d == nil || d.Definition.ProcessId == id
	}
	return func(c search.Condition) search.Verdict {
		switch {
		case c.Field == api.FieldDefinitionKey && c.Operator == api.Condition_IN && !slices.ContainsFunc(c.Operands, mayBeItsKey):
			return search.Fails
		case c.Field == api.FieldDefinitionKey || c.Field == api.FieldDefinitionVersion:
			return search.Unknown
		}
		return ofDefinition(c)
	}
}
