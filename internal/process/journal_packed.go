package process

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
)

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
