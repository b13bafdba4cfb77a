package guard

import (
	"bytes"
	"time"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A Job has the present values of what a job's inputs were computed from.
type Job struct {
	// Variables include the inputs.
	Variables variables.Index
	// Hidden returns the variable that an input hides, or nil if there is none.
	Hidden func(name string) (value []byte, isKnown bool)
}

// readBy returns the variables that a part of an input reads, or nil unless all are known.
func (j Job) readBy(o feel.Outline) variables.Index {
	if o.Alone == nil || o.Alone() == nil {
		return nil
	}
	read := variables.Index{}
	for _, name := range o.Alone().Variables() {
		value := j.Variables[name]
		isKnown := true
		if o.Hidden != nil && o.Hidden(name) {
			value, isKnown = j.Hidden(name)
		}
		if !isKnown || value == nil && name == feel.Provided {
			return nil
		}
		if value != nil {
			read[name] = value
		}
	}
	return read
}

// valueIn returns the JSON that a part gives for the variables that it reads, or nil if those do not determine it.
func valueIn(o feel.Outline, read variables.Index) []byte {
	if read == nil || len(o.Alone().Variables()) == 0 {
		return nil
	}
	if value := valueAt(o, read, time.Now()); bytes.Equal(value, valueAt(o, read, time.Unix(0, 0))) {
		return value
	}
	return nil
}

func valueAt(o feel.Outline, read feel.Scope, now time.Time) []byte {
	value, _, _ := o.Alone().Eval(read, now) // One that fails gives null.
	doc, _ := feel.AppendJSON(nil, value)    // One that is no JSON is no help.
	return doc
}
