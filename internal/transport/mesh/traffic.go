package mesh

import "sync/atomic"

// kindNames are for the metrics.
var kindNames = [kinds]string{
	Raft: "raft", Probe: "probe", Chunk: "chunk", LogStream: "log_stream", MoveProgress: "move_progress", WriteSet: "write_set",
	Comparison: "comparison", ReadAhead: "read_ahead", Leases: "leases", Arbitration: "arbitration", Call: "call", Reply: "reply", Gossip: "gossip", Demand: "demand",
	Supply: "supply", Report: "report", relayedHeader: "ping", undeliverable: "undeliverable", pathProbe: "path_probe",
	piece: "piece", pieceReceived: "piece_received",
}

// traffic counts what one lane has sent, or what the readers have passed on.
type traffic struct {
	kinds [kinds]struct{ messages, bytes atomic.Uint64 }
	// paths counts the first paths that were asked for, and hops their lengths, since the control loop last took these.
	paths, hops             atomic.Uint64
	trunkFrames, laneFrames atomic.Uint64
}

func (t *traffic) add(kind Kind, bytes int) {
	t.kinds[kind].messages.Add(1)
	t.kinds[kind].bytes.Add(uint64(bytes))
}

func (t *traffic) addPath(hops int) {
	if hops > 0 {
		t.paths.Add(1)
		t.hops.Add(uint64(hops))
	}
}

func (t *traffic) addFrame(isTrunk bool) {
	if isTrunk {
		t.trunkFrames.Add(1)
	} else {
		t.laneFrames.Add(1)
	}
}

// Traffic is what a node has sent.
type Traffic struct {
	TrunkFrames, LaneFrames uint64
	Kinds                   []Sent
}

// Sent is what a node has sent of one kind of message. Each hop counts, at the node that makes it.
type Sent struct {
	Kind            string
	Messages, Bytes uint64
}

// Traffic adds up the lanes and the readers.
func (n *Node) Traffic() (all Traffic) {
	for _, name := range kindNames {
		all.Kinds = append(all.Kinds, Sent{Kind: name})
	}
	all.add(&n.passedOn)
	for _, m := range n.lanes {
		all.add(&m.traffic)
	}
	return all
}

func (all *Traffic) add(t *traffic) {
	all.TrunkFrames += t.trunkFrames.Load()
	all.LaneFrames += t.laneFrames.Load()
	for kind := range all.Kinds {
		all.Kinds[kind].Messages += t.kinds[kind].messages.Load()
		all.Kinds[kind].Bytes += t.kinds[kind].bytes.Load()
	}
}
