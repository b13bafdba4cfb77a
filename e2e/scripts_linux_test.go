//go:build clients || open

package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

const scriptLimit = 90 * time.Second

// Each script leaves something behind under the rules of an earlier release, upgrades its cluster, and judges the outcome.
func TestUpgradeScripts(t *testing.T) {
	t.Parallel()
	scripts, err := filepath.Glob("testdata/upgrade/*.py")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	for _, script := range scripts {
		name := strings.TrimSuffix(filepath.Base(script), ".py")
		if slices.Contains([]string{"lib", "renamings", "webhooks"}, name) {
			continue // The others import these.
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			earlierBuilds(t)
			output, err := runScript(t, scriptLimit, "python3", script)
			require.NoError(t, err, output)
			require.NotContains(t, output, "DEFECT STANDS")
			require.Contains(t, output, "held:")
		})
	}
}

// runScript runs a command whose script starts nodes through testdata/rig.py, on ports of its own.
func runScript(t *testing.T, limit time.Duration, command ...string) (output string, err error) {
	source, err := filepath.Abs("..")
	require.NoError(t, err)
	firstPort, claim, err := localcluster.ReservePorts()
	require.NoError(t, err)
	defer claim.Close()
	scratch := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Env = append(os.Environ(), "MILLRACE_BIN="+binary, "MILLRACE_SRC="+source, "PYTHONPATH="+filepath.Join(source, "e2e/testdata"),
		"PYTHONDONTWRITEBYTECODE=1", "TMPDIR="+scratch, "XDG_STATE_HOME="+scratch, fmt.Sprint("PORT_BASE=", firstPort))
	// A script that runs out of time takes its nodes with it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	printed, err := cmd.CombinedOutput()
	return string(printed), err
}
