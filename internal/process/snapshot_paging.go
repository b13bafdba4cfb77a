package process

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// Paging lets a step on a large instance load only what it uses.
//
// The problem: an instance can have tens of thousands of tokens and megabytes of variables, and most
// steps concern one token. If each load read the whole state, the cost of a step would depend on
// whether the instance happened to be in a cache.
//
// The invariant: paging changes no result. An instance takes the same steps, counts the same work and
// saves the same rows, whichever of its rows it has read.
//
// Save divides the state into a small core, which it returns, and rows that are read on demand:
//
//   - A token with many children is crowded, and stays so. Each of its children heads a page, which also
//     holds that child's descendants down to the next crowded ones. The root's page is in the core.
//   - An index leads from the IDs and keys in a page, and the names of its message waits, to its head.
//   - A large variable, and each piece of a long list of items that are yet to begin, is a blob.
//   - Each result in an output collection has a row.
//
// The core has the instance's counters, which always include the tokens that are absent from memory.
// The steps:
//
//  1. Open reads only the core. The caller then replays the journal from there, as after Restore.
//  2. A look-up by ID or key that finds nothing in memory reads the index and the page. Code that walks
//     over all the tokens or waits, or over a crowded token's children, first calls loadAll.
//  3. A look-up marks the token and its ancestors as touched, because an event may be about to change them.
//  4. The next Save encodes the touched pages, and writes those that differ from their rows.
//
// The rows must not change between one Save and the next, except by that Save.
type paging struct {
	rows PageStore
	// savedAt is the version of the last Save, and savedTokens how many tokens that kept out of the core.
	savedAt     uint64
	savedTokens int
	// pages describes the rows that have been read or written, by the ID of their head. A page that is here
	// is never read again, even if its tokens have ended since.
	pages map[uint64]*page
	// openFrom has, for some groups of the index of names, an ID below which all their waits have closed.
	openFrom map[uint64]uint64
	// touched has the heads of the pages that may have changed.
	touched []uint64

	// complete says that readAllPages has run. Nothing leaves memory afterwards.
	complete                  bool
	absentTokens, absentWaits int
	// arrivedBytes counts the rows that have been read and the events that have been folded since Open. It bounds the data
	// in memory, whatever has been dropped unread. It is math.MaxInt/2 or more if the instance has never left memory.
	arrivedBytes int
	// savedFacts counts the facts in the rows of all pages, and absentFacts those in the rows not yet read.
	savedFacts, absentFacts map[Fact]int

	// scratch is the instance into which a page is decoded.
	scratch *Instance
}

// A PageStore holds the rows of one instance.
type PageStore interface {
	// Get returns a row, or nil. Get and Scan hand out copies. They must not be charged to anything that
	// replicas agree on, because which rows are read depends on what is in memory.
	Get(key PageKey) []byte
	// Scan visits the rows of one kind and group in the order of their numbers, from a key on, until visit returns false.
	Scan(from PageKey, visit func(number uint64, value []byte) bool)
	Put(key PageKey, value []byte)
	Delete(key PageKey)
	// Charge is called whenever a step needs many rows or a large one, whether or not they are in memory
	// already. The key names what is needed. A replay never calls it.
	Charge(key PageKey, rows, bytes int)
	// Reopen returns a second copy of the instance as of its latest step, which reads the same rows. It charges for that.
	Reopen() *Instance
}

// A PageKey names a row in a PageStore.
type PageKey struct {
	Kind          byte
	Group, Number uint64
}

// The kinds of row, with the group and number of each and, after the arrow, the value.
const (
	pageRow      = 'p' // 0, the ID of its head → the ID of the head's parent, tokens and waits
	idIndexRow   = 'i' // 0, the ID of a token or a wait → the ID of the head
	keyIndexRow  = 'k' // 0, the key of an element, a job or an incident → the ID of the head
	nameIndexRow = 'n' // the hash of a message's name, the ID of a wait for it → the ID of the head
	blobRow      = 'b' // the version of the Save that wrote it, a serial number → its bytes
	resultRow    = 'r' // the ID of a multi-instance body, an item → its result
)

// A page is what is known of a page's row.
type page struct {
	hash uint64
	// owns has the other rows that go with it. A key of the kind resultRow stands for its whole group.
	owns  []PageKey
	facts []Fact
}

// A blob is a value that has a row of its own.
type blob struct {
	paging *paging
	key    PageKey
	size   int
}

func (b *blob) load() []byte {
	value := b.paging.rows.Get(b.key)
	if len(value) != b.size {
		panic(fmt.Sprintf("process: the blob %v has %d bytes instead of %d", b.key, len(value), b.size))
	}
	b.paging.arrivedBytes += b.size
	return value
}

