package outbound

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// connections sends requests through one pool, until a call finds that it may have a dead connection. Nothing else shows
// that, and all later attempts would go the same way.
type connections struct {
	jobs int
	// tls is nil for the system's authorities.
	tls  *tls.Config
	pool atomic.Pointer[http.Transport]
}

func (c *connections) RoundTrip(r *http.Request) (*http.Response, error) {
	return c.pool.Load().RoundTrip(r)
}

// replace does nothing if old has been replaced already. The calls that are under way keep their connections.
func (c *connections) replace(old *http.Transport) {
	c.pool.CompareAndSwap(old, &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: new(net.Dialer).DialContext, ForceAttemptHTTP2: true, TLSHandshakeTimeout: time.Minute,
		MaxIdleConns: 4 * c.jobs, MaxIdleConnsPerHost: c.jobs, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxHeaders, TLSClientConfig: c.tls.Clone(),
	})
	if old != nil {
		old.CloseIdleConnections()
	}
}
