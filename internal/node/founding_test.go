package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeOnLoopbackFoundsAClusterWithoutAnOrder(t *testing.T) {
	for address, needsOrder := range map[string]bool{
		"127.0.0.1:7400": false, "localhost:7400": false, "[::1]:7400": false, ":7400": true, "0.0.0.0:7400": true, "kestrel-1:7400": true,
	} {
		c := Config{PeerListen: address}
		require.Equal(t, needsOrder, c.ReachableByOtherMachines(), address)
	}
}
