package auth

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/oauth2"
)

// A SignIn gets a token for a person in a browser, by OAuth's authorization code flow with PKCE.
//
// Nodes keep no sessions. The token itself is kept in a cookie that scripts cannot read, and is judged like
// any other. So any node can serve any step, and a restart signs nobody out.
type SignIn struct {
	provider *provider
	console  *url.URL
	// pace limits the requests to the issuer, which anybody can cause.
	pace *signInPace
}

// The cookies. That of an attempt has its state, its PKCE verifier and the screen to return to.
const (
	tokenCookie   = "millrace-token"
	refreshCookie = "millrace-refresh"
	attemptCookie = "millrace-attempt"
)

const (
	// maxCookieValue leaves room for the name within the 4,096 bytes that browsers keep.
	maxCookieValue = 4000
	// attemptSeconds is how long a person may take at the provider.
	attemptSeconds = 15 * 60
)

func newSignIn(p *provider) (*SignIn, error) {
	console, err := url.Parse(strings.TrimSuffix(p.ConsoleURL, "/") + "/")
	if err != nil || console.Scheme != "https" && !(console.Scheme == "http" && IsLoopback(console.Hostname())) {
		return nil, fmt.Errorf("--console-url is %q: --oidc-client-id needs the https:// URL at which browsers open the console", p.ConsoleURL)
	}
	return &SignIn{provider: p, console: console, pace: new(signInPace)}, nil
}

// Mount calls handle for each of the routes, which need no credential.
func (s *SignIn) Mount(handle func(method, path string, serve http.HandlerFunc)) {
	handle("GET", "/sign-in", s.begin)
	handle("GET", "/sign-in/callback", s.finish)
	handle("POST", "/sign-in/renewal", s.renew)
	handle("DELETE", "/sign-in", s.signOut)
}

// Authorization returns the Authorization header that a request's cookie stands for, or "".
func (s *SignIn) Authorization(r *http.Request) string {
	if token := cookieValue(r, tokenCookie); token != "" {
		return "Bearer " + token
	}
	return ""
}

func cookieValue(r *http.Request, name string) string {
	if cookie, err := r.Cookie(name); err == nil {
		return cookie.Value
	}
	return ""
}

// setCookie deletes the cookie if the value is empty. Only the token is sent beyond the routes of the sign-in.
func (s *SignIn) setCookie(w http.ResponseWriter, name, value string) {
	cookie := &http.Cookie{Name: name, Value: value, Path: s.console.Path, HttpOnly: true, Secure: s.console.Scheme == "https", SameSite: http.SameSiteLaxMode}
	if name != tokenCookie {
		cookie.Path += "sign-in"
	}
	if name == attemptCookie {
		cookie.MaxAge = attemptSeconds
	}
	if value == "" {
		cookie.MaxAge = -1
	}
	w.Header().Set("Cache-Control", "no-store")
	http.SetCookie(w, cookie)
}

func (s *SignIn) client(ctx context.Context) (*oauth2.Config, error) {
	found, err := s.provider.discover(ctx)
	if err != nil {
		return nil, errProviderSilent
	}
	return &oauth2.Config{
		ClientID: s.provider.ClientID, ClientSecret: s.provider.ClientSecret, Scopes: strings.Fields(s.provider.Scopes),
		Endpoint: found.endpoint, RedirectURL: s.console.JoinPath("sign-in/callback").String(),
	}, nil
}

// begin sends the browser to the provider.
func (s *SignIn) begin(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	if r.Host != s.console.Host && !query.Has("moved") {
		// The cookie of the attempt must be set on the host that the provider sends the browser back to.
		query.Set("moved", "true")
		http.Redirect(w, r, s.console.JoinPath("sign-in").String()+"?"+query.Encode(), http.StatusSeeOther)
		return
	}
	client, err := s.client(r.Context())
	if err != nil {
		s.failSignIn(w, err)
		return
	}
	state := rand.Text()
	verifier := oauth2.GenerateVerifier()
	attempt := url.Values{"state": {state}, "verifier": {verifier}}
	if screen := query.Get("to"); strings.HasPrefix(screen, "#") && len(screen) <= maxCookieValue/4 {
		attempt.Set("to", screen)
	}
	if tenant := query.Get("tenant"); len(tenant) <= maxCookieValue/32 {
		attempt.Set("tenant", tenant)
	}
	s.setCookie(w, attemptCookie, attempt.Encode())
	// Some providers put an audience in the access token only if they are asked to.
	audience := oauth2.SetAuthURLParam("audience", s.provider.Audience)
	http.Redirect(w, r, client.AuthCodeURL(state, oauth2.S256ChallengeOption(verifier), audience), http.StatusSeeOther)
}

