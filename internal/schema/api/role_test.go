package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKindOfRequestNeedsARole(t *testing.T) {
	ops := new(Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		req := new(Request)
		req.ProtoReflect().Mutable(ops.Get(i))
		if req.Role() < RoleRead {
			t.Errorf("%T has no role: give it one in role.go", req.Op)
		}
	}
}

func TestNobodyMayUseWhatDeclaresNoRole(t *testing.T) {
	admin := WithCaller(t.Context(), Caller{Role: RoleAdmin})
	require.Nil(t, Forbids(admin, RoleAdmin))
	require.Equal(t, Code_PERMISSION_DENIED, Forbids(admin, 0).GetCode())
}
