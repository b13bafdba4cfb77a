package mesh

import "sync/atomic"

// kindNames are for the metrics.
var kindNames = [kinds]string{
	ping: "ping", Raft: "raft", Probe: "probe", Chunk: "chunk", Call: "call", Reply: "reply", Gossip: "gossip", Demand: "demand", Supply: "supply",
	Report: "report", LogStream: "log_stream", MoveProgress: "move_progress", relayed: "relayed", WriteSet: "write_set", Comparison: "comparison",
	ReadAhead: "read_ahead", undeliverable: "undeliverable", Leases: "leases", piece: "piece", pieceReceived: "piece_received",
}

// traffic counts the messages that have been put into frames.
type traffic [kinds]struct{ messages, bytes atomic.Uint64 }

func (t *traffic) add(kind Kind, messages, bytes int) {
	t[kind].messages.Add(uint64(messages))
	t[kind].bytes.Add(uint64(bytes))
}

// Sent is what a node has sent of one kind of message. Each hop counts, at the node that makes it.
type Sent struct {
	Kind            string
	Messages, Bytes uint64
}

// Traffic returns what has been sent of each kind.
func (m *Mesh) Traffic() (all []Sent) {
	for kind, name := range kindNames {
		all = append(all, Sent{name, m.traffic[kind].messages.Load(), m.traffic[kind].bytes.Load()})
	}
	return all
}
