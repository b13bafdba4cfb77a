// Package issuer reaches identity providers, for nodes and commands alike.
package issuer

import (
	"net/http"
	"time"
)

// Client returns a client for an identity provider. Each request has a connection of its own. Requests are rare,
// and a kept HTTP/2 connection that has gone silent would fail every later one.
func Client(timeout time.Duration) *http.Client {
	return &http.Client{Timeout: timeout, Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}}
}
