package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGuardPermitsOnePeerAtATimeAndOnlyOnceItIsDurable(t *testing.T) {
	var g fastForwardGuard
	request := func(node, index uint64) string {
		writeFlag, permit := g.request(node, index)
		return fmt.Sprintf("write=%t permit=%t", writeFlag, permit)
	}
	const nothing = "write=false permit=false"
	require.Equal(t, "write=true permit=false", request(2, 100))
	require.Equal(t, nothing, request(2, 100), "the flag is not on the disk yet")
	require.False(t, g.onPeerStored(2, 100))
	g.onFlagWritten()
	require.Equal(t, nothing, request(3, 100), "a second peer")
	require.Equal(t, "write=false permit=true", request(2, 150))

	require.False(t, g.onPeerStored(2, 100), "the permit was for a later checkpoint")
	require.False(t, g.onPeerStored(3, 150))
	require.True(t, g.onPeerStored(2, 150))
	require.Equal(t, nothing, request(2, 200), "the flag is being cleared")
	g.onFlagCleared()
	require.Equal(t, "write=true permit=false", request(3, 200))
}

func TestAGuardKeepsItsIndexWhenItsOwnStoreIsDiscarded(t *testing.T) {
	var g fastForwardGuard
	g.request(2, 100)
	g.onFlagWritten()
	g.reset()
	g.load(2, 0)
	require.False(t, g.onPeerStored(2, 99))
	require.True(t, g.onPeerStored(2, 100))
}
