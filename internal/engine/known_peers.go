package engine

import (
	"fmt"
	"io"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/schema/record"
)

const maxKnownPeers = 4

// A knownPeersFile keeps the addresses of a few other members.
//
// A node that founded its cluster alone has nobody on its --join list. If its disk were wiped, it
// would found a second cluster. So it keeps this file beside the log's high-water mark, outside its
// data folder, and looks for those members first.
type knownPeersFile struct {
	fs   vfs.FS
	path string
	// written is what this run last wrote.
	written string
}

func newKnownPeersFile(c *Config) knownPeersFile {
	// The hash tells apart the nodes that share a folder for their marks.
	name := fmt.Sprintf("known-peers-%016x", xxhash.Sum64String(c.Self.PeerAddress+" "+c.Dir))
	return knownPeersFile{fs: c.MarkFS, path: c.MarkFS.PathJoin(c.MarkDir, name)}
}

func (f *knownPeersFile) read() []string {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	text, _ := io.ReadAll(file) // Any that can be read are better than none.
	return strings.Fields(string(text))
}

// update writes the first few members other than self, if they have changed.
func (f *knownPeersFile) update(members []*record.Member, self uint64) error {
	var peers []string
	for _, member := range members {
		if member.Id != self && !member.Gone && len(peers) < maxKnownPeers {
			peers = append(peers, member.PeerAddress)
		}
	}
	text := strings.Join(peers, "\n")
	// Members that are given up for dead may yet return with the cluster's data, so the last are kept.
	if text == "" || text == f.written {
		return nil
	}
	f.written = text
	return replaceFile(f.fs, f.path, text)
}

// formerPeers returns the known peers of a lone founder whose data is gone. It returns none to any
// other node, or to one that is told to begin from a backup.
func (e *Engine) formerPeers() []string {
	if e.Expect > 1 || len(e.Join) > 1 || e.Restore != nil || e.catalog.Map().Version() > 0 {
		return nil
	}
	peers := e.knownPeers.read()
	if len(peers) > 0 {
		e.Logger.Warn("this node's data is gone, and it looks for its cluster; to found a new one instead, delete the file and start it again",
			"members", peers, "file", e.knownPeers.path)
	}
	return peers
}

func (e *Engine) updateKnownPeers() {
	if e.Expect > 1 {
		return
	}
	if err := e.knownPeers.update(e.catalog.Map().Members, e.self); err != nil {
		e.Logger.Warn("cannot record this cluster's members: add some to --join, or this node may found a new cluster if it loses its disk", "error", err)
	}
}
