package identity

import (
	"errors"
	"fmt"

	"github.com/millrace-io/millrace/internal/storage/backup"
)

// A split brain arises if a node serves alone from an empty or older disk while its real cluster is out of
// reach; package catalog detects it. splitBrainFile then keeps the node stopped. Otherwise a supervisor
// would restart it, and it would serve again until the cluster next reached it.
const splitBrainFile = "SPLIT_BRAIN"

func splitBrainError(dir string) error {
	return fmt.Errorf("this node went on alone with an empty or older disk while its cluster was out of reach, and that cluster has nothing "+
		"that it acknowledged since: move %s aside, add a member to --join, and start it again", dir)
}

// RecordSplitBrain keeps the node from starting again, and returns the error with which it must stop. member is the one that has shown it.
func (d *Disks) RecordSplitBrain(member string) error {
	return errors.Join(
		fmt.Errorf("%w (%s is a member)", splitBrainError(d.Dir), member),
		replaceFile(d.FS, d.FS.PathJoin(d.Dir, splitBrainFile), member),
	)
}

// givenUpFile does the same for a node that has returned after an operator let its cluster go on without it.
const givenUpFile = "GIVEN_UP"

// ErrGivenUp is why such a node stops.
var ErrGivenUp = errors.New("its cluster has gone on without this node's data, by an operator's millrace recover --gone")

func givenUpError(dir string) error {
	return fmt.Errorf("%w. Keep %s, which may have the only copy of writes that this node has acknowledged. "+
		"To rejoin, start the node on an empty data folder", ErrGivenUp, dir)
}

// RecordGivenUp is RecordSplitBrain for such a node.
func (d *Disks) RecordGivenUp() error {
	return errors.Join(givenUpError(d.Dir), replaceFile(d.FS, d.FS.PathJoin(d.Dir, givenUpFile), ""))
}

// supersededFile does the same for a node of a cluster whose standby has been promoted.
const supersededFile = "SUPERSEDED"

func supersededError(dir string, cause error) error {
	return fmt.Errorf("this node has stopped for good, because %w. Keep %s, which may have the only copy of the last writes that it has acknowledged. "+
		"To use the machine again, start it on an empty data folder, as with --standby-of", cause, dir)
}

// RecordSuperseded is RecordSplitBrain for such a node. cause is backup.ErrSuperseded.
func (d *Disks) RecordSuperseded(cause error) error {
	return errors.Join(supersededError(d.Dir, cause), replaceFile(d.FS, d.FS.PathJoin(d.Dir, supersededFile), ""))
}

// CheckNoSplitBrain returns an error if an earlier run has recorded one.
func (d *Disks) CheckNoSplitBrain() error {
	if _, err := d.FS.Stat(d.FS.PathJoin(d.Dir, splitBrainFile)); err == nil {
		return splitBrainError(d.Dir)
	}
	if _, err := d.FS.Stat(d.FS.PathJoin(d.Dir, givenUpFile)); err == nil {
		return givenUpError(d.Dir)
	}
	if _, err := d.FS.Stat(d.FS.PathJoin(d.Dir, supersededFile)); err == nil {
		return supersededError(d.Dir, backup.ErrSuperseded)
	}
	return nil
}
