package certs

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/security/reload"
)

// RevocationsFile has revocation lists in PEM, one for each authority that has revoked something. It need not exist.
// It is trusted like the AuthorityFile beside it, so the lists' signatures and dates are not checked.
const RevocationsFile = "ca.crl"

const listType = "X509 CRL"

type revocations []*x509.RevocationList

// readRevocations refuses a file without a whole list, since one that is being copied would otherwise revoke nothing.
func readRevocations(dir string) (lists revocations, err error) {
	file := filepath.Join(dir, RevocationsFile)
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for lists == nil || len(bytes.TrimSpace(text)) > 0 {
		var block *pem.Block
		block, text = pem.Decode(text)
		if block == nil {
			return nil, fmt.Errorf("%s must hold revocation lists in PEM, as `millrace certs --revoke` writes them", file)
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		lists = append(lists, list)
	}
	return lists, nil
}

func (r revocations) has(certificate *x509.Certificate) bool {
	isIt := func(entry x509.RevocationListEntry) bool {
		return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0
	}
	return slices.ContainsFunc(r, func(list *x509.RevocationList) bool {
		return bytes.Equal(list.RawIssuer, certificate.RawIssuer) && slices.ContainsFunc(list.RevokedCertificateEntries, isIt)
	})
}

func (r revocations) write(dir string) error {
	var text []byte
	for _, list := range r {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: listType, Bytes: list.Raw})...)
	}
	return os.WriteFile(filepath.Join(dir, RevocationsFile), text, 0o644)
}

// verifyPeer refuses a revoked certificate, and any certificate once it is no longer known which are.
func (p *Peers) verifyPeer(link tls.ConnectionState) error {
	if p.revoked.Age() > reload.TrustedFor {
		return fmt.Errorf("no node is accepted, because %s has not been readable for %s", RevocationsFile, reload.TrustedFor)
	}
	if slices.ContainsFunc(link.PeerCertificates, p.revoked.Latest().has) {
		return errors.New("the other node's certificate is revoked")
	}
	return nil
}

// Revoke adds the certificate in a file to the authority's revocation list.
func (a *Authority) Revoke(file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return fmt.Errorf("%s holds no certificate: name the node's %s", file, NodeFile)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil || certificate.IsCA || certificate.CheckSignatureFrom(a.pair.Leaf) != nil {
		return fmt.Errorf("%s is not a node's certificate from the authority in %s", file, a.dir)
	}
	lists, err := readRevocations(a.dir)
	if err != nil || lists.has(certificate) {
		return err
	}
	now := time.Now()
	next := &x509.RevocationList{Number: big.NewInt(now.UnixNano()), ThisUpdate: now, NextUpdate: now.Add(authorityLife)}
	var others revocations
	for _, list := range lists {
		if bytes.Equal(list.RawIssuer, certificate.RawIssuer) {
			next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, list.RevokedCertificateEntries...)
		} else {
			others = append(others, list)
		}
	}
	next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: certificate.SerialNumber, RevocationTime: now})
	signer := *a.pair.Leaf
	signer.KeyUsage |= x509.KeyUsageCRLSign // The authorities that earlier releases made lack this.
	signed, err := x509.CreateRevocationList(rand.Reader, next, &signer, a.pair.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	return append(others, &x509.RevocationList{Raw: signed}).write(a.dir)
}
