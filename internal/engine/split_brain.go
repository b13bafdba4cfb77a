package engine

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A split brain arises if a node serves alone from an empty or older disk while its real cluster is out of
// reach; package catalog detects it. splitBrainFile then keeps the node stopped. Otherwise a supervisor
// would restart it, and it would serve again until the cluster next reached it.
const splitBrainFile = "SPLIT_BRAIN"

func splitBrainError(dir string) error {
	return fmt.Errorf("this node went on alone with an empty or older disk while its cluster was out of reach, and that cluster has nothing "+
		"that it acknowledged since: move %s aside, add a member to --join, and start it again", dir)
}

func (e *Engine) stopOnSplitBrain(member string) {
	e.member.Store(false)
	e.Fatal(errors.Join(
		fmt.Errorf("%w (%s is a member)", splitBrainError(e.Dir), member),
		replaceFile(e.FS, e.FS.PathJoin(e.Dir, splitBrainFile), member),
	))
}

// stopOnFork is for a node that was away while an operator accepted the catalog's loss of changes that only it had.
func (e *Engine) stopOnFork() {
	e.member.Store(false)
	e.Fatal(fmt.Errorf("this node has deployments or other changes that the catalog has lost, by a loss that an operator accepted while it was away: "+
		"move %s aside, and start it again", e.Dir))
}

func checkNoSplitBrain(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(fs.PathJoin(dir, splitBrainFile)); err == nil {
		return splitBrainError(dir)
	}
	return nil
}
