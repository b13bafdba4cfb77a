package restore

import (
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// Keeping the keys of two restores apart.
//
// The problem: a restored cluster takes its keys from a range that its generation names. Two clusters that are
// restored from backups of the same one know nothing of each other.
//
// So the founder claims its generation with a file that only one can create. It does that in the backup, which
// other restores of that backup see, and in --backup-dir, which restores of the cluster's other backups see.
// Where it may do neither, only a random offset in the range keeps the keys apart. A mere failure of the first place that takes writes stops the restore.

// maxClaimedGeneration leaves half of the ranges to clusters that are restored from each other in a row.
const maxClaimedGeneration = 128

// claimGeneration returns the generation of the cluster that is being restored. backups may be nil.
func (o *Origin) claimGeneration(cluster uint64, backups backup.Place) (uint32, error) {
	next := o.catalog.Restored().GetGeneration() + 1
	for generation := next; generation <= maxClaimedGeneration; generation++ {
		if taken, err := o.claim(generation, cluster, backups); !taken {
			return generation, err
		}
	}
	if next <= maxClaimedGeneration {
		return 0, fmt.Errorf("earlier restores have claimed every range of keys: delete the .restored files of those whose keys no client has, "+
			"such as drills, in %s and in --backup-dir, and start again", o.Place)
	}
	o.config.Logger.Warn("this cluster has been restored too often in a row to claim a range of keys, so another restore may by rare chance hand out the same keys")
	return next, nil
}

// claim reports whether another restore has a generation. Once the backup has the claim, it does not depend on backups,
// whose storage may have been lost with the cluster.
func (o *Origin) claim(generation uint32, cluster uint64, backups backup.Place) (taken bool, err error) {
	name := fmt.Sprintf(".restored-%016x-%03d", uint64(o.catalog.Salt), generation)
	recorded := false
	for n, place := range []backup.Place{o.Place, backups} {
		if place == nil {
			continue
		}
		switch ours, err := backup.Claim(place, name, cluster); {
		case n > 0 && backup.IsFull(err): // It has shown the claims of earlier restores.
			o.config.Logger.Warn("--backup-dir is full, so this restore will be recorded there once it has room", "error", err)
			claimLater(o.config.Background, place, name, cluster)
		case err != nil && !recorded && !backup.RefusesWrites(err):
			return false, fmt.Errorf("cannot record this restore in %s, which keeps its keys apart from those of others: "+
				"mend that storage, or name another --backup-dir if it is lost, and start again: %w", place, err)
		case err != nil:
			o.config.Logger.Warn("cannot record this restore, so another one may by rare chance hand out the same keys", "place", place.String(), "error", err)
		case !ours:
			return true, nil
		default:
			recorded = true
		}
	}
	return false, nil
}

const claimAgainAfter = 10 * time.Second

func claimLater(background loop.Loop, place backup.Place, name string, cluster uint64) {
	background.After(claimAgainAfter, func() {
		if _, err := backup.Claim(place, name, cluster); err != nil {
			claimLater(background, place, name, cluster)
		}
	})
}
