package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAnOrdersIDBelongsToItsCaller(t *testing.T) {
	of := func(user string) uint64 { return orderID(&api.Request{RequestId: "id", Scope: &api.Scope{User: user}}) }
	require.NotEqual(t, of("ada"), of("bob"))
	require.Equal(t, idHash("id"), of(""), "stored orders keep their ids")
}
