package guard

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// Constants decodes an inbound connector's settings into a struct, with their secrets. They read no variables, so
// all their text is the author's. If it fails, it still decodes all that it can. See IsKnown.
func (u *Use) Constants(settings map[string]connector.Setting, into any) error {
	var failure error
	err := decode(settings, into, func(path []string, s connector.Setting) ([]byte, error) {
		fail := func(err error) { failure = cmp.Or(failure, fmt.Errorf("%s: %w", strings.Join(path, "."), err)) }
		doc, err := constant(s)
		if err != nil {
			fail(err)
			return variables.AppendString(nil, []byte(unknown)), nil
		}
		return mapScalars(doc, func(value []byte, _ bool) []byte {
			text, isString := Text(value)
			if !isString {
				return value
			}
			filled, err := u.Fill(text)
			if err != nil {
				fail(err)
				filled = unknown
			}
			return variables.AppendString(nil, []byte(filled))
		}), nil
	})
	return cmp.Or(failure, err)
}

const unknown = "\x00unknown"

// IsKnown reports whether Constants could work a text out.
func IsKnown(text string) bool { return text != unknown }

func constant(s connector.Setting) ([]byte, error) {
	if s.Expression == nil {
		return feel.AppendJSON(nil, s.Source)
	}
	value, _, err := s.Expression.Eval(nil, time.Now())
	if err != nil {
		return nil, err
	}
	return feel.AppendJSON(nil, value)
}

// Inputs decodes a job's inputs into a struct, with the secrets that the model itself mentions. See Trace.
func (u *Use) Inputs(settings map[string]connector.Setting, job Job, into any) error {
	return decode(settings, into, func(path []string, s connector.Setting) ([]byte, error) {
		value := job.Variables[path[0]]
		for _, member := range path[1:] {
			if !bytes.HasPrefix(value, []byte("{")) {
				return nil, nil
			}
			value = variables.Get(value, member)
		}
		return u.fillValue([]candidate{{Outline: s.Outline}}, value, job)
	})
}

func decode(settings map[string]connector.Setting, into any, valueOf func(path []string, s connector.Setting) ([]byte, error)) error {
	doc := []byte("{}")
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		path := strings.Split(name, ".")
		value, err := valueOf(path, settings[name])
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if value != nil {
			doc = variables.SetPath(doc, path, value)
		}
	}
	err := json.Unmarshal(doc, into)
	if wrong, ok := err.(*json.UnmarshalTypeError); ok {
		return fmt.Errorf("%s cannot be a %s: give it a context", strings.ToLower(wrong.Field[:1])+wrong.Field[1:], wrong.Value)
	}
	return err
}

// A candidate is an outline that may have made a value, and the reading that has led to it.
type candidate struct {
	feel.Outline
	strays, outdated bool
}

func (u *Use) fillValue(candidates []candidate, value []byte, scope Job) ([]byte, error) {
	if len(value) == 0 || !slices.ContainsFunc(candidates, func(c candidate) bool { return mentionsSecret(c.Outline) }) {
		return value, nil
	}
	var readings []reading
	for _, c := range candidates {
		readings = append(readings, readingsOf(c.Outline, scope, []reading{{strays: c.strays, outdated: c.outdated}})...)
	}
	switch text, isString := Text(value); {
	case isString && connector.SecretMark.MatchString(text):
		filled, err := u.trace(readings, text, false, func(pieces []Piece) (string, error) { return join(pieces), nil })
		return variables.AppendString(nil, []byte(filled)), err
	case value[0] == '{':
		return u.fillContext(wholes(readings, feel.ContextOf, value), value, scope)
	case value[0] == '[':
		return u.fillList(wholes(readings, feel.ListOf, value), value, scope)
	}
	return value, nil
}

// wholes returns what may have made a context or a list: an outline of that form, or a computed one.
func wholes(readings []reading, form feel.Form, value []byte) (candidates []candidate) {
	for _, r := range readings {
		switch p := r.parts[0]; {
		case len(r.parts) > 1:
		case p.Form == form:
			candidates = append(candidates, candidate{p.Outline, r.strays, r.outdated})
		case p.Form == feel.Computed:
			candidates = append(candidates, candidate{strays: r.strays, outdated: r.outdated || p.now() != nil && !bytes.Equal(p.now(), value)})
		}
	}
	return candidates
}

// members returns what may have made one member of a context or a list. indexIn gives its place in an outline, or -1.
func members(candidates []candidate, indexIn func(feel.Outline) int) (found []candidate) {
	for _, c := range candidates {
		if at := indexIn(c.Outline); at >= 0 && at < len(c.Parts) {
			found = append(found, candidate{c.Parts[at], c.strays, c.outdated})
		} else if c.Form == feel.Computed {
			found = append(found, c)
		}
	}
	return found
}

func (u *Use) fillContext(candidates []candidate, context []byte, scope Job) ([]byte, error) {
	var names []string
	for _, c := range candidates {
		names = append(names, c.Names...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		lastEntry := func(o feel.Outline) int {
			at := len(o.Names) - 1
			for at >= 0 && o.Names[at] != name {
				at--
			}
			return at
		}
		value := variables.Get(context, name)
		filled, err := u.fillValue(members(candidates, lastEntry), value, scope)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(filled, value) {
			context = variables.SetPath(context, []string{name}, filled)
		}
	}
	return context, nil
}

func (u *Use) fillList(candidates []candidate, list []byte, scope Job) (_ []byte, err error) {
	var items [][]byte
	for rest := list[1 : len(list)-1]; len(rest) > 0; {
		var item []byte
		item, rest = variables.CutItem(rest)
		item, err = u.fillValue(members(candidates, func(feel.Outline) int { return len(items) }), item, scope)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return slices.Concat([]byte("["), bytes.Join(items, []byte(",")), []byte("]")), nil
}
