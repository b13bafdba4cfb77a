package webhook

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"net/http"
	"strings"

	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/model/feel"
)

// settings are those of the Webhook connector's template.
type settings struct {
	Context, Method                                           guard.Word
	ShouldValidateHMAC, HMACSecret, HMACHeader, HMACAlgorithm guard.Word
	Auth                                                      struct{ Type, Username, Password, APIKey guard.Word }
}

// An endpoint is one webhook id.
//
// The newest version that has the id says who may call it. An older one's laxer rule must not count, because its
// message can reach the instances of the newer, and a password that was replaced must stay so. Only a version that is deleted
// and has no instances is as if it had never been.
type endpoint struct {
	settings
	newest   inbound.Route
	gathered *inbound.Routes
	// isLive says that any of its routes is.
	isLive  bool
	secrets *guard.Use
	// problem is why it answers no call, or nil.
	problem error
}

var algorithms = map[string]func() hash.Hash{"sha_1": sha1.New, "sha_256": sha256.New, "sha_512": sha512.New}

func newEndpoint(route inbound.Route, secrets guard.Secrets) *endpoint {
	e := &endpoint{newest: route, secrets: secrets.Use()}
	unreadable := e.secrets.Constants(route.Source, &struct{ Inbound *settings }{&e.settings})
	e.problem = e.secrets.MaskError(cmp.Or(route.Problem, unreadable, e.check()))
	for _, credential := range []guard.Word{e.Auth.Password, e.Auth.APIKey, e.HMACSecret} {
		e.secrets.Hide(string(credential))
	}
	if e.Auth.Password != "" {
		e.secrets.Hide(base64.StdEncoding.EncodeToString([]byte(e.Auth.Username + ":" + e.Auth.Password)))
	}
	return e
}

// check goes by the values, which secrets and expressions may have left empty. What it cannot understand lets nobody in.
func (e *endpoint) check() error {
	if strings.Trim(string(e.Context), "/ ") == "" {
		return errors.New("the webhook's id is empty: set it")
	}
	if e.isSigned() && (e.HMACSecret == "" || e.algorithm() == nil) {
		return errors.New("the HMAC secret is empty, or its algorithm is unknown: set both")
	}
	switch e.authType() {
	case "NONE":
	case "BASIC":
		if e.Auth.Password == "" {
			return errors.New("the password is empty: set it")
		}
	case "APIKEY":
		if e.Auth.APIKey == "" || e.newest.KeyLocator == nil {
			return errors.New("the API key or its locator is empty: set both")
		}
	default:
		return fmt.Errorf("inbound.auth.type %.60q is not supported: choose None, Basic or API key", e.Auth.Type)
	}
	return nil
}

func (e *endpoint) authType() string { return strings.ToUpper(string(cmp.Or(e.Auth.Type, "NONE"))) }

func (e *endpoint) isSigned() bool {
	return !strings.EqualFold(string(cmp.Or(e.ShouldValidateHMAC, "disabled")), "disabled")
}

func (e *endpoint) algorithm() func() hash.Hash {
	return algorithms[strings.ToLower(string(cmp.Or(e.HMACAlgorithm, "sha_256")))]
}

func (e *endpoint) allowsMethod(method string) bool {
	return e.Method == "" || strings.EqualFold(string(e.Method), "any") || strings.EqualFold(string(e.Method), method)
}

// admits checks all that can be checked before the body is parsed.
func (e *endpoint) admits(r *http.Request, body []byte) bool {
	if e.isSigned() && !e.isSignatureOf(r.Header.Get(string(e.HMACHeader)), body) {
		return false
	}
	user, password, _ := r.BasicAuth()
	return e.authType() != "BASIC" || isSame(user+":"+password, string(e.Auth.Username+":"+e.Auth.Password))
}

// isSignatureOf takes hexadecimal, which may follow a label as in sha256=, or Base64.
func (e *endpoint) isSignatureOf(signature string, body []byte) bool {
	signer := hmac.New(e.algorithm(), []byte(e.HMACSecret))
	signer.Write(body)
	want := signer.Sum(nil)
	unlabelled := signature[strings.IndexByte(signature, '=')+1:]
	return isSame(strings.ToLower(unlabelled), hex.EncodeToString(want)) || isSame(signature, base64.StdEncoding.EncodeToString(want))
}

func (e *endpoint) findsKey(request inbound.Document) bool {
	if e.authType() != "APIKEY" {
		return true
	}
	found, _ := request.Eval(e.newest.KeyLocator) // One that fails has found none.
	if number, ok := found.(feel.Number); ok {
		found = number.String()
	}
	key, _ := found.(string)
	return isSame(key, string(e.Auth.APIKey))
}

// isSame takes a time that tells nothing of the secret, not even its length.
func isSame(given, secret string) bool {
	a := sha256.Sum256([]byte(given))
	b := sha256.Sum256([]byte(secret))
	return hmac.Equal(a[:], b[:])
}
