package replica

import (
	"cmp"
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// A control entry is a log entry for the replica itself, and not for its state machine. It seals the log
// for an upgrade (later_rules.go), or begins or ends the group's part in a backup (backup.go). One row has the combined
// effect of all control entries so far, the control state. A successor inherits that row.
const (
	tableControl  = 0x3E
	controlFormat = 0x71
)

// proposedControl keeps a leader from repeating, within its term, what it has proposed or asked for.
type proposedControl struct {
	seal bool
	// These are the latest backups whose barrier was proposed, whose part was asked for, and whose end was proposed.
	backups [seriesCount]struct{ barrier, asked, ended uint64 }
}

func (rn *raftNode) proposeControlEntry(entry *record.ControlEntry) bool {
	data, _ := entry.MarshalVT()
	if !rn.propose(append([]byte{controlFormat}, data...)) {
		return false
	}
	rn.host.wake()
	return true
}

// proposeUpgradeSeal also runs as a term begins. A survivor that seals its log alone must take no command
// before that, since its loss has not been recorded.
func (rn *raftNode) proposeUpgradeSeal() {
	proposed := &rn.leadership.control
	if rn.host.sealing && !proposed.seal && !isSealedForUpgrade(rn.replica.controlState) {
		proposed.seal = rn.proposeControlEntry(&record.ControlEntry{ClusterVersion: nextClusterVersion})
	}
}

func (rn *raftNode) tickControlEntries() {
	rn.proposeUpgradeSeal()
	rn.proposeBackupBarriers()
	rn.tickBackup(FullBackups)
	rn.tickBackup(Points)
}

func (a *applier) loadControlState() error {
	state, err := decodeControlEntry(a.store.Get([]byte{tableControl}))
	if err == nil {
		a.setControlState(state)
	}
	return err
}

func (a *applier) applyControlEntry(data []byte) error {
	entry, err := decodeControlEntry(data)
	if err != nil {
		return err
	}
	state := a.backups[FullBackups].apply(entry)
	state.Point = a.backups[Points].apply(entry)
	state.ClusterVersion = max(a.controlState.ClusterVersion, entry.ClusterVersion)
	row, _ := state.MarshalVT()
	a.store.Put([]byte{tableControl}, row)
	if isSealedForUpgrade(state) {
		a.applySeal()
	}
	a.setControlState(state)
	return nil
}

func decodeControlEntry(data []byte) (*record.ControlEntry, error) {
	entry := new(record.ControlEntry)
	err := entry.UnmarshalVT(data)
	if err == nil && entry.ClusterVersion > nextClusterVersion {
		err = fmt.Errorf("a log has switched to cluster version %d and this build knows only %d: run a newer build", entry.ClusterVersion, record.ClusterVersion)
	}
	return entry, err
}

func (a *applier) setControlState(state *record.ControlEntry) {
	a.controlState = state
	a.store.ForgetChangesBefore(cmp.Or(state.Point.GetChain().GetPoint(), state.Point.GetBackup()))
	// This reaches the control loop before anything that the next entries cause.
	a.postToControl(func(r *Replica) {
		r.controlState = state
		r.host.Mesh.HearOfBackup(state.Backup)
		r.host.Mesh.HearOfPoints(mesh.Points{Latest: state.Point.GetBackup()})
	})
}
