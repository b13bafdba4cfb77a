package replica

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A note is an entry that is for the replica and not for its machine. It switches a
// behaviour on, or begins or ends the group's part in a backup (cut.go). One row has
// the sum of the notes so far, and a successor takes that over.
const (
	tableControl  = 0x3E
	controlFormat = 0x71
)

// firstClusterVersion is that of a log which has switched to none.
const firstClusterVersion = 1

// proposedControl is a leader's memory of the notes that it has proposed in its term.
type proposedControl struct {
	clusterVersion        uint32
	barrier, asked, ended uint64
}

func (rn *raftNode) proposeControlEntry(entry *record.ControlEntry) bool {
	data, _ := entry.MarshalVT()
	if !rn.propose(append([]byte{controlFormat}, data...)) {
		return false
	}
	rn.host.wake()
	return true
}

func (rn *raftNode) tickControlEntries() {
	wanted := rn.host.holdings.wanted.ClusterVersion
	if wanted > max(firstClusterVersion, rn.replica.controlState.GetClusterVersion(), rn.leadership.control.clusterVersion) && rn.proposeControlEntry(&record.ControlEntry{ClusterVersion: wanted}) {
		rn.leadership.control.clusterVersion = wanted
	}
	rn.proposeBackupBarrier()
	rn.tickBackup()
}

func (a *applier) loadControlState() error {
	sum, err := decodeControlEntry(a.store.Get([]byte{tableControl}))
	if err == nil {
		a.setControlState(sum)
	}
	return err
}

func (a *applier) applyControlEntry(data []byte) error {
	entry, err := decodeControlEntry(data)
	if err != nil {
		return err
	}
	sum := a.backup.apply(entry)
	sum.ClusterVersion = max(a.controlState.ClusterVersion, entry.ClusterVersion)
	row, _ := sum.MarshalVT()
	a.store.Put([]byte{tableControl}, row)
	a.setControlState(sum)
	return nil
}

func decodeControlEntry(data []byte) (*record.ControlEntry, error) {
	entry := new(record.ControlEntry)
	err := entry.UnmarshalVT(data)
	if err == nil && entry.ClusterVersion > record.ClusterVersion {
		err = fmt.Errorf("a log has switched to behaviour %d and this build knows only %d: run a newer build", entry.ClusterVersion, record.ClusterVersion)
	}
	return entry, err
}

func (a *applier) setControlState(sum *record.ControlEntry) {
	a.controlState = sum
	// This reaches the control loop before anything that the next entries cause.
	a.postToControl(func(r *Replica) {
		r.controlState = sum
		r.host.Mesh.HearOfBackup(sum.Backup)
	})
}

func (a *applier) ClusterVersion() uint32 {
	return max(firstClusterVersion, a.controlState.ClusterVersion)
}
