//go:build open

package e2e

import (
	"flag"
	"os"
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
	long            bool // It takes minutes, many nodes, or root and nft, so only `make soak` runs it.
}

const longScriptLimit = 7 * time.Minute

var longScripts = flag.Bool("long-scripts", false, "also run the long scripts of the open bugs")

var bugScripts = []bugScript{
	{openBug: "renewal-passes-job-limit", folder: "operator"},
	{openBug: "departed-loop-refuses-messages", folder: "delivery", long: true},
	{openBug: "changes-need-every-shard", folder: "record", long: true},
	{openBug: "catalog-outage-multiplies-wait", folder: "time", long: true},
	{openBug: "clock-jump-stops-writes", folder: "time", long: true},
	{openBug: "drill-promotion-stops-primary", folder: "operator", long: true},
	{openBug: "wait-misses-input-around-step", folder: "time", long: true},
	{openBug: "cut-cell-stops-after-step-back", folder: "time", long: true},
	{openBug: "arbiter-in-zone-of-replica", folder: "replication", long: true},
	{openBug: "counts-never-answer", folder: "stress", long: true},
	{openBug: "old-versions-slow-restart", folder: "stress", long: true},
}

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
	if s.long && !*longScripts {
		t.Skip("only with -long-scripts")
	}
	limit := scriptLimit
	if s.long {
		limit = longScriptLimit
	}
	shown, output, err := s.run(t, machine.RLocker(), limit)
	if !shown && s.byChance {
		t.Skipf("The known issue did not show in this run (%v):\n%s", err, output)
	}
	if !shown {
		t.Logf("The others may have starved the script, so it runs again alone (%v):\n%s", err, output)
		shown, output, err = s.run(t, machine, longScriptLimit)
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
	namespaces := "-rn"
	if os.Geteuid() == 0 { // A user namespace has only one group, and some long scripts give each node its own.
		namespaces = "-n"
	}
	output, err = runScript(t, limit, "unshare", namespaces, "sh", "-c", `ip link set lo up && exec python3 "$0"`, script)
	return strings.Contains(output, "DEFECT STANDS"), output, err
}
