package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/millrace-io/millrace/internal/security/reload"
)

// Peers is the source of settings for either end of a link between two nodes: each shows the certificate in
// a folder, and wants one from an authority there that has not revoked it.
type Peers struct {
	config  *reload.Value[*tls.Config]
	revoked *reload.Value[revocations]
}

// ForPeers follows the changes in dir until ctx ends.
func ForPeers(ctx context.Context, dir string, logger *slog.Logger) (p *Peers, err error) {
	p = new(Peers)
	// The list is read apart, so that a mistake in another file cannot keep a revocation out.
	p.revoked, err = reload.Every(ctx, logger, func() (revocations, error) { return readRevocations(dir) })
	if err != nil {
		return nil, err
	}
	p.config, err = reload.Every(ctx, logger, func() (*tls.Config, error) {
		pair, err := loadPair(dir)
		if err != nil {
			return nil, err
		}
		pool, err := Pool(filepath.Join(dir, AuthorityFile))
		return &tls.Config{
			Certificates: []tls.Certificate{pair}, RootCAs: pool, ClientCAs: pool,
			ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13, VerifyConnection: p.verifyPeer,
		}, err
	})
	return p, err
}

// Config returns the latest settings. Their VerifyConnection may be called again for a link that is open.
func (p *Peers) Config() *tls.Config { return p.config.Latest() }

// Unchecked returns for how long the revocations have not been read.
func (p *Peers) Unchecked() time.Duration { return p.revoked.Age() }

// ForClients returns the settings of a server that shows the certificate in dir,
// and asks for none. It follows changes until ctx ends.
func ForClients(ctx context.Context, dir string, logger *slog.Logger) (*tls.Config, error) {
	pair, err := reload.Every(ctx, logger, func() (tls.Certificate, error) { return loadPair(dir) })
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(pair.Latest()), nil }}, err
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
