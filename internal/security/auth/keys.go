package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
)

const (
	// defaultKeysInterval is how long a withdrawn key stays valid if no token makes the node fetch the keys.
	defaultKeysInterval = time.Minute
	// defaultKeysLife is how long the keys count while they cannot be fetched. Few tokens last longer, and a provider that is down renews none.
	defaultKeysLife = time.Hour
	// maxKeysBytes bounds the document that lists the keys.
	maxKeysBytes = 1 << 20
	// maxVerified bounds the tokens whose signature need not be checked again.
	maxVerified = 4096
)

var publicKeyAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// A keySet is what an issuer has published at one time. It remembers the tokens that it has verified,
// so that those are forgotten when it is replaced.
type keySet struct {
	document string
	keys     []jose.JSONWebKey

	mu       sync.Mutex
	verified map[digest]grant
}

// certificateMembers describe a key's certificate. No signature needs them, and some providers publish malformed ones.
var certificateMembers = []string{"x5c", "x5t", "x5t#S256", "x5u"}

// parseKeys logs and passes over the keys that it cannot read, which may be of a kind that no token here uses.
func parseKeys(document []byte, logger *slog.Logger) (*keySet, error) {
	var listed struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(document, &listed); err != nil {
		return nil, err
	}
	if listed.Keys == nil {
		return nil, errors.New("the answer to the request for the keys has no list of keys")
	}
	set := &keySet{document: string(document)}
	for _, text := range listed.Keys {
		var members map[string]any
		_ = json.Unmarshal(text, &members) // What is no object fails below.
		for _, name := range certificateMembers {
			delete(members, name)
		}
		text, _ = json.Marshal(members)
		var key jose.JSONWebKey
		if err := key.UnmarshalJSON(text); err != nil {
			logger.Warn("cannot read a key of the OIDC provider, so the tokens that it signs will be refused", "kid", members["kid"], "error", err)
		} else {
			set.keys = append(set.keys, key)
		}
	}
	return set, nil
}

// open returns the payload of a token that one of the keys has signed.
func (s *keySet) open(token *jose.JSONWebSignature) (payload []byte, ok bool) {
	id := token.Signatures[0].Header.KeyID
	for _, key := range s.keys {
		if id == "" || id == key.KeyID {
			if payload, err := token.Verify(&key); err == nil {
				return payload, true
			}
		}
	}
	return nil, false
}

func (s *keySet) recall(token digest) (g grant, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g, known = s.verified[token]
	return g, known
}

func (s *keySet) remember(token digest, g grant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.verified == nil || len(s.verified) == maxVerified {
		s.verified = map[digest]grant{}
	}
	s.verified[token] = g
}

// VerifySignature implements oidc.KeySet. The library's own does not say when its keys have changed.
func (p *provider) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	signed, err := jose.ParseSignedCompact(token, publicKeyAlgorithms)
	if err != nil {
		return nil, err
	}
	arrived := time.Now()
	// Only a fetch that began after the token came proves that its key is not published.
	for asked := (time.Time{}); ; {
		if payload, ok := p.keys.Load().open(signed); ok {
			return payload, nil
		}
		if !asked.Before(arrived) {
			return nil, errors.New("no key of the issuer has signed it")
		}
		asked, err = p.refreshKeys(ctx)
		if err != nil {
			return nil, errProviderSilent
		}
	}
}

// followKeys fetches the keys at intervals until ctx ends. A failure leaves the keys as they are.
func (p *provider) followKeys(ctx context.Context, interval time.Duration) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if p.discovered.Load() == nil {
			continue
		}
		if _, err := p.refreshKeys(ctx); err != nil && ctx.Err() == nil {
			p.logger.Warn("cannot fetch the OIDC provider's keys, so its tokens will be refused once those are too old", "age", p.keysAge().Round(time.Second), "limit", defaultKeysLife, "error", err)
		}
	}
}

// keysAge returns how long ago the keys were fetched, or zero if there are none.
func (p *provider) keysAge() time.Duration {
	if at := p.fetchedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}

// refreshKeys shares one fetch among all who wait for it, and returns when that began.
func (p *provider) refreshKeys(ctx context.Context) (began time.Time, err error) {
	fetch := func() (any, error) {
		time.Sleep(p.pace.Reserve().Delay())
		began := time.Now()
		err := p.fetchKeys()
		if err == nil {
			p.fetchedAt.Store(&began)
		}
		return began, err
	}
	select {
	case fetched := <-p.fetching.DoChan("", fetch):
		return fetched.Val.(time.Time), fetched.Err
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

// fetchKeys first asks where the keys are, since they may have moved. Without an answer it tries their last address.
func (p *provider) fetchKeys() error {
	if err := p.fetchAddresses(); p.discovered.Load() == nil {
		return err
	}
	req, err := http.NewRequest(http.MethodGet, p.discovered.Load().keysURL, nil)
	if err != nil {
		return err
	}
	req.Header.Set("Cache-Control", "no-cache")
	resp, err := p.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the request for the keys got %s", resp.Status)
	}
	document, err := io.ReadAll(io.LimitReader(resp.Body, maxKeysBytes))
	if err != nil || string(document) == p.keys.Load().document {
		return err
	}
	keys, err := parseKeys(document, p.logger)
	if err == nil {
		p.keys.Store(keys)
	}
	return err
}
