package store

import "sync"

const (
	// A block of over a quarter of a page is not cached. It has one large row, which nothing else shares it with.
	cachePageBytes = 256 << 10
	// Each part of a cache has a lock of its own, and from leastPages to twice as many pages.
	leastPages = 16
	// blockAlignment is what Pebble's decoders need.
	blockAlignment = 8
)

// A blockID names a block by its file's serial number in this process, and its offset.
type blockID struct{ file, offset uint64 }

// A blockCache has the blocks that point reads have lately used, checked and decompressed. It is safe on any goroutine.
//
// Pebble's cache allocates each block. Most blocks serve one read of a cold row, so the collector would have
// eight times as much to do. This one writes them one after another into pages, and reuses the oldest page.
type blockCache []cachePart

type cachePart struct {
	mu     sync.Mutex
	blocks map[blockID]cachedBlock
	pages  []cachePage
	// newest counts the pages that were filled before the current one.
	newest int
}

type cachePage struct {
	data []byte
	ids  []blockID
}

type cachedBlock struct {
	page     int
	from, to int32
}

func newBlockCache(bytes int64) blockCache {
	pages := max(2, int(bytes/cachePageBytes))
	c := make(blockCache, max(1, pages/leastPages))
	for i := range c {
		c[i].blocks = map[blockID]cachedBlock{}
		c[i].pages = make([]cachePage, pages/len(c))
	}
	return c
}

func (c blockCache) partOf(id blockID) *cachePart {
	return &c[(id.file+id.offset)*0x9E3779B97F4A7C15>>32%uint64(len(c))]
}

// use calls f with a block and reports true, if the cache has it. f must be quick, and must not keep the block.
func (c blockCache) use(id blockID, f func(block []byte)) bool {
	p := c.partOf(id)
	p.mu.Lock()
	defer p.mu.Unlock()
	at, found := p.blocks[id]
	if !found {
		return false
	}
	block := p.pages[at.page%len(p.pages)].data[at.from:at.to]
	f(block)
	if age := p.newest - at.page; age >= len(p.pages)*3/4 { // It is still in use, and would soon go.
		p.add(id, block)
	}
	return true
}

// add stores a copy of a block.
func (c blockCache) add(id blockID, block []byte) {
	if len(block) <= cachePageBytes/4 {
		p := c.partOf(id)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.add(id, block)
	}
}

// add may be given a block that lies in the page which it reuses.
func (p *cachePart) add(id blockID, block []byte) {
	page := &p.pages[p.newest%len(p.pages)]
	if len(page.data)+len(block) > cachePageBytes {
		p.newest++
		page = &p.pages[p.newest%len(p.pages)]
		for _, old := range page.ids {
			if p.blocks[old].page == p.newest-len(p.pages) {
				delete(p.blocks, old)
			}
		}
		page.data = page.data[:0]
		page.ids = page.ids[:0]
	}
	if page.data == nil {
		page.data = make([]byte, 0, cachePageBytes)
	}
	from := len(page.data)
	page.data = append(page.data, block...)
	p.blocks[id] = cachedBlock{p.newest, int32(from), int32(len(page.data))}
	page.data = page.data[:(len(page.data)+blockAlignment-1)&^(blockAlignment-1)]
	page.ids = append(page.ids, id)
}
