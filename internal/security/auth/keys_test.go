package auth

import (
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/stretchr/testify/require"
)

// The keys are fetched each minute, so one such answer would otherwise end every open call.
func TestAnAnswerWithoutAListOfKeysWithdrawsNone(t *testing.T) {
	_, err := parseKeys([]byte(`{"error":"down for maintenance"}`), slog.Default())
	require.Error(t, err)

	none, err := parseKeys([]byte(`{"keys":[]}`), slog.Default())
	require.NoError(t, err)
	require.Empty(t, none.keys)
}

func TestAKeyCountsDespiteItsCertificateAndAnUnreadableOneIsLogged(t *testing.T) {
	var log strings.Builder
	set, err := parseKeys([]byte(`{"keys":[7, {"kid":"broken","kty":"RSA"},
		{"kid":"odd","kty":"RSA","e":"AQAB","n":"sXch","x5t":"2jmj7l5rSw0yVb_vlWAYkK_YBwk=","x5c":["?"]}]}`), slog.New(slog.NewTextHandler(&log, nil)))
	require.NoError(t, err)
	require.Len(t, set.keys, 1)
	require.Equal(t, "odd", set.keys[0].KeyID)
	require.Contains(t, log.String(), "kid=broken")
}

func judgeFor(t *testing.T) (p *authtest.Provider, judge func(string) string, reader func() string) {
	p = authtest.Start(t, time.Hour)
	judge = newGuard(t, Config{Issuer: p.URL, Audience: authtest.Audience, RolesClaim: "roles"})
	return p, judge, func() string { return "Bearer " + p.Sign(claims{"roles": "millrace:read"}) }
}

func TestKeysAreFoundAfterTheyHaveMoved(t *testing.T) {
	provider, judge, reader := judgeFor(t)
	old := reader()
	require.Equal(t, "read", judge(old))
	provider.KeysMoved.Store(true)
	provider.ReplaceKey(t)
	require.Equal(t, "read", judge(reader()))
	require.Equal(t, "UNAUTHENTICATED", judge(old))
}

func TestASilentConnectionKeepsNoKeyValid(t *testing.T) {
	provider, judge, reader := judgeFor(t)
	var used sync.Map
	provider.Served.Store(new(func(r *http.Request) {
		if _, again := used.LoadOrStore(r.RemoteAddr, true); again {
			<-r.Context().Done()
		}
	}))
	old := reader()
	require.Equal(t, "read", judge(old))
	provider.ReplaceKey(t)
	require.Equal(t, "read", judge(reader()))
	require.Equal(t, "UNAUTHENTICATED", judge(old))
}

func TestANewKeyIsNotJudgedByAnOlderFetch(t *testing.T) {
	provider, judge, reader := judgeFor(t)
	old := reader()
	served := make(chan struct{})
	release := make(chan struct{})
	delay := sync.OnceFunc(func() {
		close(served)
		<-release
	})
	provider.Served.Store(new(func(*http.Request) { delay() }))
	go judge(old)
	<-served
	provider.ReplaceKey(t)
	token := reader()
	time.AfterFunc(200*time.Millisecond, func() { close(release) })
	require.Equal(t, "read", judge(token))
}
