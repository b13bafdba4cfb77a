package restore

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/millrace-io/millrace/internal/storage/backup"
)

// Keeping the keys of two restores apart.
//
// The problem: a restored cluster takes its keys from a range that its generation names. Two clusters that are
// restored from backups of the same one know nothing of each other.
//
// So the founder claims its generation with a file that only one can create. It does that in the backup, which
// other restores of that backup see, and in --backup-dir, which restores of the cluster's other backups see.
// Where it can do neither, only a random offset in the range keeps the keys apart.

// maxClaimedGeneration leaves half of the ranges to clusters that are restored from each other in a row.
const maxClaimedGeneration = 128

// claimGeneration returns the generation of the cluster that is being restored.
func (o *Origin) claimGeneration(cluster uint64, logger *slog.Logger, places []backup.Place) uint32 {
	old := o.catalog
	next := old.Restored().GetGeneration() + 1
	places = slices.DeleteFunc(places, func(p backup.Place) bool { return p == nil })
	for generation := next; generation <= maxClaimedGeneration; generation++ {
		name := fmt.Sprintf(".restored-%016x-%03d", uint64(old.Salt), generation)
		taken := slices.ContainsFunc(places, func(place backup.Place) bool {
			ours, err := backup.Claim(place, name, cluster)
			if err != nil {
				logger.Warn("cannot record this restore, so another one may by rare chance hand out the same keys", "place", place.String(), "error", err)
			}
			return err == nil && !ours
		})
		if !taken {
			return generation
		}
	}
	logger.Warn("earlier restores have claimed every range of keys, so one of them may by rare chance have handed out the same keys as this one")
	return next
}
