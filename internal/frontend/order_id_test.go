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

func TestARepeatIsRecognisedByWhatWasStoredWithoutItsCallersName(t *testing.T) {
	for _, req := range []*api.Request{
		{Op: &api.Request_Start{Start: new(api.Start)}},
		{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: 1}}, Scope: api.ScopeOfTenants()},
	} {
		stored := fingerprint(req)
		req.Actor = "ada"
		adas := commandOf(req)
		req.Actor = "bob"
		require.True(t, adas.Repeats(stored))
		require.False(t, commandOf(req).Repeats(adas.Fingerprint))
	}
}
