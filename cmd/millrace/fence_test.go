package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An upgrade passes one command line to both programs, and the earlier one has this flag.
func TestFenceAfterIsStillAcceptedWithAWarning(t *testing.T) {
	node, _, err := root.Find([]string{"node"})
	require.NoError(t, err)
	flag := node.Flags().Lookup("fence-after")
	require.NotNil(t, flag)
	require.NoError(t, flag.Value.Set("1m"))
	require.Contains(t, flag.Deprecated, "has no effect")
}