func newPaging(rows PageStore) *paging {
	return &paging{rows: rows, arrivedBytes: math.MaxInt / 2, pages: map[uint64]*page{}, openFrom: map[uint64]uint64{}, savedFacts: map[Fact]int{}, absentFacts: map[Fact]int{}}
}

// Open undoes Save, given the model that the instance had then.
func Open(key uint64, model *bpmn.Process, core []byte, rows PageStore) (*Instance, error) {
	p := newPaging(rows)
	inst := New(key, model)
	inst.paging = p
	r := restorer{reader: reader{data: core}, inst: inst, paging: p}
	p.savedAt = r.uint()
	p.savedTokens = int(r.uint())
	p.absentTokens = p.savedTokens
	p.absentWaits = int(r.uint())
	r.repeat(func() {
		fact := Fact{FactKind(r.uint()), int(r.uint())}
		p.savedFacts[fact] = int(r.uint())
	})
	_, hasAllFacts := p.savedFacts[allAreCounted]
	maps.DeleteFunc(p.savedFacts, func(_ Fact, count int) bool { return count == 0 })
	maps.Copy(p.absentFacts, p.savedFacts)
	counters := reader{data: r.bytes()}
	r.instance()
	inst.readCounters(&counters)
	if r.failed || counters.failed {
		return nil, fmt.Errorf("saved state of instance %d: %w", key, errCorrupt)
	}
	p.arrivedBytes = len(core)
	p.pages[0] = inst.describePage(appendPageTokens(nil, &inst.root), 0)
	if !hasAllFacts && p.savedTokens > 0 && slices.ContainsFunc(model.Elements, p.mayLackFactsOf) {
		inst.recountFacts()
	}
	return inst, nil
}

func (p *paging) mayLackFactsOf(e *bpmn.Element) bool {
	return e.IsJoin() && e.Scope.Kind != bpmn.Root || e.Loop != nil && p.savedFacts[Fact{ElementActive, e.Index}] > 0
}

// recountFacts replaces the core's sums with those of the pages.
func (inst *Instance) recountFacts() {
	p := inst.paging
	inst.readAllPages()
	clear(p.absentFacts)
	clear(p.savedFacts)
	for _, page := range p.pages {
		countFacts(p.savedFacts, page.facts, 1)
	}
}

// HasSnapshot reports whether reading the instance's tokens, waits or variables may be charged as a read of rows.
func (inst *Instance) HasSnapshot() bool { return inst.paging != nil }

// PagedTokens returns how many tokens the last Save kept out of the core.
func (inst *Instance) PagedTokens() int {
	if inst.paging == nil {
		return 0
	}
	return inst.paging.savedTokens
}

// appendCounters leaves out the counts that are younger than its format. Each of those has a mark in the snapshot.
func (inst *Instance) appendCounters(b []byte) []byte {
	b = appendNumbers(b, uint64(inst.localBytes), uint64(inst.incidents), uint64(inst.incidentBytes), uint64(inst.pending))
	for _, count := range inst.waiting[:TurnWait] {
		b = appendNumbers(b, uint64(count))
	}
	return b
}

// readCounters leaves unread the further counters that cluster version 1 has written.
func (inst *Instance) readCounters(r *reader) {
	inst.localBytes = int(r.uint())
	inst.incidents = int(r.uint())
	inst.incidentBytes = int(r.uint())
	inst.pending = int(r.uint())
	for kind := range inst.waiting[:TurnWait] {
		inst.waiting[kind] = int(r.uint())
	}
}

// appendPageTokens appends t and those of its descendants that share its page.
func appendPageTokens(tokens []*token, t *token) []*token {
	tokens = append(tokens, t)
	if !t.crowded {
		for child := t.newestChild; child != nil; child = child.older {
			tokens = appendPageTokens(tokens, child)
		}
	}
	return tokens
}

// describePage describes the row of some tokens, of which the first is the head. The root's page is always
// in memory, so it has neither index rows nor facts.
func (inst *Instance) describePage(tokens []*token, hash uint64) *page {
	described := &page{hash: hash}
	for _, t := range tokens {
		described.owns = t.variables.appendBlobs(described.owns)
		described.owns = t.loop.appendRows(described.owns, t.id)
		described.owns = t.undo.log.appendBlobs(described.owns)
		if tokens[0].id == 0 {
			continue
		}
		t.facts(inst.Model, func(fact Fact, _ int) { described.facts = append(described.facts, fact) })
		if t != tokens[0] {
			described.owns = append(described.owns, PageKey{idIndexRow, 0, t.id})
		}
		for w := t.waits; w != nil; w = w.next {
			described.owns = append(described.owns, PageKey{idIndexRow, 0, w.ID})
			if w.Kind == MessageWait {
				described.owns = append(described.owns, PageKey{nameIndexRow, hashOfName(w.Name), w.ID})
			}
		}
		for _, key := range t.keys() {
			if key != 0 {
				described.owns = append(described.owns, PageKey{keyIndexRow, 0, key})
			}
		}
	}
	return described
}

