package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKindOfRequestHasAWholeDescriptor(t *testing.T) {
	for name, req := range EmptyRequests() {
		require.Equal(t, name, req.Operation())
		require.GreaterOrEqual(t, req.Role(), RoleRead, "%s needs a descriptor with a role, in descriptors.go", name)
		if _, noun := req.Target(); noun != "" {
			require.NotNil(t, req.Rule(new(Caller)).Scope, "%s addresses a key, so its shard must be told the caller's scope", name)
		}
	}
	require.Zero(t, new(Request).Role())
}

func TestNobodyMayUseWhatDeclaresNoRole(t *testing.T) {
	admin := WithCaller(t.Context(), Caller{Role: RoleAdmin})
	require.Nil(t, Forbids(admin, RoleAdmin))
	require.Equal(t, Code_PERMISSION_DENIED, Forbids(admin, 0).GetCode())
}
