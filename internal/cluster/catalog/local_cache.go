package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/errors/oserror"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/lru"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/folder"
)

const (
	// fileFormat is the first byte of a change's file. The change and a checksum follow.
	fileFormat = 1
	// pageBytes is the size at which a page of changes for another node is ended.
	pageBytes = 1 << 20
	// maxPagesWaiting bounds the pages that wait for the disk. Nodes that get no answer ask again.
	maxPagesWaiting = 64
)

// A LocalCache is one node's copy of the catalog, stored as one file for each change. A version
// becomes visible only once it is durable. Its methods must be called on the control loop,
// unless they say otherwise.
type LocalCache struct {
	fs  vfs.FS
	dir string
	// disk saves changes, and reader reads them for the control loop, which must not wait for the disk.
	control, disk, reader loop.Loop
	logger                *slog.Logger

	current atomic.Pointer[Map]
	// accepted summarizes the catalog as it will be once all pending writes are durable.
	accepted summary
	// unpublished has the changes of those writes.
	unpublished []*record.Change
	// joinedAfter changes only while the cache is empty, and owner is the node that stops if it is given up; see given_up.go.
	joinedAfter uint64
	owner       struct {
		address string
		stop    func()
	}
	watchers []func()
	marks    marks
	loss     lossNews

	recent       fileCache
	pagesWaiting int
	// damaged is the version of a change that could not be read, or zero.
	damaged atomic.Uint64
	// lastFile is the highest version that had a file when the cache was opened.
	lastFile uint64
	// spared is how many changes the cluster began with. They are in no log, and in a cluster of one
	// on no other disk, so each has a spare file. It belongs to the disk loop.
	spared uint64
}

// OpenLocalCache reads the cache in dir, up to the first change that is missing or damaged. Gossip
// fetches the rest from other nodes. At most fileBytes of deployed files are kept in memory.
func OpenLocalCache(fs vfs.FS, dir string, fileBytes int, control loop.Loop, runtime loop.Runtime, logger *slog.Logger, markFiles ...MarkFile) (*LocalCache, error) {
	c := &LocalCache{fs: fs, dir: dir, control: control, logger: logger, marks: readMarks(markFiles)}
	c.disk = runtime.NewLoop(loop.Sync)
	c.reader = runtime.NewLoop(loop.Read)
	c.recent.files = lru.New[File, *cachedFile](fileBytes)
	if err := folder.Make(fs, dir); err != nil {
		return nil, err
	}
	var changes []*record.Change
	for {
		change, err := c.read(uint64(len(changes) + 1))
		if err != nil {
			return nil, err
		} else if change == nil {
			break
		}
		changes = append(changes, outline(change))
	}
	c.current.Store(new(Map).With(changes...))
	c.accepted = summaryOf(c.Map())
	if len(changes) > 0 {
		c.spared = foundingLength(changes[0])
	}
	c.restoreSpared()
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	c.lastFile = lastVersionNamed(names, "")
	c.joinedAfter = lastVersionNamed(names, joinedFilePrefix)
	// This saves the news again, since the node may have stopped before it had synced the file.
	c.expectLoss(lastVersionNamed(names, lossFilePrefix))
	return c, nil
}

// lastVersionNamed returns the highest version that follows the prefix in one of the names, or zero.
func lastVersionNamed(names []string, prefix string) (last uint64) {
	for _, name := range names {
		digits, found := strings.CutPrefix(name, prefix)
		if version, err := strconv.ParseUint(digits, 10, 64); found && err == nil {
			last = max(last, version)
		}
	}
	return last
}

// restoreSpared replaces each missing or damaged file of a founding change from its twin.
func (c *LocalCache) restoreSpared() {
	for version := uint64(1); version <= min(c.spared, c.Map().Version()); version++ {
		change, _ := c.read(version)
		for _, path := range []string{c.path(version), c.sparePath(version)} {
			if found, _ := c.readFile(path); found != nil || change == nil {
				continue
			}
			if err := c.writeFile(path, change); err != nil {
				c.logger.Error("cannot repair a file of the catalog", "error", err)
			}
		}
	}
}

