package auth

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/security/auth/authtest"
)

func TestAStrangerSpendsOnlyItsOwnAllowance(t *testing.T) {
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
