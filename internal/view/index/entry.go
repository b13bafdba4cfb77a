package index

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A Kind is a kind of thing that can be true of an instance. The values are stored.
type Kind uint8

// The kinds, and what the value of a term is for each.
const (
	State       Kind = iota // an api.State
	HasIncident             // 0 if the instance has an incident, or else 1 if one below it has
	Element                 // an active element's index
	Incident                // the index of an element with an incident
	Body                    // the index of a multi-instance body that counts as a run of its activity
	Task                    // the index of an element with an open user task
	Timer                   // the hour in which a timer is due
	Value                   // a hash of the name and the value of an indexed variable, of a child's root or business id, or of who may do a task
	Irregular               // the instance has had an incident or a migration: twice its api.State, plus one for an incident
	Size                    // the size class of a journal that is not small
	Priority                // the priority of an open user task, or a greater number if that is not known
)

// Traits are true of a whole instance, and are part of each of its terms that has a definition. So instances that
// differ in them are counted apart. The values are stored.
type Traits uint8

// The traits.
const (
	Child Traits = 1 << iota
	Suspended
	// Migrated says that the instance's model does not tell all that it may be waiting for.
	Migrated
)

// A Term is something that is true of an instance, perhaps several times. It has a
// kind, a definition and traits unless it is a Timer, a Value or a Priority, and a value. Terms sort in that order.
type Term uint64

const (
	kindShift, definitionShift = 56, 24
	kindBits, traitBits        = 4, 3
	traitShift                 = definitionShift - traitBits
)

func (k Kind) hasDefinition() bool { return k != Timer && k != Value && k != Priority }

// AnyValue is the term of an instance whose variables may have any values.
const AnyValue = Term(uint64(Value) << kindShift)

// maxHashedBytes bounds the work of a term for a large value.
const maxHashedBytes = 1024

// ValueTerm returns the term for a variable with a value, which is canonical JSON text. Different values may share a term.
func ValueTerm(name string, value []byte) Term {
	hash := xxhash.Sum64String(name)*3 + xxhash.Sum64(value[:min(len(value), maxHashedBytes)]) + uint64(len(value))
	return NewTerm(Value, 0, uint64(max(1, uint32(hash))))
}

// NewTerm returns a term without traits. The definition of a Timer, a Value or a Priority is zero.
func NewTerm(kind Kind, definition, value uint64) Term {
	return Term(uint64(kind)<<kindShift | definition<<definitionShift | value)
}

// Kind returns the term's kind.
func (t Term) Kind() Kind { return Kind(t >> kindShift) }

// Definition returns the key of the term's definition.
func (t Term) Definition() uint64 { return uint64(uint32(t >> definitionShift)) }

// Has reports whether the instances with a term that has a definition have a trait.
func (t Term) Has(trait Traits) bool { return Traits(t>>traitShift)&trait != 0 }

// MayCoincide reports whether one instance can have both of two terms of a kind that has a definition.
func (t Term) MayCoincide(other Term) bool { return t>>traitShift == other>>traitShift }

// Value returns the term's value.
func (t Term) Value() uint64 {
	if !t.Kind().hasDefinition() {
		return uint64(t) & (1<<kindShift - 1)
	}
	return uint64(t) & (1<<traitShift - 1)
}

// An Entry is all that the index holds about an instance, in about 20 bytes. It is these varints:
// the start time, the lifetime plus one (or zero while active), the definition and traits, and then for each
// term its value and kind followed by its count.
type Entry []byte

// AppendEntry encodes an entry. It sorts terms, in which one may come many times.
func AppendEntry(dst []byte, startedAt, endedAt int64, definition uint64, traits Traits, terms []Term) []byte {
	life := int64(0)
	if endedAt != 0 {
		life = endedAt - startedAt + 1
	}
	for _, n := range [...]uint64{uint64(startedAt), uint64(life), definition<<traitBits | uint64(traits)} {
		dst = binary.AppendUvarint(dst, n)
	}
	slices.Sort(terms)
	for len(terms) > 0 {
		times := 1
		for times < len(terms) && terms[times] == terms[0] {
			times++
		}
		dst = binary.AppendUvarint(dst, terms[0].Value()<<kindBits|uint64(terms[0].Kind()))
		dst = binary.AppendUvarint(dst, uint64(times))
		terms = terms[times:]
	}
	return dst
}

func (e *Entry) take() uint64 {
	n, size := binary.Uvarint(*e)
	*e = (*e)[size:]
	return n
}

// Times returns when the instance started, and when it ended or else zero.
func (e Entry) Times() (startedAt, endedAt int64) {
	startedAt = int64(e.take())
	if life := int64(e.take()); life > 0 {
		endedAt = startedAt + life - 1
	}
	return startedAt, endedAt
}

// Definition returns the key of the definition that the instance runs.
func (e Entry) Definition() uint64 {
	e.take()
	e.take()
	return e.take() >> traitBits
}

// Has reports whether the instance has a trait.
func (e Entry) Has(trait Traits) bool {
	e = Entry(e.shape())
	return Traits(e.take())&trait != 0
}

// A shape is an entry without its times. Instances of one age mostly have the same few.
type shape []byte

func (e Entry) shape() shape {
	at := 0
	for times := 0; times < 2 && at < len(e); at++ {
		if e[at] < 0x80 { // A varint ends here.
			times++
		}
	}
	return shape(e[at:])
}

// Terms yields each term once, with how often it is true. An empty entry has none.
func (e Entry) Terms() iter.Seq2[Term, int64] { return e.shape().terms() }

func (s shape) terms() iter.Seq2[Term, int64] {
	return func(yield func(Term, int64) bool) {
		rest := Entry(s)
		for definitionAndTraits := rest.take(); len(rest) > 0; {
			n := rest.take()
			kind := Kind(n & (1<<kindBits - 1))
			term := NewTerm(kind, 0, n>>kindBits)
			if kind.hasDefinition() {
				term |= Term(definitionAndTraits << traitShift)
			}
			if !yield(term, int64(rest.take())) {
				return
			}
		}
	}
}

// HasAny reports whether the entry has one of some terms, which are sorted.
func (e Entry) HasAny(terms []Term) bool {
	for term := range e.Terms() {
		if _, found := slices.BinarySearch(terms, term); found {
			return true
		}
	}
	return false
}
