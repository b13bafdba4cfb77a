package localcluster

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A report is what the test binary says of itself when it is run as a node.
type report struct {
	Args []string
	CPUs []int
}

func flagValue(args []string, name string) string { return args[slices.Index(args, name)+1] }

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	if slices.Contains(os.Args, "--crash") {
		println("the disk is on fire")
		os.Exit(3)
	}
	panic(http.ListenAndServe(flagValue(os.Args, "--listen"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(report{os.Args, AllowedCPUs()})
	})))
}

func start(t *testing.T, cfg Config) *Cluster {
	c, err := Start(cfg)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func ask(t *testing.T, n *Node) (r report) {
	require.NoError(t, n.WaitReady(t.Context()))
	resp, err := n.get("/")
	require.NoError(t, err)
	defer resp.Body.Close()
	require.NoError(t, json.NewDecoder(resp.Body).Decode(&r))
	return r
}

func TestClustersDoNotShareAddresses(t *testing.T) {
	a := start(t, Config{Nodes: 2})
	b := start(t, Config{Nodes: 2})
	for _, n := range slices.Concat(a.Nodes, b.Nodes) {
		require.Equal(t, n.DataDir, flagValue(ask(t, n).Args, "--data"))
	}
}

func TestJoinListNamesAdvertisedAddresses(t *testing.T) {
	c := start(t, Config{Nodes: 4, Prepare: func(n *Node) error {
		n.Advertise = n.Name + ":1"
		return nil
	}})
	args := ask(t, c.Nodes[3]).Args
	require.Equal(t, "node-1:1,node-2:1,node-3:1", flagValue(args, "--join"))
	require.Equal(t, "node-4:1", flagValue(args, "--advertise"))
	require.Equal(t, "4", flagValue(args, "--expect"))
}

func TestEachNodeIsPinnedToItsCore(t *testing.T) {
	cpus := AllowedCPUs()
	for i, n := range start(t, Config{Nodes: 2, CPUs: cpus}).Nodes {
		require.Equal(t, []int{cpus[i%len(cpus)]}, ask(t, n).CPUs)
	}
}

func TestUsageOutlivesTheProcess(t *testing.T) {
	n := start(t, Config{Nodes: 1}).Nodes[0]
	ask(t, n)
	before := n.Usage()
	require.Positive(t, before.CPU)
	require.Positive(t, before.RSS)

	n.Pause()
	require.NoError(t, n.Stop())
	require.Zero(t, n.PID())
	require.Positive(t, n.Usage().CPU)
	require.GreaterOrEqual(t, n.Usage().PeakRSS, before.RSS)

	require.NoError(t, n.Start())
	ask(t, n)
	require.Greater(t, n.Usage().CPU, before.CPU)
}

func TestWaitReadyQuotesTheLogOfADeadNode(t *testing.T) {
	c := start(t, Config{Nodes: 1, Flags: []string{"--crash"}})
	require.ErrorContains(t, c.WaitReady(t.Context()), "the disk is on fire")
}

func TestCloseRemovesOnlyWhatIsTemporary(t *testing.T) {
	temporary := start(t, Config{Nodes: 1})
	kept := start(t, Config{Nodes: 2, Dir: t.TempDir()})
	require.NoError(t, temporary.Close())
	require.NoError(t, kept.Close())
	require.NoDirExists(t, temporary.Dir)
	require.NoDirExists(t, kept.Nodes[0].MarkDir)
	require.Equal(t, 2, NodesIn(kept.Dir))
}

func TestParseCPUs(t *testing.T) {
	cpus, err := ParseCPUs("8,0-2,1")
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2, 8}, cpus)
	for _, bad := range []string{"", "3-1", "-1", "a", "1-", "0-99999"} {
		_, err := ParseCPUs(bad)
		require.Error(t, err, bad)
	}
}
