package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"

	"golang.org/x/oauth2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// WithTLS encrypts the connections. A nil config trusts this machine's
// authorities; for a cluster's own, put its ca.crt in RootCAs.
func WithTLS(config *tls.Config) Option {
	return WithDialOptions(grpc.WithTransportCredentials(credentials.NewTLS(config)))
}

// WithToken sends an API token. Off this machine, use [WithTLS] as well.
func WithToken(token string) Option {
	return WithTokenSource(oauth2.StaticTokenSource(&oauth2.Token{AccessToken: token}))
}

// WithTokenSource sends tokens that expire, such as those of
// golang.org/x/oauth2/clientcredentials. A node ends a stream when its token
// does; the client then opens another with a new token, and repeats what was under way.
func WithTokenSource(source oauth2.TokenSource) Option {
	return WithDialOptions(grpc.WithPerRPCCredentials(TokenCredentials(source)))
}

// TokenCredentials sends tokens as [WithTokenSource] does, on a gRPC connection of your own.
func TokenCredentials(source oauth2.TokenSource) credentials.PerRPCCredentials { return bearer{source} }

type bearer struct{ source oauth2.TokenSource }

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	token, err := b.source.Token()
	if err == nil {
		return map[string]string{"authorization": "Bearer " + token.AccessToken}, nil
	}
	code := codes.Unavailable
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		if s := refusal.Response.StatusCode; s == http.StatusBadRequest || s == http.StatusUnauthorized || s == http.StatusForbidden {
			code = codes.Unauthenticated
		}
	}
	return nil, status.Errorf(code, "cannot get a token: %v", err)
}

// RequireTransportSecurity is false because a sidecar may add the TLS.
func (bearer) RequireTransportSecurity() bool { return false }
