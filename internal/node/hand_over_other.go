//go:build !unix

package node

import (
	"net"
	"os"
	"os/exec"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
)

// Continue ends the process. The next build is its parent, and goes on.
func (*HandedOver) Continue() error {
	os.Exit(upgrade.ExitCode)
	return nil
}

// Continue runs the earlier build as a child process, and this build as another once that has handed over.
func (b *EarlierBuild) Continue() error {
	earlier := child(b.binary)
	earlier.Env = append(os.Environ(), upgrade.NextBinary+"="+b.self)
	if err := earlier.Run(); earlier.ProcessState.ExitCode() != upgrade.ExitCode {
		return err
	}
	return child(b.self).Run()
}

func child(binary string) *exec.Cmd {
	return &exec.Cmd{Path: binary, Args: append([]string{binary}, os.Args[1:]...), Stdout: os.Stdout, Stderr: os.Stderr}
}

func inheritSockets() []net.Listener { return nil }

func (*listeners) passSockets() string { return "" }
