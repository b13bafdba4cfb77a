package identity

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// Telling a new group from one whose disks have all been emptied.
//
// The problem: to its replicas, both look the same.
//
// The invariant: a group that the cluster was founded with begins empty only on a disk that took part in
// the founding, and only once.
//
// The steps:
//
//  1. A blank node stores a random id on its disk, and greets the others with it.
//  2. The first change of the catalog records the ids of the founders.
//  3. A node that finds its id there marks its replicas as fresh in its log.
//  4. It deletes the id once that is durable, so that the loss of the log does not make them fresh again.

const firstDiskFile = "first-disk"

// loadFirstDisk puts the id of a disk that is not in use yet into the node's description of itself.
func (p *Past) loadFirstDisk(blank bool) error {
	path := p.FS.PathJoin(p.Dir, firstDiskFile)
	// A file that cannot be read gives an id that no cluster has recorded.
	if text, opened, _ := readFile(p.FS, path); opened {
		p.Self.FirstDisk = xxhash.Sum64(text)
		return nil
	}
	if !blank {
		return nil
	}
	text := fmt.Sprintf("%016x\n", p.Rand.Uint64())
	p.Self.FirstDisk = xxhash.Sum64String(text)
	if err := folder.Make(p.FS, p.Dir); err != nil {
		return err
	}
	return replaceFile(p.FS, path, text)
}

// SpendFirstDisk deletes the disk's id, once afterSync says that the log has recorded the node's first replicas.
func (p *Past) SpendFirstDisk(afterSync func(func())) {
	if p.Self.FirstDisk == 0 {
		return
	}
	p.Self.FirstDisk = 0
	afterSync(func() {
		p.Background.Post(func() {
			err := p.FS.Remove(p.FS.PathJoin(p.Dir, firstDiskFile))
			if err == nil {
				err = folder.Sync(p.FS, p.Dir)
			}
			if err != nil {
				p.Logger.Warn("cannot record that this disk is in use; the next start tries again", "error", err)
			}
		})
	})
}
