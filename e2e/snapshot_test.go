package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeWhoseMachineIsRestoredAsksBothPeersAgain(t *testing.T) {
	t.Parallel()
	const flagsAt, generationAt = 24, 104
	device, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
	require.NoError(t, err)
	defer device.Close()
	page := append([]byte("VCLK"), make([]byte, 4092)...)
	page[flagsAt+1] = 1
	_, err = device.Write(page)
	require.NoError(t, err)
	c := found(t, 3, "--vmclock", device.Name())
	key := c.endpoint(0).start(order{ref: "o-1"})

	c.Nodes[2].Kill()
	_, err = device.WriteAt([]byte{1}, generationAt)
	require.NoError(t, err)
	await(t, "the node doubts its disk", func() bool { return strings.Contains(c.endpoint(0).try(get("/readyz")).body, "cannot prove") })
	c.revive(c.Nodes[2])
	require.NotEmpty(t, c.endpoint(0).journal(key))
}
