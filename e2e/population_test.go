package e2e

import (
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/bench"
)

// inStep runs a benchmark as two generators that meet, and returns the first one's output.
func (c *cluster) inStep(args ...string) string {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	require.NoError(c.t, free.Close())
	var generators sync.WaitGroup
	outputs := make([]string, 2)
	for i, generator := range []string{"1/2", "2/2"} {
		generators.Go(func() {
			output, err := c.endpoint(i).command(append([]string{"bench"}, append(args[:len(args):len(args)], "--meet", free.Addr().String(), "--generator", generator)...))
			assert.NoError(c.t, err, output)
			outputs[i] = output
		})
	}
	generators.Wait()
	return outputs[0]
}

func TestResidentsThatOneGeneratorLoadedServeTwoOthers(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	require.Contains(t, c.endpoint(0).run("bench", "residents", "--population", "p", "--residents", "100"), "300 residents")
	require.Contains(t, c.endpoint(0).refuses("bench", "shipments", "--population", "q", "--residents", "100", "--rate", "20"), "load it first")
	output := c.inStep("shipments", "--population", "p", "--residents", "100", "--rate", "20", "--duration", "1s", "--json")
	require.Regexp(t, `(?s)"wrong": 0,.*"residentsChecked": 300,.*"totalsChecked": true`, output)
	require.Regexp(t, `(?s)"meanNode".*"logWriteMs".*"coreSpeed": [1-9]`, output)
}

func TestATinyNightLosesANodeAndNothingElse(t *testing.T) {
	t.Parallel()
	night := exec.CommandContext(t.Context(), binary, "bench", "night", "--json", "--nodes", "3", "--unpinned", "--data", t.TempDir(),
		"--residents", "100", "--timers", "300", "--subscribers", "200", "--rate", "20", "--duration", "3s", "--restart-time", "12s")
	night.Stderr = t.Output()
	output, err := night.Output()
	require.NoError(t, err, "%s", output)
	report := decode[bench.Report](t, string(output))
	require.Len(t, report.Outages, 1)
	require.EqualValues(t, 300, report.StormTimers)
	require.EqualValues(t, 200, report.Subscribers)
	require.Positive(t, report.LastDeliveryMs)
	require.True(t, report.TotalsChecked)
	var burstJobs, completed int64
	for _, second := range report.Series {
		burstJobs += second.BurstJobs
		completed += second.Completed
	}
	require.GreaterOrEqual(t, burstJobs, int64(500))
	require.Equal(t, report.Accepted, completed)
}

func TestALoadThatWasKilledCanBeRunAgain(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	args := []string{"bench", "residents", "--address", d.address, "--population", "p", "--residents", "5000"}
	first := exec.CommandContext(t.Context(), binary, args...)
	require.NoError(t, first.Start())
	await(t, "a resident is on its timer", func() bool { return strings.Contains(d.must(get("/api/v1/counts")).body, `"hold"`) })
	_ = first.Process.Kill() // It may just have finished.
	_ = first.Wait()
	// Its leases must run out first, which takes longer than a command is usually given.
	output, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
