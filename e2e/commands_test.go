package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func (d endpoint) command(args []string) (string, error) {
	cmd := exec.CommandContext(boundedContext(d.t), binary, args...)
	cmd.Env = slices.Concat(os.Environ(), d.login, []string{"MILLRACE_ADDRESS=" + d.address})
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// run returns the output of a client command that succeeds.
func (d endpoint) run(args ...string) string {
	d.t.Helper()
	output, err := d.command(args)
	require.NoError(d.t, err, output)
	return output
}

// refuses returns the output of a client command that fails.
func (d endpoint) refuses(args ...string) string {
	d.t.Helper()
	output, err := d.command(args)
	require.Error(d.t, err, output)
	return output
}

func TestEveryClientCommandWorks(t *testing.T) {
	t.Parallel()
	d := launch(t, localcluster.Config{Nodes: 3}).endpoint(1)
	require.Contains(t, d.refuses("start", "order"), "deploy it first")
	require.Contains(t, d.run("deploy", "testdata/order.bpmn"), "Deployed order version 1")
	start := []string{"start", "order", "--business-id", "B-1", "--request-id", "r", "--json", "--variables", `{"ref": "o-1", "queue": "q", "count": 3, "hold": "PT1H"}`}
	key := decode[rest.Started](t, d.run(start...)).ProcessInstanceKey
	require.Equal(t, key, decode[rest.Started](t, d.run(start...)).ProcessInstanceKey)
	name := fmt.Sprint(key)

	await(t, "the job is counted", func() bool { return regexp.MustCompile(`(?m)^\S+ +1 +\S+ +none$`).MatchString(d.run("queues")) })
	d.pack(key)
	require.Contains(t, d.run("message", "remark", "--instance", name), "Sent remark")
	require.Contains(t, d.run("signal", "recall-q"), "Broadcast recall-q")
	require.Contains(t, d.run("message", "paid", "--key", "o-1", "--variables", `{"price": 2}`), "Published paid")
	d.waitOf(key, "TIMER")
	require.Regexp(t, `(?s)"total":6.*TIMER at hold`, d.run("instances", name))
	require.Contains(t, d.run("move-timer", name, "hold", "2999-01-01T00:00:00Z"), "is due 2999")
	require.Contains(t, d.run("cancel", name), "Cancelled")
	require.Regexp(t, `(?s)INSTANCE_STARTED.*remark.*SIGNAL_RECEIVED.*MESSAGE_RECEIVED +pay.*INSTANCE_TERMINATED`, d.run("journal", name))
	requireFolds(d, key)
	require.Regexp(t, name+` +order +1 +TERMINATED .* B-1`, d.run("instances"))
	require.Len(t, decode[rest.Cluster](t, d.run("status", "--json")).Nodes, 3)
	require.Contains(t, d.run("status"), d.address)
}

// wellKnownPorts is held while a demo runs, since two would race for them.
var wellKnownPorts sync.Mutex

func demoCommand(t *testing.T) *exec.Cmd {
	wellKnownPorts.Lock()
	t.Cleanup(wellKnownPorts.Unlock)
	return exec.CommandContext(boundedContext(t), binary, "demo")
}

func TestTheDemoAccountsForEveryShipment(t *testing.T) {
	t.Parallel()
	output, err := demoCommand(t).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "accounted for")
}

var (
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	shownLine  = regexp.MustCompile(`(?m)^# → (.*)$`)
)

// The tutorial shows what a command prints in comments, with … for what it leaves out.
func TestTheTutorialOfTheReadmeWorks(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	_, tutorial, _ := strings.Cut(string(readme), "\n## Five minutes with curl\n")
	tutorial, _, _ = strings.Cut(tutorial, "\n## ")
	var script string
	for _, block := range shellBlock.FindAllStringSubmatch(tutorial, -1) {
		script += block[1]
	}
	var shown []string
	for _, line := range shownLine.FindAllStringSubmatch(script, -1) {
		shown = append(shown, strings.ReplaceAll(regexp.QuoteMeta(line[1]), "…", ".*"))
	}
	require.NotEmpty(t, shown)

	c := launch(t, localcluster.Config{Nodes: 3})
	for i, n := range c.Nodes {
		script = strings.ReplaceAll(script, fmt.Sprint("localhost:", 8080+i), n.HTTP)
	}
	shell := exec.CommandContext(boundedContext(t), "bash", "-euc", strings.ReplaceAll(script, "\nmillrace ", "\n"+binary+" "))
	shell.Dir = ".."
	shell.Env = append(os.Environ(), "no_proxy=*", "MILLRACE_ADDRESS="+c.Nodes[0].HTTP)
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, "(?s)"+strings.Join(shown, ".*"), string(output))
	require.NotContains(t, string(output), "about:blank", "a command was refused")
}
