package engine

import (
	"encoding/json"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/errors/oserror"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Remembering a cluster through the loss of both the data folder and the marks.
//
// The problem: after a reboot, wiped seeds look like new nodes, and a lone founder on an early copy of its
// disk looks like a cluster of one that has lost power.
//
// So each node keeps a note in Config.StateDir. A note only ever makes a node wait, so one that is missing or
// out of date does no more harm than having none.
//
//  1. A blank node founds no cluster while the data folder of any member of its former one is still on the machine.
//     If the user has deleted them all, nothing is left to contradict a new cluster.
//  2. An only replica does not go on while the note shows that its cluster has grown beyond what its cache knows.

// A lastingNote says which cluster a node belongs to, and how far that has grown.
type lastingNote struct {
	Cluster         uint64
	Address, Folder string
	// Backup names the one that the cluster began from, if any.
	Backup    string
	Members   int
	LastGroup uint64
}

func (e *Engine) lastingNoteOf(m *catalog.Map) lastingNote {
	return lastingNote{m.Cluster, e.Self.PeerAddress, e.Dir, m.Restored().GetBackup(), len(m.Members), m.LastGroup}
}

// readLastingNote returns the zero note for a file that is missing or damaged.
func (e *Engine) readLastingNote(name string) (note lastingNote) {
	if e.StateDir == "" {
		return lastingNote{}
	}
	file, err := e.StateFS.Open(e.StateFS.PathJoin(e.StateDir, name))
	if err != nil {
		return lastingNote{}
	}
	defer file.Close()
	if text, _ := io.ReadAll(file); json.Unmarshal(text, &note) != nil {
		return lastingNote{}
	}
	return note
}

// updateLastingNote keeps the evidence of an older disk until an operator has let all the replicas go on with that.
func (e *Engine) updateLastingNote() {
	note := e.lastingNoteOf(e.catalog.Map())
	unverified := func(p *record.Placement) bool { return !e.host.Verified(p.Id) }
	if e.StateDir == "" || note == e.lastingNote || e.outgrown() && slices.ContainsFunc(e.holdings.held, unverified) {
		return
	}
	e.lastingNote = note
	text, _ := json.Marshal(note)
	// A move follows the join that calls for it, so the note of that join is durable before the node hears of the move.
	e.catalog.BeforeNextSave(func() {
		if err := replaceFile(e.StateFS, e.StateFS.PathJoin(e.StateDir, noteName(&e.Config)), string(text)); err != nil {
			e.Logger.Warn("cannot record in --state-dir that this node is a member, so it may not know that after a reboot with another disk", "error", err)
		}
	})
}

// lastingReceiptsPath returns where the log of a member keeps its lasting receipts, or "" if it needs none.
func (e *Engine) lastingReceiptsPath(member string) string {
	if e.StateDir == "" || e.TrustDisks {
		return ""
	}
	return e.StateFS.PathJoin(e.StateDir, "receipts-"+member)
}

// outgrown reports whether the node's cache dates from before its cluster spread to other nodes.
func (e *Engine) outgrown() bool {
	m := e.catalog.Map()
	note := e.lastingNote
	return note.Cluster == m.Cluster && note.Members > 1 && (note.Members > len(m.Members) || note.LastGroup > m.LastGroup)
}

// survivors returns the addresses of a few other members of the node's noted cluster whose data is on this machine.
func (e *Engine) survivors() (addresses []string) {
	own := e.lastingNote
	if own.Cluster == 0 {
		return nil
	}
	names, _ := e.StateFS.List(e.StateDir)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, notePrefix) || len(addresses) == maxKnownPeers {
			continue
		}
		if note := e.readLastingNote(name); note.Cluster == own.Cluster && note.Address != own.Address && e.mayHoldData(note) {
			addresses = append(addresses, note.Address)
		}
	}
	return addresses
}

func (e *Engine) mayHoldData(note lastingNote) bool {
	names, err := e.ListFolder(note.Address, note.Folder)
	return err != nil && !oserror.IsNotExist(err) || slices.Contains(clustersAmong(names), note.Cluster)
}
