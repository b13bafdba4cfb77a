package guard

import (
	"bytes"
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
// all their text is the author's.
func (u *Use) Constants(settings map[string]connector.Setting, into any) error {
	return decode(settings, into, func(_ []string, s connector.Setting) ([]byte, error) {
		var value feel.Value = s.Source
		if s.Expression != nil {
			computed, _, err := s.Expression.Eval(nil, time.Now())
			if err != nil {
				return nil, err
			}
			value = computed
		}
		doc, err := feel.AppendJSON(nil, value)
		if err != nil {
			return nil, err
		}
		return mapStrings(doc, u.Fill)
	})
}

// Inputs decodes a job's inputs into a struct, with the secrets that the model itself mentions. See Trace.
func (u *Use) Inputs(settings map[string]connector.Setting, job variables.Index, into any) error {
	return decode(settings, into, func(path []string, s connector.Setting) ([]byte, error) {
		value := job[path[0]]
		for _, member := range path[1:] {
			if !bytes.HasPrefix(value, []byte("{")) {
				return nil, nil
			}
			value = variables.Get(value, member)
		}
		return u.fillValue(s.Outline, value, job)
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

func (u *Use) fillValue(o feel.Outline, value []byte, scope feel.Scope) ([]byte, error) {
	if len(value) == 0 || !mentionsSecret(o) {
		return value, nil
	}
	switch text, isString := Text(value); {
	case isString:
		pieces, err := u.Trace(o, text, scope)
		return variables.AppendString(nil, []byte(join(pieces))), err
	case o.Form == feel.Choice:
		return u.fillValue((&tracer{scope: scope}).branch(o), value, scope)
	case o.Form == feel.ContextOf && value[0] == '{':
		return u.fillContext(o, value, scope)
	case o.Form == feel.ListOf && value[0] == '[':
		return u.fillList(o, value, scope)
	}
	return value, nil
}

func (u *Use) fillContext(o feel.Outline, context []byte, scope feel.Scope) ([]byte, error) {
	for i, name := range o.Names {
		value := variables.Get(context, name)
		if value == nil || !mentionsSecret(o.Parts[i]) || slices.Contains(o.Names[i+1:], name) {
			continue
		}
		filled, err := u.fillValue(o.Parts[i], value, scope)
		if err != nil {
			return nil, err
		}
		context = variables.SetPath(context, []string{name}, filled)
	}
	return context, nil
}

func (u *Use) fillList(o feel.Outline, list []byte, scope feel.Scope) (_ []byte, err error) {
	var items [][]byte
	for rest := list[1 : len(list)-1]; len(rest) > 0; {
		var item []byte
		item, rest = variables.CutItem(rest)
		if len(items) < len(o.Parts) {
			item, err = u.fillValue(o.Parts[len(items)], item, scope)
		}
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return slices.Concat([]byte("["), bytes.Join(items, []byte(",")), []byte("]")), nil
}
