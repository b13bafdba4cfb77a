package identity

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/cockroachdb/errors/oserror"
)

// Remembering a cluster through the loss of both the data folder and the marks.
//
// The problem: after a reboot, wiped seeds look like new nodes, and a lone founder on an early copy of its
// disk looks like a cluster of one that has lost power.
//
// So each node keeps a note in Disks.StateDir. A note only ever makes a node wait, so one that is missing or
// out of date does no more harm than having none.
//
//  1. A blank node founds no cluster while the data folder of any member of its former one is still on the machine.
//     If the user has deleted them all, nothing is left to contradict a new cluster.
//  2. An only replica does not go on while the note shows that its cluster has grown beyond what its cache knows.

// A externalNote says which cluster a node belongs to, and how far that has grown.
type externalNote struct {
	Cluster         uint64
	Address, Folder string
	// These are as in a membershipNote.
	Backup, RestoreFlags string
	Members              int
	LastGroup            uint64
}

// readExternalNote returns the zero note for a file that is missing or damaged.
func (p *Past) readExternalNote(name string) (note externalNote) {
	if p.StateDir == "" {
		return externalNote{}
	}
	if text, _, _ := readFile(p.StateFS, p.StateFS.PathJoin(p.StateDir, name)); json.Unmarshal(text, &note) != nil {
		return externalNote{}
	}
	return note
}

// NoteGrowth updates the external note. It keeps the evidence of an older disk until allVerified reports that an
// operator has let all the replicas go on with that.
func (p *Past) NoteGrowth(allVerified func() bool) {
	m := p.Catalog.Map()
	note := externalNote{m.Cluster, p.address, p.Dir, m.Restored().GetBackup(), p.RestoreFlags, len(m.Members), m.LastGroup}
	if p.StateDir == "" || note == p.external || p.Verdict().Outgrown && !allVerified() {
		return
	}
	p.external = note
	text, _ := json.Marshal(note)
	// A move follows the join that calls for it, so the note of that join is durable before the node hears of the move.
	p.Catalog.BeforeNextSave(func() {
		if err := replaceFile(p.StateFS, p.StateFS.PathJoin(p.StateDir, p.noteName()), string(text)); err != nil {
			p.Logger.Warn("cannot record in --state-dir that this node is a member, so it may not know that after a reboot with another disk", "error", err)
		}
	})
}

// findSurvivors returns the addresses of a few other members of the node's noted cluster whose data is on this machine.
func (p *Past) findSurvivors() (addresses []string) {
	own := p.external
	if own.Cluster == 0 {
		return nil
	}
	names, _ := p.StateFS.List(p.StateDir)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, notePrefix) || len(addresses) == maxKnownPeers {
			continue
		}
		if note := p.readExternalNote(name); note.Cluster == own.Cluster && note.Address != own.Address && p.mayHoldData(note) {
			addresses = append(addresses, note.Address)
		}
	}
	return addresses
}

func (p *Past) mayHoldData(note externalNote) bool {
	names, err := p.ListFolder(note.Address, note.Folder)
	isOfCluster := func(f memberFolder) bool { return f.cluster == note.Cluster }
	return err != nil && !oserror.IsNotExist(err) || slices.ContainsFunc(memberFolders(names), isOfCluster)
}
