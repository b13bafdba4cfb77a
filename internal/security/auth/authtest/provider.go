// Package authtest stands in for an OIDC provider in tests.
package authtest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"
)

const (
	// Audience is what the tokens are for, unless a test says otherwise.
	Audience = "millrace"
	// Secret is that of every client. A client's id is the name of its role, unless Provider.Roles has it.
	Secret = "open sesame"
	// TokenPath is where clients trade their secret for a token.
	TokenPath = "/token"
)

// A Provider publishes a key, and gives tokens by OAuth's client credentials flow and its authorization code flow.
type Provider struct {
	URL string
	// Roles has the roles of some clients by their ids. It must be set before any asks for a token.
	Roles map[string][]string
	// Down makes it fail every request.
	Down atomic.Bool
	// InMaintenance makes it answer every request with a web page and the status 200, as a proxy may.
	InMaintenance atomic.Bool
	// KeysMoved makes it publish its keys at another address, and none at the first.
	KeysMoved atomic.Bool
	// Served, if set, is called when a request for the keys has its answer, and before that is sent.
	Served atomic.Pointer[func(*http.Request)]
	// Revoking, if set, is called before a token is revoked, and says whether to do that.
	Revoking atomic.Pointer[func(*http.Request) bool]
	// Granted counts the tokens that clients have fetched.
	Granted atomic.Int64

	key atomic.Pointer[rsa.PrivateKey]
	// logins has a login for each code and each refresh token that has not been used.
	logins sync.Map
}

// Start runs a provider until the test ends. The tokens that clients fetch last for life.
func Start(t *testing.T, life time.Duration) *Provider {
	p := new(Provider)
	p.ReplaceKey(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case p.Down.Load():
			w.WriteHeader(http.StatusBadGateway)
		case p.InMaintenance.Load():
			_, _ = w.Write([]byte("<html>Back soon.</html>"))
		case r.URL.Path == authorizationPath:
			p.authorize(w, r)
		case r.URL.Path == TokenPath && r.FormValue("grant_type") != "client_credentials":
			p.redeem(w, r, life)
		case r.URL.Path == TokenPath:
			p.grant(w, r, life)
		case r.URL.Path == revocationPath:
			if admits := p.Revoking.Load(); admits != nil && !(*admits)(r) {
				http.Error(w, `{"error":"invalid_client"}`, http.StatusUnauthorized)
				return
			}
			p.logins.Delete(r.FormValue("token"))
		case !p.KeysMoved.Load() && r.URL.Path == "/.well-known/openid-configuration":
			_ = json.NewEncoder(w).Encode(map[string]string{
				"issuer": p.URL, "jwks_uri": p.URL + "/keys", "authorization_endpoint": p.URL + authorizationPath, "token_endpoint": p.URL + TokenPath, "revocation_endpoint": p.URL + revocationPath,
			})
		case p.KeysMoved.Load() && r.URL.Path == "/keys":
			http.NotFound(w, r)
		case p.KeysMoved.Load() && r.URL.Path != "/moved/keys":
			_ = json.NewEncoder(w).Encode(map[string]string{"issuer": p.URL, "jwks_uri": p.URL + "/moved/keys"})
		default:
			r.URL.Path = strings.TrimPrefix(r.URL.Path, "/moved")
			discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Load().Public(), KeyID: "1", Algorithm: oidc.RS256}}}
			discovery.SetIssuer(p.URL)
			discovery.ServeHTTP(w, r)
			if served := p.Served.Load(); served != nil && r.URL.Path == "/keys" {
				(*served)(r)
			}
		}
	}))
	t.Cleanup(server.Close)
	p.URL = server.URL
	return p
}

// ReplaceKey withdraws the provider's key, and signs with a new one from now on.
func (p *Provider) ReplaceKey(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	p.key.Store(key)
}

func (p *Provider) grant(w http.ResponseWriter, r *http.Request, life time.Duration) {
	id, secret, inHeader := r.BasicAuth()
	if !inHeader {
		id = r.FormValue("client_id")
		secret = r.FormValue("client_secret")
	}
	if r.FormValue("grant_type") != "client_credentials" || secret != Secret {
		http.Error(w, `{"error":"invalid_client"}`, http.StatusUnauthorized)
		return
	}
	roles, listed := p.Roles[id]
	if !listed {
		roles = []string{"millrace:" + id}
	}
	p.Granted.Add(1)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{
		"token_type": "Bearer", "expires_in": int(life.Seconds()),
		"access_token": p.Sign(map[string]any{
			"aud": r.FormValue("audience"), "exp": time.Now().Add(life).Unix(), "roles": roles,
		}),
	})
}

// Sign returns a token for Audience and the next hour, except where claims differ.
func (p *Provider) Sign(claims map[string]any) string { return p.SignWith(oidc.RS256, claims) }

// SignWith is Sign with any algorithm for RSA keys. The provider lists only RS256.
func (p *Provider) SignWith(algorithm string, claims map[string]any) string {
	all := map[string]any{"iss": p.URL, "aud": Audience, "sub": "test", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(all, claims)
	text, _ := json.Marshal(all)
	return oidctest.SignIDToken(p.key.Load(), "1", algorithm, string(text))
}
