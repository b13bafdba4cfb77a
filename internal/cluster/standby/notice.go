package standby

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// A former primary may reach its successor and not the storage that has the claim. So the successor tells its nodes too.

const (
	tellEvery = time.Second
	// tellFor is bounded, because the addresses come to be those of other machines.
	tellFor = 24 * time.Hour
)

// peersOf returns the addresses of the nodes of the cluster that was backed up.
func peersOf(b *backup.Backup) (addresses []string) {
	for _, m := range new(catalog.Map).With(b.Changes...).Members {
		if !m.Gone {
			addresses = append(addresses, m.PeerAddress)
		}
	}
	return addresses
}

// TellFormerPrimary runs on the control loop of each member. Only those that hold the catalog of a promoted cluster send anything.
func TellFormerPrimary(runtime loop.Runtime, control loop.Loop, cache *catalog.LocalCache, self uint64, send Send) {
	m := cache.Map()
	former := m.Restored()
	if len(former.GetFormerPeers()) == 0 || runtime.Wall().After(time.UnixMilli(m.Changes[0].FoundedAt).Add(tellFor)) {
		return
	}
	if slices.Contains(m.Catalog.Replicas, self) {
		for _, address := range former.FormerPeers {
			if m.MemberAt(address) == nil {
				send(address, frameOf(&wire.Promotion{Supersedes: former.Cluster}))
			}
		}
	}
	control.After(tellEvery, func() { TellFormerPrimary(runtime, control, cache, self, send) })
}
