package authtest

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/oauth2"
)

const (
	// ConsoleClient is the id of the client through which people sign in.
	ConsoleClient = "console"

	authorizationPath, revocationPath = "/auth", "/revoke"
)

// A login is a person who has signed in. challenge and redirect are empty once its code has been redeemed.
type login struct{ name, role, group, challenge, redirect string }

// authorize asks a person for a name, a role and a group, and believes the answer.
func (p *Provider) authorize(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	switch {
	case query.Get("client_id") != ConsoleClient || query.Get("code_challenge_method") != "S256":
		http.Error(w, "the client is unknown, or does not use PKCE", http.StatusBadRequest)
	case r.Method == http.MethodGet:
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprint(w, `<form method="post"><label>Name <input name="name"></label><label>Role <input name="role"></label><label>Group <input name="group"></label><button>Continue</button></form>`)
	default:
		code := rand.Text()
		p.logins.Store(code, login{r.FormValue("name"), r.FormValue("role"), r.FormValue("group"), query.Get("code_challenge"), query.Get("redirect_uri")})
		http.Redirect(w, r, query.Get("redirect_uri")+"?"+url.Values{"code": {code}, "state": {query.Get("state")}}.Encode(), http.StatusSeeOther)
	}
}

// redeem gives tokens for a code or a refresh token. Each is good once.
func (p *Provider) redeem(w http.ResponseWriter, r *http.Request, life time.Duration) {
	w.Header().Set("Content-Type", "application/json")
	stored, known := p.logins.LoadAndDelete(r.FormValue("code") + r.FormValue("refresh_token"))
	l, _ := stored.(login)
	proven := l.challenge == "" || l.challenge == oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier"))
	if !known || !proven || l.redirect != r.FormValue("redirect_uri") {
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(w, `{"error":"invalid_grant"}`)
		return
	}
	refreshToken := rand.Text()
	p.logins.Store(refreshToken, login{name: l.name, role: l.role, group: l.group})
	_ = json.NewEncoder(w).Encode(map[string]any{
		"token_type": "Bearer", "expires_in": int(life.Seconds()), "refresh_token": refreshToken,
		"access_token": p.Sign(map[string]any{
			"jti": rand.Text(), "iat": time.Now().Unix(), "preferred_username": l.name, "exp": time.Now().Add(life).Unix(), "roles": []string{"millrace:" + l.role}, "groups": strings.Fields(l.group),
		}),
	})
}
