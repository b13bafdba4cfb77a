package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Listed is a full backup or a point that was found in a place.
type Listed struct {
	// Folder is what to restore it from.
	Folder Place
	Times
	// Point is zero for a full backup.
	Point uint64
	// Trouble says why a full backup is not whole.
	Trouble error
	// cluster is zero unless a whole --backup-dir was listed.
	cluster uint64
}

// Open opens it.
func (l Listed) Open() (*Backup, error) {
	if l.Point == 0 {
		return Open(l.Folder)
	}
	return Points{l.Folder}.Open(Point{l.Point, l.Times})
}

// List returns the backups in a place, oldest first. That is a --backup-dir, or one of the folders in it.
func List(place Place) ([]Listed, error) {
	names, err := place.List("")
	if err != nil {
		return nil, fmt.Errorf("%s is no whole backup: %w", place, err)
	}
	if slices.Contains(names, "rows") || slices.Contains(names, "points") {
		return listPoints(Points{place})
	} else if slices.Contains(names, catalogName) {
		return []Listed{listFull(place)}, nil
	}
	var all []Listed
	for _, name := range names {
		var cluster, number, nonce uint64
		found := len(all)
		switch n, _ := fmt.Sscanf(name, folderLayout, &cluster, &number, &nonce); {
		case n == 3:
			all = append(all, listFull(place.Sub(name)))
		case name == fmt.Sprintf(clusterLayout, cluster):
			points, err := listPoints(Points{place.Sub(name)})
			if err != nil {
				return nil, err
			}
			all = append(all, points...)
		}
		for i := range all[found:] {
			all[found+i].cluster = cluster
		}
	}
	slices.SortFunc(all, func(a, b Listed) int {
		return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Folder.String(), b.Folder.String()), cmp.Compare(a.Point, b.Point))
	})
	return all, nil
}

func listPoints(p Points) (all []Listed, err error) {
	points, err := p.List()
	for _, point := range points {
		all = append(all, Listed{Folder: p.Place, Times: point.Times, Point: point.Number})
	}
	return all, err
}

func listFull(place Place) Listed {
	b, err := Open(place)
	if b == nil {
		return Listed{Folder: place, Trouble: err}
	}
	return Listed{Folder: place, Times: b.Times, Trouble: err}
}

// Choose opens the backup in a place that a restore to a time takes, or the last for the zero time. A backup's own
// time, Began, names it. Any other time gets the last one that has no write from after that time.
//
// A full backup does not know where its writes end, so it is taken for another time only if no point will do.
func Choose(place Place, at time.Time) (*Backup, error) {
	all, err := List(place)
	if err != nil {
		return nil, err
	}
	whole := slices.DeleteFunc(slices.Clone(all), func(l Listed) bool { return l.Trouble != nil })
	if len(whole) == 0 && len(all) > 0 {
		return nil, all[len(all)-1].Trouble
	} else if len(whole) == 0 {
		return nil, fmt.Errorf("%s is no whole backup, and has none in it", place)
	}
	if err := checkRelated(whole); err != nil {
		return nil, err
	}
	slices.Reverse(whole)
	for _, fits := range []func(Listed) bool{
		func(l Listed) bool { return at.IsZero() || l.Began == at.UnixMilli() },
		func(l Listed) bool { return l.Point != 0 && l.Until <= at.UnixMilli() },
		func(l Listed) bool { return l.Point == 0 && l.Began <= at.UnixMilli() },
	} {
		if i := slices.IndexFunc(whole, fits); i >= 0 {
			b, err := whole[i].Open()
			if err == nil {
				b.Doubt = checkSuccessive(whole[i:])
			}
			return b, err
		}
	}
	return nil, fmt.Errorf("%s has no backup from before %s: `millrace backup list` shows the times that it has", place, at.UTC().Format(time.RFC3339Nano))
}

// checkRelated refuses the backups of clusters that were not restored from each other, since the time cannot choose among those.
func checkRelated(all []Listed) error {
	last := map[uint64]Listed{}
	for _, l := range all {
		last[l.cluster] = l
	}
	if len(last) == 1 {
		return nil
	}
	var first *Backup
	for _, cluster := range slices.Sorted(maps.Keys(last)) {
		b, err := last[cluster].Open()
		if err != nil {
			return fmt.Errorf("%w: name the folder of one cluster", err)
		}
		first = cmp.Or(first, b)
		if b.salt() != first.salt() {
			return fmt.Errorf("%s and %s are of unrelated clusters: name the folder of one", first.Place, b.Place)
		}
	}
	return nil
}

// checkSuccessive refuses the backups of clusters that ran at the same time, as a restored copy does beside its original.
func checkSuccessive(byTime []Listed) error {
	seen := map[uint64]bool{}
	for i, l := range byTime {
		if seen[l.cluster] && byTime[i-1].cluster != l.cluster {
			return fmt.Errorf("%s and %s are of clusters that ran side by side: name the folder of one", l.Folder, byTime[i-1].Folder)
		}
		seen[l.cluster] = true
	}
	return nil
}

// salt is the same in a cluster and all that are restored from it.
func (b *Backup) salt() uint64 {
	return cmp.Or(b.Changes[0].Restored.GetSalt(), b.Changes[0].Cluster)
}