// finish trades the code that the provider has sent the browser back with for a token.
func (s *SignIn) finish(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	attempt, _ := url.ParseQuery(cookieValue(r, attemptCookie))
	s.setCookie(w, attemptCookie, "")
	var err error
	switch state := attempt.Get("state"); {
	case state == "" || subtle.ConstantTimeCompare([]byte(state), []byte(query.Get("state"))) != 1:
		err = errors.New("this sign-in was not begun in this browser, or took too long")
	case query.Has("error"):
		err = fmt.Errorf("the provider answered %.100q: %.500q", query.Get("error"), query.Get("error_description"))
	default:
		err = s.redeem(w, r, func(ctx context.Context, client *oauth2.Config) (*oauth2.Token, error) {
			return client.Exchange(ctx, query.Get("code"), oauth2.VerifierOption(attempt.Get("verifier")))
		})
	}
	if err != nil {
		s.failSignIn(w, err)
		return
	}
	// Only a tenant and a fragment are added, so nobody can use this to send a browser elsewhere.
	page := s.console.String()
	if tenant := attempt.Get("tenant"); tenant != "" {
		page += "?tenant=" + url.QueryEscape(tenant)
	}
	http.Redirect(w, r, page+"#"+strings.TrimPrefix(attempt.Get("to"), "#"), http.StatusSeeOther)
}

// renew trades the refresh token for a new token.
func (s *SignIn) renew(w http.ResponseWriter, r *http.Request) {
	refreshToken := refreshTokenOf(r)
	if refreshToken == "" || s.isSignedOut(refreshToken) {
		s.failSignIn(w, errors.New("there is no session to renew"))
		return
	}
	err := s.redeem(w, r, func(ctx context.Context, client *oauth2.Config) (*oauth2.Token, error) {
		tokens, err := client.TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
		if err == nil {
			err = s.refuseIfSignedOut(refreshToken, tokens)
		}
		return tokens, err
	})
	if err != nil {
		s.failSignIn(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// redeem asks the provider for tokens, and sets their cookies if one of them gives a role here.
func (s *SignIn) redeem(w http.ResponseWriter, r *http.Request, ask func(context.Context, *oauth2.Config) (*oauth2.Token, error)) error {
	if !s.pace.allow(s.askerOf(r), time.Now()) {
		return errors.New("too many people are signing in at once")
	}
	client, err := s.client(r.Context())
	if err != nil {
		return err
	}
	var tokens *oauth2.Token
	err = s.inEitherStyle(func(style oauth2.AuthStyle) (tryOther bool, err error) {
		client.Endpoint.AuthStyle = style
		tokens, err = ask(context.WithValue(r.Context(), oauth2.HTTPClient, s.provider.web), client)
		// A provider that has judged the grant must not be sent it again, or it may take it for stolen.
		refusal, answered := errors.AsType[*oauth2.RetrieveError](err)
		return answered && refusal.ErrorCode != "invalid_grant", err
	})
	if err != nil {
		return fmt.Errorf("the provider gave no token: %w", err)
	}
	token, err := s.choose(r.Context(), tokens)
	if err != nil {
		return err
	}
	s.setCookie(w, tokenCookie, token)
	if refreshToken := url.QueryEscape(tokens.RefreshToken); len(refreshToken) <= maxCookieValue {
		s.setCookie(w, refreshCookie, refreshToken)
	}
	return nil
}

// inEitherStyle makes a request of the client's. A provider may know either way to authenticate that, and may refuse both at once.
func (s *SignIn) inEitherStyle(request func(oauth2.AuthStyle) (tryOther bool, _ error)) error {
	first := oauth2.AuthStyleInHeader
	second := oauth2.AuthStyleInParams
	if s.provider.ClientSecret == "" {
		first, second = second, first
	}
	tryOther, err := request(first)
	if tryOther {
		_, err = request(second)
	}
	return err
}

// choose returns the access token if it gives a role, or else the ID token. Some providers' access tokens
// are not JWTs, and their ID tokens will do if the audience is the client's id.
func (s *SignIn) choose(ctx context.Context, tokens *oauth2.Token) (string, error) {
	idToken, _ := tokens.Extra("id_token").(string)
	var reasons error
	for _, token := range []string{tokens.AccessToken, idToken} {
		switch granted, err := s.provider.verify(ctx, token); {
		case token == "":
		case err != nil:
			reasons = errors.Join(reasons, err)
		case granted.allowNothing():
			reasons = errors.Join(reasons, fmt.Errorf("%q has no role here: ask for one such as millrace:clerk or millrace:read", granted.name))
		case len(token) > maxCookieValue:
			reasons = errors.Join(reasons, fmt.Errorf("the token has %d bytes, and a cookie holds %d: have the provider leave out some claims", len(token), maxCookieValue))
		default:
			return token, nil
		}
	}
	return "", fmt.Errorf("no token can be used: %w", reasons)
}

// failSignIn answers with a page, because a person reads it. The status is not 401, which would make the
// browser ask for a password.
func (s *SignIn) failSignIn(w http.ResponseWriter, err error) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'")
	w.WriteHeader(http.StatusBadRequest)
	fmt.Fprintf(w, `<!doctype html><title>Not signed in</title><p>You are not signed in: %s<p><a href="%s">Go back to the console</a> to try again.`,
		html.EscapeString(err.Error()), html.EscapeString(s.console.String()))
}
