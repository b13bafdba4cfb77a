package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func TestAnOperatorsOrdersAreLoggedWithTheirActorAtAnyLevel(t *testing.T) {
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	c := loopback(t)
	c.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
	c.Auth.Tokens = filepath.Join(dir, "tokens")
	token, err := auth.AddToken(c.Auth.Tokens, "ada", api.RoleAdmin, time.Time{})
	require.NoError(t, err)
	l := start(t, c)
	ask := asker(t, l, token)
	deploySketch(t, ask, "start -> end")
	started := ask(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "p", Await: new(api.Await)}}})
	require.Equal(t, api.Code_OK, started.Code, started.Detail)
	shard := ask(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}}).GetCluster().Shards[0].Id

	post := func(path string) int {
		req, err := http.NewRequestWithContext(t.Context(), "POST", fmt.Sprintf("http://%s%s", l.httpListener.Addr(), path), nil)
		require.NoError(t, err)
		req.Header.Set("Authorization", "Bearer "+token)
		req.Close = true
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		return resp.StatusCode
	}
	for path, line := range map[string]string{
		fmt.Sprintf("/v2/process-instances/%d/deletion", started.Key): "operation=erase actor=ada",
		fmt.Sprintf("/api/v1/shards/%d/set-aside?command=7", shard):   "command=7 instance=0 operation=set_aside actor=ada",
		fmt.Sprintf("/api/v1/shards/%d/view/rebuild", shard):          "order=rebuild operation=steer_view actor=ada",
		fmt.Sprintf("/api/v1/shards/%d/accept-data-loss", shard):      "operation=accept_loss actor=ada outcome=INVALID_STATE",
		"/api/v1/cluster/founding":                                    "operation=found_cluster actor=ada",
	} {
		status := post(path)
		text, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		require.Regexp(t, "msg=audit .*"+line, string(text), "%s got %d", path, status)
	}
}

func TestRefusalsBehindTheGuardAndErasuresByFilterAreAudited(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := startCompany(t, map[string]string{"old": "read"})
	acme := c.in("acme")
	c.fetch(403, "old", "GET", "/api/v1/shards/1/instances", "")
	c.fetch(403, "old", "GET", "/api/v1/timers?hours=2", "")
	acme.fetch(404, "admin", "POST", "/v2/cluster-variables/tenants/globex", `{"name":"url","value":"x"}`)
	c.fetch(200, "admin", "POST", "/v2/process-instances/deletion", `{"filter":{"businessId":"private"}}`)
	text, err := os.ReadFile(c.log)
	require.NoError(t, err)
	for _, line := range []string{"operation=list_instances actor=old", "operation=count actor=old", "tenant=globex", "type=DELETE_PROCESS_INSTANCE operation=create_batch actor=admin"} {
		require.Regexp(t, "msg=audit .*"+line, string(text))
	}
	require.NotContains(t, string(text), "private")
}
