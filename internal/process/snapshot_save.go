package process

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// PageLimits say what Save keeps out of the core. All replicas must use the same, and a change
// needs a new cluster version, because a page that is encoded again under other limits gets another row.
type PageLimits struct {
	// Children is the most child tokens that a token has without becoming crowded.
	Children int
	// Bytes is the size from which a variable is a blob, and about the size of a piece of a list of items.
	Bytes int
}

// A pageWriter is one call of Save. A nil pageWriter stands for Snapshot, which keeps nothing elsewhere.
type pageWriter struct {
	inst   *Instance
	paging *paging
	limits PageLimits

	// queue has the heads of the pages to encode, and head is that of the one being encoded.
	queue []uint64
	head  *token
	blobs uint64
	// released has the rows that the changed pages owned before, and owned those that they own now.
	released []PageKey
	owned    map[PageKey]bool
}

// Save writes what has changed since the last Save to the instance's rows, and returns the core that
// Open needs beside them. See paging for how the state is divided.
func (inst *Instance) Save(rows PageStore, limits PageLimits) (core []byte) {
	if inst.paging == nil {
		inst.paging = newPaging(rows)
	}
	p := inst.paging
	slices.Sort(p.touched)
	w := &pageWriter{inst: inst, paging: p, limits: limits, queue: p.touched, owned: map[PageKey]bool{}}

	tokens, waits := w.beginPage(&inst.root)
	state := inst.appendState(nil, tokens[1:], waits, w)
	w.replace(0, w.inst.describePage(tokens, 0))
	for n := 0; n < len(w.queue); n++ {
		w.savePage(w.queue[n])
	}
	w.deleteReleased()
	p.touched = w.queue[:0]
	clear(p.openFrom)
	p.savedAt = inst.Version
	p.savedTokens = inst.tokenCount() - len(tokens[1:])

	facts := slices.SortedFunc(maps.Keys(p.savedFacts), compareFacts)
	if p.savedTokens > 0 {
		facts = append(facts, allAreCounted)
	}
	core = appendNumbers(core, p.savedAt, uint64(p.savedTokens), uint64(inst.waitCount()-len(waits)), uint64(len(facts)))
	for _, fact := range facts {
		core = appendNumbers(core, uint64(fact.Kind), uint64(fact.Value), uint64(p.savedFacts[fact]))
	}
	return append(appendBytes(core, inst.appendCounters(nil)), state...)
}

// beginPage returns the tokens and the waits of a page in ID order. It queues the pages that split off.
func (w *pageWriter) beginPage(head *token) (tokens []*token, waits []*Wait) {
	w.head = head
	w.splitCrowded(head)
	tokens = appendPageTokens(nil, head)
	for _, t := range tokens {
		t.touched = false
		for wait := t.waits; wait != nil; wait = wait.next {
			waits = append(waits, wait)
		}
	}
	sortTokens(tokens)
	sortWaits(waits)
	return tokens, waits
}

func (w *pageWriter) splitCrowded(t *token) {
	if t.crowded {
		return
	}
	t.crowded = t.childTokens() > w.limits.Children
	for child := t.newestChild; child != nil; child = child.older {
		if t.crowded {
			w.queue = append(w.queue, child.id)
		} else {
			w.splitCrowded(child)
		}
	}
}

// savePage writes a page if it has changed, or deletes it if its head has ended.
func (w *pageWriter) savePage(headID uint64) {
	key := PageKey{pageRow, 0, headID}
	before := w.paging.pages[headID]
	at, alive := w.inst.tokenIndex(headID)
	if !alive {
		if before != nil {
			w.paging.rows.Delete(key)
			w.replace(headID, &page{})
			delete(w.paging.pages, headID)
		}
		return
	}
	head := w.inst.tokens[at]
	tokens, waits := w.beginPage(head)
	row := appendTokensAndWaits(appendNumbers(nil, head.parent.id), tokens, waits, w)
	for _, t := range tokens {
		row = t.appendRest(row, nil, w)
	}
	if hash := xxhash.Sum64(row); before == nil || before.hash != hash {
		w.paging.rows.Put(key, row)
		w.replace(headID, w.inst.describePage(tokens, hash))
	}
}

// replace records that a page has changed, and writes the index rows that it did not have.
func (w *pageWriter) replace(headID uint64, after *page) {
	p := w.paging
	had := map[PageKey]bool{}
	if before := p.pages[headID]; before != nil {
		for _, key := range before.owns {
			had[key] = true
		}
		w.released = append(w.released, before.owns...)
		countFacts(p.savedFacts, before.facts, -1)
	}
	for _, key := range after.owns {
		w.owned[key] = true
		if !had[key] && (key.Kind == idIndexRow || key.Kind == keyIndexRow || key.Kind == nameIndexRow) {
			had[key] = true
			p.rows.Put(key, appendNumbers(nil, headID))
		}
	}
	countFacts(p.savedFacts, after.facts, 1)
	p.pages[headID] = after
}

// deleteReleased deletes the rows that no page owns any more. A row may have passed to a page that split off.
func (w *pageWriter) deleteReleased() {
	rows := w.paging.rows
	released := slices.DeleteFunc(w.released, func(key PageKey) bool { return w.owned[key] })
	slices.SortFunc(released, func(a, b PageKey) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Number, b.Number))
	})
	for _, key := range slices.Compact(released) {
		if key.Kind != resultRow {
			rows.Delete(key)
			continue
		}
		var items []uint64
		rows.Scan(key, func(item uint64, _ []byte) bool {
			items = append(items, item)
			return true
		})
		for _, item := range items {
			rows.Delete(PageKey{resultRow, key.Group, item})
		}
	}
}

