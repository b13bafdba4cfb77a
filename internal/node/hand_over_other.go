//go:build !unix

package node

import (
	"os"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
)

// Continue ends the process. The next build is its parent, and goes on.
func (*HandedOver) Continue() error {
	os.Exit(upgrade.ExitCode)
	return nil
}

func (*listeners) bequeath() string { return "" }
