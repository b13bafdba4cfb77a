package backup

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Publishing and pruning points.
//
// The problem: points share files. A node may die or pause at any step, and two may prune at once.
//
// The invariant: a point uses a file that is no later than an earlier point only if that earlier point uses it too.
//
// The steps:
//
//  1. A shard's chain only gains files that are later than its last point, so it keeps the invariant by itself, unless its
//     disks are set back. Publish checks that against the last point, and else has every shard begin a new chain.
//     Before the first point nothing is pruned, so that one may use any file that is there, whoever had it written.
//  2. Pruning picks the oldest point to keep, and removes the points before it. It then removes the files that are no later
//     than that point, and which that point does not use. No later point uses those, whoever publishes it and when.
//  3. The catalog's files are small, and are never removed.

// auditedFiles is how many files of the last point are looked for before the next.
const auditedFiles = 32

// A Ledger publishes one node's points. It is used from one goroutine.
type Ledger struct {
	Points
	Node uint64

	// last is zero, and contents nil, until a point is known.
	last     Point
	contents *record.Point
	// Files of the points from firstNew on are too late to have been pruned. It is zero until the node begins a point.
	firstNew uint64
	// anew says that the next point is to begin anew, and hasBegunAnew that one has.
	anew, hasBegunAnew bool
	audits             int
}

// Review returns the last whole point, which is zero if none is known. It looks for some of its files, and
// returns an error that names those which are missing. The next point then begins anew.
func (l *Ledger) Review() (Point, error) {
	l.loadLast()
	if l.contents == nil {
		return l.last, nil
	}
	rows := fileNames(l.contents.Shards)
	batches := slices.Collect(slices.Chunk(rows, auditedFiles))
	l.audits++
	if err := l.find(batches[l.audits%len(batches)], l.contents.Catalog); BreaksChain(err) {
		l.anew = true
		return l.last, err
	}
	return l.last, nil
}

// loadLast reports whether it has seen that no point exists. It ignores errors, since a node may not be allowed to list.
// Such a node uses no file from before its own first point.
func (l *Ledger) loadLast() (hasNoPoint bool) {
	if l.contents != nil || l.hasBegunAnew {
		return false
	}
	points, err := l.List()
	if len(points) > 0 {
		last := points[len(points)-1]
		if contents, err := l.read(last); err == nil {
			l.last = last
			l.contents = contents
			l.firstNew = last.Number + 1
		}
	}
	return err == nil && len(points) == 0
}

// Begin returns the number of the next point.
func (l *Ledger) Begin(latest uint64, now int64) uint64 {
	number := NextPoint(max(latest, l.last.Number), now, l.anew)
	if l.anew || l.firstNew == 0 {
		l.firstNew = number
	}
	if l.anew {
		l.contents = nil
		l.anew = false
		l.hasBegunAnew = true
	}
	return number
}

// Publish makes a point whole, once all its chains are written. changes are the catalog's, perhaps without their files.
func (l *Ledger) Publish(point Point, chains []*record.Chain, changes []*record.Change, changeAt ChangeAt) error {
	if !coverAllSlots(chains) {
		return errors.New("its shards' parts do not fit together")
	}
	if !l.mayUse(chains) {
		l.anew = true
		return errors.New("a shard's part follows files that the last whole point does not have, so the next point is written in full")
	}
	contents := &record.Point{Shards: chains}
	var err error
	contents.Catalog, err = l.writeCatalog(changes, changeAt)
	if err != nil {
		return err
	}
	if err := l.write(point, contents); err != nil {
		return err
	}
	l.last = point
	l.contents = contents
	l.firstNew = point.Number + 1
	return nil
}

// mayUse reports whether the chains' files are safe from pruning.
func (l *Ledger) mayUse(chains []*record.Chain) bool {
	if len(l.unknownFiles(chains)) == 0 {
		return true
	}
	hasNoPoint := l.loadLast() // The storage may have failed when the point began.
	unknown := l.unknownFiles(chains)
	return len(unknown) == 0 || hasNoPoint && l.find(unknown, nil) == nil
}

func (l *Ledger) unknownFiles(chains []*record.Chain) []string {
	known := fileNames(l.contents.GetShards())
	firstNew := fmt.Sprintf(numberLayout, l.firstNew)
	return slices.DeleteFunc(fileNames(chains), func(name string) bool {
		_, found := slices.BinarySearch(known, name)
		return found || name >= firstNew
	})
}

// writeCatalog has a file for each bit of the catalog's version. So a catalog takes few files, most of them the same as last time.
func (l *Ledger) writeCatalog(changes []*record.Change, changeAt ChangeAt) (names []string, err error) {
	for done, version := uint64(0), uint64(len(changes)); done < version; {
		first := done + 1
		done += 1 << (bits.Len64(version-done) - 1)
		name := fmt.Sprintf("%08d-%08d-%016x", first, done, changes[done-1].Id)
		names = append(names, name)
		if slices.Contains(l.contents.GetCatalog(), name) {
			continue
		}
		w, err := create(l.catalog(), name, name, l.Node)
		if err == nil {
			err = w.finishWithChanges(first, done, changeAt)
		}
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}

// write divides the contents into records, which together parse as the whole.
func (l *Ledger) write(point Point, contents *record.Point) error {
	const chainsPerRecord = 256
	w, err := create(l.points(), point.name(), point.name(), l.Node)
	if err != nil {
		return err
	}
	catalog := contents.Catalog
	for chains := range slices.Chunk(contents.Shards, chainsPerRecord) {
		data, _ := (&record.Point{Shards: chains, Catalog: catalog, ClusterVersion: record.ClusterVersion}).MarshalVT()
		catalog = nil
		if err := w.Add(data); err != nil {
			w.Abort()
			return err
		}
	}
	return w.Finish()
}

// Prune returns the removals that leave what a restore to any time from oldest on needs. They must be made in order,
// and none after one has failed. It always keeps the last point.
func (p Points) Prune(oldest int64) (removals []func() error, err error) {
	points, err := p.List()
	if len(points) == 0 {
		return nil, err
	}
	first := 0
	for first+1 < len(points) && points[first+1].Until <= oldest {
		first++
	}
	kept := points[first]
	contents, err := p.read(kept)
	if err != nil {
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
		for _, name := range names {
			// A file that was never finished has a dot in front.
			var number, rest uint64
			_, foreign := fmt.Sscanf(strings.TrimPrefix(name, "."), numberLayout+"-%1x", &number, &rest)
			if _, isUsed := slices.BinarySearch(used, name); foreign == nil && number < place.before && !isUsed {
				removals = append(removals, func() error { return place.Remove(name) })
			}
		}
	}
	return removals, nil
}
