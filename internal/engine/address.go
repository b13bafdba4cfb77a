package engine

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
)

// folderName is where a member keeps its log and its stores. They are filed under who wrote them, so that they
// cannot be taken for another node's, or another cluster's.
func folderName(m *catalog.Map, node uint64) string {
	return fmt.Sprintf("%s-node-%d", clusterName(m), node)
}

// warnIfAddressChanged explains why a node with a member's data is not that member.
func (e *Engine) warnIfAddressChanged() {
	m := e.catalog.Map()
	if m.Version() == 0 {
		return
	}
	names, _ := e.FS.List(e.Dir) // Without them there is only no warning.
	if self := m.MemberAt(e.Self.PeerAddress); self != nil && slices.Contains(names, folderName(m, self.Id)) {
		return
	}
	for _, member := range m.Members {
		if slices.Contains(names, folderName(m, member.Id)) {
			e.Logger.Error("this data folder belongs to a node with another peer address, so this one starts with nothing; "+
				"to be that node again, give its address as --advertise", "its address", member.PeerAddress, "this address", e.Self.PeerAddress)
		}
	}
}
