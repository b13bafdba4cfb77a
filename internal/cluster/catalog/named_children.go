package catalog

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: a search by business id asks only that id's shard, but a child that has its own id may be on any. The node that is
// asked and that shard may both have missed the deployment of the call, and must answer without the catalog.
//
// The invariant: no deployment lets a process have such instances until every shard has logged the stamp of a change that says so.
//
// So the catalog first commits that change, and refuses the deployment. The node waits for a rollout to all shards, and sends the
// deployment again. A search has the stamp of its node's cache, and a shard that has logged a later one has the node ask all shards.

// AnyProcess stands for all of a tenant's in NamedChildren, where it comes first.
func AnyProcess(tenant string) string { return api.Qualify(tenant, "") }

func (m *Map) addNamedChildren(ids []string) {
	index := map[string][]string{}
	maps.Copy(index, m.NamedChildren)
	tenant := api.TenantOf(ids[0])
	index[tenant] = sortedSet(slices.Concat(index[tenant], ids))
	m.NamedChildren = index
}

// prepareNamedChildren reports whether a deployment, which is of one tenant, may go ahead.
func (m *StateMachine) prepareNamedChildren(cmd *record.CatalogCommand) bool {
	var added []*record.Deployed
	for _, source := range cmd.Deploy {
		added = append(added, source.Processes...)
	}
	if len(added) == 0 {
		return true
	}
	tenant := api.TenantOf(added[0].Definition.GetProcessId())
	listed := m.current.NamedChildren[tenant]
	if listed == nil && !slices.ContainsFunc(added, func(p *record.Deployed) bool { return len(p.NamedCallees) > 0 }) {
		return true
	}
	var earlier []*record.Deployed // Deleted versions count, because their instances run on.
	for _, d := range m.current.definitions {
		if api.TenantOf(d.Definition.GetProcessId()) == tenant {
			earlier = append(earlier, d.Deployed)
		}
	}
	needed := notCovered(tenant, namedChildrenIn(tenant, slices.Concat(earlier, added)), namedChildrenIn(tenant, earlier))
	if missing := notCovered(tenant, needed, listed); len(missing) > 0 {
		m.commit(&record.Change{NamedChildren: missing})
	}
	return len(needed) == 0 || cmd.RolledOut >= m.current.processSettings.GetNamedChildrenStamp()
}

// awaitsShards is the refusal that comes with a rollout.
const awaitsShards = "before this can be deployed, all shards must know that a call gives its child a business id"

// notCovered returns the processes that a sorted list lacks.
func notCovered(tenant string, ids, by []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, found := slices.BinarySearch(by, id)
		return found || len(by) > 0 && by[0] == AnyProcess(tenant)
	})
}

// namedChildrenIn follows the calls that give a business id, and then those that hand it down. It takes all the tenant's definitions.
func namedChildrenIn(tenant string, definitions []*record.Deployed) []string {
	var pending []string
	versions := map[string][]*record.Deployed{}
	for _, d := range definitions {
		pending = append(pending, d.NamedCallees...)
		id := d.Definition.GetProcessId()
		versions[id] = append(versions[id], d)
	}
	reached := map[string]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if pending[0] == "" { // The call may reach any process.
			return []string{AnyProcess(tenant)}
		}
		id := api.Qualify(tenant, pending[0])
		if reached[id] {
			continue
		}
		reached[id] = true
		for _, d := range versions[id] {
			pending = append(pending, d.Callees...)
			if d.Identities == nil { // An earlier release has deployed it, and has not listed its calls.
				pending = append(pending, "")
			}
		}
	}
	return slices.Sorted(maps.Keys(reached))
}
