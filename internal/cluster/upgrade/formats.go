package upgrade

import (
	"encoding/json"
	"fmt"
)

// Builds of different cluster versions understand each other only by what is in this file, so none of it may change.

// Frame is the first byte of a frame that holds a Report. Reports bypass the mesh, which joins only nodes of one cluster version.
const Frame = 0x81

// A Report is what a node tells its neighbours about its hand-over.
type Report struct {
	Cluster uint64 `json:"cluster"`
	From    uint64 `json:"from"`
	// Version is the cluster version whose rules the sender follows.
	Version uint32 `json:"version"`
	Phase   Phase  `json:"phase"`
	// Held has the groups that the sender has yet to hand over, and Stored those of which it has a checkpoint at the seal.
	Held   []uint64 `json:"held"`
	Stored []uint64 `json:"stored"`
	// Done has groups that need the earlier rules no longer, because a quorum has stored them or because they have ended.
	Done []uint64 `json:"done"`
}

// Encode returns the report's frame.
func (r Report) Encode() []byte {
	body, _ := json.Marshal(r) // It has only numbers.
	return append([]byte{Frame}, body...)
}

// Decode reads a frame that begins with Frame.
func Decode(frame []byte) (r Report, err error) {
	err = json.Unmarshal(frame[1:], &r)
	return r, err
}

// Marker names the empty folder that says, in a member's folder, which cluster version that has reached. The first has none.
func Marker(version uint32) string { return fmt.Sprintf(markerFormat, version) }

const markerFormat = "cluster-version-%d"

// LatestMarked returns the latest cluster version whose Marker is among some names, or zero.
func LatestMarked(names []string) (latest uint32) {
	for _, name := range names {
		var version uint32
		if _, err := fmt.Sscanf(name, markerFormat, &version); err == nil {
			latest = max(latest, version)
		}
	}
	return latest
}

// Hold is among the shared flags of a member whose operator keeps the cluster at a version.
func Hold(version uint32) string { return fmt.Sprint("--max-cluster-version=", version) }

// These environment variables pass between the two builds' processes.
const (
	// NextBinary is the path of the build that has run this one, and that is to be run again after the hand-over.
	NextBinary = "MILLRACE_NEXT_BINARY"
	// Sockets has the descriptors of the listening sockets for HTTP and gRPC, with a space between them.
	Sockets = "MILLRACE_INHERITED_SOCKETS"
)

// ExitCode says that a node has handed over, on a system where a process cannot replace itself.
const ExitCode = 75
