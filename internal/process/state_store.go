package process

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// Beyond these, scanning a store's documents costs more than indexing them.
const (
	maxLayers     = 16
	maxLayerBytes = 64 << 10
	// A store of over smallBytes is scanned only maxScans times, and only with up to maxLaterNames above its first layer.
	smallBytes, maxScans, maxLaterNames = 2048, 8, 32
	// A store that serves a second job has stayed in memory, and is likely to serve more.
	scansOfJob = maxScans / 2
	// scansOfUnpacking is what the reading of a packed value counts for.
	scansOfUnpacking = 3
)

// A store holds one scope's variables, in the order in which they were last written.
//
// Most instances receive a few documents and read a few variables. A store therefore begins as a
// stack of unparsed documents, called layers, which makes a write nearly free. A store that
// outgrows this, or is large and often read, switches to an index for good. There the cost of a
// read or a write does not depend on the other variables.
//
// A layer may have packed values, which cost a scan nothing. Reading one costs as much as several scans, and an index has none.
//
// Only bound may reveal which form a store has, because a restored instance can have the other one.
type store struct {
	layers []variables.Packed
	index  *index
	// bound is at least the size, and equal to it with an index.
	bound int
	// skipped is how much of that is in packed values.
	skipped int
	scans   int
	// joinable is how many layers are known to be so; see canJoin.
	joinable int
	// joinedNames has the hashes of the names in those layers, once canJoin has needed them for a large store.
	joinedNames []uint64
}

type index struct {
	entries map[string]entry
	writes  uint64
}

type entry struct {
	// value is nil while it is only in the blob.
	value   []byte
	written uint64
	// blob is set once Save has given the value a row of its own.
	blob *blob
}

// get returns a variable's value, or nil. It reads the value's blob if it must.
func (x *index) get(name string) []byte {
	e := x.entries[name]
	if e.blob == nil {
		return e.value
	}
	e.blob.paging.rows.Charge(e.blob.key, 1, e.blob.size)
	return x.load(name)
}

// load is get without a charge.
func (x *index) load(name string) []byte {
	e := x.entries[name]
	if e.value == nil {
		e.value = e.blob.load()
		x.entries[strings.Clone(name)] = e // The copy keeps the callers' names off the heap.
	}
	return e.value
}

func (s *store) set(doc []byte) { s.setPacked(variables.Plain(doc)) }

func (s *store) setPacked(doc variables.Packed) {
	switch {
	case doc.Len() == 0:
	case s.index != nil:
		s.setIndexed(doc)
	case len(s.layers) < maxLayers && s.bound+doc.Len() <= maxLayerBytes:
		if s.layers == nil {
			s.layers = make([]variables.Packed, 0, 3)
		}
		s.layers = append(s.layers, doc)
		s.bound += doc.Len()
		s.skipped += doc.Len() - doc.Open()
	default:
		s.buildIndex()
		s.setIndexed(doc)
	}
}

// repack replaces the document that has just been set with its packed form.
func (s *store) repack(doc variables.Packed) {
	if s.index == nil {
		s.layers[len(s.layers)-1] = doc
		s.skipped += doc.Len() - doc.Open()
	}
}

// scanned returns how many bytes a scan of all layers looks at.
func (s *store) scanned() int { return s.bound - s.skipped }

func (s *store) buildIndex() {
	layers := s.layers
	*s = store{index: &index{entries: map[string]entry{}}}
	for _, layer := range layers {
		s.setIndexed(layer)
	}
}

func (s *store) setIndexed(doc variables.Packed) {
	for name, packed := range doc.All() {
		value := packed.AppendJSON(nil) // A copy, or one small variable could keep a large dead document alive.
		s.bound += s.growthBy(name, value)
		s.index.writes++
		s.index.entries[string(name)] = entry{value: value, written: s.index.writes}
	}
}

// remove deletes a variable, and returns what that takes from the size.
func (s *store) remove(name []byte) (freed int) {
	if s.index == nil {
		s.buildIndex()
	}
	if size := s.sizeOf(string(name)); size > 0 {
		freed = variables.Size(name, nil) + size
	}
	s.bound -= freed
	delete(s.index.entries, string(name))
	return freed
}

// get returns a variable's raw value, or nil.
func (s *store) get(name string) []byte {
	value := s.getPacked(name)
	if value.Saved() > 0 {
		s.scans += scansOfUnpacking
		if s.scans > maxScans {
			s.buildIndex()
			return s.index.get(name)
		}
	}
	return value.JSON()
}

func (s *store) getPacked(name string) variables.Packed {
	s.countScans(1)
	if s.index != nil {
		return variables.Plain(s.index.get(name))
	}
	return newest(s.layers, name)
}

func (s *store) countScans(n int) {
	if s.index == nil && s.scanned() > smallBytes {
		s.scans += n
		if s.scans > maxScans {
			s.buildIndex()
		}
	}
}

// sizeOf returns the length of a variable's raw value, or zero. It reads no blob.
func (s *store) sizeOf(name string) int {
	if s.index != nil && s.index.entries[name].blob != nil {
		return s.index.entries[name].blob.size
	}
	return s.getPacked(name).Len()
}

func newest(layers []variables.Packed, name string) variables.Packed {
	for _, layer := range slices.Backward(layers) {
		if value := layer.Get(name); value.Len() > 0 {
			return value
		}
	}
	return variables.Packed{}
}

func (s *store) empty() bool { return s.bound == 0 }

