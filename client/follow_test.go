package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
)

func TestFollowYieldsEachEventOnceAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var versions []int64
		for event, err := range oneNode(t, gatewaytest.GrowingJournal()).Follow(t.Context(), 7, client.Event{}) {
			require.NoError(t, err)
			versions = append(versions, event.Version)
		}
		require.Equal(t, []int64{1, 2, 3}, versions)
	})
}
