package identity

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const maxKnownPeers = 4

// A membershipNote says that a node has been a member of a cluster. It is kept beside the log's high-water
// mark, where it outlives the data folder.
type membershipNote struct {
	// Peers are the addresses of a few other members.
	Peers []string
	// Backup names the one that the cluster began from, if any. RestoreFlags are the node's latest; see Config.
	Backup, RestoreFlags string
}

const notePrefix = "membership-"

// noteName tells apart the nodes that share a folder for their notes.
func (p *Past) noteName() string {
	return fmt.Sprintf("%s%016x", notePrefix, xxhash.Sum64String(p.address+" "+p.Dir))
}

// readMembership returns nil if there is no file.
func (p *Past) readMembership() *membershipNote {
	text, opened, _ := readFile(p.MarkFS, p.MarkFS.PathJoin(p.MarkDir, p.noteName()))
	if !opened {
		return nil
	}
	// Even a file that cannot be read shows that the node has been a member.
	note := new(membershipNote)
	_ = json.Unmarshal(text, note)
	return note
}

// NoteMembership notes the first few other members, if they have changed.
func (p *Past) NoteMembership() {
	m := p.Catalog.Map()
	note := &membershipNote{Backup: m.Restored().GetBackup(), RestoreFlags: p.RestoreFlags}
	for _, member := range m.Members {
		if member.Id != p.node && !member.Gone && len(note.Peers) < maxKnownPeers {
			note.Peers = append(note.Peers, member.PeerAddress)
		}
	}
	// Members that are given up for dead may yet return with the cluster's data, so the last are kept.
	if p.noted != nil && (len(note.Peers) == 0 || slices.Equal(note.Peers, p.noted.Peers)) {
		return
	}
	p.noted = note
	text, _ := json.Marshal(note)
	if err := replaceFile(p.MarkFS, p.MarkFS.PathJoin(p.MarkDir, p.noteName()), string(text)); err != nil {
		p.Logger.Warn("cannot record in --mark-dir that this node is a member, so it may not know that if it loses its disk", "error", err)
	}
}
