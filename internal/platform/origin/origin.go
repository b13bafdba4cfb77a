// Package origin sorts callers into a fixed number of lanes by their addresses, so that each lane can be given
// a fair share of something in bounded memory. This is stochastic fair queueing.
package origin

import (
	"hash/maphash"
	"net"
	"net/netip"
)

// Lanes is enough for a caller to be unlikely to share one with a few hostile hosts.
const Lanes = 256

var seed = maphash.MakeSeed()

// Network returns what one host may use: an IPv4 address, or 64 bits of an IPv6 address.
func Network(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64)) // The length is within the address's.
	return network
}

// Lane returns the lane of a socket's far end. Hosts that differ only in their last byte never share one.
func Lane(socket net.Conn) int {
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	network := Network(remote.AddrPort().Addr())
	if !network.IsValid() {
		return 0
	}
	bytes := network.Addr().AsSlice()
	last := network.Bits()/8 - 1
	return int((maphash.Bytes(seed, bytes[:last]) + uint64(bytes[last])) % Lanes)
}
