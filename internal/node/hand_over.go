package node

import (
	"cmp"
	"os"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// HandedOver is what Run returns once the node's data belongs to the build that has run this one.
type HandedOver struct {
	// sockets is the value for upgrade.Sockets. Those stay open, so that clients who connect meanwhile only wait.
	sockets string
}

func (*HandedOver) Error() string { return engine.ErrHandedOver.Error() }

// clusterVersion returns the latest that the node may run, with this build or with the one that has run it.
func (c *Config) clusterVersion() uint32 {
	known := uint32(record.ClusterVersion)
	if os.Getenv(upgrade.NextBinary) != "" {
		known++
	}
	return min(known, cmp.Or(c.MaxClusterVersion, known))
}

// hold returns the shared flag of a node that keeps the cluster at this build's version, or nothing.
func (c *Config) hold() []string {
	if c.MaxClusterVersion != record.ClusterVersion {
		return nil
	}
	return []string{upgrade.Hold(c.MaxClusterVersion)}
}
