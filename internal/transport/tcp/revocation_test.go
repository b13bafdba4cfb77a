package tcp

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/security/certs"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func TestARevokedCertificateLosesItsOpenLinkAndGetsNoOther(t *testing.T) {
	short.Skip(t)
	dir := t.TempDir()
	authority, err := certs.OpenAuthority(dir)
	require.NoError(t, err)
	other := filepath.Join(dir, "other")
	require.NoError(t, authority.Issue(other, []string{"127.0.0.1"}, time.Hour))
	revoked, err := certs.ForPeers(t.Context(), other, slog.Default())
	require.NoError(t, err)
	require.NoError(t, authority.Issue(dir, []string{"127.0.0.1"}, time.Hour))
	member, err := certs.ForPeers(t.Context(), dir, slog.Default())
	require.NoError(t, err)

	to := listenWithTLS(t, "127.0.0.1", member.Config())
	listenWithTLS(t, "127.0.0.1", revoked.Config()).Send(to.Address(), lane.Trunk, []byte("hello"))
	<-to.inbox
	require.NoError(t, authority.Revoke(filepath.Join(other, certs.NodeFile)))
	require.Eventually(t, func() bool {
		_, _, peers := to.Stats()
		return peers == 0
	}, 20*time.Second, 20*time.Millisecond)
	require.False(t, carries(t, revoked.Config(), member.Config()))
	require.False(t, carries(t, member.Config(), revoked.Config()))
	require.True(t, carries(t, member.Config(), member.Config()))
}
