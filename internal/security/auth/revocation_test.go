package auth

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth/authtest"
)

func TestAFileThatCannotBeReadKeepsItsTokensValidOnlyForATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "tokens")
		token, err := AddToken(file, "ada", api.RoleRead, time.Time{})
		require.NoError(t, err)
		judge := newGuard(t, Config{Tokens: file})
		require.NoError(t, os.Rename(file, file+".kept"))
		require.NoError(t, os.Mkdir(file, 0o700)) // Not even root can read that.

		time.Sleep(14 * time.Minute)
		require.Equal(t, "read", judge("Bearer "+token))
		time.Sleep(2 * time.Minute)
		require.Equal(t, "UNAVAILABLE", judge("Bearer "+token))

		require.NoError(t, os.Remove(file))
		require.NoError(t, os.Rename(file+".kept", file))
		time.Sleep(time.Second)
		synctest.Wait() // A reading is due at this instant, and must not meet the removal of the folder.
		require.Equal(t, "read", judge("Bearer "+token))
	})
}

func TestKeysThatCannotBeFetchedStayValidOnlyForATime(t *testing.T) {
	provider := authtest.Start(t, time.Hour)
	judge := newGuard(t, Config{Issuer: provider.URL, Audience: authtest.Audience, RolesClaim: "roles", keysLife: 50 * time.Millisecond})
	token := "Bearer " + provider.Sign(claims{"roles": "millrace:admin"})
	require.Equal(t, "admin", judge(token))
	provider.Down.Store(true)
	require.Eventually(t, func() bool { return judge(token) == "UNAVAILABLE" }, 20*time.Second, 20*time.Millisecond)
	provider.Down.Store(false)
	require.Equal(t, "admin", judge(token))
}
