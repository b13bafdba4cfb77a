package verify

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/check"
	"github.com/millrace-io/millrace/internal/tools/verify/faults"
)

// keptOnFailure returns a folder that is removed only if the test passes.
func keptOnFailure(t *testing.T) string {
	dir, err := os.MkdirTemp("", "millrace-verify-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the record and the logs are in", dir)
		} else {
			require.NoError(t, os.RemoveAll(dir))
		}
	})
	return dir
}

// run builds the engine with the given tags, and verifies it.
func run(t *testing.T, tags string, cfg Config) *check.Report {
	t.Parallel()
	cfg.Binary = filepath.Join(t.TempDir(), "millrace")
	cfg.Dir = keptOnFailure(t)
	cfg.Progress = t.Output()
	cfg.Rate = 30
	cfg.Seed = 1
	output, err := exec.Command("go", "build", "-pgo=off", "-tags", tags, "-o", cfg.Binary, "../../../cmd/millrace").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, Record(t.Context(), cfg))
	report, err := Check(filepath.Join(cfg.Dir, RecordFile), "")
	require.NoError(t, err)
	return report
}

func TestTheEngineKeepsItsPromisesUnderFaults(t *testing.T) {
	report := run(t, "", Config{Nodes: 5, Faults: faults.Kinds(), Duration: 30 * time.Second})
	t.Log(report)
	for _, p := range report.Promises {
		if p.ID != "Readiness" { // Only the aimed schedule watches /readyz.
			require.Equal(t, check.Held, p.Verdict, p.ID)
		}
	}
}

func TestAnEngineThatForgetsRequestIDsIsCaught(t *testing.T) {
	report := run(t, "forgetful", Config{Nodes: 3, Duration: 5 * time.Second})
	require.ErrorContains(t, report.Err(), "P1")
	require.Contains(t, report.String(), "never-twice broken")
}

// The doubled instances are ones that no client was told of, so the audit has to find them by itself.
func TestKeepingToItsOwnInstancesStillCatchesThatEngine(t *testing.T) {
	report := run(t, "forgetful", Config{Nodes: 3, Duration: 3 * time.Second, OwnOnly: true})
	require.Contains(t, report.String(), "never-twice broken")
	require.NotContains(t, report.String(), "feed-complete broken")
}
