package upgrade

import "fmt"

// TooNew is the error for data, a backup or a cluster whose version is beyond the limit of a node.
func TooNew(what string, version, limit uint32) error {
	return fmt.Errorf("%s has switched to cluster version %d, and this node goes only as far as %d: run a newer build, without --max-cluster-version", what, version, limit)
}
