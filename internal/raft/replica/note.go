package replica

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A note is an entry that is for the replica and not for its machine. It switches a
// behaviour on, or begins or ends the group's part in a backup (cut.go). One row has
// the sum of the notes so far, and an heir takes that over.
const (
	tableNote  = 0x3E
	noteFormat = 0x71
)

// firstBehaviour is that of a log which has switched to none.
const firstBehaviour = 1

// noting is a leader's memory of the notes that it has proposed in its term.
type noting struct {
	behaviour         uint32
	cut, asked, ended uint64
}

func (r *run) proposeNote(note *record.ControlEntry) bool {
	data, _ := note.MarshalVT()
	if r.raft.Propose(append([]byte{noteFormat}, data...)) != nil {
		return false // The lead is being handed over.
	}
	r.appended++
	r.host.wake()
	return true
}

func (r *run) tickNotes() {
	wanted := r.host.wanted.ClusterVersion
	if wanted > max(firstBehaviour, r.noted.GetClusterVersion(), r.noting.behaviour) && r.proposeNote(&record.ControlEntry{ClusterVersion: wanted}) {
		r.noting.behaviour = wanted
	}
	r.proposeCut()
	r.tickCut()
}

func (a *applier) loadNote() error {
	sum, err := readNote(a.store.Get([]byte{tableNote}))
	if err == nil {
		a.setNote(sum)
	}
	return err
}

func (a *applier) applyNote(data []byte) error {
	note, err := readNote(data)
	if err != nil {
		return err
	}
	sum := a.withCut(note)
	sum.ClusterVersion = max(a.noted.ClusterVersion, note.ClusterVersion)
	row, _ := sum.MarshalVT()
	a.store.Put([]byte{tableNote}, row)
	a.setNote(sum)
	return nil
}

func readNote(data []byte) (*record.ControlEntry, error) {
	note := new(record.ControlEntry)
	err := note.UnmarshalVT(data)
	if err == nil && note.ClusterVersion > record.ClusterVersion {
		err = fmt.Errorf("a log has switched to behaviour %d and this build knows only %d: run a newer build", note.ClusterVersion, record.ClusterVersion)
	}
	return note, err
}

func (a *applier) setNote(sum *record.ControlEntry) {
	a.noted = sum
	// This reaches the control loop before anything that the next entries cause.
	a.tell(func(g *group) {
		g.noted = sum
		g.host.Mesh.HearOfBackup(sum.Backup)
	})
}

func (a *applier) ClusterVersion() uint32 { return max(firstBehaviour, a.noted.ClusterVersion) }
