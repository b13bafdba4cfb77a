package auth

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/oauth2"
)

// A sign-out holds whatever the provider does. Both of the browser's tokens are put on the cluster's list before the
// provider is asked to revoke the refresh token, and a renewal looks at that list once the provider has answered.

const (
	// revokedFor is how long a refresh token is listed while the provider revokes it, and unrevokedFor how long if it does not.
	revokedFor, unrevokedFor = 5 * time.Minute, 24 * time.Hour
	// revokeAgainEvery is how often a revocation that has failed is repeated, for as long as the token is listed.
	revokeAgainEvery = time.Minute
)

var errNoRevocation = errors.New("the provider has no revocation_endpoint")

// listingOf returns the entry of a refresh token. The list never changes an entry, so each period has its own.
func listingOf(refreshToken string, period time.Duration) digest {
	return digestOf(period.String() + " " + refreshToken)
}

func (s *SignIn) isSignedOut(refreshToken string) bool {
	list := s.provider.signOuts
	return list.has(listingOf(refreshToken, revokedFor)) || list.has(listingOf(refreshToken, unrevokedFor))
}

func refreshTokenOf(r *http.Request) string {
	token, _ := url.QueryUnescape(cookieValue(r, refreshCookie))
	return token
}

// signOut ends the browser's tokens, and makes the browser forget them. The person's session at the provider goes on.
func (s *SignIn) signOut(w http.ResponseWriter, r *http.Request) {
	if err := s.endSession(r); err != nil {
		s.provider.logger.Warn("a browser has signed out, but a copy of its cookies may be accepted again", "error", err)
	}
	s.setCookie(w, tokenCookie, "")
	s.setCookie(w, refreshCookie, "")
	w.WriteHeader(http.StatusNoContent)
}

func (s *SignIn) endSession(r *http.Request) error {
	list := s.provider.signOuts
	refreshToken := refreshTokenOf(r)
	who := s.askerOf(r)
	// Anybody can make up a refresh token. So one is listed only beside a genuine token, and once for each.
	isFirst, err := s.endToken(r)
	listFor := func(period time.Duration) {
		if isFirst && refreshToken != "" {
			err = errors.Join(err, list.add(listingOf(refreshToken, period), time.Now().Add(period)))
		}
		if isFirst {
			err = errors.Join(err, list.save())
			list.now(list.send)
		}
	}
	listFor(revokedFor)
	if refreshToken == "" {
		return err
	}
	failure := errors.New("too many people are signing out at once")
	if s.pace.allow(who, time.Now()) {
		failure = s.revoke(refreshToken)
	}
	if failure != nil {
		listFor(unrevokedFor)
	}
	if errors.Is(failure, errNoRevocation) {
		return err
	}
	if failure != nil && isFirst {
		s.revokeLater(refreshToken)
	}
	return errors.Join(err, failure)
}

// endToken reports whether the browser's token is genuine, if perhaps expired, and has not been signed out before.
func (s *SignIn) endToken(r *http.Request) (isFirst bool, _ error) {
	token := cookieValue(r, tokenCookie)
	if token == "" {
		return false, nil
	}
	granted, err := s.provider.recallOrCheck(r.Context(), token)
	switch {
	case errors.Is(err, errUnchecked):
		return false, err
	case err != nil && !errors.Is(err, errExpired), s.provider.signOuts.has(granted.claims):
		return false, nil
	case granted.until.Before(time.Now()):
		granted.until = time.Now().Add(unrevokedFor)
	}
	return true, s.provider.signOuts.add(granted.claims, granted.until)
}

func (s *SignIn) revokeLater(refreshToken string) {
	time.AfterFunc(revokeAgainEvery, func() {
		if s.isSignedOut(refreshToken) && s.revoke(refreshToken) != nil {
			s.revokeLater(refreshToken)
		}
	})
}

// revoke follows RFC 7009. It goes on even if the browser has gone.
func (s *SignIn) revoke(refreshToken string) error {
	p := s.provider
	found := p.discovered.Load()
	if found == nil {
		return errProviderSilent
	}
	if found.revocationURL == "" {
		return errNoRevocation
	}
	return s.inEitherStyle(func(style oauth2.AuthStyle) (tryOther bool, _ error) {
		form := url.Values{"token": {refreshToken}, "token_type_hint": {"refresh_token"}}
		if style == oauth2.AuthStyleInParams {
			form.Set("client_id", p.ClientID)
			if p.ClientSecret != "" {
				form.Set("client_secret", p.ClientSecret)
			}
		}
		req, err := http.NewRequest(http.MethodPost, found.revocationURL, strings.NewReader(form.Encode()))
		if err != nil {
			return false, err
		}
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if style == oauth2.AuthStyleInHeader {
			req.SetBasicAuth(url.QueryEscape(p.ClientID), url.QueryEscape(p.ClientSecret))
		}
		resp, err := p.web.Do(req)
		if err != nil {
			return false, err
		}
		defer resp.Body.Close()
		if resp.StatusCode/100 != 2 {
			return true, fmt.Errorf("the request to revoke the refresh token got %s", resp.Status)
		}
		return false, nil
	})
}

// refuseIfSignedOut is for tokens that the provider has just given for a refresh token, which may have been signed out meanwhile.
func (s *SignIn) refuseIfSignedOut(refreshToken string, given *oauth2.Token) error {
	list := s.provider.signOuts
	list.now(list.fetch)
	if !s.isSignedOut(refreshToken) {
		return nil
	}
	// The new tokens go no further than this node, so a failure does no harm.
	_ = s.revoke(cmp.Or(given.RefreshToken, refreshToken))
	return errSignedOut
}
