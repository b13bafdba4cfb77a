package backup

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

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
//  2. A point is whole only if its publisher has found each of its files, since a node may have written to other storage.
//  3. Pruning picks the last point that is old enough and is sound (prune.go), and removes the points before it. It then removes the
//     files that are no later than that point, and which that point does not use. No later point uses those, whoever publishes it and when.
//  4. The catalog's files are small, and are never removed.

// auditedFiles is how many files of the last point are looked for before the next.
const auditedFiles = 32

// A Ledger publishes one node's points. It is used from one goroutine.
type Ledger struct {
	Points
	Node uint64

	// last is zero, and contents nil, until a point is known.
	last     Point
	contents *record.Point
	// found says that this node has found all the files of contents, and has missed none since.
	found bool
	// Files of the points from firstNew on are too late to have been pruned. It is zero until the node begins a point.
	firstNew uint64
	// anew says that the next point is to begin anew, and hasBegunAnew that one has.
	anew, hasBegunAnew bool
	audits             int
}

// Review returns the last point, which is zero if none is known. It is Incomplete unless this node has found its files. Review looks
// for some of them again, and returns an error that names those which are missing. The next point then begins anew.
func (l *Ledger) Review() (Point, error) {
	l.loadLast()
	if l.contents == nil {
		return l.reviewed(), nil
	}
	rows := fileNames(l.contents.Shards)
	if l.found {
		batches := slices.Collect(slices.Chunk(rows, auditedFiles))
		l.audits++
		rows = batches[l.audits%len(batches)]
	}
	err := l.find(rows, l.contents.Catalog)
	if BreaksChain(err) {
		l.anew = true
		l.found = false
		return l.reviewed(), err
	}
	l.found = l.found || err == nil
	return l.reviewed(), nil
}

func (l *Ledger) reviewed() Point {
	last := l.last
	last.Incomplete = last.Incomplete || !l.found
	return last
}

// loadLast reports whether it has seen that no point exists. It ignores errors, since a node may not be allowed to list.
// Such a node uses no file from before its own first point.
func (l *Ledger) loadLast() (hasNoPoint bool) {
	if l.contents != nil || l.hasBegunAnew {
		return false
	}
	last, err := l.newestAfter("")
	if last.Number != 0 {
		if contents, err := l.read(last); err == nil {
			l.last = last
			l.contents = contents
			l.firstNew = last.Number + 1
		}
	}
	return err == nil && last.Number == 0
}

// RenewChainsFrom has the next point begin anew if a chain of changes began before some time. Its first file would
// otherwise keep the rows that have been erased or have expired since, for as long as the shard changes little.
func (l *Ledger) RenewChainsFrom(before int64) {
	l.anew = l.anew || slices.ContainsFunc(l.contents.GetShards(), func(chain *record.Chain) bool {
		return len(chain.Files) > 1 && chain.Files[0].Point < NextPoint(0, before, false)
	})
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

// ErrIncomplete says that a point is published, but is not whole.
var ErrIncomplete = errors.New("this node has not found all its files in --backup-dir: give all nodes the same storage, and let them read it")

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
	notFound := l.findNew(contents)
	point.Incomplete = notFound != nil
	l.anew = BreaksChain(notFound)
	if err := l.write(point, contents); err != nil {
		return err
	}
	l.last = point
	l.contents = contents
	l.found = !point.Incomplete
	l.firstNew = point.Number + 1
	if point.Incomplete {
		return fmt.Errorf("%w: %w", ErrIncomplete, notFound)
	}
	return nil
}

// findNew looks for those files of a point that the node has not found before.
func (l *Ledger) findNew(contents *record.Point) error {
	rows := fileNames(contents.Shards)
	if !l.found {
		return l.find(rows, contents.Catalog)
	}
	return l.find(without(rows, fileNames(l.contents.GetShards())), without(slices.Clone(contents.Catalog), l.contents.GetCatalog()))
}

// without deletes some names, which must be in order, from others.
func without(names, sorted []string) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		_, found := slices.BinarySearch(sorted, name)
		return found
	})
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
	firstNew := fmt.Sprintf(numberLayout, l.firstNew)
	return slices.DeleteFunc(without(fileNames(chains), fileNames(l.contents.GetShards())), func(name string) bool { return name >= firstNew })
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
