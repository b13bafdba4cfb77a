package outbound

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/millrace-io/millrace/internal/connect/guard"
)

// keptTokens bounds the tokens that are kept, since variables can name ever new clients.
const keptTokens = 1024

// authentication has the fields of all the types.
type authentication struct {
	Type                                                                               guard.Word
	Username, Password, Token                                                          guard.Word
	APIKeyLocation, Name, Value                                                        guard.Word
	OAuthTokenEndpoint, ClientID, ClientSecret, Audience, Scopes, ClientAuthentication guard.Word
}

// authenticate hides each credential, also one that is no secret to the model. One that is a variable may come back in a result.
func (w *web) authenticate(req *http.Request, a authentication, c *call) error {
	secrets := c.secrets
	for field, credential := range map[string]guard.Word{"password": a.Password, "token": a.Token, "value": a.Value, "clientSecret": a.ClientSecret} {
		if c.Inputs["authentication."+field].Outline.Variable != "" {
			secrets.HideInMessages(string(credential))
		} else {
			secrets.Hide(string(credential))
		}
	}
	switch strings.ToLower(string(a.Type)) {
	case "", "noauth":
		if password, inURL := req.URL.User.Password(); inURL {
			return w.authenticate(req, authentication{Type: "basic", Username: guard.Word(req.URL.User.Username()), Password: guard.Word(password)}, c)
		}
	case "basic":
		req.SetBasicAuth(string(a.Username), string(a.Password))
		secrets.Hide(strings.TrimPrefix(req.Header.Get("Authorization"), "Basic "))
	case "bearer":
		req.Header.Set("Authorization", "Bearer "+string(a.Token))
	case "apikey":
		if a.APIKeyLocation == "query" {
			addQuery(req.URL, url.Values{string(a.Name): {string(a.Value)}})
		} else {
			req.Header.Set(string(a.Name), string(a.Value))
		}
	case "oauth-client-credentials-flow":
		token, err := w.tokens.get(req.Context(), a)
		if err != nil {
			return err
		}
		secrets.Hide(token)
		req.Header.Set("Authorization", "Bearer "+token)
	default:
		return fmt.Errorf("authentication.type %.60q is not supported: choose another in the template", a.Type)
	}
	return nil
}

// tokens has OAuth's tokens, until they expire or are refused.
type tokens struct {
	client *http.Client
	mu     sync.Mutex
	kept   map[authentication]*oauth2.Token
}

func (t *tokens) get(ctx context.Context, a authentication) (string, error) {
	t.mu.Lock()
	token := t.kept[a]
	t.mu.Unlock()
	if token.Valid() {
		return token.AccessToken, nil
	}
	flow := clientcredentials.Config{
		TokenURL: string(a.OAuthTokenEndpoint), ClientID: string(a.ClientID), ClientSecret: string(a.ClientSecret),
		Scopes: strings.Fields(string(a.Scopes)), AuthStyle: oauth2.AuthStyleInHeader,
	}
	if a.ClientAuthentication == "credentialsBody" {
		flow.AuthStyle = oauth2.AuthStyleInParams
	}
	if a.Audience != "" {
		flow.EndpointParams = url.Values{"audience": {string(a.Audience)}}
	}
	token, err := flow.Token(context.WithValue(ctx, oauth2.HTTPClient, t.client))
	if refusal, ok := err.(*oauth2.RetrieveError); ok { // Its text has the reply, which may repeat the request.
		message := fmt.Sprintf("the token endpoint answered %s %s", refusal.Response.Status, refusal.ErrorCode)
		return "", &fault{Message: message, retryAfter: retryAfter(refusal.Response, time.Now())}
	}
	if err != nil {
		return "", fmt.Errorf("cannot get a token: %w", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.kept) == keptTokens {
		clear(t.kept)
	}
	t.kept[a] = token
	return token.AccessToken, nil
}

func (t *tokens) forget(a authentication) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.kept, a)
}
