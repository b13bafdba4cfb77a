package sim

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// An inode is a file or a folder, with the changes to it that are not yet synced.
type inode struct {
	data     []byte
	reserved int
	writes   []overwrite
	// cheated says that a sync was skipped on purpose. Such a file loses all its unsynced
	// writes: a tear can spare every one, and leave the checks nothing to catch.
	cheated bool

	// entries is nil in a file. Replaying renamings on synced gives entries.
	entries, synced map[string]*inode
	renamings       []renaming
}

// An overwrite holds what it takes to undo a write.
type overwrite struct {
	offset, length int
	old            []byte
	oldSize        int
}

// A renaming takes one name away, gives one, or does both at once.
type renaming struct {
	from, to string
	inode    *inode
}

func newDir() *inode { return &inode{entries: map[string]*inode{}, synced: map[string]*inode{}} }

func (n *inode) isDir() bool { return n.entries != nil }

func (n *inode) find(name string) *inode {
	for part := range strings.SplitSeq(name, "/") {
		if n != nil && part != "." {
			n = n.entries[part]
		}
	}
	return n
}

func (n *inode) write(offset int, p []byte) {
	size := len(n.data)
	end := offset + len(p)
	n.writes = append(n.writes, overwrite{offset, len(p), bytes.Clone(n.data[min(offset, size):min(end, size)]), size})
	n.data = append(n.data, make([]byte, max(0, end-size))...)
	copy(n.data[offset:], p)
}

func (n *inode) edit(r renaming) {
	r.applyTo(n.entries)
	n.renamings = append(n.renamings, r)
}

func (r renaming) applyTo(entries map[string]*inode) {
	delete(entries, r.from)
	if r.inode != nil {
		entries[r.to] = r.inode
	}
}

func (n *inode) sync() {
	for _, r := range n.renamings {
		r.applyTo(n.synced)
	}
	n.writes = n.writes[:0]
	n.renamings = nil
}

func (n *inode) clone() *inode { return n.cloneOnce(map[*inode]*inode{nil: nil}) }

func (n *inode) cloneOnce(clones map[*inode]*inode) *inode {
	if c, done := clones[n]; done {
		return c
	}
	c := &inode{
		data: bytes.Clone(n.data), reserved: n.reserved, cheated: n.cheated, writes: slices.Clone(n.writes),
		entries: maps.Clone(n.entries), synced: maps.Clone(n.synced), renamings: slices.Clone(n.renamings),
	}
	clones[n] = c
	for _, names := range []map[string]*inode{c.entries, c.synced} {
		for name, inner := range names {
			names[name] = inner.cloneOnce(clones)
		}
	}
	for i, r := range c.renamings {
		c.renamings[i].inode = r.inode.cloneOnce(clones)
	}
	return c
}

// losePower keeps what was synced and, half of the time, a part of the rest. Each
// inode draws from its own name, so that no other file has a say in its fate.
func (n *inode) losePower(name string, seed uint64) {
	random := rand.New(rand.NewPCG(seed, xxhash.Sum64String(name)))
	tears := random.IntN(2) == 0
	if !n.isDir() {
		n.loseWrites(random, tears && !n.cheated)
		return
	}
	kept := 0
	if tears {
		kept = random.IntN(len(n.renamings) + 1)
	}
	n.renamings = n.renamings[:kept]
	n.sync()
	n.entries = maps.Clone(n.synced)
	for _, inner := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[inner].losePower(path.Join(name, inner), seed)
	}
}

// sector is smaller than any disk's, so that the small writes of a run tear too.
const sector = 64

func (n *inode) loseWrites(random *rand.Rand, tears bool) {
	cached := bytes.Clone(n.data)
	writes := n.writes
	for _, w := range slices.Backward(writes) {
		copy(n.data[w.offset:], w.old)
		n.data = n.data[:w.oldSize]
	}
	n.writes = nil
	if tears {
		odds := oneOf(random, 0.5, 0.9, 1)
		for _, w := range writes {
			for at := w.offset / sector * sector; at < w.offset+w.length; at += sector {
				if random.Float64() < odds {
					n.write(at, cached[at:min(at+sector, len(cached))])
				}
			}
		}
	}
	n.sync()
}

// corrupt damages or deletes one of the files below a folder, and says which.
func (n *inode) corrupt(random *rand.Rand) string {
	names := slices.Sorted(maps.Keys(n.entries))
	if len(names) == 0 {
		return "nothing"
	}
	name := oneOf(random, names...)
	victim := n.entries[name]
	switch how := random.IntN(6); {
	case victim.isDir():
		return name + "/" + victim.corrupt(random)
	case how == 0 || len(victim.data) == 0:
		n.edit(renaming{from: name})
		n.sync()
		return name + " is deleted"
	case how == 1:
		victim.sync()
		victim.data = victim.data[:random.IntN(len(victim.data))]
		return name + " is cut short"
	default:
		victim.data[random.IntN(len(victim.data))] ^= 1 << random.IntN(8)
		return name + " has a flipped bit"
	}
}

// replace puts another folder, or nothing, under a name for good.
func (n *inode) replace(name string, with *inode) {
	n.edit(renaming{name, name, with})
	n.sync()
}
