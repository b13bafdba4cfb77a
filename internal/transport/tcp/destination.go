package tcp

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"
)

const (
	// dialTimeout is for each of a host's IP addresses.
	dialTimeout = time.Second
	// lookupTimeout is how long a dial waits for the name servers.
	lookupTimeout = 250 * time.Millisecond
)

var errStillLookingUp = errors.New("the name servers have not answered yet")

// A destination is an endpoint that is dialed again and again, by one goroutine.
//
// Name servers can take many seconds, as when the first of them is down. So a look-up outlives the dial that began it,
// and until it ends, dials go by the last answer.
type destination struct {
	endpoint
	known []net.IPAddr
	// pending is nil unless a look-up has been begun and its result has not been taken.
	pending chan lookupResult
}

type lookupResult struct {
	found []net.IPAddr
	err   error
}

// connect opens a socket to the first of the host's IP addresses that takes one.
func (d *destination) connect(ctx context.Context, n *Network) (net.Conn, error) {
	host, port, err := net.SplitHostPort(d.address)
	if err != nil {
		return nil, err
	}
	failures := d.refresh(ctx, n, host)
	for _, ip := range d.known {
		socket, err := n.dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
		if err == nil {
			return socket, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// refresh brings known up to date, or says why it could not.
func (d *destination) refresh(ctx context.Context, n *Network, host string) error {
	if d.pending == nil {
		pending := make(chan lookupResult, 1)
		d.pending = pending
		n.goroutines.Go(func() {
			found, err := n.lookUp(ctx, cmp.Or(host, "localhost"))
			pending <- lookupResult{found, err}
		})
	}
	select {
	case <-time.After(lookupTimeout):
		return errStillLookingUp
	case result := <-d.pending:
		d.pending = nil
		if failure, ok := errors.AsType[*net.DNSError](result.err); result.err == nil || ok && failure.IsNotFound {
			d.known = result.found
		}
		return result.err
	}
}
