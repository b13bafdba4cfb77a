// Package guard keeps connectors within what their operator allows: the hosts that they call, and the places that
// secrets reach.
package guard

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
)

// Hosts are the hosts that may be called. The zero value allows none.
type Hosts struct{ patterns []hostPattern }

// A hostPattern without a port allows any.
type hostPattern struct{ name, port string }

var hostName = regexp.MustCompile(`^(\*\.)?[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

// ParseHosts reads patterns such as carrier.example, 10.0.0.7:9092 and *.kafka.example.
func ParseHosts(patterns []string) (h Hosts, err error) {
	for _, pattern := range patterns {
		name, port, err := net.SplitHostPort(pattern)
		if err != nil {
			name = strings.Trim(pattern, "[]")
		}
		name = strings.ToLower(name)
		if !hostName.MatchString(name) && net.ParseIP(name) == nil || strings.Trim(port, "0123456789") != "" {
			return h, fmt.Errorf("%q is not a host: write it like carrier.example, carrier.example:8443 or *.carrier.example", pattern)
		}
		h.patterns = append(h.patterns, hostPattern{name, port})
	}
	return h, nil
}

// Check fails unless HOST:PORT may be called. It goes by the name, not by what that resolves to.
func (h Hosts) Check(address string) error {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	name = strings.ToLower(name)
	for _, p := range h.patterns {
		domain, isWild := strings.CutPrefix(p.name, "*")
		if (p.port == "" || p.port == port) && (name == p.name || isWild && strings.HasSuffix(name, domain)) {
			return nil
		}
	}
	return fmt.Errorf("%s is not allowed: name it in --allow-host", address)
}

// Transport checks each request before base sees it, and so each redirect too.
func (h Hosts) Transport(base http.RoundTripper) http.RoundTripper { return transport{h, base} }

type transport struct {
	hosts Hosts
	base  http.RoundTripper
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := t.hosts.Check(net.JoinHostPort(r.URL.Hostname(), cmp.Or(r.URL.Port(), defaultPorts[r.URL.Scheme]))); err != nil {
		if r.Body != nil {
			_ = r.Body.Close() // It is in memory.
		}
		return nil, err
	}
	return t.base.RoundTrip(r)
}
