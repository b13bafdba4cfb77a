package engine

import (
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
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
func (e *Engine) loadFirstDisk() error {
	path := e.FS.PathJoin(e.Dir, firstDiskFile)
	if file, err := e.FS.Open(path); err == nil {
		defer file.Close()
		text, _ := io.ReadAll(file) // A file that cannot be read gives an id that no cluster has recorded.
		e.Self.FirstDisk = xxhash.Sum64(text)
		return nil
	}
	if e.catalog.Map().Version() > 0 {
		return nil
	}
	text := fmt.Sprintf("%016x\n", e.rand.Uint64())
	e.Self.FirstDisk = xxhash.Sum64String(text)
	if err := folder.Make(e.FS, e.Dir); err != nil {
		return err
	}
	return replaceFile(e.FS, path, text)
}

// onFirstDisk reports whether the cluster was founded with this disk, and no earlier run has used that.
func (h *holdings) onFirstDisk(m *catalog.Map) bool {
	id := h.config.Self.FirstDisk
	return id != 0 && id == m.Member(h.self).GetFirstDisk()
}

// spendFirstDisk deletes the disk's id, once the log has recorded the node's first replicas.
func (e *Engine) spendFirstDisk() {
	if e.Self.FirstDisk == 0 {
		return
	}
	e.Self.FirstDisk = 0
	e.host.AfterSync(func() {
		e.background.Post(func() {
			err := e.FS.Remove(e.FS.PathJoin(e.Dir, firstDiskFile))
			if err == nil {
				err = folder.Sync(e.FS, e.Dir)
			}
			if err != nil {
				e.Logger.Warn("cannot record that this disk is in use; the next start tries again", "error", err)
			}
		})
	})
}