func (s *store) all() iter.Seq2[[]byte, []byte] {
	all := s.allPacked()
	return func(yield func(name, value []byte) bool) {
		all(func(name []byte, value variables.Packed) bool { return yield(name, value.JSON()) })
	}
}

func (s *store) allPacked() iter.Seq2[[]byte, variables.Packed] {
	var later []laterName
	if len(s.layers) > 1 {
		s.countScans(1)
		later = s.laterNames()
	}
	if s.index != nil {
		return s.index.all
	}
	layers := s.layers
	return func(yield func(name []byte, value variables.Packed) bool) {
		above := later
		for i, layer := range layers {
			for len(above) > 0 && above[0].layer <= i {
				above = above[1:]
			}
			for name, value := range layer.All() {
				replaced := slices.ContainsFunc(above, func(l laterName) bool { return bytes.Equal(l.name, name) })
				if !replaced && !yield(name, value) {
					return
				}
			}
		}
	}
}

// A laterName is that of a variable in a layer above the first, which replaces any of the same name below.
type laterName struct {
	name  []byte
	layer int
}

// laterNames returns them by layer. It builds the index instead if they are too many to compare with every name.
func (s *store) laterNames() (later []laterName) {
	for i := 1; i < len(s.layers); i++ {
		for name := range s.layers[i].All() {
			if len(later) == maxLaterNames && s.scanned() > smallBytes {
				s.buildIndex()
				return nil
			}
			later = append(slices.Grow(later, len(s.layers)-i), laterName{name, i})
		}
	}
	return later
}

// names returns the names in the order in which they were last written.
func (x *index) names() []string {
	type aged struct {
		name    string
		written uint64
	}
	// The ages are copied, because looking them up for each comparison would take most of the time.
	all := make([]aged, 0, len(x.entries))
	for name, e := range x.entries {
		all = append(all, aged{name, e.written})
	}
	slices.SortFunc(all, func(a, b aged) int { return cmp.Compare(a.written, b.written) })
	names := make([]string, len(all))
	for i, a := range all {
		names[i] = a.name
	}
	return names
}

func (x *index) all(yield func(name []byte, value variables.Packed) bool) {
	for _, name := range x.names() {
		if !yield([]byte(name), variables.Plain(x.get(name))) {
			return
		}
	}
}

// document returns the variables as one JSON object, or nil for none.
func (s *store) document() []byte { return s.packedDocument().JSON() }

func (s *store) packedDocument() variables.Packed {
	switch {
	case s.empty():
		return variables.Packed{}
	case !s.canJoin():
		return s.merged()
	case len(s.layers) == 1:
		return s.layers[0]
	}
	return variables.Join(s.layers)
}

// merged is a function of its own because its loop allocates on function entry.
func (s *store) merged() variables.Packed {
	room := s.bound + 1
	for _, layer := range s.layers {
		room -= layer.Saved()
	}
	doc := variables.Plain(make([]byte, 0, room))
	for name, value := range s.allPacked() {
		doc = doc.Append(name, value)
	}
	return doc
}

// canJoin reports whether the layers, one after another, are just what an index would make of them: none replaces
// a variable of another, and no name could be written with fewer escapes. It may say no if finding out would take long.
func (s *store) canJoin() bool {
	for searched := 0; s.joinable < len(s.layers); s.joinable++ {
		layer := s.layers[s.joinable]
		if layer.Len() <= len("{}") || layer.MayEscapeNames() {
			return false
		}
		if s.joinable == 0 {
			continue
		}
		if s.joinedNames == nil && s.bound > smallBytes {
			s.joinedNames = make([]uint64, 0, maxLayers)
			s.hashNames(s.layers[:s.joinable])
		}
		for name := range layer.All() {
			searched += len(s.joinedNames) + smallBytes
			if searched > maxLayerBytes || s.mayBeJoined(name) {
				return false
			}
		}
		if s.joinedNames != nil {
			s.hashNames(s.layers[s.joinable:][:1])
		}
	}
	return len(s.layers) > 0
}

func (s *store) hashNames(layers []variables.Packed) {
	for _, layer := range layers {
		for name := range layer.All() {
			s.joinedNames = append(s.joinedNames, xxhash.Sum64(name))
		}
	}
}

func (s *store) mayBeJoined(name []byte) bool {
	if s.joinedNames == nil {
		return newest(s.layers[:s.joinable], string(name)).Len() > 0
	}
	return slices.Contains(s.joinedNames, xxhash.Sum64(name))
}

// copyForFold returns a copy of the document. It charges nothing for blobs, because a replay calls it too.
func (s *store) copyForFold() (doc []byte) {
	if s.index == nil {
		return bytes.Clone(s.document())
	}
	for _, name := range s.index.names() {
		doc = variables.Append(doc, []byte(name), s.index.load(name))
	}
	return doc
}

func (s *store) size() int {
	if len(s.layers) == 0 {
		return s.bound
	}
	if s.canJoin() {
		return s.bound - len(s.layers)*len("{")
	}
	return s.layeredSize()
}

// layeredSize is a function of its own because its loop allocates on function entry.
func (s *store) layeredSize() (size int) {
	for name, value := range s.allPacked() {
		size += variables.Size(name, nil) + value.Len()
	}
	return size
}

// growth returns what setting doc would add to the size.
func (s *store) growth(doc []byte) (growth int) {
	for name, value := range variables.All(doc) {
		growth += s.growthBy(name, value)
	}
	return growth
}

func (s *store) growthBy(name, value []byte) int {
	if old := s.sizeOf(string(name)); old > 0 {
		return len(value) - old
	}
	return variables.Size(name, value)
}
