package standby

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// These files of a node's own folder name the cluster that it follows, and the number by which it would claim that cluster's place.
const primaryFile, claimantFile = "primary", "claimant"

// A primary is the cluster whose points a node follows. It belongs to one background loop.
type primary struct {
	// place and at are the node's flags, and own is its folder.
	place, own backup.Place
	at         time.Time
	// claimant is only a proposal until the node first tries to claim. So copies of its folder from before that are rivals.
	claimant uint64

	points backup.Points
	// newest is nil until a point has been opened.
	newest *backup.Backup
}

// choose returns the point that the standby should be at.
func (p *primary) choose() (b *backup.Backup, err error) {
	if p.points.Place == nil {
		if err := p.bind(); err != nil {
			return nil, err
		}
	}
	if err := p.points.CheckSuccession(p.claimant); errors.Is(err, backup.ErrSuperseded) {
		return nil, fmt.Errorf("%w: unless that is this standby, start these nodes on empty --data folders to follow it, or with --restore if it is lost", err)
	}
	switch {
	case p.at.IsZero():
		b, err = p.points.Newest(p.newest)
	case p.newest == nil:
		b, err = backup.Choose(p.points.Place, p.at)
	default:
		b = p.newest
	}
	if err != nil {
		return nil, err
	}
	if b.ClusterVersion != record.ClusterVersion { // An earlier release would not stop at a promotion.
		return nil, fmt.Errorf("backup %s is of cluster version %d, and a standby must have the same, not %d", b.Name, b.ClusterVersion, record.ClusterVersion)
	}
	p.newest = b
	return b, nil
}

// bind finds the cluster, which the node then follows for good. If it went on to that cluster's successor, the later of two
// promotions would succeed too.
func (p *primary) bind() error {
	cluster, err := backup.Claimant(p.own, primaryFile)
	if errors.Is(err, fs.ErrNotExist) {
		cluster, err = p.discover()
		if err == nil {
			_, err = backup.Claim(p.own, primaryFile, cluster)
		}
	}
	if err != nil {
		return err
	}
	claimant, err := backup.Claimant(p.own, claimantFile)
	if errors.Is(err, fs.ErrNotExist) {
		claimant = p.claimant
	} else if err != nil {
		return err
	}
	points, err := backup.FindPoints(p.place, cluster)
	if err == nil {
		p.claimant = claimant
		p.points = points
	}
	return err
}

// claim can be repeated, also after a restart.
func (p *primary) claim() error {
	if _, err := backup.Claim(p.own, claimantFile, p.claimant); err != nil {
		return err
	}
	return p.points.ClaimSuccession(p.claimant)
}

// fullBackupAfter returns the folder of a full backup that is newer than a point. It is empty if none is seen, or if the operator has named a time.
func (p *primary) fullBackupAfter(b *backup.Backup) string {
	if p.at.IsZero() {
		if full, _ := b.FullBackupAfter(p.place); full != nil {
			return full.Place.String()
		}
	}
	return ""
}

// discover returns the cluster of the backup that a restore would take, unless that cluster has been superseded.
func (p *primary) discover() (cluster uint64, err error) {
	b, err := backup.ChooseForStandby(p.place, p.at)
	if err != nil {
		return 0, err
	}
	cluster = b.Changes[0].Cluster
	points, err := backup.FindPoints(p.place, cluster)
	if err := cmp.Or(err, b.Ambiguity); err != nil {
		return 0, err
	}
	err = points.CheckSuccession(0)
	if errors.Is(err, backup.ErrSuperseded) {
		err = fmt.Errorf("%w, so this node waits for a point of the next primary: if that was lost before its first, use --restore", err)
	}
	return cluster, err
}
