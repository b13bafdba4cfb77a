package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// This file has what a standby needs to go from one point to another.

// FindPoints returns a cluster's points, in a place that is either its --backup-dir or their own folder.
func FindPoints(place Place, cluster uint64) (Points, error) {
	names, err := place.List("")
	if areOfPoints(names) {
		return Points{place}, err
	}
	return PointsOf(place, cluster), err
}

// Reopen opens the backup that another node has chosen. A point is opened by its name, whatever else the place has by now.
func Reopen(place Place, name string, times Times) (*Backup, error) {
	var cluster uint64
	point := Point{Times: times}
	if _, err := fmt.Sscanf(name, pointNameLayout, &cluster, &point.Number); err != nil {
		if full, err := Open(place.Sub(name)); err == nil {
			return full, nil
		}
		return Choose(place, time.UnixMilli(times.Began)) // Its folder has another name, or is the place itself.
	}
	points, err := FindPoints(place, cluster)
	if err != nil {
		return nil, err
	}
	point.Incomplete, err = points.points().Has(point.name() + incompleteSuffix)
	if err != nil {
		return nil, err
	}
	return points.Open(point)
}

// FullBackupAfter returns the newest whole full backup in a --backup-dir that a point's cluster began after the point, or nil.
func (b *Backup) FullBackupAfter(root Place) (*Backup, error) {
	names, err := root.List("")
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		f := parseFolder(name)
		// The point's catalog has the times of the earlier ones, which spares opening them.
		if f.fields != 3 || f.cluster != b.Changes[0].Cluster || f.version()-1 < uint64(len(b.Changes)) && b.Changes[f.version()-1].LoggedAt <= b.Began {
			continue
		}
		if full, err := Open(root.Sub(name)); err == nil && full.Began > b.Began {
			return full, nil
		}
	}
	return nil, err
}

// Newest opens the newest point. It reads only what is new since one that is known, which may be nil, and returns that if no other is later.
func (p Points) Newest(known *Backup) (*Backup, error) {
	var after string
	if known != nil {
		after = known.point.name()
	}
	newest, err := p.newestAfter(after)
	switch {
	case err != nil:
		return nil, err
	case newest.Number != 0:
		return p.open(newest, known)
	case known == nil:
		return nil, fmt.Errorf("%s has no point: start its cluster's nodes with --backup-every", p.Place)
	}
	return known, nil
}

// Chain returns the files that have one part of a point, or nil if it has no such part.
func (b *Backup) Chain(slots keys.Range) *record.Chain {
	if at := slices.Index(b.Parts, slots); at >= 0 && b.chains != nil {
		return b.chains[at]
	}
	return nil
}

// A Step has the files in which two chains differ, as store.Mirror.Advance takes them.
type Step struct {
	Dropped, Gained []store.Chunks
	files           []*Reader
}

// OpenStep opens the step from some chain to one of the point's. If there is no such step, or a file that the point does not use
// is gone or damaged, it or the step's chunks return store.ErrDiverged.
func (b *Backup) OpenStep(from, to *record.Chain) (*Step, error) {
	old := from.GetFiles()
	shared := 0
	for shared < min(len(old), len(to.Files)) && fileName(old[shared]) == fileName(to.Files[shared]) {
		shared++
	}
	if shared == 0 {
		return nil, store.ErrDiverged
	}
	droppedFiles, dropped, err := Points{b.Place}.openFiles(old[shared:])
	if err != nil {
		return nil, divergedIfBroken(err)
	}
	gainedFiles, gained, err := Points{b.Place}.openFiles(to.Files[shared:])
	if err != nil {
		closeAll(droppedFiles)
		return nil, err
	}
	step := &Step{Gained: gained, files: append(droppedFiles, gainedFiles...)}
	for _, next := range dropped {
		step.Dropped = append(step.Dropped, func() ([]byte, error) {
			chunk, err := next()
			return chunk, divergedIfBroken(err)
		})
	}
	return step, nil
}

func divergedIfBroken(err error) error {
	if BreaksChain(err) {
		return store.ErrDiverged
	}
	return err
}

// Close releases the files.
func (s *Step) Close() { closeAll(s.files) }
