package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// EarlierBuild is what Run returns if the node is to run an earlier release's binary, until that has handed over.
type EarlierBuild struct {
	error
	binary, self string
}

// findEarlierBuild turns the engine's need for an earlier build into an EarlierBuild, or says how to get one.
// It leaves other errors as they are.
func findEarlierBuild(ending error, logger *slog.Logger) error {
	var needed *engine.NeedsEarlierBuild
	if !errors.As(ending, &needed) {
		return ending
	}
	self, err := os.Executable()
	if err != nil {
		return errors.Join(needed, err)
	}
	// The later programs must be there too, or all nodes would stop at once after the first switch.
	var binary string
	for version := uint32(record.ClusterVersion - 1); version >= needed.Version; version-- {
		wanted := filepath.Join(filepath.Dir(self), fmt.Sprint("millrace-v", version))
		binary, err = exec.LookPath(wanted)
		if err != nil {
			return fmt.Errorf("%w, which takes the program %s; no data was changed: copy it there from this release, "+
				"or from bin/ after `make build` in a clone with git's history (%w)", needed, wanted, errors.Unwrap(err))
		}
	}
	if os.Getenv(upgrade.NextBinary) == self {
		return fmt.Errorf("%w, but %s is not the program of that cluster version", needed, binary)
	}
	logger.Info("running the earlier build until the cluster has switched", "program", binary)
	return &EarlierBuild{error: needed, binary: binary, self: self}
}
