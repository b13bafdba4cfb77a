package auth

import (
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// These bound the codes and refresh tokens that one node redeems in a second.
const (
	signInsPerAsker        = 20
	unauthenticatedSignIns = 200
	// keptForFirsts is the part of those that only the first of an address can have, so that a few addresses cannot use up all.
	keptForFirsts = 100
)

// An asker is whoever pays for a request to the issuer. It has a token, or else an address.
type asker struct {
	route   string
	token   digest
	address netip.Prefix
}

// askerOf knows a browser by its token if the issuer has signed that, although it may have expired. Behind a
// proxy, that is all that tells a person from an unauthenticated caller.
func (s *SignIn) askerOf(r *http.Request) asker {
	if token := cookieValue(r, tokenCookie); token != "" {
		if _, err := s.provider.verify(r.Context(), token); err == nil || errors.Is(err, errExpired) {
			return asker{route: r.URL.Path, token: digestOf(token)}
		}
	}
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	address := from.Addr().Unmap()
	// One IPv6 host may use a whole network of 64 bits.
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return asker{route: r.URL.Path, address: network}
}

// A signInPace counts the requests of the current second, so that nobody can spend another's allowance.
type signInPace struct {
	mu              sync.Mutex
	since           time.Time
	asked           map[asker]int
	unauthenticated int
}

func (p *signInPace) allow(who asker, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.since) >= time.Second {
		p.since = now
		p.asked = map[asker]int{}
		p.unauthenticated = 0
	}
	isUnknown := who.token == digest{}
	room := unauthenticatedSignIns - min(p.asked[who], 1)*keptForFirsts
	if p.asked[who] == signInsPerAsker || isUnknown && p.unauthenticated >= room {
		return false
	}
	p.asked[who]++
	if isUnknown {
		p.unauthenticated++
	}
	return true
}
