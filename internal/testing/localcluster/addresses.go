package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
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

const (
	wellKnownHTTP = 8080
	wellKnownGRPC = 26500
	wellKnownPeer = 26600
)

// ErrPortTaken means that another program listens where a node should.
var ErrPortTaken = errors.New("a port is taken")

// Addresses are where one node listens, each as host:port.
type Addresses struct {
	// Host is the node's IP address. On Linux no two nodes share one, unless
	// they are on the well-known ports.
	Host             string
	HTTP, GRPC, Peer string
}

func addressesOn(host string, http, grpc, peer int) Addresses {
	return Addresses{host, hostPort(host, http), hostPort(host, grpc), hostPort(host, peer)}
}

func hostPort(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func wellKnownAddresses(nodes int) ([]Addresses, error) {
	all := make([]Addresses, nodes)
	for i := range all {
		all[i] = addressesOn("127.0.0.1", wellKnownHTTP+i, wellKnownGRPC+i, wellKnownPeer+i)
	}
	return all, checkFree(all)
}

// reserveAddresses claims a block by listening on its first port, which the
// kernel grants to one process only and takes back however that process ends.
func reserveAddresses(nodes int) ([]Addresses, io.Closer, error) {
	for _, block := range rand.Perm(blocks) {
		base := firstBlockPort + block*blockSize
		claim, err := net.Listen("tcp", hostPort("127.0.0.1", base))
		if err != nil {
			continue
		}
		all := make([]Addresses, nodes)
		for i := range all {
			port := base + 1 + i*portsPerNode
			all[i] = addressesOn(loopbackHost(block, i), port, port+1, port+2)
		}
		if checkFree(all) == nil {
			return all, claim, nil
		}
		claim.Close()
	}
	return nil, nil, fmt.Errorf("%w in each of the %d blocks for local clusters: stop one of them", ErrPortTaken, blocks)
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
