package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A Listed is a full backup or a point that was found in a place.
type Listed struct {
	// Folder is what to restore it from.
	Folder Place
	// Point has the number zero for a full backup.
	Point
	// Trouble says why it is not whole.
	Trouble error
	// cluster is zero unless a whole --backup-dir was listed.
	cluster uint64
	// undated is set for a full backup whose time is not known. It is later than the other backups of its cluster.
	undated *folderName
}

// Kind returns "point" or "full", or else what is wrong with it.
func (l Listed) Kind() string {
	switch {
	case LacksFile(l.Trouble):
		return "incomplete"
	case BreaksChain(l.Trouble):
		return "damaged"
	case l.Trouble != nil:
		return "unreadable"
	case l.Number == 0:
		return "full"
	}
	return "point"
}

// Open opens it.
func (l Listed) Open() (*Backup, error) {
	if l.Number == 0 {
		return Open(l.Folder)
	}
	return Points{l.Folder}.Open(l.Point)
}

// List returns the backups in a place, oldest first. That is a --backup-dir, or one of the folders in it.
func List(place Place) ([]Listed, error) { return list(place, Points.List) }

// list is List with only some of each cluster's points.
func list(place Place, some func(Points) ([]Point, error)) ([]Listed, error) {
	names, err := place.List("")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is no whole backup: %w", place, err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", place, err)
	}
	if areOfPoints(names) {
		return listPoints(Points{place}, some)
	} else if slices.Contains(names, catalogName) {
		return []Listed{listFull(place, folderName{})}, nil
	}
	var all []Listed
	for _, name := range names {
		found := len(all)
		folder := parseFolder(name)
		switch {
		case folder.fields == 3:
			// Something that only begins like a backup's name, such as its archive, counts only if it is a whole backup.
			isOurs := name == fmt.Sprintf(folderLayout, folder.cluster, folder.number, folder.nonce)
			if full := listFull(place.Sub(name), folder); isOurs || full.Trouble == nil {
				all = append(all, full)
			}
		case name == fmt.Sprintf(clusterLayout, folder.cluster):
			points, err := listPoints(Points{place.Sub(name)}, some)
			if err != nil {
				return nil, err
			}
			all = append(all, points...)
		}
		for i := range all[found:] {
			all[found+i].cluster = folder.cluster
		}
	}
	sortByTime(all)
	dateByLaterCatalogs(all)
	sortByTime(all)
	return all, nil
}

// areOfPoints reports whether the names in a place are those of one cluster's continuous backup.
func areOfPoints(names []string) bool {
	return slices.Contains(names, "rows") || slices.Contains(names, "points")
}

func sortByTime(all []Listed) {
	slices.SortFunc(all, func(a, b Listed) int {
		return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Folder.String(), b.Folder.String()), cmp.Compare(a.Number, b.Number))
	})
}

func listPoints(p Points, some func(Points) ([]Point, error)) (all []Listed, err error) {
	points, err := some(p)
	for _, point := range points {
		l := Listed{Folder: p.Place, Point: point}
		if point.Incomplete {
			l.Trouble = unfinished{errors.New("some of its files were not found here, and may be in another node's --backup-dir")}
		}
		all = append(all, l)
	}
	return all, err
}

func listFull(place Place, name folderName) Listed {
	b, err := Open(place)
	if b == nil {
		return Listed{Folder: place, Trouble: err, undated: &name}
	}
	return Listed{Folder: place, Point: Point{Times: b.Times}, Trouble: err}
}

// lastOfEachCluster leaves out the full backups that cannot be opened.
func lastOfEachCluster(byTime []Listed) map[uint64]Listed {
	last := map[uint64]Listed{}
	for _, l := range byTime {
		if l.Number != 0 || l.Trouble == nil {
			last[l.cluster] = l
		}
	}
	return last
}

// dateByLaterCatalogs finds the times of full backups whose own catalogs cannot be read.
func dateByLaterCatalogs(byTime []Listed) {
	for cluster, last := range lastOfEachCluster(byTime) {
		open := sync.OnceValues(last.Open)
		for i, l := range byTime {
			if l.undated == nil || l.cluster != cluster {
				continue
			}
			// If the later backup cannot be read either, this one stays undated, and so is never passed over.
			if later, err := open(); err == nil && l.undated.version()-1 < uint64(len(later.Changes)) {
				if change := later.Changes[l.undated.version()-1]; change.BackupNonce == l.undated.nonce {
					byTime[i].Began = change.LoggedAt
					byTime[i].undated = nil
				} else if later.hasEraAfter(l.undated.number) { // The catalog has lost that backup, and gone on.
					byTime[i].undated = nil
				}
			}
		}
	}
}

// hasEraAfter reports whether the backup's catalog has been recovered from a loss since it had some stamp.
func (b *Backup) hasEraAfter(stamp uint64) bool {
	return slices.ContainsFunc(b.Changes, func(c *record.Change) bool { return uint64(c.Era)<<32 > stamp })
}

