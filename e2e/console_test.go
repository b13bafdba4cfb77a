//go:build console

package e2e

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// TestTheConsoleInABrowser gives each file of console/test a new cluster.
func TestTheConsoleInABrowser(t *testing.T) {
	t.Parallel()
	configs := map[string]localcluster.Config{
		"walk.spec.ts": {Nodes: 3}, "faults.spec.ts": {Nodes: 3}, "moves.spec.ts": {Nodes: 4}, "roles.spec.ts": {Nodes: 3, Secure: true},
		"operate.spec.ts": {Nodes: 3}, "mend.spec.ts": {Nodes: 1}, "backlog.spec.ts": {Nodes: 3}, "sign-in.spec.ts": withSignIn(t),
		"forms.spec.ts": {Nodes: 1}, "resend.spec.ts": {Nodes: 1}, "slips.spec.ts": {Nodes: 1},
		"migrate.spec.ts": {Nodes: 1}, "tasks.spec.ts": {Nodes: 1, Flags: []string{"--documents", t.TempDir()}}, "dialogs.spec.ts": {Nodes: 1}, "truth.spec.ts": {Nodes: 1},
		"elections.spec.ts": {Nodes: 3}, "durations.spec.ts": {Nodes: 1}, "offers.spec.ts": {Nodes: 1}, "tenants.spec.ts": withSignIn(t),
		"races.spec.ts": {Nodes: 1}, "explain.spec.ts": {Nodes: 1}, "addresses.spec.ts": withSignIn(t), "feel.spec.ts": {Nodes: 1},
		"hold.spec.ts": {Nodes: 1}, "lists.spec.ts": {Nodes: 3}, "one-set.spec.ts": {Nodes: 1, Flags: []string{"--documents", t.TempDir()}},
	}
	specs, err := filepath.Glob("../console/test/*.spec.ts")
	require.NoError(t, err)
	require.Len(t, specs, len(configs))
	for _, spec := range specs {
		name := filepath.Base(spec)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launch(t, configs[name])
			// Playwright bounds each test. A whole file may take longer than hangTimeout on a slow machine.
			browser := exec.CommandContext(t.Context(), "npx", "playwright", "test", name, "--output", "test-results/"+name)
			browser.Dir = "../console"
			browser.Env = append(os.Environ(), "no_proxy=*", "CLUSTER="+c.forBrowser())
			output, err := browser.CombinedOutput()
			require.NoError(t, err, "%s", output)
			t.Logf("%s", output)
		})
	}
}

// withSignIn returns a cluster whose console is at its first node, and whose people sign in at a provider.
func withSignIn(t *testing.T) localcluster.Config {
	provider := authtest.Start(t, time.Hour)
	var consoleURL string
	return localcluster.Config{Nodes: 3, Secure: true, Prepare: func(n *localcluster.Node) error {
		consoleURL = cmp.Or(consoleURL, "https://"+n.HTTP)
		n.Flags = append(n.Flags, "--oidc-issuer", provider.URL, "--oidc-audience", authtest.Audience,
			"--oidc-client-id", authtest.ConsoleClient, "--console-url", consoleURL)
		return nil
	}}
}

// forBrowser describes the cluster as console/test/cluster.ts reads it.
func (c *cluster) forBrowser() string {
	var nodes []object
	for _, n := range c.Nodes {
		nodes = append(nodes, object{"url": c.Login.URL(n.HTTP), "pid": n.PID()})
	}
	described := object{"nodes": nodes, "adminToken": c.Admin.Token}
	if c.Admin.Token != "" {
		token, err := auth.AddToken(c.TokensFile(), "viewer", api.RoleRead, time.Time{})
		require.NoError(c.t, err)
		described["readToken"] = token
	}
	text, err := json.Marshal(described)
	require.NoError(c.t, err)
	return string(text)
}
