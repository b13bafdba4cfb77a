// Package identity judges a node's own past: whether it is new, has been wiped, or is back on an older disk.
//
// An empty or short cache of the catalog looks like that of a new cluster, and a node that took it for new
// would serve without what it had acknowledged. So each run leaves signs in places that fail apart from each
// other: the data folder, the marks, which outlive that folder, and the state folder, which also outlives a
// reboot. A Past reads and writes those signs, and judge alone says what they mean.
package identity

import (
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
)

// evidence is all that a node has found out about its earlier runs.
type evidence struct {
	// address is the node's peer address, and node its id, which is zero until it has joined.
	address string
	node    uint64
	// restores names the backup that the operator wants the cluster to begin from, if any, and restoreFlags how it was chosen.
	restores, restoreFlags string

	// catalog is the node's cache, and cacheCutShort says that the cache's own files or marks are ahead of it.
	catalog       *catalog.Map
	cacheCutShort bool
	// folders are those in the data folder when the node started.
	folders []memberFolder
	// firstDisk is the id of a disk that is not in use yet, or zero.
	firstDisk uint64
	// lastLoggedGroup is the highest group that the log had when it was opened.
	lastLoggedGroup uint64

	// external is the latest note that the node has read or written in the state folder.
	external externalNote
	// membership is the note beside the marks, or nil. survivors are other members of the external note's cluster
	// whose data is still on this machine. Both are looked for only if the cache is empty.
	membership *membershipNote
	survivors  []string
}

// A Verdict is what a node may conclude about its past. The zero Verdict is that of a new node, or of a member in good order.
type Verdict struct {
	// Wiped says that the node has been a member and has lost its cache. It then founds a cluster only by an
	// operator's order, and looks for its former one at FormerPeers.
	Wiped       bool
	FormerPeers []string
	// DataOf has the clusters of which the data folder has a member's log and stores.
	DataOf []uint64
	// FormerAddresses has the peer addresses of the members whose data this is, if the node is none of them.
	FormerAddresses []string
	// FirstDisk says that the cluster was founded with this disk, and that no earlier run has used that.
	FirstDisk bool
	// CutShort says that the cache lacks changes that it once had. The groups that it names may have ended long ago.
	CutShort bool
	// Outgrown says that the cache dates from before the cluster spread to other nodes.
	Outgrown bool
}

func judge(e evidence) Verdict {
	m := e.catalog
	note := e.external
	v := Verdict{
		FirstDisk: e.firstDisk != 0 && e.firstDisk == m.Member(e.node).GetFirstDisk(),
		CutShort:  e.cacheCutShort || m.LastGroup < e.lastLoggedGroup,
		Outgrown:  note.Cluster == m.Cluster && note.Members > 1 && (note.Members > len(m.Members) || note.LastGroup > m.LastGroup),
	}

	former := e.membership
	if former == nil && len(e.survivors) > 0 {
		former = &membershipNote{Peers: e.survivors, Backup: note.Backup, RestoreFlags: note.RestoreFlags}
	}
	if m.Version() == 0 && former != nil && !e.asksToReplace(former) {
		v.Wiped = true
		v.FormerPeers = former.Peers
	}

	hasOwnFolder := slices.Contains(e.folders, memberFolder{m.Cluster, m.MemberAt(e.address).GetId()})
	for _, folder := range e.folders {
		v.DataOf = append(v.DataOf, folder.cluster)
		if owner := m.Member(folder.node); owner != nil && folder.cluster == m.Cluster && !hasOwnFolder {
			v.FormerAddresses = append(v.FormerAddresses, owner.PeerAddress)
		}
	}
	return v
}

// asksToReplace reports whether the operator has changed the flags so that they choose a backup which the former cluster
// did not begin from. Unchanged flags choose another as soon as a later one is there.
func (e evidence) asksToReplace(former *membershipNote) bool {
	return e.restores != "" && e.restores != former.Backup && (former.RestoreFlags == "" || e.restoreFlags != former.RestoreFlags)
}
