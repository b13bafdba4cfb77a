package process

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Cause is what made a step happen.
type Cause struct {
	// Time is in milliseconds, and never goes back.
	Time        int64
	RequestID   string
	DedupRecord DedupRecord
	// Actor is who sent the request, or empty if that is not to be recorded.
	Actor string
	// Brief makes the step pause right after the element that the input addresses. A caller sets it
	// when its batch has no work budget left. Leaving that element may still evaluate expressions.
	Brief bool
	// Repeat says that a signal has just been delivered to another wait of the same instance.
	Repeat bool
	// Acknowledged says that a message can no longer be refused for its size.
	Acknowledged bool
	// Unmarked is for a migration.
	Unmarked Unmarked
}

// A DedupRecord lets a shard recognize a repeated request.
type DedupRecord struct {
	// Target is the key that the request addressed.
	Target uint64
	// Fingerprint is a hash of the request's content. Zero means that there is no dedup record.
	Fingerprint uint64
}

// A journal is its steps one after another, and a step is, in varints:
//
//	length of the rest | has actor * 64 + format version * 2 + has dedup record | time | request id |
//	[ target xor instance key | fingerprint: 8 bytes ] | [ actor ] | event...
type step struct {
	time      int64
	requestID []byte
	actor     []byte
	dedup     DedupRecord
	events    reader
}

// hasActor is a bit of a step's format.
const hasActor = 1 << 6

// lengthRoom is the space reserved in front of a step for its length, which is known only at the
// end.
const lengthRoom = binary.MaxVarintLen32

func beginStep(b []byte, instanceKey uint64, c *Cause) []byte {
	hasDedupRecord := c.DedupRecord.Fingerprint != 0
	b = append(b[:0], make([]byte, lengthRoom)...)
	b = appendNumbers(b, hasActor*bit(c.Actor != "")|formatVersion<<1|bit(hasDedupRecord), uint64(c.Time))
	b = appendBytes(b, c.RequestID)
	if hasDedupRecord {
		b = binary.AppendUvarint(b, c.DedupRecord.Target^instanceKey)
		b = binary.LittleEndian.AppendUint64(b, c.DedupRecord.Fingerprint)
	}
	if c.Actor != "" {
		b = appendBytes(b, c.Actor)
	}
	return b
}

func endStep(b []byte) []byte {
	var length [lengthRoom]byte
	n := binary.PutUvarint(length[:], uint64(len(b)-lengthRoom))
	b = b[lengthRoom-n:]
	copy(b, length[:n])
	return b
}

func (s *step) read(journal *reader, instanceKey uint64) bool {
	r := reader{data: journal.bytes(), texts: journal.texts}
	format := r.uint()
	s.time = int64(r.uint())
	s.requestID = r.bytes()
	s.dedup = DedupRecord{}
	if format&1 != 0 {
		s.dedup.Target = r.uint() ^ instanceKey
		if b := r.take(8); b != nil {
			s.dedup.Fingerprint = binary.LittleEndian.Uint64(b)
		}
	}
	s.actor = nil
	if format&hasActor != 0 {
		s.actor = r.bytes()
	}
	s.events = r
	return format&^hasActor>>1 == formatVersion && r.more()
}

// A cursor walks the events of a run of steps.
type cursor struct {
	journal reader
	model   *bpmn.Process
	models  func(uint64) *bpmn.Process
	step    step
	at      position
	event   event
	// folding says that the events only go to the fold, which needs some variables only packed.
	folding bool
}

func (c *cursor) more() bool { return c.step.events.more() || c.journal.more() }

func (c *cursor) advance() error {
	c.at.version++
	if !c.step.events.more() && !c.step.read(&c.journal, c.at.instanceKey) {
		return c.corrupt()
	}
	c.at.time = c.step.time
	c.event.read(&c.step.events, c.model, c.at)
	if c.step.events.failed {
		return c.corrupt()
	}
	if c.event.isPacked() && !(c.folding && c.event.foldsPacked()) {
		c.event.unpack()
	}
	if c.event.kind == instanceMigrated {
		if c.models == nil || c.models(c.event.key) == nil {
			return c.corrupt()
		}
		c.model = c.models(c.event.key)
	}
	return nil
}

