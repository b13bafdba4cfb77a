package certs

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevocationsAddUpAndADamagedListLetsNobodyBackIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		authority, err := OpenAuthority(dir)
		require.NoError(t, err)
		authority.pair.Leaf.KeyUsage = x509.KeyUsageCertSign // As an earlier release made it.
		for _, name := range []string{"a", "b", "c"} {
			require.NoError(t, authority.Issue(filepath.Join(dir, name), []string{name}, time.Hour))
		}
		require.NoError(t, authority.Revoke(filepath.Join(dir, "a", NodeFile)))
		require.NoError(t, authority.Revoke(filepath.Join(dir, "b", NodeFile)))
		require.ErrorContains(t, authority.Revoke(filepath.Join(dir, AuthorityFile)), "not a node's certificate")
		own := filepath.Join(dir, "own")
		require.NoError(t, authority.Issue(own, []string{"own"}, time.Hour))
		peers, err := ForPeers(t.Context(), own, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		accepted := func() (names []string) {
			for _, name := range []string{"a", "b", "c"} {
				pair, err := loadPair(filepath.Join(dir, name))
				require.NoError(t, err)
				if peers.Config().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}}) == nil {
					names = append(names, name)
				}
			}
			return names
		}
		require.Equal(t, []string{"c"}, accepted())

		require.NoError(t, os.Truncate(filepath.Join(own, RevocationsFile), 0))
		time.Sleep(14 * time.Minute)
		require.Equal(t, []string{"c"}, accepted())
		time.Sleep(2 * time.Minute)
		require.Empty(t, accepted())
	})
}
