package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/millrace-io/millrace/internal/security/reload"
)

// ForPeers returns the source of settings for either end of a link between two
// nodes: each shows the certificate in dir, and wants one from an authority there.
// It follows changes until ctx ends.
func ForPeers(ctx context.Context, dir string, logger *slog.Logger) (latest func() *tls.Config, err error) {
	return reload.Every(ctx, logger, func() (*tls.Config, error) {
		pair, err := loadPair(dir)
		if err != nil {
			return nil, err
		}
		pool, err := Pool(filepath.Join(dir, AuthorityFile))
		return &tls.Config{
			Certificates: []tls.Certificate{pair}, RootCAs: pool, ClientCAs: pool,
			ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13,
		}, err
	})
}

// ForClients returns the settings of a server that shows the certificate in dir,
// and asks for none. It follows changes until ctx ends.
func ForClients(ctx context.Context, dir string, logger *slog.Logger) (*tls.Config, error) {
	latest, err := reload.Every(ctx, logger, func() (tls.Certificate, error) { return loadPair(dir) })
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(latest()), nil }}, err
}

func loadPair(dir string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, NodeFile), filepath.Join(dir, NodeKeyFile))
	if err != nil {
		return pair, fmt.Errorf("%s must hold %s and its %s, as `millrace certs` makes them: %w", dir, NodeFile, NodeKeyFile, err)
	}
	return pair, nil
}

// Pool reads a file of trusted authorities.
func Pool(file string) (*x509.CertPool, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate: give the %s that `millrace certs` made", file, AuthorityFile)
	}
	return pool, nil
}
