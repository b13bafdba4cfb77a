package auth

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/stretchr/testify/require"
)

// The keys are fetched each minute, so one such answer would otherwise end every open call.
func TestAnAnswerWithoutAListOfKeysWithdrawsNone(t *testing.T) {
	_, err := parseKeys([]byte(`{"error":"down for maintenance"}`))
	require.Error(t, err)

	none, err := parseKeys([]byte(`{"keys":[]}`))
	require.NoError(t, err)
	require.Empty(t, none.keys)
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
