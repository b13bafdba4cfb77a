package node

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/lane"
)

type countingNetwork struct{ sent int }

func (n *countingNetwork) Send(string, lane.Channel, []byte) { n.sent++ }

func writeVMClock(t *testing.T, path string, flags, generation uint64) {
	page := append([]byte("VCLK"), make([]byte, 4092)...)
	binary.LittleEndian.PutUint64(page[24:], flags)
	binary.LittleEndian.PutUint64(page[104:], generation)
	require.NoError(t, os.WriteFile(path, page, 0o600))
}

func TestARestoredMachineSendsNothingAndForgetsItsMarks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vmclock")
	network := new(countingNetwork)
	var stopped error
	start := func() engine.Config {
		config := engine.Config{Network: network, Disks: identity.Disks{BootID: "boot-"}, Fatal: func(err error) { stopped = err }}
		t.Cleanup(guardGeneration(&config, path, slog.New(slog.DiscardHandler)))
		return config
	}
	require.Same(t, network, start().Network, "there is no device")
	writeVMClock(t, path, 0, 7)
	require.Same(t, network, start().Network, "the device has no counter")

	writeVMClock(t, path, 1<<8, 7)
	first := start()
	require.Equal(t, first.BootID, start().BootID)
	first.Network.Send("peer", lane.Trunk, nil)
	require.NoError(t, stopped)

	writeVMClock(t, path, 1<<8, 8)
	first.Network.Send("peer", lane.Trunk, nil)
	require.ErrorIs(t, stopped, errMachineRestored)
	require.Equal(t, 1, network.sent)
	require.NotEqual(t, first.BootID, start().BootID)
}