// touch marks a token and its ancestors for the next Save.
func (inst *Instance) touch(t *token) {
	if inst.paging == nil {
		return
	}
	for ; t.parent != nil && !t.touched; t = t.parent {
		t.touched = true
		if t.parent.crowded {
			inst.paging.touched = append(inst.paging.touched, t.id)
		}
	}
}

// touchAll is for an event that may change any token.
func (inst *Instance) touchAll() {
	if inst.paging == nil {
		return
	}
	inst.readAllPages()
	for _, t := range inst.tokens {
		inst.touch(t)
	}
}

func (inst *Instance) hasAbsentTokens() bool {
	return inst.paging != nil && inst.paging.absentTokens > 0
}

// loadToken reads the page that holds a token, and reports whether there was such a page to read.
func (inst *Instance) loadToken(id uint64) bool {
	return inst.hasAbsentTokens() && id <= inst.paging.savedAt && (inst.loadPage(id) || inst.loadIndexed(idIndexRow, id))
}

// loadIndexed reads the page that the index has for an ID or a key, and reports whether there was such a
// page to read.
func (inst *Instance) loadIndexed(kind byte, number uint64) bool {
	if !inst.hasAbsentTokens() {
		return false
	}
	head := reader{data: inst.paging.rows.Get(PageKey{kind, 0, number})}
	return head.more() && inst.loadPage(head.uint())
}

func (inst *Instance) loadPage(headID uint64) bool {
	p := inst.paging
	if p.pages[headID] != nil {
		return false
	}
	row := p.rows.Get(PageKey{pageRow, 0, headID})
	if row == nil {
		return false
	}
	parent := inst.parentOfPage(headID, row)
	tokens, waits := inst.decodePage(headID, row)
	for _, t := range tokens {
		at, _ := inst.tokenIndex(t.id)
		inst.tokens = slices.Insert(inst.tokens, at, t)
		inst.index(t)
	}
	for _, w := range waits {
		at, _ := inst.waitIndex(w.ID)
		inst.waits = slices.Insert(inst.waits, at, w)
	}
	parent.adopt(tokens[0])
	return true
}

func (inst *Instance) parentOfPage(headID uint64, row []byte) *token {
	r := reader{data: row}
	parent := inst.token(r.uint())
	if parent == nil || parent.absentChildren == 0 {
		panic(fmt.Sprintf("instance %d at version %d: no token is missing the page %d", inst.Key, inst.Version, headID))
	}
	return parent
}

// adopt links a child that was absent. Finding its place would take a walk over the others, so until
// readAllPages links them anew, only the newest is in its place.
func (t *token) adopt(child *token) {
	t.absentChildren--
	child.parent = t
	newest := t.newestChild
	if newest == nil || newest.id < child.id {
		child.linkAsNewest()
		return
	}
	child.older = newest.older
	child.newer = newest
	if child.older != nil {
		child.older.newer = child
	}
	newest.older = child
}

// decodePage returns a page's tokens and waits in ID order, and no longer counts them as absent. The lists
// are valid until the next call. The head is not linked to its parent yet.
func (inst *Instance) decodePage(headID uint64, row []byte) ([]*token, []*Wait) {
	p := inst.paging
	if p.scratch == nil {
		p.scratch = new(Instance)
	}
	*p.scratch = Instance{}
	p.scratch.init(inst.Key, inst.Model)
	r := restorer{reader: reader{data: row}, inst: p.scratch, paging: p}
	r.uint()
	r.repeat(r.token)
	r.repeat(r.wait)
	r.rests()
	tokens := p.scratch.tokens
	if r.failed || len(tokens) == 0 || tokens[0].id != headID {
		panic(fmt.Sprintf("instance %d: the page %d is unreadable", inst.Key, headID))
	}

	described := inst.describePage(tokens, xxhash.Sum64(row))
	p.pages[headID] = described
	countFacts(p.absentFacts, described.facts, -1)
	p.absentTokens -= len(tokens)
	p.absentWaits -= len(p.scratch.waits)
	p.arrivedBytes += len(row)
	return tokens, p.scratch.waits
}

