// Package backup defines the files of backups, of which there are two kinds. A full backup, which this file
// describes, stands alone. The points of the continuous backup share their files; see points.go.
//
// A full backup is a folder with one file for the catalog, and one file, called a part, for each shard. There is no
// list of the parts, because some node would have to write it last. It is complete if its parts cover every slot.
//
// Each part is taken at its shard's backup barrier, which makes the parts consistent with each
// other.
package backup

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const (
	catalogName  = "catalog"
	partLayout   = "slots-%06d-%06d"
	folderLayout = "%016x-%06d-%016x"
)

// A Folder is where one backup is.
type Folder struct {
	Place Place
	// Name is the backup's, whatever the place is called.
	Name string
}

// In returns where a cluster puts one of its backups under root. The number puts the folders in order. A cluster whose
// disks are set back uses its numbers again, so it is the random nonce that keeps two backups apart.
func In(root Place, cluster, number, nonce uint64) Folder {
	name := fmt.Sprintf(folderLayout, cluster, number, nonce)
	return Folder{root.Sub(name), name}
}

func partName(slots keys.Range) string { return fmt.Sprintf(partLayout, slots.First, slots.Last) }

// ChangeAt returns the change of the catalog that made a version.
type ChangeAt func(version uint64) (*record.Change, error)

// WriteCatalog saves the catalog's history up to a version, one change at a time. node is the id of the
// node that writes it.
func (f Folder) WriteCatalog(last uint64, changeAt ChangeAt, node uint64) error {
	w, err := create(f.Place, catalogName, f.Name, node)
	if err != nil {
		return err
	}
	return w.finishWithChanges(1, last, changeAt)
}

func (w *Writer) finishWithChanges(first, last uint64, changeAt ChangeAt) error {
	for version := first; version <= last; version++ {
		change, err := changeAt(version)
		if err == nil {
			data, _ := change.MarshalVT()
			err = w.Add(data)
		}
		if err != nil {
			w.Abort()
			return err
		}
	}
	return w.Finish()
}

// CreatePart begins the file of a shard, whose records are the chunks of a store's export.
func (f Folder) CreatePart(slots keys.Range, node uint64) (*Writer, error) {
	return create(f.Place, partName(slots), f.Name+" "+partName(slots), node)
}

// WritePart begins to copy a capture into the file of a shard.
func (f Folder) WritePart(slots keys.Range, node uint64, rows *Capture) (*Copy, error) {
	file, err := f.CreatePart(slots, node)
	if err != nil {
		return nil, err
	}
	return &Copy{from: rows.next, to: file, Outcome: &record.ControlEntry{Folder: f.Name}}, nil
}

// OpenPart refuses a file that was made for other slots or another backup.
func (f Folder) OpenPart(slots keys.Range) (*Reader, error) {
	return openLabelled(f.Place, partName(slots), f.Name+" "+partName(slots))
}

// A Backup is a full backup that is known to have all its files, or a point.
type Backup struct {
	// Doubt is set by Choose if the backup may be of another cluster than was meant. No cluster is then founded from it.
	Doubt error

	Folder
	Times
	Changes []*record.Change
	// Parts are in order of slot.
	Parts []keys.Range
	// ClusterVersion is that of the build which has written a point, and zero for a full backup.
	ClusterVersion uint32
	// chains is nil for a full backup, and otherwise has one for each part.
	chains []*record.Chain
}

// Times says what a backup has: every write that was acknowledged before Began, and none that was sent after Until.
// They are in Unix milliseconds. A full backup does not know the second, and that of a development build neither.
type Times struct{ Began, Until int64 }

// Open reads the catalog of a full backup, and makes sure that no part is missing.
func Open(place Place) (*Backup, error) {
	r, name, err := open(place, catalogName)
	if err != nil {
		return nil, fmt.Errorf("%s is no whole backup: %w", place, err)
	}
	b := &Backup{Folder: Folder{place, name}}
	if err := r.each(b.addChange); err != nil {
		return nil, err
	}
	if len(b.Changes) == 0 {
		return nil, r.damaged(errors.New("it has no changes"))
	}
	b.Began = b.Changes[len(b.Changes)-1].LoggedAt
	return b, b.findParts()
}

func (b *Backup) addChange(data []byte) error {
	b.Changes = append(b.Changes, new(record.Change))
	return b.Changes[len(b.Changes)-1].UnmarshalVT(data)
}

func (b *Backup) findParts() error {
	names, err := b.Place.List("")
	if err != nil {
		return err
	}
	slices.Sort(names)
	var next uint32
	for _, name := range names {
		var part keys.Range
		if _, err := fmt.Sscanf(name, partLayout, &part.First, &part.Last); err == nil && name == partName(part) && part.First == next {
			b.Parts = append(b.Parts, part)
			next = part.Last + 1
		}
	}
	if next != keys.Slots {
		return fmt.Errorf("%s has no part that begins with slot %d: the backup failed, or that file is still in another node's --backup-dir", b.Place, next)
	}
	return nil
}

// Rows reads one shard's rows, as the chunks of a store's export.
type Rows struct {
	Next  store.Chunks
	files []*Reader
}

// OpenRows opens one of the parts. keeps says whether a row belongs to it.
func (b *Backup) OpenRows(slots keys.Range, keeps func(key, value []byte) bool) (*Rows, error) {
	if b.chains == nil {
		r, err := b.OpenPart(slots)
		if err != nil {
			return nil, err
		}
		return &Rows{r.Next, []*Reader{r}}, nil
	}
	at := slices.Index(b.Parts, slots)
	if at < 0 {
		return nil, fmt.Errorf("backup %s has no part with the slots from %d to %d", b.Name, slots.First, slots.Last)
	}
	files, chunks, err := Points{b.Place}.openFiles(b.chains[at].Files)
	if err != nil {
		return nil, err
	}
	return &Rows{store.Merge(chunks[0], chunks[1:], keeps).Chunks(mergedChunkBytes), files}, nil
}

// Drain reads the remaining chunks, and closes the files.
func (r *Rows) Drain() error {
	defer r.Close()
	return each(r.Next, func([]byte) error { return nil })
}

// Close releases the files.
func (r *Rows) Close() { closeAll(r.files) }

func closeAll(files []*Reader) {
	for _, file := range files {
		file.Close()
	}
}

// Verify reads every part to its end, and checks its checksums.
func (b *Backup) Verify() error {
	var all error
	for _, slots := range b.Parts {
		r, err := b.OpenRows(slots, func(_, _ []byte) bool { return true })
		if err == nil {
			err = r.Drain()
		}
		all = errors.Join(all, err)
	}
	return all
}

// each visits the remaining records, and closes the file.
func (r *Reader) each(visit func(data []byte) error) error {
	defer r.Close()
	return each(r.Next, visit)
}

func each(next func() ([]byte, error), visit func(data []byte) error) error {
	for {
		data, err := next()
		if err == io.EOF {
			return nil
		} else if err == nil {
			err = visit(data)
		}
		if err != nil {
			return err
		}
	}
}
