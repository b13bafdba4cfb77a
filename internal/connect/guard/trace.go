package guard

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/feel"
)

// A Piece is a part of an input's text.
type Piece struct {
	Text   string
	Origin Origin
}

// An Origin says who has chosen a piece.
type Origin uint8

// The origins.
const (
	// Written stands in the model.
	Written Origin = iota
	// Secret has replaced a mark in what was written.
	Secret
	// Data was computed from variables, so anybody may have chosen it.
	Data
)

func join(pieces []Piece) string {
	var text strings.Builder
	for _, p := range pieces {
		text.WriteString(p.Text)
	}
	return text.String()
}

var (
	errAmbiguous = errors.New("it cannot be told where its variables begin and end, since they have changed or are hidden by an input of the same name: " +
		"compute each in an input of its own")
	errForeign = errors.New("it mentions a secret but is not what the model makes of it, as after a migration: activate the element again")
)

// Trace divides the text of an input by origin, and fills in the secrets of the written pieces alone.
//
// The engine has evaluated the input and kept only the result, in which a mark that a variable has brought in looks
// like the model's own. So the result is laid over the expression's outline. Evaluating the expression again would
// not do, because its variables may have changed since. They are only asked where the outline fits in several ways.
func (u *Use) Trace(outline feel.Outline, text string, scope feel.Scope) ([]Piece, error) {
	for _, otherBranches := range []bool{false, true} {
		t := tracer{scope: scope, otherBranches: otherBranches, written: []string{""}}
		t.flatten(outline)
		data, err := t.cut(text)
		if err != nil {
			return nil, err
		}
		if data != nil {
			return u.interleave(t.written, data)
		}
	}
	if mentionsSecret(outline) && connector.SecretMark.MatchString(text) {
		return nil, errForeign
	}
	return []Piece{{text, Data}}, nil // An operator has set the variable.
}

func (u *Use) interleave(written, data []string) (pieces []Piece, err error) {
	for i, text := range written {
		filled, err := u.piecesOf(text)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, filled...)
		if i < len(data) {
			pieces = append(pieces, Piece{data[i], Data})
		}
	}
	return pieces, nil
}

func mentionsSecret(o feel.Outline) bool {
	return connector.SecretMark.MatchString(o.Text) || slices.ContainsFunc(o.Parts, mentionsSecret)
}

// A tracer has an expression as written[0] + computed[0] + written[1] + … + written[n].
type tracer struct {
	scope feel.Scope
	// otherBranches has it take the branches that the variables no longer lead to.
	otherBranches bool
	written       []string
	computed      []feel.Outline
}

func (t *tracer) flatten(o feel.Outline) {
	switch o.Form {
	case feel.Written:
		t.written[len(t.written)-1] += o.Text
	case feel.Sum:
		t.flatten(o.Parts[0])
		t.flatten(o.Parts[1])
	case feel.Choice:
		t.flatten(t.branch(o))
	default:
		t.computed = append(t.computed, o)
		t.written = append(t.written, "")
	}
}

func (t *tracer) branch(choice feel.Outline) feel.Outline {
	if holds := t.valueNow(choice) == true; holds != t.otherBranches {
		return choice.Parts[0]
	}
	return choice.Parts[1]
}

func (t *tracer) valueNow(o feel.Outline) feel.Value {
	if o.Alone == nil || o.Alone() == nil {
		return nil
	}
	value, _, _ := o.Alone().Eval(t.scope, time.Now()) // One that fails is no help, like one that has changed.
	return value
}

// cut returns what each computed part has given, or nil if the text does not fit.
func (t *tracer) cut(text string) ([]string, error) {
	last := len(t.computed)
	data := make([]string, last)
	rest, begins := strings.CutPrefix(text, t.written[0])
	if !begins || last == 0 && rest != "" {
		return nil, nil
	}
	if last == 0 {
		return data, nil
	}
	rest, ends := strings.CutSuffix(rest, t.written[last])
	if !ends {
		return nil, nil
	}
	for i := last - 1; i > 0; i-- {
		at, err := t.find(i, rest)
		if at < 0 {
			return nil, err
		}
		data[i] = rest[at+len(t.written[i]):]
		rest = rest[:at]
	}
	data[0] = rest
	return data, nil
}

// find returns where written[i] stands in the text from computed[0] to computed[i], or -1.
func (t *tracer) find(i int, text string) (int, error) {
	between := t.written[i]
	if first := strings.Index(text, between); first == strings.LastIndex(text, between) {
		return first, nil
	}
	if after, ok := t.valueNow(t.computed[i]).(string); ok && strings.HasSuffix(text, between+after) {
		return len(text) - len(between+after), nil
	}
	var before string
	for j := range i {
		value, _ := t.valueNow(t.computed[j]).(string)
		before += value + t.written[j+1]
	}
	if strings.HasPrefix(text, before) {
		return len(before) - len(between), nil
	}
	return -1, errAmbiguous
}
