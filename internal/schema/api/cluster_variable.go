package api

import (
	"cmp"
	"slices"
)

// Every shard has all cluster variables, so their names and values are bounded: those of one tenant or the global ones, and all together.
const MaxClusterVariableBytes, MaxAllClusterVariableBytes = 32 << 10, 512 << 10

// Variable returns what a request is about. Its name must have been qualified.
func (op *SetClusterVariable) Variable() *ClusterVariable {
	if op.Global {
		return &ClusterVariable{Name: op.Name, Value: op.Value}
	}
	return &ClusterVariable{Name: Bare(op.Name), Owner: TenantOf(op.Name), Value: op.Value}
}

// Compare orders cluster variables by owner and name.
func (v *ClusterVariable) Compare(other *ClusterVariable) int {
	return cmp.Or(cmp.Compare(v.Owner, other.Owner), cmp.Compare(v.Name, other.Name))
}

// ClusterVariablesOf returns the part of an ordered list that has one owner.
func ClusterVariablesOf(all []*ClusterVariable, owner string) []*ClusterVariable {
	from, _ := slices.BinarySearchFunc(all, &ClusterVariable{Owner: owner}, (*ClusterVariable).Compare)
	to, _ := slices.BinarySearchFunc(all, &ClusterVariable{Owner: owner + "\x00"}, (*ClusterVariable).Compare)
	return all[from:to]
}
