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
	"io/fs"
	"math"
	"slices"
	"time"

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

// A folderName is the name of a full backup, taken apart. fields counts the parts that it has.
type folderName struct {
	cluster, number, nonce uint64
	fields                 int
}

func parseFolder(name string) (f folderName) {
	f.fields, _ = fmt.Sscanf(name, "%16x-%d-%16x", &f.cluster, &f.number, &f.nonce)
	return f
}

// version returns that of the backup's catalog, whose stamp the number is.
func (f folderName) version() uint64 { return f.number & math.MaxUint32 }

// An unfinished is the error for a full backup that lacks a file.
type unfinished struct{ error }

// LacksFile reports whether an error of Open is one of those.
func LacksFile(err error) bool {
	_, is := errors.AsType[unfinished](err)
	return is
}

const whyUnfinished = "the backup has not finished, or that file is lost or still in another node's --backup-dir"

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
	// Ambiguity is set by Choose if the backup may be of another cluster than was meant. No cluster is then founded from it.
	Ambiguity error

	Folder
	Times
	Changes []*record.Change
	// Parts are in order of slot.
	Parts []keys.Range
	// ClusterVersion is that of the build which has written a point, and zero for a full backup.
	ClusterVersion uint32
	// chains is nil for a full backup, and otherwise has one for each part.
	chains []*record.Chain
	// These are set only for a point too.
	point        Point
	catalogFiles []string
}

// Times says what a backup has: every write that was acknowledged before Began, and none that was sent after Until.
// They are in Unix milliseconds. A full backup does not know the second, and that of a development build neither.
type Times struct{ Began, Until int64 }

// Age returns how long before a time the backup began, to the second.
func (t Times) Age(at time.Time) time.Duration {
	return at.Sub(time.UnixMilli(t.Began)).Round(time.Second)
}

// Open reads the catalog of a full backup, and makes sure that no part is missing.
func Open(place Place) (*Backup, error) {
	r, name, err := open(place, catalogName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, unfinished{fmt.Errorf("%s is no whole backup, since it has no catalog: %s", place, whyUnfinished)}
	} else if err != nil {
		return nil, err
	}
	b := &Backup{Folder: Folder{place, name}}
	if err := b.readChanges(r, parseFolder(name).version()); err != nil {
		return nil, err
	}
	b.Began = b.Changes[len(b.Changes)-1].LoggedAt
	return b, b.findParts()
}

// readChanges adds the changes of a file, which must go on from the earlier ones up to some version.
func (b *Backup) readChanges(r *Reader, last uint64) error {
	err := r.each(func(data []byte) error {
		change := new(record.Change)
		if err := change.UnmarshalVT(data); err != nil {
			return r.damaged(err)
		}
		if n := len(b.Changes); change.Follows != 0 && (n == 0 || change.Follows != b.Changes[n-1].Id) {
			return r.damaged(fmt.Errorf("change %d is missing", n+1))
		}
		b.Changes = append(b.Changes, change)
		return nil
	})
	if err == nil && (last == 0 || uint64(len(b.Changes)) != last) {
		return r.damaged(fmt.Errorf("its changes end at %d, not at %d", len(b.Changes), last))
	}
	return err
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
		return unfinished{fmt.Errorf("%s has no part that begins with slot %d: %s", b.Place, next, whyUnfinished)}
	}
	return nil
}

// metaTable has only a shard's first row, which is a record.Meta.
const metaTable = 1

// lastWrite returns a time after which no write of a full backup was sent. That is the latest of its shards' times.
func (b *Backup) lastWrite() (int64, error) {
	times := make([]int64, len(b.Parts))
	err := atOnce(b.Parts, func(i int, slots keys.Range) error {
		r, err := b.OpenPart(slots)
		if err != nil {
			return err
		}
		defer r.Close()
		chunk, err := r.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		return store.VisitChunk(chunk, func(key, value []byte) error {
			if meta := new(record.Meta); len(key) == 1 && key[0] == metaTable && meta.UnmarshalVT(value) == nil {
				times[i] = meta.Now
			}
			return nil
		})
	})
	return slices.Max(times), err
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
		return &Rows{r.chunks(), []*Reader{r}}, nil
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

// chunks returns the records of a file of rows. Each has a checksum of its own, so only their numbers show that one is missing.
func (r *Reader) chunks() store.Chunks {
	var order store.ChunkOrder
	return func() ([]byte, error) {
		chunk, err := r.Next()
		var disorder error
		if err == nil {
			disorder = order.Add(chunk)
		} else if err == io.EOF {
			disorder = order.End()
		}
		if disorder != nil {
			return nil, r.damaged(disorder)
		}
		return chunk, err
	}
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
