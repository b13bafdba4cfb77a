//go:build open

package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// A bugScript shows an open bug. It is in a folder of testdata/open, under the bug's name.
type bugScript struct {
	openBug, folder string
	byChance        bool // The bug depends on timing, so it does not show in every run.
	mended          bool // It is the part of an open bug that has been mended, and must not show.
}

var bugScripts = []bugScript{
	{mended: true, openBug: "old-backlog-ends-differently", folder: "upgrade"},
	{mended: true, openBug: "old-event-subprocess-uncompensated", folder: "upgrade"},
	{mended: true, openBug: "migrated-wait-loses-its-route", folder: "upgrade"},
	{mended: true, openBug: "migrated-wait-of-version-2", folder: "upgrade"},
	{mended: true, openBug: "old-input-taken-twice-after-migration", folder: "upgrade"},
	{mended: true, openBug: "copy-for-former-process", folder: "upgrade"},
	{mended: true, openBug: "added-event-takes-old-input", folder: "upgrade"},
	{mended: true, openBug: "repeat-across-old-renaming", folder: "upgrade"},
	{mended: true, openBug: "restore-after-old-renaming", folder: "upgrade"},
	{mended: true, openBug: "late-repeat-across-old-change", folder: "upgrade"},
	{mended: true, openBug: "late-restore-after-old-change", folder: "upgrade"},
	{mended: true, openBug: "added-event-after-window", folder: "upgrade"},
	{mended: true, openBug: "old-instances-lack-data", folder: "upgrade"},
	{mended: true, openBug: "old-backlog-in-snapshot", folder: "upgrade"},
	{mended: true, openBug: "old-event-subprocess-migrated", folder: "upgrade"},
	{mended: true, openBug: "suspended-under-version-3", folder: "upgrade"},
	{mended: true, openBug: "cell-ahead-at-upgrade", folder: "upgrade"},
	{mended: true, openBug: "old-event-subprocess-dropped", folder: "upgrade"},
	{mended: true, openBug: "old-subprocess-lacks-variables", folder: "upgrade"},
	{mended: true, openBug: "old-suspension-misses-message", folder: "upgrade"},
	{mended: true, openBug: "signal-event-without-key", folder: "upgrade"},
}

func TestOpenBugs(t *testing.T) {
	// The scripts mostly wait, so more run at once than t.Parallel would allow.
	var running sync.WaitGroup
	var machine sync.RWMutex
	for _, script := range bugScripts {
		running.Go(func() {
			t.Run(script.openBug, func(t *testing.T) { script.expectFailure(t, &machine) })
		})
	}
	running.Wait()
}

func (s bugScript) expectFailure(t *testing.T, machine *sync.RWMutex) {
	if s.folder == "upgrade" {
		earlierBuilds(t)
	}
	shown, output, err := s.run(t, machine.RLocker(), 90*time.Second)
	if s.mended {
		require.True(t, !shown && err == nil, "%v:\n%s", err, output)
		return
	}
	if !shown && s.byChance {
		t.Skipf("The known issue did not show in this run (%v):\n%s", err, output)
	}
	if !shown {
		t.Logf("The others may have starved the script, so it runs again alone (%v):\n%s", err, output)
		shown, output, err = s.run(t, machine, 5*time.Minute)
	}
	require.True(t, shown || err == nil, "the script reached no verdict (%v):\n%s", err, output)
	knownissue.Expect(t, s.openBug, "DEFECT STANDS", func(t testing.TB) {
		if shown {
			t.Error(output)
		}
	})
}

// run reports whether the script showed its bug. If it did not, an error means that it could not judge.
func (s bugScript) run(t *testing.T, machine sync.Locker, limit time.Duration) (shown bool, output string, err error) {
	machine.Lock()
	defer machine.Unlock()
	source, err := filepath.Abs("..")
	require.NoError(t, err)
	scripts := filepath.Join(source, "e2e/testdata/open")
	scratch := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	script := filepath.Join(scripts, s.folder, strings.ReplaceAll(s.openBug, "-", "_")+".py")
	cmd := exec.CommandContext(ctx, "unshare", "-rn", "sh", "-c", `ip link set lo up && exec python3 "$0"`, script)
	cmd.Env = append(os.Environ(), "MILLRACE_BIN="+binary, "MILLRACE_SRC="+source, "PYTHONPATH="+scripts,
		"PYTHONDONTWRITEBYTECODE=1", "TMPDIR="+scratch, "XDG_STATE_HOME="+scratch)
	// A script that runs out of time takes its nodes with it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	printed, err := cmd.CombinedOutput()
	return strings.Contains(string(printed), "DEFECT STANDS"), string(printed), err
}