func (inst *Instance) cursor(steps []byte, firstVersion uint64) cursor {
	return cursor{journal: reader{data: steps, texts: inst.arena.texts}, model: inst.ModelAt(firstVersion), models: inst.Models, at: position{instanceKey: inst.Key, version: firstVersion - 1}}
}

func (c *cursor) corrupt() error {
	return fmt.Errorf("journal of instance %d at version %d: %w", c.at.instanceKey, c.at.version, errCorrupt)
}

const allVersions = math.MaxUint64

// Replay folds the steps that follow the instance's version. After an error the instance must be
// discarded.
func (inst *Instance) Replay(steps []byte) error { return inst.ReplayUntil(steps, allVersions) }

// ReplayUntil is like Replay, but stops at a version. If that lies inside a step, the instance may
// be described, but must not run further steps.
func (inst *Instance) ReplayUntil(steps []byte, version uint64) error {
	c := inst.cursor(steps, inst.Version+1)
	return inst.fold(&c, version)
}

func (inst *Instance) fold(c *cursor, version uint64) error {
	c.folding = true
	for inst.Version < version && c.more() {
		if err := c.advance(); err != nil {
			return err
		}
		if !inst.apply(&c.event, c.at.time) {
			return c.corrupt()
		}
	}
	return nil
}

// Events decodes whole steps from anywhere in the instance's journal, given the version of
// their first event.
func (inst *Instance) Events(steps []byte, firstVersion uint64) ([]*api.Event, error) {
	return inst.EventsBetween(steps, firstVersion, 0, allVersions)
}

// EventsBetween is Events for those from one version on. It ends with the step that has the version last.
func (inst *Instance) EventsBetween(steps []byte, firstVersion, from, last uint64) ([]*api.Event, error) {
	var events []*api.Event
	// first is the first event of the current step, unless that has been left out.
	first := new(api.Event)
	c := inst.cursor(steps, firstVersion)
	for version := firstVersion; c.more(); version++ {
		beginsStep := !c.step.events.more()
		if beginsStep && version > last {
			break
		}
		if err := c.advance(); err != nil {
			return nil, err
		}
		if version < from {
			continue
		}
		shown := c.event.shown(c.at, c.step.requestID)
		if beginsStep {
			first = shown
			shown.Actor = string(c.step.actor)
		}
		// The actor goes with the request id. In a step that shows none, it stays on the first event.
		if shown.RequestId != "" && shown.RequestId == string(c.step.requestID) {
			first.Actor = ""
			shown.Actor = string(c.step.actor)
		}
		events = append(events, shown)
	}
	return events, nil
}

// DedupRecords yields the request id and the dedup record of each step that has a
// dedup record. It stops at corruption, which is for Replay to report.
func DedupRecords(instanceKey uint64, steps []byte) iter.Seq2[[]byte, DedupRecord] {
	return func(yield func([]byte, DedupRecord) bool) {
		var s step
		for journal := (reader{data: steps}); s.read(&journal, instanceKey); {
			if s.dedup.Fingerprint != 0 && !yield(s.requestID, s.dedup) {
				return
			}
		}
	}
}

// FromJournal folds a whole journal. models returns the process of a definition, or nil if there is none.
func FromJournal(key uint64, journal []byte, models func(definition uint64) *bpmn.Process) (*Instance, error) {
	var first step
	var started event
	sound := first.read(&reader{data: journal}, key)
	kind := eventKind(first.events.below(len(eventKinds)))
	first.events.uint() // This is the element, which means nothing without the model.
	started.readFields(&first.events, position{instanceKey: key, version: 1})
	if !sound || first.events.failed || kind != instanceStarted || models(started.definitionKey()) == nil {
		return nil, fmt.Errorf("journal of instance %d at version 1: %w", key, errCorrupt)
	}
	inst := New(key, models(started.definitionKey()))
	inst.Models = models
	return inst, inst.Replay(journal)
}

// formatVersion is stored in every step and snapshot.
const formatVersion = 1

var errCorrupt = errors.New("the bytes are cut short, corrupt, or of another model or a newer release")

