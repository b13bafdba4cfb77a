package engine

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
)

// An empty or short cache of the catalog looks like that of a new cluster. This file gathers the signs
// that it is not, because a node that took it for new would serve without what it had acknowledged.

const maxKnownPeers = 4

// A membershipNote says that a node has been a member of a cluster.
type membershipNote struct {
	// Peers are the addresses of a few other members.
	Peers []string
	// Backup names the one that the cluster began from, if any.
	Backup string
}

// A membershipFile keeps a membershipNote beside the log's high-water mark, where it outlives the data folder.
type membershipFile struct {
	fs   vfs.FS
	path string
	// written is what this run last wrote, or nil.
	written *membershipNote
}

func newMembershipFile(c *Config) membershipFile {
	return membershipFile{fs: c.MarkFS, path: c.MarkFS.PathJoin(c.MarkDir, noteName(c))}
}

const notePrefix = "membership-"

// noteName tells apart the nodes that share a folder for their notes.
func noteName(c *Config) string {
	return fmt.Sprintf("%s%016x", notePrefix, xxhash.Sum64String(c.Self.PeerAddress+" "+c.Dir))
}

// read returns nil if there is no file.
func (f *membershipFile) read() *membershipNote {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	// Even a file that cannot be read shows that the node has been a member.
	note := new(membershipNote)
	text, _ := io.ReadAll(file)
	_ = json.Unmarshal(text, note)
	return note
}

// update notes the first few members other than self, if they have changed.
func (f *membershipFile) update(m *catalog.Map, self uint64) error {
	note := &membershipNote{Backup: m.Restored().GetBackup()}
	for _, member := range m.Members {
		if member.Id != self && !member.Gone && len(note.Peers) < maxKnownPeers {
			note.Peers = append(note.Peers, member.PeerAddress)
		}
	}
	// Members that are given up for dead may yet return with the cluster's data, so the last are kept.
	if f.written != nil && (len(note.Peers) == 0 || slices.Equal(note.Peers, f.written.Peers)) {
		return nil
	}
	f.written = note
	text, _ := json.Marshal(note)
	return replaceFile(f.fs, f.path, string(text))
}

func (e *Engine) noteMembership() {
	e.updateLastingNote()
	if err := e.membershipFile.update(e.catalog.Map(), e.self); err != nil {
		e.Logger.Warn("cannot record in --mark-dir that this node is a member, so it may not know that if it loses its disk", "error", err)
	}
}

// formerMembership returns the note of a node whose cache is gone, or nil. A backup that the former cluster
// did not begin from is the operator's word that a new one is wanted.
func (e *Engine) formerMembership() *membershipNote {
	if e.catalog.Map().Version() > 0 {
		return nil
	}
	note := e.membershipFile.read()
	if survivors := e.survivors(); note == nil && len(survivors) > 0 {
		note = &membershipNote{Peers: survivors, Backup: e.lastingNote.Backup}
	}
	if note == nil || e.origin != nil && e.origin.Name != note.Backup {
		return nil
	}
	e.Logger.Warn("this node's data is gone, and it looks for its cluster; to found a new one instead, run millrace init", "members", note.Peers)
	return note
}

// clustersOnDisk returns the clusters of which the data folder has a member's log and stores.
func (e *Engine) clustersOnDisk() ([]uint64, error) {
	names, err := e.FS.List(e.Dir)
	return clustersAmong(names), err
}

func clustersAmong(names []string) (clusters []uint64) {
	for _, name := range names {
		var cluster, node uint64
		if _, err := fmt.Sscanf(name, "%16x-node-%d", &cluster, &node); err == nil {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

// catalogCutShort reports whether the node's cache is known to lack changes that it once had. The groups
// that it names may then have ended long ago.
func (e *Engine) catalogCutShort() bool {
	return e.catalog.CutShort() || e.catalog.Map().LastGroup < e.lastLoggedGroup
}
