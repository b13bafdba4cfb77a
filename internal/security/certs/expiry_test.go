package certs

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFolderExpiresWithItsChainOrItsLastAuthority(t *testing.T) {
	dir := t.TempDir()
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	write := func(name string, years ...int) {
		var text []byte
		for _, year := range years {
			template := &x509.Certificate{NotAfter: time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
			require.NoError(t, err)
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	year := func() int {
		end, err := Expiry(dir)
		require.NoError(t, err)
		return end.Year()
	}

	write(NodeFile, 2040, 2035)
	require.Equal(t, 2035, year())
	write(AuthorityFile, 2030)
	require.Equal(t, 2030, year())
	write(AuthorityFile, 2030, 2050)
	require.Equal(t, 2035, year())
	write(NodeFile)
	_, err = Expiry(dir)
	require.ErrorContains(t, err, "holds no certificate")
}
