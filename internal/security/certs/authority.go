// Package certs makes a cluster's certificates, and turns them into TLS settings.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// The files of an authority's folder and of a node's. A node's are named as in a
// Kubernetes secret.
const (
	AuthorityFile    = "ca.crt"
	AuthorityKeyFile = "ca.key"
	NodeFile         = "tls.crt"
	NodeKeyFile      = "tls.key"
)

const (
	authorityLife = 10 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind use a new certificate.
	backdating = 24 * time.Hour
)

// An Authority signs the certificates of one cluster's nodes.
type Authority struct {
	dir  string
	pair tls.Certificate
	// trusted is the authority's file. It may list others after this one.
	trusted []byte
}

// OpenAuthority reads the authority in dir, after making one if there is none.
func OpenAuthority(dir string) (*Authority, error) {
	file := filepath.Join(dir, AuthorityFile)
	keyFile := filepath.Join(dir, AuthorityKeyFile)
	if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "Millrace cluster " + rand.Text()[:8]}, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		if err := create(template, authorityLife, nil, file, keyFile); err != nil {
			return nil, err
		}
	}
	pair, err := tls.LoadX509KeyPair(file, keyFile)
	if err != nil {
		return nil, fmt.Errorf("%s must hold the authority's %s and %s, or neither: %w", dir, AuthorityFile, AuthorityKeyFile, err)
	}
	trusted, err := os.ReadFile(file)
	return &Authority{dir, pair, trusted}, err
}

// Issue fills dir with all that a node needs, in place of what it had. hosts are
// the names and IP addresses by which clients and other nodes reach it.
func (a *Authority) Issue(dir string, hosts []string, life time.Duration) error {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Millrace node"}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := create(template, life, &a.pair, filepath.Join(dir, NodeFile), filepath.Join(dir, NodeKeyFile)); err != nil {
		return err
	}
	revoked, err := readRevocations(a.dir)
	if len(revoked) > 0 {
		err = revoked.write(dir)
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, AuthorityFile), a.trusted, 0o644))
}

// create writes a new key and its certificate, which signs itself if signer is nil.
func create(template *x509.Certificate, life time.Duration, signer *tls.Certificate, file, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().Add(life)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}

var hostName = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// IsHost reports whether a certificate can be for text: an IP address, or a name
// that may begin with a wildcard.
func IsHost(text string) bool { return net.ParseIP(text) != nil || hostName.MatchString(text) }
