//go:build open

package e2e

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// A bugScript shows an open bug. It is in a folder of testdata/open, under the bug's name.
type bugScript struct {
	openBug, folder string
	byChance        bool // The bug depends on timing, so it does not show in every run.
}

var bugScripts = []bugScript{}

func TestOpenBugs(t *testing.T) {
	var machine sync.RWMutex
	for _, script := range bugScripts {
		t.Run(script.openBug, func(t *testing.T) {
			t.Parallel()
			script.expectFailure(t, &machine)
		})
	}
}

func (s bugScript) expectFailure(t *testing.T, machine *sync.RWMutex) {
	if s.folder == "upgrade" {
		earlierBuilds(t)
	}
	shown, output, err := s.run(t, machine.RLocker(), scriptLimit)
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
	script := filepath.Join("testdata/open", s.folder, strings.ReplaceAll(s.openBug, "-", "_")+".py")
	output, err = runScript(t, limit, "unshare", "-rn", "sh", "-c", `ip link set lo up && exec python3 "$0"`, script)
	return strings.Contains(output, "DEFECT STANDS"), output, err
}