// CutShort reports whether the cache is known to lack changes that it once had: it has files beyond
// its version, or its mark is ahead.
func (c *LocalCache) CutShort() bool {
	m := c.Map()
	found := c.marks.found
	return m.Version() < c.lastFile || found.cluster == m.Cluster && m.Version() < found.version
}

// Map returns the latest version. It is safe on any goroutine.
func (c *LocalCache) Map() *Map { return c.current.Load() }

// Watch has f called after each new version.
func (c *LocalCache) Watch(f func()) { c.watchers = append(c.watchers, f) }

// BeforeNextSave runs f, which may wait for a disk, before any change that is added later is saved.
func (c *LocalCache) BeforeNextSave(f func()) { c.disk.Post(f) }

// Add saves the changes that follow version after. It skips those that the cache has already, stops
// at one that is malformed, and ignores all if they would leave a gap.
func (c *LocalCache) Add(after uint64, changes []*record.Change) {
	c.repair(after, changes)
	has := c.accepted.version
	if after > has || after+uint64(len(changes)) <= has {
		return
	}
	changes = changes[has-after:]
	accepted := c.accepted
	for _, change := range changes {
		next, err := accepted.with(change)
		if err != nil {
			c.logger.Error("refusing a malformed change of the catalog", "version", accepted.version+1, "error", err)
			break
		}
		accepted = next
	}
	if valid := changes[:accepted.version-has]; c.givesUp(valid) {
		c.owner.stop()
	} else if len(valid) > 0 {
		c.accepted = accepted
		c.unpublished = append(c.unpublished, valid...)
		c.disk.Post(func() { c.save(has, valid) })
	}
}

// save writes changes, and retries until that succeeds. It runs on the disk loop.
func (c *LocalCache) save(after uint64, changes []*record.Change) {
	if err := c.writeAll(after, changes); err != nil {
		c.logger.Error("cannot save the catalog; trying again", "error", err)
		c.disk.After(time.Second, func() { c.save(after, changes) })
		return
	}
	outlines := make([]*record.Change, len(changes))
	for i, change := range changes {
		outlines[i] = outline(change)
	}
	c.control.Post(func() { c.publish(after, outlines) })
}

func (c *LocalCache) writeAll(after uint64, changes []*record.Change) error {
	if after == 0 {
		c.spared = foundingLength(changes[0])
	}
	if after == 0 && c.joinedAfter != 0 {
		if err := c.writeEmptyFile(joinedFilePrefix, c.joinedAfter); err != nil {
			return err
		}
	}
	for i, change := range changes {
		if err := c.write(after+uint64(i)+1, change); err != nil {
			return err
		}
	}
	return c.marks.raise(after + uint64(len(changes)))
}

// publish makes durable changes visible, in order of version, and tells the watchers.
func (c *LocalCache) publish(after uint64, changes []*record.Change) {
	if version := c.Map().Version(); after < version {
		bookkeeping.Broken("catalog: publishing the changes after version %d again, at version %d", after, version)
	}
	if after != c.Map().Version() {
		// The saving of earlier changes has failed, and is being retried.
		c.control.After(100*time.Millisecond, func() { c.publish(after, changes) })
		return
	}
	c.current.Store(c.Map().With(changes...))
	c.unpublished = slices.Delete(c.unpublished, 0, len(changes))
	for _, change := range changes {
		if change.Deleted != 0 {
			c.reader.Post(func() { c.forget(change.Deleted) })
		}
	}
	for _, f := range slices.Clone(c.watchers) {
		f()
	}
}

