package node

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/gateway/serve"
	"github.com/millrace-io/millrace/internal/platform/memory"
)

// heldPerCore is for the three replicas that a node has for each core. An open store always holds its folder, its lock and its manifest.
const heldPerCore = 3 * 8

// descriptorShares are the parts of a node's limit on open files. Clients get at most half of it. An eighth is left for
// the log, the files that are being written, and the links to other nodes, and the stores may keep the rest open.
type descriptorShares struct {
	// connections are served on each of the two ports, and spare ones may wait beside those.
	connections, spare int
	stores             int
	// needed is a limit that has room for all the connections that were wanted.
	needed int
}

func divideDescriptors(limit, cores, wantedConnections int, hasDocuments bool) descriptorShares {
	perPlace := 2 // It has a socket on each port.
	if hasDocuments {
		perPlace++ // An upload or a download holds a file.
	}
	s := descriptorShares{spare: min(serve.SpareSockets, max(1, limit/32)), needed: 2 * (perPlace*wantedConnections + 2*serve.SpareSockets)}
	s.connections = min(wantedConnections, max(1, (limit/2-2*s.spare)/perPlace))
	s.stores = max(limit/32, limit-limit/8-perPlace*s.connections-2*s.spare-heldPerCore*cores)
	return s
}

// fitDescriptors warns if the limit has no room for all the connections that the node would take otherwise.
func (c *Config) fitDescriptors(limit int, secured bool) descriptorShares {
	wanted := c.wantedConnections(secured)
	s := divideDescriptors(limit, c.Cores, wanted, c.Documents != "")
	if s.connections < wanted {
		c.Logger.Warn("the limit on open files lowers --max-connections: raise it with `ulimit -n` or LimitNOFILE if the node has that many clients",
			"limit", limit, "needed", s.needed, "connections", s.connections)
	}
	return s
}

// wantedConnections returns --max-connections, or else as many as suit the memory.
func (c *Config) wantedConnections(secured bool) int {
	fit := cmp.Or(c.Memory, memory.Standard).Scale(standardMaxConnections)
	if secured {
		fit /= 2 // TLS nearly doubles a connection's memory.
	}
	return cmp.Or(c.MaxConnections, min(fit, standardMaxConnections))
}
