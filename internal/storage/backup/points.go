package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Points is the folder of one cluster's continuous backup. No file in it is ever changed.
//
//	points/NUMBER-BEGAN-UNTIL   a record.Point, which is written last and so says that the point is whole, unless
//	                            the name ends with -incomplete
//	rows/NUMBER-NONCE           a file of a shard's chain; see chain.go
//	catalog/FIRST-LAST-ID       some changes of the catalog, and the id of the last
//	orders/NUMBER               keeps out the nodes that an operator has given up; see fence.go
//	promoted                    says that a standby has taken the cluster's place; see succession.go
//	promoting-CLAIMANT          a standby's bid for that
type Points struct{ Place Place }

// Numbers are padded, so that names are in order of time.
const (
	clusterLayout = "%016x"
	numberLayout  = "%016d"
	pointLayout   = numberLayout + "-%d-%d"
	// pointNameLayout is that of Backup.Name.
	pointNameLayout = clusterLayout + "-point-%d"
)

// PointsOf returns where a cluster keeps its points under root.
func PointsOf(root Place, cluster uint64) Points {
	return Points{root.Sub(fmt.Sprintf(clusterLayout, cluster))}
}

func (p Points) points() Place  { return p.Place.Sub("points") }
func (p Points) rows() Place    { return p.Place.Sub("rows") }
func (p Points) catalog() Place { return p.Place.Sub("catalog") }

func fileName(f *record.ChainFile) string {
	return fmt.Sprintf(numberLayout+"-%016x", f.Point, f.Nonce)
}

// NextPoint returns the number of a point that follows another. It is the time, where that is later, so that a cluster
// whose disks are set back uses no number again. Its last bit tells every shard to begin a new chain.
func NextPoint(latest uint64, now int64, anew bool) uint64 {
	number := max(uint64(max(0, now))<<1, latest|1+1)
	if anew {
		number++
	}
	return number
}

// BeginsAnew reports whether a point must use no earlier file.
func BeginsAnew(number uint64) bool { return number&1 != 0 }

// A Point is one backup in Points.
type Point struct {
	Number uint64
	Times
	// Incomplete says that all shards have written their files, but that some were not found beside the point. It can be
	// restored only once the nodes' folders have been copied into one.
	Incomplete bool
}

const incompleteSuffix = "-incomplete"

func (p Point) name() string {
	name := fmt.Sprintf(pointLayout, p.Number, p.Began, p.Until)
	if p.Incomplete {
		return name + incompleteSuffix
	}
	return name
}

// List returns all the points, oldest first. That can take hundreds of requests, so a node uses search.go.
func (p Points) List() ([]Point, error) {
	names, err := p.points().List("")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parsePoints(names), nil
}

func parsePoints(names []string) (points []Point) {
	slices.Sort(names)
	for _, name := range names {
		point := Point{Incomplete: strings.HasSuffix(name, incompleteSuffix)}
		if _, err := fmt.Sscanf(name, pointLayout, &point.Number, &point.Began, &point.Until); err == nil && name == point.name() {
			points = append(points, point)
		}
	}
	return points
}

func (p Points) read(point Point) (*record.Point, error) {
	r, err := openLabelled(p.points(), point.name(), point.name())
	if err != nil {
		return nil, nameIfMissing(p.points(), point.name(), err)
	}
	contents := new(record.Point)
	if err := r.each(contents.UnmarshalVT); err != nil {
		return nil, err
	}
	if !coverAllSlots(contents.Shards) {
		return nil, r.damaged(errors.New("some slots have no files"))
	}
	return contents, nil
}

func coverAllSlots(chains []*record.Chain) bool {
	var next uint32
	for _, chain := range chains {
		if chain.FirstSlot != next || len(chain.Files) == 0 {
			return false
		}
		next = chain.LastSlot + 1
	}
	return next == keys.Slots
}

// Open reads a point's catalog. It does not look for the other files.
func (p Points) Open(point Point) (*Backup, error) { return p.open(point, nil) }

// open shares the catalog of an earlier point, which may be nil, if that is the same.
func (p Points) open(point Point, earlier *Backup) (*Backup, error) {
	contents, err := p.read(point)
	if err != nil {
		return nil, err
	}
	b := &Backup{Folder: Folder{Place: p.Place}, Times: point.Times, ClusterVersion: contents.ClusterVersion, chains: contents.Shards, point: point, catalogFiles: contents.Catalog}
	unread := contents.Catalog
	if earlier != nil && slices.Equal(earlier.catalogFiles, unread) {
		b.Changes = earlier.Changes
		unread = nil
	}
	for _, name := range unread {
		r, err := openLabelled(p.catalog(), name, name)
		if err == nil {
			var first, last uint64
			_, _ = fmt.Sscanf(name, "%d-%d", &first, &last) // The label has confirmed the name.
			err = b.readChanges(r, last)
		}
		if err != nil {
			return nil, nameIfMissing(p.catalog(), name, err)
		}
	}
	if len(b.Changes) == 0 {
		return nil, fmt.Errorf("%s has no catalog", p.points().Sub(point.name()))
	}
	b.Name = fmt.Sprintf(pointNameLayout, b.Changes[0].Cluster, point.Number)
	for _, chain := range b.chains {
		b.Parts = append(b.Parts, keys.Range{First: chain.FirstSlot, Last: chain.LastSlot})
	}
	return b, nil
}

// FindFiles names each file of a point that is missing. Open has done so for a full backup.
func (b *Backup) FindFiles() error { return Points{b.Place}.find(fileNames(b.chains), nil) }

// fileNames returns each name once, in order. The successors of a split share files.
func fileNames(chains []*record.Chain) (names []string) {
	for _, chain := range chains {
		for _, file := range chain.Files {
			names = append(names, fileName(file))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// find looks for some files of rows and of the catalog.
func (p Points) find(rows, catalog []string) error {
	return atOnce(slices.Concat(rows, catalog), func(i int, name string) error {
		place := p.rows()
		if i >= len(rows) {
			place = p.catalog()
		}
		file, err := place.Open(name)
		if err == nil {
			err = file.Close()
		}
		return nameIfMissing(place, name, err)
	})
}

// atOnce makes a request for each of some files, several at a time, and returns all errors in order.
func atOnce[F any](files []F, request func(i int, file F) error) error {
	const limit = 16
	var requests errgroup.Group
	requests.SetLimit(limit)
	failures := make([]error, len(files))
	for i, file := range files {
		requests.Go(func() error {
			failures[i] = request(i, file)
			return nil
		})
	}
	return cmp.Or(requests.Wait(), errors.Join(failures...))
}