// versionMessage returns gossip that states the cache's version and has no changes.
func (c *LocalCache) versionMessage() *wire.Gossip {
	m := c.Map()
	gossip := &wire.Gossip{Version: m.Version(), Catalog: m.Catalog.GetId(), ChangeId: m.changeID(m.Version()), Order: c.Order()}
	if c.loss.after >= m.lastSkip {
		gossip.LostAfter = c.loss.after
	}
	return gossip
}

// pageAfter passes send gossip with the cache's version and one page of the changes that follow a
// version. It does so at once if those have no files, and never if too many pages wait for the disk.
func (c *LocalCache) pageAfter(after uint64, send func(*wire.Gossip)) {
	finish := func(changes []*record.Change) {
		gossip := c.versionMessage()
		gossip.After = after
		gossip.Changes = changes
		send(gossip)
	}
	m := c.Map()
	missing := m.Changes[min(after, m.Version()):]
	if !slices.ContainsFunc(missing, func(change *record.Change) bool { return len(change.Sources) > 0 }) {
		finish(c.changesAfter(after))
		return
	}
	if c.pagesWaiting == maxPagesWaiting {
		return
	}
	c.pagesWaiting++
	c.reader.Post(func() {
		changes := c.changesAfter(after)
		c.control.Post(func() {
			c.pagesWaiting--
			finish(changes)
		})
	})
}

// changesAfter returns one page of the changes that follow a version. The page ends before a change
// that cannot be read, and so may be empty. It is safe on any goroutine, and may wait for the disk.
func (c *LocalCache) changesAfter(after uint64) (changes []*record.Change) {
	m := c.Map()
	for size := 0; after < m.Version() && size < pageBytes; after++ {
		change, err := c.Change(after + 1)
		if err != nil {
			break
		}
		changes = append(changes, change)
		size += change.SizeVT()
	}
	return changes
}

func (c *LocalCache) path(version uint64) string {
	return c.fs.PathJoin(c.dir, fmt.Sprintf("%08d", version))
}

func (c *LocalCache) sparePath(version uint64) string {
	return c.fs.PathJoin(c.dir, fmt.Sprintf("spare-%08d", version))
}

// read returns nil for a change that is missing or damaged. One file that the disk cannot read counts as damaged.
// If the spare cannot be read either, the fault is the whole disk's and may pass, so that is an error.
func (c *LocalCache) read(version uint64) (*record.Change, error) {
	change, err := c.readFile(c.path(version))
	if errors.Is(err, syscall.EIO) {
		c.logger.Warn("a file of the catalog cannot be read; fetching it again", "error", err)
		err = nil
	}
	if change == nil && err == nil {
		return c.readFile(c.sparePath(version))
	}
	return change, err
}

func (c *LocalCache) readFile(path string) (*record.Change, error) {
	file, err := c.fs.Open(path)
	if oserror.IsNotExist(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	err = errors.Join(err, file.Close())
	if err != nil {
		return nil, err
	}
	body := data[:max(0, len(data)-8)]
	if len(body) == 0 || binary.LittleEndian.Uint64(data[len(body):]) != xxhash.Sum64(body) {
		c.logger.Warn("a file of the catalog is damaged; fetching it again", "file", path)
		return nil, nil
	}
	if body[0] != fileFormat {
		return nil, fmt.Errorf("%s is in format %d and this build knows only %d: run a newer build", path, body[0], fileFormat)
	}
	change := new(record.Change)
	return change, change.UnmarshalVT(body[1:])
}

func (c *LocalCache) write(version uint64, change *record.Change) error {
	if err := c.writeFile(c.path(version), change); err != nil || version > c.spared {
		return err
	}
	return c.writeFile(c.sparePath(version), change)
}

func (c *LocalCache) writeFile(path string, change *record.Change) error {
	data, _ := change.MarshalVT()
	data = append([]byte{fileFormat}, data...)
	file, err := c.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
	return errors.Join(err, file.Sync(), file.Close(), folder.Sync(c.fs, c.dir))
}
