package e2e

import (
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestSigningOutEndsTheTokenOnEveryNode(t *testing.T) {
	t.Parallel()
	provider := authtest.Start(t, time.Hour)
	c := launch(t, localcluster.Config{Nodes: 3})
	console := &url.URL{Scheme: "http", Host: c.Nodes[0].HTTP, Path: "/sign-in"}
	restart := func(n *localcluster.Node) {
		require.NoError(t, n.Stop())
		n.Flags = []string{"--oidc-issuer", provider.URL, "--oidc-audience", authtest.Audience, "--oidc-client-id", authtest.ConsoleClient, "--console-url", "http://" + console.Host}
		c.revive(n)
	}
	for _, n := range c.Nodes {
		restart(n)
	}
	signIn := func() []*http.Cookie {
		jar, err := cookiejar.New(nil)
		require.NoError(t, err)
		browser := &http.Client{Jar: jar}
		form, err := browser.Get(console.String())
		require.NoError(t, err)
		defer form.Body.Close()
		page, err := browser.PostForm(form.Request.URL.String(), url.Values{"name": {"ada"}, "role": {"read"}})
		require.NoError(t, err)
		defer page.Body.Close()
		return jar.Cookies(console)
	}
	status := func(n *localcluster.Node, method, path string, cookies []*http.Cookie) int {
		req, err := http.NewRequest(method, "http://"+n.HTTP+path, nil)
		require.NoError(t, err)
		for _, cookie := range cookies {
			req.AddCookie(cookie)
		}
		req.Close = true
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	copied := signIn()
	elsewhere := signIn()
	for _, n := range c.Nodes {
		require.Equal(t, http.StatusOK, status(n, "GET", "/api/v1/caller", copied))
	}

	require.Equal(t, http.StatusNoContent, status(c.Nodes[0], "DELETE", "/sign-in", copied))
	require.Equal(t, http.StatusUnauthorized, status(c.Nodes[0], "GET", "/api/v1/caller", copied))
	require.Equal(t, http.StatusBadRequest, status(c.Nodes[1], "POST", "/sign-in/renewal", copied))
	for range 2 {
		for _, n := range c.Nodes {
			await(t, n.Name+" refuses the token", func() bool { return status(n, "GET", "/api/v1/caller", copied) == http.StatusUnauthorized })
			require.Equal(t, http.StatusOK, status(n, "GET", "/api/v1/caller", elsewhere))
		}
		for _, n := range c.Nodes {
			restart(n)
		}
	}
	require.Equal(t, http.StatusNoContent, status(c.Nodes[1], "POST", "/sign-in/renewal", elsewhere))
}