// Choose opens the backup in a place that a restore to a time takes, or the last for the zero time. A backup's own
// time, Began, names it. Any other time gets the newest one of either kind that has no write from after that time.
//
// The choice does not depend on which backups are sound. If the one that is meant is not, or may not be, that is an error.
func Choose(place Place, at time.Time) (*Backup, error) {
	all, err := listFor(place, at)
	if err != nil {
		return nil, err
	}
	return chooseAmong(all, place, at)
}

// ChooseForStandby is Choose for one that needs only the cluster, and then takes its points. So a full backup that is not whole
// is no obstacle, unless it is the only sign of its cluster.
func ChooseForStandby(place Place, at time.Time) (*Backup, error) {
	all, err := listFor(place, at)
	if err != nil {
		return nil, err
	}
	last := lastOfEachCluster(all)
	return chooseAmong(slices.DeleteFunc(all, func(l Listed) bool {
		_, hasOthers := last[l.cluster]
		return l.Number == 0 && l.Trouble != nil && hasOthers
	}), place, at)
}

func chooseAmong(all []Listed, place Place, at time.Time) (b *Backup, err error) {
	if len(all) == 0 {
		return nil, fmt.Errorf("%s is no whole backup, and has none in it", place)
	}
	if err := checkRelated(all); err != nil {
		return nil, err
	}
	dated := slices.DeleteFunc(slices.Clone(all), func(l Listed) bool { return l.undated != nil })
	slices.Reverse(dated)
	for i := indexFor(at, dated); i >= 0; i = indexFor(at, dated) {
		b, err = dated[i].Open()
		if err == nil && b.chains == nil && !at.IsZero() && b.Began != at.UnixMilli() {
			dated[i].Until, err = b.lastWrite()
		}
		if err != nil {
			return nil, refuseOlder(err, all)
		}
		if indexFor(at, dated) == i {
			b.Ambiguity = checkSuccessive(dated[i:])
			break
		}
		b = nil
	}
	last := lastOfEachCluster(all)
	for _, l := range all {
		if l.undated != nil && l.mayBeMeant(at, last[l.cluster].Began, b) {
			return nil, refuseOlder(l.Trouble, all)
		}
	}
	if b == nil {
		return nil, fmt.Errorf("%s has no backup from before %s: `millrace backup list` shows the times that it has", place, at.UTC().Format(time.RFC3339Nano))
	}
	return b, nil
}

// listFor leaves out the points that have no bearing on the choice for a time.
func listFor(place Place, at time.Time) ([]Listed, error) {
	if at.IsZero() {
		return list(place, func(p Points) ([]Point, error) { return p.near(endOfTime) })
	}
	millis := at.UnixMilli()
	all, err := list(place, func(p Points) ([]Point, error) { return p.near(millis) })
	// A time with milliseconds may be that of a point which comes later, because the clock has passed that time twice.
	if err == nil && millis%1000 != 0 && !slices.ContainsFunc(all, func(l Listed) bool { return l.Began == millis }) {
		return list(place, func(p Points) ([]Point, error) { return p.nearAndAfter(millis) })
	}
	return all, err
}

// indexFor returns the backup for a time among some that are newest first, or -1.
func indexFor(at time.Time, all []Listed) int {
	for _, fits := range []func(Listed) bool{
		func(l Listed) bool { return at.IsZero() || l.Began == at.UnixMilli() },
		func(l Listed) bool { return max(l.Began, l.Until) <= at.UnixMilli() },
	} {
		if i := slices.IndexFunc(all, fits); i >= 0 {
			return i
		}
	}
	return -1
}

// mayBeMeant reports whether a time may ask for an undated backup, which began after another time, in place of one that may be nil.
func (l Listed) mayBeMeant(at time.Time, after int64, chosen *Backup) bool {
	switch {
	case !at.IsZero() && at.UnixMilli() < after:
		return false
	case chosen == nil:
		return true
	}
	first := chosen.Changes[0]
	isOfSuccessor := first.Restored != nil && first.Cluster != l.cluster && chosen.Began > after && (after != 0 || first.Restored.Cluster == l.cluster)
	return !isOfSuccessor && chosen.Began != at.UnixMilli()
}

func refuseOlder(trouble error, all []Listed) error {
	if len(all) == 1 {
		return trouble
	}
	return fmt.Errorf("%w. No older backup is taken in its place: to use one, name its TIME from `millrace backup list`", trouble)
}

// checkRelated refuses the backups of clusters that were not restored from each other, since the time cannot choose among those.
func checkRelated(all []Listed) error {
	last := lastOfEachCluster(all)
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
		if b.Salt() != first.Salt() {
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

// Salt is the same in a cluster and all that are restored from it.
func (b *Backup) Salt() uint64 {
	return cmp.Or(b.Changes[0].Restored.GetSalt(), b.Changes[0].Cluster)
}
