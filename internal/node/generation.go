package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Noticing that a virtual machine has been restored together with its memory.
//
// The problem: the process and its high-water mark are set back with the disk, so all looks as it does after a pause.
// Only the hypervisor knows better. With a VMClock device, it changes a counter before the machine runs again.
//
// The invariant: a run of the node sends nothing to its peers under another value of the counter than it began with.
//
// The steps:
//
//  1. The counter is read before each frame is sent. If it has changed, the frame is dropped and the node starts again.
//  2. The names of the marks include the counter, so that start is like one after a reboot.

// These are from the layout of the device, in Linux's vmclock-abi.h.
const (
	vmclockMagic         = "VCLK"
	vmclockFlagsAt       = 24
	vmclockGenerationAt  = 104
	vmclockHasGeneration = 1 << 8
)

var (
	errMachineRestored = errors.New("this machine has been restored from a snapshot")
	errNoGeneration    = errors.New("the device has no generation counter")
)

// A generationGuard is a network that falls silent once the machine has been restored.
type generationGuard struct {
	mesh.Network
	device *os.File
	began  uint64
	stop   func(error)
}

// guardGeneration puts an engine under the guard of a VMClock device, if the machine has one.
func guardGeneration(config *engine.Config, path string, logger *slog.Logger) (release func()) {
	device, err := os.Open(path)
	g := &generationGuard{Network: config.Network, device: device, stop: config.Fatal}
	if err == nil {
		g.began, err = g.read()
	}
	if err == nil {
		config.Network = g
	} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errNoGeneration) {
		logger.Warn("cannot read --vmclock, so this node would not notice if its machine were restored with its memory", "error", err)
	}
	if g.began != 0 {
		config.BootID += fmt.Sprintf("%x-", g.began)
	}
	return func() { _ = device.Close() }
}

func (g *generationGuard) read() (uint64, error) {
	var page [vmclockGenerationAt + 8]byte
	if _, err := g.device.ReadAt(page[:], 0); err != nil {
		return 0, err
	}
	if string(page[:len(vmclockMagic)]) != vmclockMagic {
		return 0, fmt.Errorf("%s is no VMClock device", g.device.Name())
	}
	if binary.LittleEndian.Uint64(page[vmclockFlagsAt:])&vmclockHasGeneration == 0 {
		return 0, errNoGeneration
	}
	return binary.LittleEndian.Uint64(page[vmclockGenerationAt:]), nil
}

func (g *generationGuard) Send(address string, channel lane.Channel, frame []byte) {
	if now, err := g.read(); err != nil || now != g.began {
		g.stop(errMachineRestored)
		return
	}
	g.Network.Send(address, channel, frame)
}
