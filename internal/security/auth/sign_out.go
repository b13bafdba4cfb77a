package auth

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: nodes judge a token by its signature alone, so a copy of the cookie would outlive the sign-out on all of them.
//
// So the cluster keeps a list of the tokens that were signed out, until they expire. Each node works from its own copy,
// and no request waits for the list. A node refuses a token at once, and repeats it to the cluster until that has it.

// shareEvery is how often a node exchanges sign-outs with the cluster.
const shareEvery = 2 * time.Second

var errSignedOut = errors.New("this token has been signed out: sign in again")

// A SignOutList is the cluster's list.
type SignOutList interface {
	Add(context.Context, *record.SignOut) error
	// After returns the entries whose sequence numbers are higher than one, in order.
	After(ctx context.Context, sequence uint64) ([]*record.SignOut, error)
}

// signOuts is a node's copy of the list.
type signOuts struct {
	mu sync.RWMutex
	// all has when each token expires, and unshared the part of that which the cluster may lack.
	all, unshared map[digest]time.Time
	// added wakes the goroutine that shares them.
	added chan struct{}
}

func newSignOuts() *signOuts {
	return &signOuts{all: map[digest]time.Time{}, unshared: map[digest]time.Time{}, added: make(chan struct{}, 1)}
}

func (s *signOuts) has(g grant) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, found := s.all[g.claims]
	return found
}

// add reports false if too many are waiting for the cluster.
func (s *signOuts) add(g grant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unshared) >= record.MaxSignOuts {
		return false
	}
	s.all[g.claims] = g.until
	s.unshared[g.claims] = g.until
	select {
	case s.added <- struct{}{}:
	default:
	}
	return true
}

// send stops at the first failure, and leaves the rest for the next time.
func (s *signOuts) send(ctx context.Context, list SignOutList) error {
	s.mu.RLock()
	unshared := maps.Clone(s.unshared)
	s.mu.RUnlock()
	for claims, until := range unshared {
		if err := list.Add(ctx, &record.SignOut{Claims: claims[:], Until: until.UnixMilli()}); err != nil {
			return err
		}
		s.mu.Lock()
		delete(s.unshared, claims)
		s.mu.Unlock()
	}
	return nil
}

// merge also forgets the tokens that have expired.
func (s *signOuts) merge(shared []*record.SignOut) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entry := range shared {
		s.all[digest(entry.Claims)] = time.UnixMilli(entry.Until)
	}
	hasExpired := func(_ digest, until time.Time) bool { return time.Now().After(until) }
	maps.DeleteFunc(s.all, hasExpired)
	maps.DeleteFunc(s.unshared, hasExpired)
}

// ShareSignOuts keeps the node's sign-outs and the cluster's in step, until ctx ends.
func (s *SignIn) ShareSignOuts(ctx context.Context, list SignOutList) {
	own := s.provider.signOuts
	var sequence uint64
	for failing := false; ; {
		err := own.send(ctx, list)
		if err != nil && !failing {
			s.provider.logger.Warn("cannot tell the cluster of a sign-out, so other nodes still accept that token; trying again", "error", err)
		}
		failing = err != nil
		shared, err := list.After(ctx, sequence)
		own.merge(shared)
		if len(shared) > 0 {
			sequence = shared[len(shared)-1].Sequence
		}
		pause := shareEvery
		if err != nil && sequence == 0 { // A node that has just started is to get the list as soon as it has joined.
			pause /= 10
		}
		select {
		case <-own.added:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// signOut ends the browser's token, and makes the browser forget it. The person's session at the provider goes on.
func (s *SignIn) signOut(w http.ResponseWriter, r *http.Request) {
	who := s.askerOf(r)
	if err := errors.Join(s.endToken(r), s.revokeRefreshToken(r, who)); err != nil {
		s.provider.logger.Warn("a browser has signed out, but a copy of its cookies may still be accepted", "error", err)
	}
	s.setCookie(w, tokenCookie, "")
	s.setCookie(w, refreshCookie, "")
	w.WriteHeader(http.StatusNoContent)
}

// endToken ignores a token that is refused anyway.
func (s *SignIn) endToken(r *http.Request) error {
	token := cookieValue(r, tokenCookie)
	if token == "" {
		return nil
	}
	switch granted, err := s.provider.recallOrCheck(r.Context(), token); {
	case errors.Is(err, errUnchecked):
		return err
	case err == nil && !s.provider.signOuts.add(granted):
		return errors.New("too many sign-outs are waiting for the catalog")
	}
	return nil
}

// revokeRefreshToken follows RFC 7009, if the provider offers that.
func (s *SignIn) revokeRefreshToken(r *http.Request, who asker) error {
	token, _ := url.QueryUnescape(cookieValue(r, refreshCookie))
	if token == "" {
		return nil
	}
	if !s.pace.allow(who, time.Now()) {
		return errors.New("too many people are signing out at once")
	}
	p := s.provider
	found, err := p.discover(r.Context())
	if err != nil || found.revocationURL == "" {
		return err
	}
	form := url.Values{"token": {token}, "token_type_hint": {"refresh_token"}, "client_id": {p.ClientID}}
	req, err := http.NewRequest(http.MethodPost, found.revocationURL, strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if p.ClientSecret != "" {
		req.SetBasicAuth(url.QueryEscape(p.ClientID), url.QueryEscape(p.ClientSecret))
	}
	resp, err := p.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the request to revoke the refresh token got %s", resp.Status)
	}
	return nil
}
