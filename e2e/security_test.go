package e2e

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/millrace-io/millrace/internal/security/login"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// foundSecure returns a cluster with TLS, tokens and the process "order".
func foundSecure(t *testing.T, flags ...string) *cluster {
	c := launch(t, localcluster.Config{Nodes: 3, Secure: true, Flags: flags})
	c.endpoint(0).run("deploy", "testdata/order.bpmn")
	return c
}

func (c *cluster) dialAs(flags login.Flags) *client.Client {
	flags.CA = c.Admin.CA
	in, err := flags.Login()
	require.NoError(c.t, err)
	dialed, err := in.Dial(c.GRPCAddresses())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, dialed.Close()) })
	return dialed
}

func TestTheCommandsAndTheClientLogIn(t *testing.T) {
	t.Parallel()
	c := foundSecure(t)
	d := c.endpoint(1)
	ctx := boundedContext(t)
	reader := strings.TrimSpace(d.run("token", "dashboard", "--role", "read", "--tokens", c.TokensFile()))
	for i := range c.Nodes {
		await(t, "the new token is good", func() bool {
			_, err := c.endpoint(i).command([]string{"status", "--token", reader})
			return err == nil
		})
	}
	require.Contains(t, d.refuses("start", "order", "--token", reader), "needs the role write")
	require.Contains(t, d.refuses("status", "--token="), "needs a token")
	require.Contains(t, d.refuses("status", "--ca="), "give --ca")
	require.Contains(t, d.refuses("status", "--ca=", "--tls"), "unknown authority")

	start := client.StartRequest{ProcessID: "order", Variables: order{ref: "o-1"}.variables()}
	for token, want := range map[string]client.Code{"": client.CodeUnauthenticated, reader: client.CodePermissionDenied} {
		_, err := c.dialAs(login.Flags{Token: token}).Start(ctx, start)
		require.Equal(t, want, client.CodeOf(err))
		require.Equal(t, client.Refused, client.OutcomeOf(err))
	}
	require.NotContains(t, d.run("instances"), "order")
	d.run("bench", "shipments", "--rate", "20", "--duration", "1s", "--residents", "10")
	require.Regexp(t, `\ncompleted +[1-9]`, d.run("bench", "shipments", "--protocol", "zeebe", "--rate", "20", "--duration", "1s", "--residents", "10"))
}

func TestAClientOutlivesItsOAuthTokens(t *testing.T) {
	t.Parallel()
	provider := authtest.Start(t, 3*time.Second)
	c := foundSecure(t, "--oidc-issuer", provider.URL, "--oidc-audience", authtest.Audience)
	flow := login.Flags{TokenURL: provider.URL + authtest.TokenPath, ClientID: "write", ClientSecret: authtest.Secret, Audience: authtest.Audience}
	dialed := c.dialAs(flow)
	ctx := boundedContext(t)
	start := client.StartRequest{ProcessID: "order", Variables: order{ref: "o-1"}.variables()}
	await(t, "each node's stream has been opened with a third token", func() bool {
		_, err := dialed.Start(ctx, start)
		require.NoError(t, err)
		return provider.Granted.Load() >= 3*3
	})

	flow.ClientSecret = "a guess"
	_, err := c.dialAs(flow).Start(ctx, start)
	require.Equal(t, client.CodeUnauthenticated, client.CodeOf(err))
	c.endpoint(0).run("status", "--token=", "--oauth-url", flow.TokenURL, "--oauth-client-id", "read",
		"--oauth-client-secret", authtest.Secret, "--oauth-audience", authtest.Audience)
}

func TestANodeWithAForeignCertificateCannotJoin(t *testing.T) {
	t.Parallel()
	c := foundSecure(t)
	d := c.endpoint(0)
	foreign := t.TempDir()
	members := func() int { return len(decode[rest.Cluster](t, d.run("status", "--json")).Nodes) }
	var host string
	started, err := localcluster.Start(localcluster.Config{Nodes: 1, Binary: binary, Prepare: func(n *localcluster.Node) error {
		host, _, _ = net.SplitHostPort(n.Peer)
		d.run("certs", "--dir", foreign, host)
		n.Flags = []string{"--certs", filepath.Join(foreign, host), "--join", c.Nodes[0].Peer, "--expect", "3", "--machine", "late"}
		// It trusts the cluster, whose ca.crt is no secret, so only the cluster can object.
		return trustAlso(filepath.Join(foreign, host, "ca.crt"), c.Admin.CA)
	}})
	require.NoError(t, err)
	defer started.Close()
	await(t, "the stranger has been turned away for a while", func() bool {
		log := c.log(started.Nodes[0])
		return bytes.Contains(log, []byte("link to a peer is down")) && bytes.Contains(log, []byte("waiting for a cluster"))
	})
	require.Equal(t, 3, members())

	// The same process is let in with the cluster's certificate, so nothing else kept it out.
	d.run("certs", "--dir", c.CertsDir(), host)
	require.NoError(t, os.RemoveAll(filepath.Join(foreign, host)))
	require.NoError(t, os.Rename(filepath.Join(c.CertsDir(), host), filepath.Join(foreign, host)))
	await(t, "it has joined", func() bool { return members() == 4 })
}

func trustAlso(file, authority string) error {
	both, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	other, err := os.ReadFile(authority)
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(both, other...), 0o600)
}

func TestNeitherVariablesNorTokensAreLogged(t *testing.T) {
	t.Parallel()
	const secret = "4111-1111-1111-1111"
	c := foundSecure(t)
	dialed := c.dialAs(c.Admin)
	ctx := boundedContext(t)
	useEveryWay(ctx, t, dialed, secret)
	c.endpoint(0).refuses("start", "order", "--token", secret)
	c.killAll()
	c.revive(c.Nodes...)
	for _, n := range c.Nodes {
		require.NotContains(t, string(c.log(n)), secret)
		require.NotContains(t, string(c.log(n)), c.Admin.Token)
	}
}

// useEveryWay sends text in variables that are taken, that are refused, and that cause incidents.
func useEveryWay(ctx context.Context, t *testing.T, c *client.Client, text string) {
	for variables, want := range map[string]client.Code{
		`{"ref": "` + text + `", "queue": "q", "count": "` + text + `", "hold": "` + text + `"}`: client.CodeOK,
		`{"queue": ["` + text + `"]}`: client.CodeOK,
		`{"ref": "` + text:            client.CodeInvalidArgument,
	} {
		_, err := c.Start(ctx, client.StartRequest{ProcessID: "order", Variables: []byte(variables)})
		require.Equal(t, want, client.CodeOf(err))
	}
	carried := object{"price": text}
	jobs, err := c.ActivateJobs(ctx, client.ActivateJobsRequest{Type: "q", Timeout: time.Minute, MaxJobs: 1, RequestTimeout: time.Minute})
	require.NoError(t, err)
	require.NoError(t, c.FailJob(ctx, client.FailJobRequest{JobKey: jobs[0].Key, Retries: 1, ErrorMessage: text, Variables: carried}))
	require.NoError(t, c.CompleteJob(ctx, client.CompleteJobRequest{JobKey: jobs[0].Key, Variables: carried}))
	_, err = c.Broadcast(ctx, client.BroadcastRequest{Name: "recall-q", Variables: carried})
	require.NoError(t, err)
	_, err = c.Publish(ctx, client.PublishRequest{Name: "paid", CorrelationKey: text, TimeToLive: time.Hour, Variables: carried})
	require.NoError(t, err)
}
