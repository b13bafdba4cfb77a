// Package backup defines the layout of a backup: a folder with one file for the catalog,
// and one file, called a part, for each shard. There is no list of the parts, because some node
// would have to write it last. A backup is complete if its parts cover every slot.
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
)

const (
	catalogName = "catalog"
	partLayout  = "slots-%06d-%06d"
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
	name := fmt.Sprintf("%016x-%06d-%016x", cluster, number, nonce)
	return Folder{root.Sub(name), name}
}

func partName(slots keys.Range) string { return fmt.Sprintf(partLayout, slots.First, slots.Last) }

// WriteCatalog saves the catalog's history up to a version, one change at a time. node is the id of the
// node that writes it.
func (f Folder) WriteCatalog(last uint64, changeAt func(version uint64) (*record.Change, error), node uint64) error {
	w, err := create(f, catalogName, f.Name, node)
	if err != nil {
		return err
	}
	for version := uint64(1); version <= last; version++ {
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
	return create(f, partName(slots), f.Name+" "+partName(slots), node)
}

// OpenPart refuses a file that was made for other slots or another backup.
func (f Folder) OpenPart(slots keys.Range) (*Reader, error) {
	r, label, err := open(f.Place, partName(slots))
	if want := f.Name + " " + partName(slots); err == nil && label != want {
		r.Close()
		return nil, fmt.Errorf("%s holds %q, not %q: do not mix backups", r.path, label, want)
	}
	return r, err
}

// A Backup is a Folder that is known to have all its files.
type Backup struct {
	Folder
	Changes []*record.Change
	// Parts are in order of slot.
	Parts []keys.Range
}

// Open reads the catalog in a place, and makes sure that no part is missing.
func Open(place Place) (*Backup, error) {
	r, name, err := open(place, catalogName)
	if err != nil {
		return nil, fmt.Errorf("%s is no whole backup: %w", place, err)
	}
	b := &Backup{Folder: Folder{place, name}}
	if err := r.each(func(data []byte) error {
		b.Changes = append(b.Changes, new(record.Change))
		return b.Changes[len(b.Changes)-1].UnmarshalVT(data)
	}); err != nil {
		return nil, err
	}
	return b, b.findParts()
}

func (b *Backup) findParts() error {
	names, err := b.Place.List()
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

// Verify reads every part to its end, and checks its checksums.
func (b *Backup) Verify() error {
	var all error
	for _, slots := range b.Parts {
		r, err := b.OpenPart(slots)
		if err == nil {
			err = r.Drain()
		}
		all = errors.Join(all, err)
	}
	return all
}

// Drain reads the remaining records, and closes the file.
func (r *Reader) Drain() error { return r.each(func([]byte) error { return nil }) }

// each visits the remaining records, and closes the file.
func (r *Reader) each(visit func(data []byte) error) error {
	defer r.Close()
	for {
		data, err := r.Next()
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
