// Package auth finds out which roles a credential has. It knows two kinds: API
// tokens, whose hashes are listed in a file, and the tokens of an OIDC provider.
// Each node judges by itself, so no service sees every request.
package auth

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/reload"
)

// Config names the sources of credentials. Either, both or neither may be set.
type Config struct {
	// Tokens is the file that AddToken writes.
	Tokens string
	// Issuer is the URL of an OIDC provider. Its tokens must be for Audience, and
	// list their roles under RolesClaim and their groups under GroupsClaim, which may be paths with dots.
	Issuer, Audience, RolesClaim, GroupsClaim string
	// TenantsClaim, if set, lists a token's tenants. One without any then has only the default tenant.
	TenantsClaim string
	// ClientID, if set, lets people sign in to the console at ConsoleURL through that provider. A public
	// client has no ClientSecret.
	ClientID, ClientSecret, ConsoleURL string
	// Scopes has spaces between them.
	Scopes string
	// SignOutsFile, if set, keeps the node's copy of the sign-outs through a restart.
	SignOutsFile string

	// keysInterval is how often the provider's keys are fetched, and keysLife for how long they count. Only tests set them.
	keysInterval, keysLife time.Duration
}

// Guarded reports whether callers need a credential.
func (c Config) Guarded() bool { return c.Tokens != "" || c.Issuer != "" }

// A Guard authenticates credentials. It is safe for concurrent use.
type Guard struct {
	// Either of these may be nil.
	tokens   *reload.Value[map[digest]grant]
	provider *provider
	// SignIn is nil without a ClientID.
	SignIn *SignIn
}

// A grant is what a genuine token allows.
type grant struct {
	Roles
	// name is recorded as the actor of what the token does.
	name string
	// until is zero for a token that does not expire.
	until time.Time
	// claims identifies a token of the provider, however its signature is spelled.
	claims digest
	// issuedAt is zero if the token does not say. maySignOut is true if it may be a person's, from the console.
	issuedAt   time.Time
	maySignOut bool
}

// NewGuard follows the file of tokens and the provider's keys until ctx ends. It does not wait for the
// provider, since a node must be able to restart while that is down.
func NewGuard(ctx context.Context, c Config, logger *slog.Logger) (g *Guard, err error) {
	g = new(Guard)
	if c.Tokens != "" {
		file := &tokenFile{path: c.Tokens, logger: logger}
		g.tokens, err = reload.Every(ctx, logger, file.load)
		if err != nil {
			return nil, fmt.Errorf("--tokens: %w", err)
		}
	}
	if c.Issuer != "" {
		g.provider, err = newProvider(c, logger)
	}
	if g.provider != nil {
		go g.provider.followKeys(ctx, cmp.Or(c.keysInterval, defaultKeysInterval))
	}
	if err == nil && g.provider != nil && c.ClientID != "" {
		g.SignIn, err = newSignIn(g.provider)
	}
	return g, err
}

// Identify judges the value of an Authorization header.
func (g *Guard) Identify(ctx context.Context, authorization string) api.Caller {
	found, err := g.lookUp(ctx, tokenIn(authorization))
	if err == nil && !found.until.IsZero() && !time.Now().Before(found.until) {
		err = errExpired
	}
	switch {
	case errors.Is(err, errUnchecked):
		return api.Caller{AuthFailure: api.RefuseForNow(api.Code_UNAVAILABLE, "%v", err)}
	case err != nil:
		return api.Caller{AuthFailure: api.Failure(api.Code_UNAUTHENTICATED, "%v", err)}
	}
	return api.Caller{Role: found.Role, Grants: found.Grants, Name: strings.ToValidUTF8(found.name[:min(len(found.name), api.MaxName)], "")}
}

// Unchecked returns for how long each source of credentials has not been read, by its name.
func (g *Guard) Unchecked() map[string]time.Duration {
	ages := map[string]time.Duration{}
	if g.tokens != nil {
		ages["tokens"] = g.tokens.Age()
	}
	if g.provider != nil {
		ages["issuer"] = g.provider.keysAge()
	}
	return ages
}

var (
	errExpired = errors.New("the token has expired: get a new one")
	// errUnchecked is no verdict on the token.
	errUnchecked = errors.New("the token cannot be checked now")
)

func (g *Guard) lookUp(ctx context.Context, token string) (grant, error) {
	if token == "" {
		return grant{}, errors.New("this cluster needs a token: send it as Authorization: Bearer TOKEN, or give --token")
	}
	isForFile := g.provider == nil || strings.HasPrefix(token, tokenPrefix)
	if g.tokens != nil {
		found, isListed := g.tokens.Latest()[digestOf(token)]
		if (isListed || isForFile) && g.tokens.Age() > reload.TrustedFor {
			return grant{}, fmt.Errorf("%w, because this node has not been able to read its --tokens file for %s", errUnchecked, reload.TrustedFor)
		} else if isListed {
			return found, nil
		}
	}
	if isForFile {
		return grant{}, errors.New("this node does not know the token: it is mistyped or revoked, or not in this node's --tokens file")
	}
	return g.provider.verify(ctx, token)
}

// tokenIn also takes the password of Basic authentication, which is all that a
// browser can ask a person for. The user's name is ignored.
func tokenIn(authorization string) string {
	scheme, value, _ := strings.Cut(authorization, " ")
	switch {
	case strings.EqualFold(scheme, "Bearer"):
		return value
	case strings.EqualFold(scheme, "Basic"):
		pair, _ := base64.StdEncoding.DecodeString(value)
		_, password, _ := strings.Cut(string(pair), ":")
		return password
	}
	return ""
}
