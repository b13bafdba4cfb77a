package node

import (
	"os"
	"path/filepath"
)

// WarnOfSharedSnapshots is silent on loopback, where a cluster has only one machine anyway.
func (c *Config) WarnOfSharedSnapshots() {
	if c.StateDir != "" && !c.TrustDisks && c.ReachableByOtherMachines() && onOneFileSystem(nearestExisting(c.StateDir), nearestExisting(c.Data)) {
		c.Logger.Warn("--state-dir is on the file system of --data, so a snapshot has both, and two nodes that are restored or cloned at once can lose writes; "+
			"put it on a disk that no snapshot covers", "state_dir", c.StateDir)
	}
}

// nearestExisting describes a folder, or the one in which it would be made. It returns nil if there is none.
func nearestExisting(dir string) os.FileInfo {
	for {
		info, err := os.Stat(dir)
		if err == nil || dir == filepath.Dir(dir) {
			return info
		}
		dir = filepath.Dir(dir)
	}
}
