package serve

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// Hosts are the names under which a node answers HTTP requests. With nil, it answers under any.
//
// The list defends against DNS rebinding. A web page can point its own name at a node's address,
// and the browser then takes the node for the page's own site. The request differs from an honest
// one only in its Host header, which has the page's name. IP addresses and localhost are always
// accepted, since no name server decides where they lead.
type Hosts []string

func (h Hosts) allow(header string) bool {
	name := strings.ToLower(strings.TrimSuffix((&url.URL{Host: header}).Hostname(), "."))
	if _, err := netip.ParseAddr(name); err == nil || h == nil {
		return true
	}
	// A browser always sends a name.
	if name == "" || name == "localhost" || strings.HasSuffix(name, ".localhost") {
		return true
	}
	return slices.ContainsFunc(h, func(allowed string) bool { return strings.EqualFold(allowed, name) })
}

func refuseHost(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(http.StatusForbidden)
	_, _ = w.Write([]byte(`{"type":"about:blank","title":"PERMISSION_DENIED","status":403,` +
		`"detail":"this node does not answer under that host name: use its IP address, or add the name to --allowed-hosts"}` + "\n"))
}
