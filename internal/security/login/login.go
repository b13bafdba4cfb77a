// Package login configures the commands for a cluster that uses TLS or requires tokens.
package login

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/security/certs"
	"github.com/millrace-io/millrace/internal/security/issuer"
)

// Flags say how to log in.
type Flags struct {
	TLS       bool
	CA, Token string
	// The rest is for OAuth's client credentials flow.
	TokenURL, ClientID, ClientSecret, Audience string
	Scopes                                     []string
}

// Add declares the flags.
func (f *Flags) Add(set *pflag.FlagSet) {
	set.BoolVar(&f.TLS, "tls", false, "use TLS, and trust this machine's authorities")
	set.StringVar(&f.CA, "ca", "", "use TLS, and trust the authority in this `file`")
	set.StringVar(&f.Token, "token", "", "an API token or an OIDC token; MILLRACE_TOKEN hides it from other users")
	set.StringVar(&f.TokenURL, "oauth-url", "", "where to trade --oauth-client-id and --oauth-client-secret for tokens")
	set.StringVar(&f.ClientID, "oauth-client-id", "", "the OAuth client's id")
	set.StringVar(&f.ClientSecret, "oauth-client-secret", "", "the OAuth client's secret")
	set.StringVar(&f.Audience, "oauth-audience", "", "the audience to ask for")
	set.StringSliceVar(&f.Scopes, "oauth-scope", nil, "the scopes to ask for")
}

// A Login holds the TLS settings and the token for a cluster. The zero value uses plain text and no
// token.
type Login struct {
	tls    *tls.Config
	tokens oauth2.TokenSource
}

// Login reads the files that the flags name.
func (f Flags) Login() (l Login, err error) {
	if f.TLS || f.CA != "" {
		l.tls = new(tls.Config)
	}
	if f.CA != "" {
		l.tls.RootCAs, err = certs.Pool(f.CA)
		if err != nil {
			return l, fmt.Errorf("--ca: %w", err)
		}
	}
	switch {
	case f.Token != "" && f.TokenURL != "":
		return l, errors.New("give --token or --oauth-url, not both")
	case f.Token != "":
		l.tokens = oauth2.StaticTokenSource(&oauth2.Token{AccessToken: f.Token})
	case cmp.Or(f.TokenURL, f.ClientID, f.ClientSecret) == "":
	case f.TokenURL == "" || f.ClientID == "" || f.ClientSecret == "":
		return l, errors.New("--oauth-url, --oauth-client-id and --oauth-client-secret go together: give all three")
	default:
		flow := clientcredentials.Config{TokenURL: f.TokenURL, ClientID: f.ClientID, ClientSecret: f.ClientSecret, Scopes: f.Scopes}
		if f.Audience != "" {
			flow.EndpointParams = url.Values{"audience": {f.Audience}}
		}
		l.tokens = flow.TokenSource(context.WithValue(context.Background(), oauth2.HTTPClient, issuer.Client(tokenTimeout)))
	}
	return l, nil
}

const tokenTimeout = 10 * time.Second

// URL returns the root of the node at address, which may be a URL already.
func (l Login) URL(address string) string {
	switch {
	case strings.Contains(address, "://"):
		return strings.TrimSuffix(address, "/")
	case l.tls != nil:
		return "https://" + address
	}
	return "http://" + address
}

// Transport takes over base, and makes it send the token.
func (l Login) Transport(base *http.Transport) http.RoundTripper {
	base.TLSClientConfig = l.tls.Clone()
	if l.tokens == nil {
		return base
	}
	return &oauth2.Transport{Source: l.tokens, Base: base}
}

// Dial is client.Dial, logged in.
func (l Login) Dial(addresses []string, options ...client.Option) (*client.Client, error) {
	if l.tls != nil {
		options = append(options, client.WithTLS(l.tls))
	}
	if l.tokens != nil {
		options = append(options, client.WithTokenSource(l.tokens))
	}
	return client.Dial(addresses, options...)
}

// DialGRPC returns a plain gRPC connection to a node, logged in.
func (l Login) DialGRPC(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if l.tls != nil {
		transport = credentials.NewTLS(l.tls)
	}
	options = append(options, grpc.WithTransportCredentials(transport))
	if l.tokens != nil {
		options = append(options, grpc.WithPerRPCCredentials(client.TokenCredentials(l.tokens)))
	}
	return grpc.NewClient("passthrough:///"+address, options...)
}
