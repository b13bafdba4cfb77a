package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// keptSuffix names the folder beside a store that has the pages.
	keptSuffix = ".kept"
	pageBytes  = 2 << 20
	// The oldest pagesAhead stay in memory, and so do up to maxUnwrittenPages that wait for the disk.
	pagesAhead, maxUnwrittenPages = 2, 8
)

// keptWriteSets is a queue of encoded write sets, whose middle is in files. Losing any of them costs only time, so nothing is
// tried twice, and no file outlives the replica's opening. It belongs to the control loop.
type keptWriteSets struct {
	replica *Replica
	sets    []keptWriteSet
	pages   []*page
	// unwritten counts the pages that are being written.
	unwritten int
}

type keptWriteSet struct {
	after, index uint64
	madeAt       time.Duration
	// It is page.data[from:to].
	page     *page
	from, to int
}

type page struct {
	// data is nil while the page is only in its file.
	data []byte
	// path is empty unless it has a file, of so many bytes.
	path  string
	bytes int
	// busy says that the background loop is writing or reading the file.
	busy     bool
	checksum uint64
}

func (k *keptWriteSets) add(ws *writeSet, now time.Duration) {
	if n := len(k.pages); n == 0 || len(k.pages[n-1].data) >= pageBytes || k.pages[n-1].path != "" {
		if n > pagesAhead && k.pages[n-1].path == "" {
			k.write(k.pages[n-1])
		}
		k.pages = append(k.pages, new(page))
	}
	p := k.pages[len(k.pages)-1]
	from := len(p.data)
	p.data = ws.encode(p.data)
	k.sets = append(k.sets, keptWriteSet{ws.after, ws.index, now, p, from, len(p.data)})
}

// oldest returns no bytes if the queue is empty, or while they are being read.
func (k *keptWriteSets) oldest() (_ keptWriteSet, encoded []byte) {
	for _, p := range k.pages[:min(pagesAhead, len(k.pages))] {
		if p.data == nil && !p.busy {
			k.read(p)
		}
	}
	if len(k.sets) == 0 || k.sets[0].page.data == nil {
		return keptWriteSet{}, nil
	}
	set := k.sets[0]
	return set, set.page.data[set.from:set.to]
}

func (k *keptWriteSets) dropOldest() {
	p := k.sets[0].page
	k.sets[0] = keptWriteSet{}
	k.sets = k.sets[1:]
	if len(k.sets) == 0 || k.sets[0].page != p {
		k.pages[0] = nil
		k.pages = k.pages[1:]
		k.removeFile(p)
	}
}

func (k *keptWriteSets) dropAll() { k.drop(func(*page) bool { return true }) }

// yieldRoom gives the files up before the log has to be.
func (k *keptWriteSets) yieldRoom() {
	if len(k.pages) > 0 && !k.replica.host.hasRoomToKeepWriteSets() {
		k.drop(func(p *page) bool { return p.path != "" })
	}
}

func (k *keptWriteSets) drop(unwanted func(*page) bool) {
	k.sets = slices.DeleteFunc(k.sets, func(set keptWriteSet) bool { return unwanted(set.page) })
	k.pages = slices.DeleteFunc(k.pages, func(p *page) bool {
		gone := unwanted(p)
		if gone {
			k.removeFile(p)
		}
		return gone
	})
}

func (k *keptWriteSets) lose(lost *page, cause error) {
	if cause != nil {
		k.replica.logger.Warn("cannot keep write sets for a replica that is behind; it will run their entries", "error", cause)
	}
	k.drop(func(p *page) bool { return p == lost })
}

func (k *keptWriteSets) write(p *page) {
	r := k.replica
	h := r.host
	if k.unwritten >= maxUnwrittenPages || !h.hasRoomToKeepWriteSets() {
		k.lose(p, nil)
		return
	}
	r.keptFiles++
	k.unwritten++
	path := h.Store.FS.PathJoin(r.dir+keptSuffix, fmt.Sprint(r.keptFiles))
	data := p.data
	*p = page{data: data, path: path, bytes: len(data), busy: true}
	h.disk.keptWriteSets.Add(int64(len(data)))
	h.background.Post(func() {
		checksum := xxhash.Sum64(data)
		err := writePage(h.Store.FS, path, data)
		h.Loop.Post(func() {
			k.unwritten--
			p.busy = false
			p.checksum = checksum
			if err != nil {
				k.lose(p, err)
			} else if !slices.Contains(k.pages[:min(pagesAhead, len(k.pages))], p) {
				p.data = nil
			}
		})
	})
}

// writePage syncs only so that no later sync of the log has to wait for many pages.
func writePage(fs vfs.FS, path string, data []byte) error {
	if err := fs.MkdirAll(fs.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.SyncData(), file.Close())
}

func (k *keptWriteSets) read(p *page) {
	h := k.replica.host
	p.busy = true
	stored := *p
	h.background.Post(func() {
		data, err := readPage(h.Store.FS, stored)
		h.Loop.Post(func() {
			p.busy = false
			p.data = data
			if err != nil {
				k.lose(p, err)
			}
		})
	})
}

func readPage(fs vfs.FS, p page) ([]byte, error) {
	file, err := fs.Open(p.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, p.bytes)
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	if xxhash.Sum64(data) != p.checksum {
		return nil, fmt.Errorf("%s fails its checksum", p.path)
	}
	return data, nil
}

// removeFile ignores errors, because the next opening removes what is left.
func (k *keptWriteSets) removeFile(p *page) {
	h := k.replica.host
	if path := p.path; path != "" {
		h.disk.keptWriteSets.Add(-int64(p.bytes))
		h.background.Post(func() { _ = h.Store.FS.Remove(path) })
	}
}

func (r *Replica) removeKeptFiles() {
	r.host.background.Post(func() { _ = r.host.Store.FS.RemoveAll(r.dir + keptSuffix) })
}