// loadChildren must be called before a walk over a token's children.
func (inst *Instance) loadChildren(t *token) {
	if t.crowded {
		inst.loadAll()
	}
}

// loadTokensAt must be called before a walk over the tokens that looks only for those of some elements.
// A migration has loaded them all, if there has been one since the last Save.
func (inst *Instance) loadTokensAt(elements iter.Seq[*bpmn.Element]) {
	for e := range elements {
		if inst.paging != nil && inst.paging.savedFacts[Fact{ElementActive, e.Index}] > 0 {
			inst.loadAll()
			return
		}
	}
}

// loadAll must be called before a walk over the instance's tokens or waits.
func (inst *Instance) loadAll() {
	if inst.paging != nil {
		inst.paging.rows.Charge(PageKey{Kind: pageRow}, inst.paging.savedTokens, inst.load()*elementWeight+inst.localBytes+inst.incidentBytes)
		inst.readAllPages()
	}
}

// readAllPages brings every token into memory, and links each token's children in their order.
func (inst *Instance) readAllPages() {
	p := inst.paging
	if p.complete {
		return
	}
	type orphan struct {
		head *token
		row  []byte
	}
	var orphans []orphan
	if p.absentTokens > 0 {
		p.rows.Scan(PageKey{Kind: pageRow}, func(headID uint64, row []byte) bool {
			if p.pages[headID] == nil {
				tokens, waits := inst.decodePage(headID, row)
				inst.tokens = append(inst.tokens, tokens...)
				inst.waits = append(inst.waits, waits...)
				orphans = append(orphans, orphan{tokens[0], row})
			}
			return true
		})
	}
	if p.absentTokens != 0 || p.absentWaits != 0 {
		panic(fmt.Sprintf("instance %d: %d tokens and %d waits are in no page", inst.Key, p.absentTokens, p.absentWaits))
	}
	sortTokens(inst.tokens)
	sortWaits(inst.waits)
	for _, o := range orphans {
		o.head.parent = inst.parentOfPage(o.head.id, o.row)
		o.head.parent.absentChildren--
	}
	inst.root.newestChild = nil
	for _, t := range inst.tokens {
		t.newestChild = nil
		t.linkAsNewest()
	}
	inst.byKey = nil
	p.complete = true
}

func sortTokens(tokens []*token) {
	slices.SortFunc(tokens, func(a, b *token) int { return cmp.Compare(a.id, b.id) })
}

func sortWaits(waits []*Wait) {
	slices.SortFunc(waits, func(a, b *Wait) int { return cmp.Compare(a.ID, b.ID) })
}

// hashOfName is a hash that no client can make collide, because a look-up reads all the waits that share it.
func hashOfName(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// oldestMessageWait returns the oldest wait for a message's name, or nil. It reads only that wait's page.
func (inst *Instance) oldestMessageWait(name string) (oldest *Wait) {
	isFor := func(w *Wait) bool { return w.Kind == MessageWait && w.Name == name }
	unsaved := inst.waits
	if inst.PagedTokens() > 0 {
		oldest = inst.oldestIndexedWait(name, isFor)
		for _, t := range appendPageTokens(nil, &inst.root) {
			for w := t.waits; w != nil; w = w.next {
				if isFor(w) && (oldest == nil || w.ID < oldest.ID) {
					oldest = w
				}
			}
		}
		first, _ := inst.waitIndex(inst.paging.savedAt + 1)
		unsaved = inst.waits[first:]
	}
	if i := slices.IndexFunc(unsaved, isFor); i >= 0 && (oldest == nil || unsaved[i].ID < oldest.ID) {
		return unsaved[i]
	}
	return oldest
}

// oldestIndexedWait returns the oldest open wait that the index has for a name, or nil. The index is as old
// as the last Save, so it still has those that have closed since.
func (inst *Instance) oldestIndexedWait(name string, isFor func(*Wait) bool) *Wait {
	p := inst.paging
	group := hashOfName(name)
	collided := false
	for from := p.openFrom[group]; ; from++ {
		found := false
		p.rows.Scan(PageKey{nameIndexRow, group, from}, func(id uint64, _ []byte) bool {
			from = id
			found = true
			return false
		})
		if !found {
			return nil
		}
		inst.loadIndexed(idIndexRow, from)
		i, isOpen := inst.waitIndex(from)
		if isOpen && isFor(inst.waits[i]) {
			return inst.waits[i]
		}
		collided = collided || isOpen
		if !collided {
			p.openFrom[group] = from + 1
		}
	}
}
