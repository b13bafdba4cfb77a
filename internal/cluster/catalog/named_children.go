package catalog

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// indexNamedChildren renews NamedChildren for the tenants of some new definitions. Deleted versions count, because their instances run on.
func (m *Map) indexNamedChildren(added []*Definition) {
	byTenant := map[string][]*Definition{}
	for _, d := range added {
		if tenant := api.TenantOf(d.Definition.GetProcessId()); len(d.NamedCallees) > 0 || m.NamedChildren[tenant] != nil {
			byTenant[tenant] = nil
		}
	}
	if len(byTenant) == 0 {
		return
	}
	for _, d := range m.definitions {
		tenant := api.TenantOf(d.Definition.GetProcessId())
		if earlier, changed := byTenant[tenant]; changed {
			byTenant[tenant] = append(earlier, d)
		}
	}
	index := map[string][]string{}
	maps.Copy(index, m.NamedChildren)
	for tenant, definitions := range byTenant {
		index[tenant] = m.namedChildrenIn(tenant, definitions)
	}
	m.NamedChildren = index
}

// namedChildrenIn follows the calls that give a business id, and then those that hand it down. It takes all the tenant's definitions.
func (m *Map) namedChildrenIn(tenant string, definitions []*Definition) []string {
	var pending []string
	for _, d := range definitions {
		pending = append(pending, d.NamedCallees...)
	}
	reached := map[string]bool{}
	for ; len(pending) > 0 && pending[0] != ""; pending = pending[1:] {
		id := api.Qualify(tenant, pending[0])
		if reached[id] {
			continue
		}
		reached[id] = true
		for _, d := range m.versions[id] {
			pending = append(pending, d.Callees...)
			if d.Identities == nil { // An earlier release has deployed it, and has not listed its calls.
				pending = append(pending, "")
			}
		}
	}
	if len(pending) > 0 { // Some call may reach any process.
		for _, d := range definitions {
			reached[d.Definition.GetProcessId()] = true
		}
	}
	return slices.Sorted(maps.Keys(reached))
}
