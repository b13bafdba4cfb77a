package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A fence can keep two sound replicas from serving, so only an operator may ask for one.
func TestFencesAreOffByDefault(t *testing.T) {
	node, _, err := root.Find([]string{"node"})
	require.NoError(t, err)
	after, err := node.Flags().GetDuration("fence-after")
	require.NoError(t, err)
	require.Zero(t, after)
}
