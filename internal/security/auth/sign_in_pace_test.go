package auth

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func TestAnUnauthenticatedClientSpendsOnlyItsOwnAllowance(t *testing.T) {
	provider := authtest.Start(t, time.Hour)
	config := Config{Issuer: provider.URL, Audience: authtest.Audience, RolesClaim: "roles", ClientID: "console", ConsoleURL: "http://localhost"}
	g, err := NewGuard(t.Context(), config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	heldBack := func(from, token string) bool {
		r := httptest.NewRequest("POST", "/sign-in/renewal", nil)
		r.RemoteAddr = from
		r.AddCookie(&http.Cookie{Name: refreshCookie, Value: "any"})
		r.AddCookie(&http.Cookie{Name: tokenCookie, Value: token})
		w := httptest.NewRecorder()
		g.SignIn.renew(w, r)
		return strings.Contains(w.Body.String(), "too many")
	}
	const proxy, elsewhere = "10.0.0.1:1000", "10.0.0.2:1000"
	expired := provider.Sign(claims{"exp": time.Now().Unix() - 60})
	forged := authtest.Start(t, time.Hour).Sign(claims{"iss": provider.URL, "exp": time.Now().Unix() - 60})

	for range 3 {
		require.Eventually(t, func() bool { return heldBack(proxy, "") }, 20*time.Second, time.Microsecond)
		require.False(t, heldBack(elsewhere, ""))
		require.False(t, heldBack(proxy, expired))
	}
	r := httptest.NewRequest("POST", "/sign-in/renewal", nil)
	r.AddCookie(&http.Cookie{Name: tokenCookie, Value: forged})
	require.Zero(t, g.SignIn.askerOf(r).token)
}

// allowedAfterAFlood reports whether a first sign-in from one host is let through after a flood from the hosts 0 to 49.
func allowedAfterAFlood(host byte) bool {
	at := func(host byte) asker {
		return asker{address: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 32)}
	}
	var pace signInPace
	now := time.Now()
	for n := range 5000 {
		pace.allow(at(byte(n/100)), now)
	}
	return pace.allow(at(host), now)
}

func TestUnauthenticatedClientsAtDozensOfAddressesDelayNobodyElsewhere(t *testing.T) {
	require.True(t, allowedAfterAFlood(50))
}

func TestAnUnauthenticatedClientAtAPersonsOwnAddressDoesNotDelayASignIn(t *testing.T) {
	knownissue.Expect(t, "unauthenticated-delay-sign-in", "Should be true", func(t testing.TB) { require.True(t, allowedAfterAFlood(0)) })
}

func TestAGrantIsSentAgainOnlyIfTheProviderHasNotJudgedIt(t *testing.T) {
	for refusal, want := range map[string]int64{"invalid_grant": 1, "invalid_client": 2} {
		var sent atomic.Int64
		provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if r.URL.Path == "/token" {
				sent.Add(1)
				w.WriteHeader(http.StatusBadRequest)
			}
			fmt.Fprintf(w, `{"issuer":"http://%s","token_endpoint":"http://%[1]s/token","jwks_uri":"http://%[1]s","keys":[],"error":%q}`, r.Host, refusal)
		}))
		defer provider.Close()
		g, err := NewGuard(t.Context(), Config{Issuer: provider.URL, Audience: "a", ClientID: "console", ConsoleURL: "http://localhost"}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		r := httptest.NewRequest("POST", "/sign-in/renewal", nil)
		r.AddCookie(&http.Cookie{Name: refreshCookie, Value: "any"})
		g.SignIn.renew(httptest.NewRecorder(), r)
		require.Equal(t, want, sent.Load(), refusal)
	}
}
