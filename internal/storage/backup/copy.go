package backup

import (
	"errors"
	"io"
	"sync"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A Capture is a replica's rows as of a barrier. It takes memory and keeps files on the node's disk, so any goroutine can
// release it, even while the one that copies it waits for storage that hangs.
type Capture struct {
	// StoreBytes is the size of the replica's files.
	StoreBytes uint64
	ChunkBytes int
	// ControlTable changes at every barrier, so its changes are not worth a file.
	ControlTable byte
	// Rows is the result of store.Store.Capture, and nil once that is released.
	Rows *store.Export

	mu sync.Mutex
}

var errReleased = errors.New("the backup's rows have been released")

// Release waits at most for one chunk to be read from the node's own disk.
func (c *Capture) Release() {
	_ = c.use(func() error {
		c.Rows.Close()
		c.Rows = nil
		return nil
	})
}

func (c *Capture) use(f func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Rows == nil {
		return errReleased
	}
	return f()
}

func (c *Capture) next() (chunk []byte, err error) {
	err = c.use(func() error {
		chunk, err = c.Rows.Chunks(c.ChunkBytes)()
		return err
	})
	return chunk, err
}

func (c *Capture) narrowToChanges(since uint64) (ok bool, err error) {
	err = c.use(func() error {
		ok, err = c.Rows.NarrowToChanges(since, c.ControlTable)
		return err
	})
	return ok, err
}

// A Copy writes a shard's part, a chunk at a time.
type Copy struct {
	// Outcome says where the part is, once Step has ended without an error.
	Outcome *record.ControlEntry

	from store.Chunks
	// to is nil once there is nothing to write.
	to *Writer
	// merged has the earlier files that are being read.
	merged []*Reader
}

// Step reports whether the copy has ended, well or not.
func (c *Copy) Step() (ended bool, err error) {
	if c.to == nil {
		return true, nil
	}
	chunk, err := c.from()
	switch {
	case err == nil:
		err = c.to.Add(chunk)
		if err == nil {
			return false, nil
		}
	case err == io.EOF:
		err = c.to.Finish()
		if files := c.Outcome.Chain.GetFiles(); files != nil {
			files[len(files)-1].Bytes = c.to.Bytes
		}
		c.to = nil
	}
	c.Abort()
	return true, err
}

// Abort removes an unfinished file, and closes those that were being read.
func (c *Copy) Abort() {
	if c.to != nil {
		c.to.Abort()
	}
	closeAll(c.merged)
	c.to = nil
	c.merged = nil
}
