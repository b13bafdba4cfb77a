package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/issuer"
)

const (
	// rolePrefix keeps an "admin" of some other application from being one here.
	rolePrefix      = "millrace:"
	providerTimeout = 5 * time.Second
)

var errProviderSilent = fmt.Errorf("%w, because this node has no answer from the OIDC provider", errUnchecked)

// A provider checks the tokens of one issuer against the keys that it publishes.
type provider struct {
	Config
	logger *slog.Logger
	web    *http.Client
	// pace limits the rate of fetches from the issuer, since any forged token causes one.
	pace *rate.Limiter

	discovered atomic.Pointer[discovered]

	fetching singleflight.Group
	keys     atomic.Pointer[keySet]
	// fetchedAt is when the last fetch of the keys that succeeded began, or nil.
	fetchedAt atomic.Pointer[time.Time]

	signOuts *signOuts
}

// discovered is what an issuer publishes about itself.
type discovered struct {
	verifier *oidc.IDTokenVerifier
	endpoint oauth2.Endpoint
	// revocationURL may be empty.
	keysURL, revocationURL string
}

func newProvider(c Config, logger *slog.Logger) (*provider, error) {
	address, err := url.Parse(c.Issuer)
	switch {
	case err != nil || address.Scheme != "https" && !(address.Scheme == "http" && IsLoopback(address.Hostname())):
		return nil, fmt.Errorf("--oidc-issuer is %q: give an https:// URL", c.Issuer)
	case c.Audience == "":
		return nil, errors.New("--oidc-issuer needs --oidc-audience, or the tokens of every other application would be good here")
	}
	p := &provider{Config: c, logger: logger, pace: rate.NewLimiter(1, 4)}
	p.signOuts, err = loadSignOuts(c.SignOutsFile)
	if err != nil {
		logger.Warn("cannot read this node's copy of the sign-outs, so it depends on the catalog's", "error", err)
	}
	p.keys.Store(new(keySet))
	p.web = issuer.Client(providerTimeout)
	return p, nil
}

// IsLoopback reports whether a host can only be this machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (p *provider) verify(ctx context.Context, token string) (grant, error) {
	if p.keysAge() > cmp.Or(p.keysLife, defaultKeysLife) {
		if _, err := p.refreshKeys(ctx); err != nil {
			return grant{}, errProviderSilent
		}
	}
	g, err := p.recallOrCheck(ctx, token)
	if err == nil && p.signOuts.refuses(ctx, g) {
		return grant{}, errSignedOut
	}
	return g, err
}

func (p *provider) recallOrCheck(ctx context.Context, token string) (grant, error) {
	hash := digestOf(token)
	// If the keys change during the check, its result is forgotten with the old ones.
	keys := p.keys.Load()
	if g, known := keys.recall(hash); known {
		return g, nil
	}
	g, err := p.check(ctx, token)
	if err == nil {
		keys.remember(hash, g)
	}
	return g, err
}

func (p *provider) check(ctx context.Context, token string) (grant, error) {
	found, err := p.discover(ctx)
	if err != nil {
		return grant{}, errProviderSilent
	}
	// The verifier checks the signature too, but does not pass on why that has failed.
	payload, err := p.VerifySignature(ctx, token)
	var genuine *oidc.IDToken
	if err == nil {
		genuine, err = found.verifier.Verify(ctx, token)
	}
	var claims map[string]any
	if err == nil {
		err = genuine.Claims(&claims)
	}
	if err == nil {
		err = refuseLookalikes(claims)
	}
	switch _, expired := errors.AsType[*oidc.TokenExpiredError](err); {
	case expired:
		return grant{claims: sha256.Sum256(payload)}, errExpired
	case errors.Is(err, errProviderSilent):
		return grant{}, errProviderSilent
	case err != nil:
		return grant{}, fmt.Errorf("the token is not one of %s for %s: %w", p.Issuer, p.Audience, err)
	}
	return grant{p.rolesOf(claims), nameIn(claims), genuine.Expiry, sha256.Sum256(payload), genuine.IssuedAt, p.mayBeOfConsole(claims)}, nil
}

// mayBeOfConsole is false if a token names another client, under any of the claims that providers use for that.
func (p *provider) mayBeOfConsole(claims map[string]any) bool {
	for _, claim := range []string{"azp", "client_id", "cid", "appid"} {
		if client, _ := claims[claim].(string); client != "" {
			return client == p.ClientID
		}
	}
	return true
}

// refuseLookalikes refuses a claim such as AUD. The verifier matches names without regard to case, so it may have judged that in place of aud.
func refuseLookalikes(claims map[string]any) error {
	for name, value := range claims {
		for _, checked := range []string{"iss", "aud", "exp", "nbf"} {
			if strings.EqualFold(name, checked) && !reflect.DeepEqual(value, claims[checked]) {
				return fmt.Errorf("its claim %q could be taken for %q", name, checked)
			}
		}
	}
	return nil
}

func (p *provider) rolesOf(claims map[string]any) Roles {
	var tenants api.TenantSet
	if ids := textsIn(claimAt(claims, p.TenantsClaim)); p.TenantsClaim != "" && len(ids) > 0 {
		tenants = api.TenantsNamed(ids...)
	}
	roles := rolesIn(claimAt(claims, p.RolesClaim), claimAt(claims, p.GroupsClaim), tenants)
	if p.TenantsClaim != "" && !roles.Tenants.IsNamed() { // Somebody whom the provider has given no tenant must not get them all.
		roles.Tenants = api.TenantsNamed(api.DefaultTenant)
	}
	return roles.limitedToTenants()
}

// nameIn returns the claim that best tells a reader whose token this is.
func nameIn(claims map[string]any) string {
	for _, claim := range []string{"preferred_username", "email", "client_id", "sub"} {
		if name, _ := claims[claim].(string); name != "" {
			return name
		}
	}
	return ""
}

// discover returns what the issuer last said about itself, and asks it if it has never answered.
func (p *provider) discover(ctx context.Context) (*discovered, error) {
	if p.discovered.Load() == nil {
		if _, err := p.refreshKeys(ctx); p.discovered.Load() == nil {
			return nil, err
		}
	}
	return p.discovered.Load(), nil
}

// fetchAddresses asks the issuer where its keys and endpoints are.
func (p *provider) fetchAddresses() error {
	found, err := oidc.NewProvider(oidc.ClientContext(context.Background(), p.web), p.Issuer)
	var published struct {
		KeysURL       string `json:"jwks_uri"`
		RevocationURL string `json:"revocation_endpoint"`
	}
	if err == nil {
		err = found.Claims(&published)
	}
	if err != nil {
		p.logger.Error("cannot reach the OIDC provider; check --oidc-issuer", "error", err)
		return err
	}
	// The provider lists its algorithms for ID tokens only, and may sign access tokens with another.
	var algorithms []string
	for _, algorithm := range publicKeyAlgorithms {
		algorithms = append(algorithms, string(algorithm))
	}
	verifier := oidc.NewVerifier(p.Issuer, p, &oidc.Config{ClientID: p.Audience, SupportedSigningAlgs: algorithms})
	p.discovered.Store(&discovered{verifier, found.Endpoint(), published.KeysURL, published.RevocationURL})
	return nil
}

// claimAt prefers a claim of that very name, since some are URLs with dots in them.
func claimAt(claims map[string]any, path string) any {
	if value, ok := claims[path]; ok {
		return value
	}
	outer, rest, _ := strings.Cut(path, ".")
	if inner, ok := claims[outer].(map[string]any); ok {
		return claimAt(inner, rest)
	}
	return nil
}
