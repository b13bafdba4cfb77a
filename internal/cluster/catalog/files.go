package catalog

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/lru"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The catalog never forgets a deployed file, because an instance may still run it. So the files stay
// on disk, and the Map of a LocalCache or a StateMachine has only outlines of the changes, with a
// digest in the place of each file. The LocalCache reads a file when it is asked for, and keeps those
// that were used last.
//
// A change may be found damaged long after it was saved. Whoever needs it then gets an error and
// tries again later, while the node gets the change from its replica of the catalog, or from a neighbour (Gossip.tick).

// A File says where in the catalog a deployed file is.
type File struct {
	version uint64
	// source is the index among that change's sources.
	source int
	// Digest tells it from a file with other content.
	Digest uint64
}

func fileOf(version uint64, index int, source *record.Source) File {
	return File{version, index, xxhash.Sum64(digestOf(source))}
}

// parsedDMNFactor is about how many times the size of its file a parsed DMN graph takes.
const parsedDMNFactor = 8

// outline returns a change without the contents of its files.
func outline(change *record.Change) *record.Change {
	if len(change.Sources) == 0 {
		return change
	}
	short := proto.CloneOf(change)
	for _, source := range short.Sources {
		source.Digest = digestOf(source)
		source.Xml = nil
		for _, p := range source.Processes {
			// No name begins with such a prefix, and cluster version 2 stored any number of them.
			p.MessagePrefixes = slices.DeleteFunc(p.MessagePrefixes, func(prefix string) bool { return len(api.Bare(prefix)) > api.MaxName })
		}
	}
	return short
}

func digestOf(source *record.Source) []byte {
	if source.Digest != nil {
		return source.Digest
	}
	digest := sha256.Sum256(source.Xml)
	return digest[:]
}

// fileCache holds recently used files. It is safe on any goroutine.
type fileCache struct {
	mu    sync.Mutex
	files *lru.Cache[File, *cachedFile]
	// last is the change that was read last, whose other files are likely to be asked for next.
	last        *record.Change
	lastVersion uint64
	// scrubbed is the version that ScrubNext read last. It belongs to the control loop.
	scrubbed uint64
}

type cachedFile struct {
	content []byte
	// graph parses a DMN file the first time it is needed.
	graph func() (*dmn.Graph, error)
}

// load holds the lock while it reads, so that many requests for one file read it once.
func (c *LocalCache) load(file File) (*cachedFile, error) {
	c.recent.mu.Lock()
	defer c.recent.mu.Unlock()
	if cached := c.recent.files.Get(file); cached != nil {
		return cached, nil
	}
	if c.recent.lastVersion != file.version {
		change, err := c.Change(file.version)
		if err != nil {
			return nil, err
		}
		c.recent.last = change
		c.recent.lastVersion = file.version
	}
	source := c.recent.last.Sources[file.source]
	cached := &cachedFile{content: source.Xml}
	bytes := len(source.Xml)
	if source.Requirements != nil {
		cached.graph = sync.OnceValues(func() (*dmn.Graph, error) { return dmn.Parse(source.Requirements.ResourceName, source.Xml) })
		bytes *= parsedDMNFactor
	}
	c.recent.files.Put(file, cached, bytes)
	return cached, nil
}

// forget drops from memory the file of a resource that has been deleted. It may wait for a read.
func (c *LocalCache) forget(key uint64) {
	c.recent.mu.Lock()
	defer c.recent.mu.Unlock()
	if _, file := c.Map().model(key); file.version != 0 {
		c.recent.files.Delete(file)
		c.recent.last = nil
		c.recent.lastVersion = 0
	}
}

// Change returns the change that made a version of Map, with its files. It is safe on any goroutine.
func (c *LocalCache) Change(version uint64) (*record.Change, error) {
	if change := c.Map().Changes[version-1]; len(change.Sources) == 0 {
		return change, nil
	}
	change, err := c.read(version)
	if err == nil && change != nil {
		return change, nil
	}
	c.damaged.Store(version)
	return nil, fmt.Errorf("this node cannot read %s, and is fetching it from another", c.path(version))
}

// Content returns a deployed file, which must not be changed. It is safe on any goroutine.
func (c *LocalCache) Content(file File) ([]byte, error) {
	cached, err := c.load(file)
	if err != nil {
		return nil, err
	}
	return cached.content, nil
}

// Graph returns a function that gives a DMN file in parsed form. It is safe on any goroutine.
func (c *LocalCache) Graph(r *Resource) (func() (*dmn.Graph, error), error) {
	cached, err := c.load(r.File)
	if err != nil {
		return nil, err
	}
	return cached.graph, nil
}

// Model returns what a shard logs in order to use a definition or a DMN file, deleted or not. It
// returns nil while the file cannot be read. It is safe on any goroutine, and may wait for the disk.
func (c *LocalCache) Model(key uint64) *record.Model {
	model, file := c.Map().model(key)
	if model == nil {
		return nil
	}
	content, err := c.Content(file)
	if err != nil {
		return nil
	}
	model.Xml = content
	if model.Definition != nil {
		model.Xml = bpmn.Cut(content, c.Map().Definition(key).Excerpt)
	}
	return model
}

// FetchModel is Model for a loop that must not wait for the disk, on which it calls done.
func (c *LocalCache) FetchModel(key uint64, on loop.Loop, done func(*record.Model)) {
	c.reader.Post(func() {
		model := c.Model(key)
		on.Post(func() { done(model) })
	})
}

// Intact returns the version up to which the cache is not known to lack anything. It is safe on any
// goroutine.
func (c *LocalCache) Intact() uint64 {
	if damaged := c.damaged.Load(); damaged != 0 {
		return damaged - 1
	}
	return c.Map().Version()
}

// ScrubNext reads the next few changes in turn, so that damage is found while sound copies are left.
func (c *LocalCache) ScrubNext() {
	const changesAtOnce = 8
	latest := c.Map().Version()
	for range min(changesAtOnce, latest) {
		version := c.recent.scrubbed%latest + 1
		c.recent.scrubbed = version
		if len(c.Map().Changes[version-1].Sources) > 0 {
			c.reader.Post(func() { _, _ = c.Change(version) }) // That notes any damage.
		}
	}
}

// RepairCache passes on again the changes from the first that the node's cache cannot read.
func (m *StateMachine) RepairCache() { m.announce() }

// repair saves the damaged change again, if it is among those that follow version after.
func (c *LocalCache) repair(after uint64, changes []*record.Change) {
	version := c.damaged.Load()
	if version <= after || version > after+uint64(len(changes)) || !c.damaged.CompareAndSwap(version, 0) {
		return
	}
	c.disk.Post(func() {
		// The file may only have been unreadable for a while, and writing puts it at risk.
		if change, _ := c.read(version); change != nil {
			return
		}
		if err := c.write(version, changes[version-after-1]); err != nil {
			c.logger.Error("cannot repair a file of the catalog", "error", err)
		}
	})
}
