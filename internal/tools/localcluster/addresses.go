package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
)

// Clusters share out the ports from 10,000 to 26,000 in blocks. That is below
// the ephemeral range, where an outgoing connection could take the port of a
// node that is down for a moment.
const (
	firstBlockPort = 10_000
	blocks         = 64
	blockSize      = 250
	portsPerNode   = 3
	maxNodes       = (blockSize - 1) / portsPerNode
)

// Ports are where a cluster's first node listens. Each further node takes the next higher ones.
type Ports struct{ HTTP, GRPC, Peer int }

// WellKnownPorts returns the ports on which clients look for a local cluster by default.
func WellKnownPorts() *Ports { return &Ports{HTTP: 8080, GRPC: 26500, Peer: 26600} }

// ErrPortTaken means that another program listens where a node should.
var ErrPortTaken = errors.New("a port is taken")

// Addresses are where one node listens, each as host:port.
type Addresses struct {
	// Host is the node's IP address. On Linux no two nodes share one, unless
	// their ports were given.
	Host             string
	HTTP, GRPC, Peer string
}

func addressesOn(host string, http, grpc, peer int) Addresses {
	return Addresses{host, hostPort(host, http), hostPort(host, grpc), hostPort(host, peer)}
}

func hostPort(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// check makes sure that the three ranges of ports exist and do not overlap.
func (p Ports) check(nodes int) error {
	firsts := []int{p.HTTP, p.GRPC, p.Peer}
	slices.Sort(firsts)
	highest := math.MaxUint16 - nodes + 1
	for i, first := range firsts {
		if first < 1 || first > highest {
			return fmt.Errorf("the first port of %d nodes must be from 1 to %d, not %d", nodes, highest, first)
		}
		if i > 0 && first-firsts[i-1] < nodes {
			return fmt.Errorf("the ports from %d and from %d overlap: choose first ports that are at least %d apart", firsts[i-1], first, nodes)
		}
	}
	return nil
}

func (p Ports) addresses(nodes int) ([]Addresses, error) {
	if err := p.check(nodes); err != nil {
		return nil, err
	}
	all := make([]Addresses, nodes)
	for i := range all {
		all[i] = addressesOn("127.0.0.1", p.HTTP+i, p.GRPC+i, p.Peer+i)
	}
	return all, checkFree(all)
}

// reserveBlock claims a block by listening on its first port, which the kernel grants to one process only and takes
// back however that process ends. It tries blocks until place finds its addresses free among the ports from first on.
func reserveBlock(place func(block, first int) []Addresses) ([]Addresses, io.Closer, error) {
	for _, block := range rand.Perm(blocks) {
		base := firstBlockPort + block*blockSize
		claim, err := net.Listen("tcp", hostPort("127.0.0.1", base))
		if err != nil {
			continue
		}
		if all := place(block, base+1); checkFree(all) == nil {
			return all, claim, nil
		}
		claim.Close()
	}
	return nil, nil, fmt.Errorf("%w in each of the %d blocks for local clusters: stop one of them", ErrPortTaken, blocks)
}

func reserveAddresses(nodes int) ([]Addresses, io.Closer, error) {
	return reserveBlock(func(block, first int) []Addresses {
		return consecutive(nodes, first, func(node int) string { return loopbackHost(block, node) })
	})
}

// ReservePorts claims a block of ports of 127.0.0.1 for a program that starts nodes by itself, and returns the first.
func ReservePorts() (first int, claim io.Closer, err error) {
	_, claim, err = reserveBlock(func(_, from int) []Addresses {
		first = from
		return consecutive(maxNodes, from, func(int) string { return "127.0.0.1" })
	})
	return first, claim, err
}

func consecutive(nodes, first int, host func(node int) string) []Addresses {
	all := make([]Addresses, nodes)
	for i := range all {
		port := first + i*portsPerNode
		all[i] = addressesOn(host(i), port, port+1, port+2)
	}
	return all
}

func checkFree(all []Addresses) error {
	for _, a := range all {
		for _, address := range []string{a.HTTP, a.GRPC, a.Peer} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%w: stop what listens on %s: %w", ErrPortTaken, address, err)
			}
			listener.Close()
		}
	}
	return nil
}
