package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Cluster variables are among the process settings. So every shard has logged a change before that is acknowledged,
// and no expression waits for the catalog.

// ListClusterVariables answers a GetClusterVariables request.
func (m *Map) ListClusterVariables(op *api.GetClusterVariables) *api.Response {
	listed := slices.DeleteFunc(slices.Clone(m.processSettings.GetClusterVariables()), func(v *api.ClusterVariable) bool {
		return v.Owner != "" && !op.Scope.HasTenant(v.Owner)
	})
	return &api.Response{Result: &api.Response_ClusterVariables{ClusterVariables: &api.ClusterVariables{Items: listed}}}
}

// clusterVariablesAfter returns them as they are after a request, which may be nil.
func (m *Map) clusterVariablesAfter(op *api.SetClusterVariable) []*api.ClusterVariable {
	all := m.processSettings.GetClusterVariables()
	if op == nil {
		return all
	}
	v := op.Variable()
	all = slices.DeleteFunc(slices.Clone(all), func(other *api.ClusterVariable) bool { return v.Compare(other) == 0 })
	if len(v.Value) == 0 {
		return all
	}
	at, _ := slices.BinarySearchFunc(all, v, (*api.ClusterVariable).Compare)
	return slices.Insert(all, at, v)
}

// setClusterVariable creates, changes or deletes one, by adding to change.
func (m *StateMachine) setClusterVariable(op *api.SetClusterVariable, change *record.Change) (*api.Deployment, *api.Response) {
	v := op.Variable()
	_, exists := slices.BinarySearchFunc(m.current.processSettings.GetClusterVariables(), v, (*api.ClusterVariable).Compare)
	switch after := m.current.clusterVariablesAfter(op); {
	case v.Owner != "" && !m.current.HasTenant(v.Owner):
		return nil, noSuchTenant(v.Owner)
	case op.Exists && !exists:
		return nil, api.Failure(api.Code_NOT_FOUND, "there is no cluster variable %q in that scope: create it first, or check the spelling", v.Name)
	case exists && !op.Exists:
		return nil, api.Failure(api.Code_ALREADY_EXISTS, "the cluster variable %q exists already in that scope: update it", v.Name)
	case sizeOfAll(api.ClusterVariablesOf(after, v.Owner)) > api.MaxClusterVariableBytes:
		return nil, api.Failure(api.Code_TOO_LARGE, "the cluster variables of one scope can take at most %d bytes: delete some", api.MaxClusterVariableBytes)
	case sizeOfAll(after) > api.MaxAllClusterVariableBytes:
		return nil, api.Failure(api.Code_TOO_LARGE, "the cluster variables of all scopes can take at most %d bytes: delete some", api.MaxAllClusterVariableBytes)
	}
	change.ClusterVariable = op
	return new(api.Deployment), nil
}

func sizeOfAll(list []*api.ClusterVariable) int { return (&api.ClusterVariables{Items: list}).SizeVT() }
