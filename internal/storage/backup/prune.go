package backup

import (
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// lastSound returns the last point that ended by some time and can stand for those before it. contents is nil if there is none.
func (p Points) lastSound(by int64) (point Point, contents *record.Point, err error) {
	points, err := p.near(by)
	c := soundness{Points: p, verdicts: map[File]error{}}
	for _, point := range slices.Backward(points) {
		if point.Until > by || point.Incomplete {
			continue
		}
		contents, err := p.read(point)
		if err == nil {
			err = c.check(contents, points[0].Number)
		}
		if err == nil {
			return point, contents, nil
		} else if !BreaksChain(err) {
			return Point{}, nil, err
		}
	}
	return Point{}, nil, err
}

// A soundness judges points, and reads no file twice.
type soundness struct {
	Points
	verdicts map[File]error
}

// smallFileBytes take less time to check than to ask for. Larger files are read one at a time, to leave the node its cores.
const smallFileBytes = 256 << 10

// check looks for all files of a point, and reads those that are later than the oldest point. By the ledger's invariant,
// damage in any other has spoiled all earlier points too. So a file of rows is read by only the first pruning that relies on it.
func (c soundness) check(contents *record.Point, oldest uint64) error {
	for _, f := range filesOf(contents) {
		if err := c.verdicts[f]; err != nil {
			return err
		}
	}
	var small, large []File
	var old []string
	for _, name := range contents.Catalog {
		large = append(large, File{name, true})
	}
	for _, chain := range contents.Shards {
		for _, file := range chain.Files {
			switch f := (File{name: fileName(file)}); {
			case file.Point <= oldest:
				old = append(old, f.name)
			case file.Bytes < smallFileBytes:
				small = append(small, f)
			default:
				large = append(large, f)
			}
		}
	}
	for _, files := range append([][]File{small}, slices.Collect(slices.Chunk(large, 1))...) {
		if err := c.readAll(files); err != nil {
			return err
		}
	}
	return c.find(old, nil)
}

func (c soundness) readAll(files []File) error {
	files = slices.DeleteFunc(files, func(f File) bool {
		_, isRead := c.verdicts[f]
		return isRead
	})
	verdicts := make([]error, len(files))
	err := atOnce(files, func(i int, f File) error {
		r, next, err := c.openFile(f)
		if err == nil {
			defer r.Close()
			err = each(next, func([]byte) error { return nil })
		}
		verdicts[i] = nameIfMissing(c.placeOf(f), f.name, err)
		return verdicts[i]
	})
	for i, f := range files {
		c.verdicts[f] = verdicts[i]
	}
	return err
}

// filesPerRemoval are removed side by side, since all shards write side by side too.
const filesPerRemoval = 64

// Prune returns the removals that leave what a restore to any time from oldest on needs. They must be made in order,
// and none after one has failed. It always keeps the last sound point.
func (p Points) Prune(oldest int64) (removals []func() error, err error) {
	kept, contents, err := p.lastSound(oldest)
	if contents == nil {
		return nil, err
	}
	used := fileNames(contents.Shards)
	for _, place := range []struct {
		Place
		before uint64
	}{{p.points(), kept.Number}, {p.rows(), kept.Number + 1}} {
		before := fmt.Sprintf(numberLayout, place.before)
		names, err := place.List(before)
		if err != nil {
			return nil, err
		}
		slices.Sort(names)
		names = slices.DeleteFunc(names, func(name string) bool {
			// A file that was never finished has a dot in front.
			var number, rest uint64
			_, foreign := fmt.Sscanf(strings.TrimPrefix(name, "."), numberLayout+"-%1x", &number, &rest)
			_, isUsed := slices.BinarySearch(used, name)
			return foreign != nil || number >= place.before || isUsed
		})
		for batch := range slices.Chunk(names, filesPerRemoval) {
			removals = append(removals, func() error {
				return atOnce(batch, func(_ int, name string) error { return place.Remove(name) })
			})
		}
	}
	return removals, nil
}
