package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachCommandThatSuspendsTakesElementsToHoldBefore(t *testing.T) {
	for _, args := range [][]string{{"suspend", "5"}, {"suspend", "--process", "shipment"}, {"batch", "create", "suspend", "--yes", "--process", "shipment"}} {
		seen, err := requestsOf(t, append(args, "--hold-before", "ok,ship")...)
		require.NoError(t, err, "%q", args)
		named := append(append(seen[0].GetSuspend().GetHoldBefore(), seen[0].GetSuspendProcess().GetHoldBefore()...), seen[0].GetCreateBatch().GetHoldBefore()...)
		require.Equal(t, []string{"ok", "ship"}, named, "%q", args)
	}
	_, err := requestsOf(t, cancelShipments("--hold-before", "ok")...)
	require.ErrorContains(t, err, "only suspend takes")
}