func appendBytes[T string | []byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// A reader yields zeros after its first failure, so that a decoder can read on
// and check once.
type reader struct {
	data   []byte
	at     int
	failed bool
	// texts, if set, has room that short texts share.
	texts *strings.Builder
}

func (r *reader) fail() {
	r.at = len(r.data)
	r.failed = true
}

func (r *reader) more() bool { return r.at < len(r.data) }

func (r *reader) uint() uint64 {
	if r.more() && r.data[r.at] < 0x80 {
		r.at++
		return uint64(r.data[r.at-1])
	}
	v, n := binary.Uvarint(r.data[r.at:])
	if n <= 0 {
		r.fail()
		return 0
	}
	r.at += n
	return v
}

// int undoes binary.AppendVarint.
func (r *reader) int() int64 {
	v := r.uint()
	return int64(v>>1) ^ -int64(v&1)
}

// below reads a number that must be less than length, such as an index.
func (r *reader) below(length int) int {
	if v := r.uint(); v < uint64(length) {
		return int(v)
	}
	r.fail()
	return 0
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.data)-r.at) {
		r.fail()
	}
	if n == 0 || r.failed {
		return nil
	}
	from := r.at
	r.at += int(n)
	return r.data[from:r.at:r.at]
}

func (r *reader) bytes() []byte { return r.take(r.uint()) }

func (r *reader) string() string {
	const room = 512
	text := r.bytes()
	if r.texts == nil || len(text) > room/4 {
		return string(text)
	}
	if r.texts.Len()+len(text) > r.texts.Cap() {
		r.texts.Reset()
		r.texts.Grow(room)
	}
	r.texts.Write(text)
	return r.texts.String()[r.texts.Len()-len(text):]
}

// The node that receives a large document packs it; see variables.Packed. A step gets it as JSON like any other, and
// decides everything by that. But the event that records it whole is stored with the packed form, and the instance's own
// scope keeps that form, so that neither a load nor a job has to unpack it. Nothing else ever sees it.

// A packing is a request's variables in both forms.
type packing struct {
	json   []byte
	packed variables.Packed
}

// of returns the packed form of a document, or the zero value.
func (p *packing) of(doc []byte) variables.Packed {
	if bytes.Equal(doc, p.json) {
		return p.packed
	}
	return variables.Packed{}
}

// TakeSaving returns how much shorter packing has made the steps since the last call.
func (inst *Instance) TakeSaving() (saved int) {
	saved = inst.saving
	inst.saving = 0
	return saved
}

func (e *event) isPacked() bool { return e.packed.Saved() > 0 }

// unpack fills in the variables of an event that was stored packed, and returns them.
func (e *event) unpack() []byte {
	if e.variables == nil && e.isPacked() {
		e.variables = e.packed.JSON()
	}
	return e.variables
}

// foldsPacked reports whether the fold gives the event's variables to putFrom, and does nothing else with them.
func (e *event) foldsPacked() bool {
	return (e.kind == instanceStarted || e.kind == jobCompleted) && e.destination == toInstance
}

// putFrom is put for an event whose variables may be packed.
func (inst *Instance) putFrom(t *token, e *event) {
	switch root := &inst.root.variables; {
	case !e.isPacked() || e.destination != toInstance:
		inst.put(t, e.destination, e.variables)
	case inst.notesWrites():
		inst.put(t, toInstance, e.unpack())
		root.repack(e.packed)
	default:
		root.setPacked(e.packed)
	}
}

// Unpacked returns a copy of some steps, as they would be if nothing had been packed.
func Unpacked(instanceKey uint64, steps []byte) ([]byte, error) {
	out := make([]byte, 0, len(steps))
	var s step
	var e event
	for journal := (reader{data: steps}); journal.more(); {
		from := journal.at
		if !s.read(&journal, instanceKey) {
			return nil, errCorrupt
		}
		var plain []byte
		copied := 0
		for r := &s.events; r.more(); {
			r.uint() // The kind.
			r.uint() // The element.
			fieldsAt := r.at
			e = event{}
			if fields := e.readFields(r, position{}); e.isPacked() {
				e.unpack()
				plain = append(slices.Grow(plain, len(r.data)-copied+e.packed.Saved()), r.data[copied:fieldsAt]...)
				plain = e.appendFields(plain, position{}, fields&^hasPacked|hasVariables)
				copied = r.at
			}
		}
		switch {
		case s.events.failed:
			return nil, errCorrupt
		case plain == nil:
			out = append(out, steps[from:journal.at]...)
		default:
			out = appendBytes(out, append(plain, s.events.data[copied:]...))
		}
	}
	return out, nil
}