// parentID returns the ID under which a token's parent is stored. A page is decoded on its own, with the
// root standing in for the parent of its head.
func (w *pageWriter) parentID(t *token) uint64 {
	if w != nil && t == w.head {
		return 0
	}
	return t.parent.id
}

func (w *pageWriter) newBlob(value []byte) *blob {
	w.blobs++
	b := &blob{w.paging, PageKey{blobRow, w.inst.Version, w.blobs}, len(value)}
	w.paging.rows.Put(b.key, value)
	return b
}

func (b *blob) append(dst []byte) []byte {
	return appendNumbers(dst, b.key.Group, b.key.Number, uint64(b.size))
}

func (r *restorer) blob() *blob {
	return &blob{r.paging, PageKey{blobRow, r.uint(), r.uint()}, int(r.uint())}
}

// appendScope appends a token's variables, and how many of its children have pages. The variables are one
// document if they are small. Otherwise each is its name, and then its value or else its blob.
func (w *pageWriter) appendScope(b []byte, t *token) []byte {
	b = appendNumbers(b, bit(t.crowded), bit(t.crowded)*uint64(t.childTokens()))
	s := &t.variables
	if s.size() < w.limits.Bytes {
		return appendNumbers(appendBytes(b, s.document()), 0)
	}
	if s.index == nil {
		s.buildIndex()
	}
	b = appendNumbers(appendBytes(b, ""), uint64(len(s.index.entries)))
	for _, name := range s.index.names() {
		e := s.index.entries[name]
		if e.blob == nil && len(e.value) >= w.limits.Bytes {
			e.blob = w.newBlob(e.value)
			s.index.entries[name] = e
		}
		b = appendBytes(b, name)
		if e.blob == nil {
			b = appendBytes(b, e.value)
		} else {
			b = e.blob.append(appendBytes(b, ""))
		}
	}
	return b
}

// pagedScope undoes pageWriter.appendScope.
func (r *restorer) pagedScope(t *token, to destination) {
	t.crowded = r.uint() != 0
	t.absentChildren = int(r.uint())
	t.children += t.absentChildren
	r.inst.put(t, to, r.bytes())
	s := &t.variables
	r.repeat(func() {
		if s.index == nil {
			s.buildIndex()
		}
		name := r.bytes()
		s.index.writes++
		e := entry{value: r.bytes(), written: s.index.writes}
		s.bound += variables.Size(name, e.value)
		if e.value == nil {
			e.blob = r.blob()
			s.bound += e.blob.size
		}
		s.index.entries[string(name)] = e
	})
}

func (s *store) appendBlobs(keys []PageKey) []PageKey {
	if s.index != nil {
		for _, e := range s.index.entries {
			if e.blob != nil {
				keys = append(keys, e.blob.key)
			}
		}
	}
	return keys
}

// appendLoop appends the state of a multi-instance body. It first moves its new results to rows, and
// most of a long list of items to blobs.
func (w *pageWriter) appendLoop(b []byte, body *token) []byte {
	l := body.loop
	for _, result := range l.unsaved {
		w.paging.rows.Put(PageKey{resultRow, body.id, uint64(result.item)}, result.value)
	}
	l.unsaved = nil
	if l.resultBytes > 0 {
		l.saved = &savedResults{w.paging, body.id}
	}
	if len(l.later) == 0 && len(l.items) > 2*w.limits.Bytes {
		var rest []byte
		l.items, rest = cutPiece(l.items, w.limits.Bytes)
		for len(rest) > 0 {
			var piece []byte
			piece, rest = cutPiece(rest, w.limits.Bytes)
			l.queuePiece(w.newBlob(piece))
		}
	}
	b = appendNumbers(appendBytes(b, l.items), uint64(l.total), uint64(l.begun), uint64(l.completed), uint64(l.resultBytes), uint64(len(l.later)))
	for _, piece := range l.later {
		b = piece.append(b)
	}
	return b
}

// pagedLoop undoes the part of pageWriter.appendLoop that a snapshot does not have in the same form.
func (r *restorer) pagedLoop(body *token) {
	l := body.loop
	l.resultBytes = int(r.uint())
	if l.resultBytes > 0 {
		l.saved = &savedResults{r.paging, body.id}
		l.resultsAbsent = true
	}
	r.repeat(func() { l.queuePiece(r.blob()) })
}

// cutPiece cuts a list of items after the first item that ends beyond a size.
func cutPiece(items []byte, size int) (piece, rest []byte) {
	_, rest = variables.CutItem(items)
	for len(rest) > 0 && len(items)-len(rest) < size {
		_, rest = variables.CutItem(rest)
	}
	if len(rest) == 0 {
		return items, nil
	}
	end := len(items) - len(rest) - len(",")
	return items[:end:end], rest
}

// appendRows appends the keys of the rows that a loop owns. l may be nil.
func (l *loop) appendRows(keys []PageKey, bodyID uint64) []PageKey {
	if l == nil {
		return keys
	}
	for _, piece := range l.later {
		keys = append(keys, piece.key)
	}
	if l.resultBytes > 0 {
		keys = append(keys, PageKey{resultRow, bodyID, 0})
	}
	return keys
}
