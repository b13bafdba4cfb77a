package auth

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/security/auth/authtest"
)

// A memoryList stands in for the catalog.
type memoryList struct {
	mu         sync.Mutex
	entries    []*record.SignOut
	down       atomic.Bool
	restoredAt time.Time
}

func (l *memoryList) Add(_ context.Context, entry *record.SignOut) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down.Load() {
		return errors.New("down")
	}
	entry.Sequence = uint64(len(l.entries) + 1)
	l.entries = append(l.entries, entry)
	return nil
}

func (l *memoryList) After(_ context.Context, sequence uint64) ([]*record.SignOut, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries[sequence:]), nil
}

func (l *memoryList) RestoredAt() time.Time { return l.restoredAt }

// signInNode has no link to a cluster if list is nil.
func signInNode(t *testing.T, provider *authtest.Provider, list SignOutList, file string) *SignIn {
	guard, err := NewGuard(t.Context(), Config{
		Issuer: provider.URL, Audience: authtest.Audience, RolesClaim: "roles", SignOutsFile: file,
		ClientID: authtest.ConsoleClient, ClientSecret: authtest.Secret, ConsoleURL: "http://localhost",
	}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	if list != nil {
		go guard.SignIn.ShareSignOuts(t.Context(), list)
		for guard.provider.signOuts.shared.Load() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	return guard.SignIn
}

func served(serve http.HandlerFunc, target string, cookies []*http.Cookie) *httptest.ResponseRecorder {
	req := httptest.NewRequest("GET", "http://localhost"+target, nil)
	reply := httptest.NewRecorder()
	for _, cookie := range cookies {
		req.AddCookie(cookie)
	}
	serve(reply, req)
	return reply
}

func signedIn(t *testing.T, s *SignIn) []*http.Cookie {
	begun := served(s.begin, "/sign-in", nil).Result()
	browser := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	back, err := browser.PostForm(begun.Header.Get("Location"), url.Values{"name": {"ada"}, "role": {"read"}})
	require.NoError(t, err)
	defer back.Body.Close()
	callback, err := back.Location()
	require.NoError(t, err)
	return served(s.finish, callback.RequestURI(), begun.Cookies()).Result().Cookies()
}

func judged(s *SignIn, cookies []*http.Cookie) error {
	at := slices.IndexFunc(cookies, func(c *http.Cookie) bool { return c.Name == tokenCookie })
	_, err := s.provider.verify(context.Background(), cookies[at].Value)
	return err
}

func TestARefreshTokenIsRevokedInTheStyleThatTheProviderTakes(t *testing.T) {
	for name, admits := range map[string]func(*http.Request) bool{
		"body": func(r *http.Request) bool {
			return r.Header.Get("Authorization") == "" && r.FormValue("client_secret") == authtest.Secret
		},
		"header alone": func(r *http.Request) bool {
			return r.Header.Get("Authorization") != "" && r.FormValue("client_id") == ""
		},
	} {
		provider := authtest.Start(t, time.Hour)
		provider.Revoking.Store(&admits)
		node := signInNode(t, provider, nil, "")
		unaware := signInNode(t, provider, nil, "")
		cookies := signedIn(t, node)
		served(node.signOut, "/sign-in", cookies)
		require.Contains(t, served(unaware.renew, "/sign-in/renewal", cookies).Body.String(), "invalid_grant", name)
	}
}

func TestNoNodeRenewsWhileTheProviderRevokesNorAfterItHasFailed(t *testing.T) {
	provider := authtest.Start(t, time.Hour)
	list := new(memoryList)
	node := signInNode(t, provider, list, "")
	other := signInNode(t, provider, list, "")
	cookies := signedIn(t, node)
	var hasTried atomic.Bool
	var meanwhile atomic.Int64
	provider.Revoking.Store(new(func(*http.Request) bool {
		if !hasTried.Swap(true) {
			meanwhile.Store(int64(served(other.renew, "/sign-in/renewal", cookies).Code))
		}
		return false
	}))
	served(node.signOut, "/sign-in", cookies)
	require.EqualValues(t, http.StatusBadRequest, meanwhile.Load())

	cookies = signedIn(t, node)
	served(node.signOut, "/sign-in", cookies)
	require.Equal(t, http.StatusBadRequest, served(other.renew, "/sign-in/renewal", cookies).Code)
	require.Equal(t, http.StatusNoContent, served(other.renew, "/sign-in/renewal", signedIn(t, node)).Code)
}

func TestMadeUpRefreshTokensAreNotListed(t *testing.T) {
	list := new(memoryList)
	node := signInNode(t, authtest.Start(t, time.Hour), list, "")
	served(node.signOut, "/sign-in", []*http.Cookie{{Name: refreshCookie, Value: "made-up"}, {Name: tokenCookie, Value: "too"}})
	require.False(t, node.isSignedOut("made-up"))
}

func TestASignOutOutlastsARestartWhileTheCatalogIsDown(t *testing.T) {
	provider := authtest.Start(t, time.Hour)
	list := new(memoryList)
	file := filepath.Join(t.TempDir(), "sign-outs")
	list.down.Store(true)
	node := signInNode(t, provider, list, file)
	cookies := signedIn(t, node)
	served(node.signOut, "/sign-in", cookies)

	restarted := signInNode(t, provider, nil, file)
	require.ErrorIs(t, judged(restarted, cookies), errSignedOut)
	back := new(memoryList)
	require.NoError(t, restarted.provider.signOuts.send(t.Context(), back))
	require.ErrorIs(t, judged(signInNode(t, provider, back, ""), cookies), errSignedOut, "a new node does not wait for the list")
}

func TestARestoreEndsPeoplesEarlierTokens(t *testing.T) {
	provider := authtest.Start(t, time.Hour)
	node := signInNode(t, provider, &memoryList{restoredAt: time.Now().Add(-time.Minute)}, "")
	issued := func(client string) []*http.Cookie {
		return []*http.Cookie{{Name: tokenCookie, Value: provider.Sign(map[string]any{"azp": client, "iat": time.Now().Add(-time.Hour).Unix()})}}
	}
	require.ErrorIs(t, judged(node, issued(authtest.ConsoleClient)), errSignedOut)
	require.NoError(t, judged(node, issued("worker")))
	require.NoError(t, judged(node, signedIn(t, node)))
}
