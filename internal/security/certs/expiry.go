package certs

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Expiry returns when a node's folder stops being usable. That is when any certificate of its chain
// expires, or when the last of its authorities does. An old authority that is listed beside its
// replacement therefore does not count. A folder that is only shown to clients needs no authority.
func Expiry(dir string) (time.Time, error) {
	ends, err := expiries(filepath.Join(dir, NodeFile))
	if err != nil {
		return time.Time{}, err
	}
	authorities, err := expiries(filepath.Join(dir, AuthorityFile))
	if err == nil {
		ends = append(ends, slices.MaxFunc(authorities, time.Time.Compare))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, err
	}
	return slices.MinFunc(ends, time.Time.Compare), nil
}

// expiries returns when each certificate in a file expires. It fails if there is none.
func expiries(file string) ([]time.Time, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var ends []time.Time
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			ends = append(ends, certificate.NotAfter)
		}
	}
	if len(ends) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", file)
	}
	return ends, nil
}
