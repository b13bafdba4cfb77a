package rest

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/millrace-io/millrace/internal/model/variables"
)

// unmarshal is json.Unmarshal into a zero struct, except that the result may refer to data.
//
// Most of a body is variables, which encoding/json scans twice and then copies. So the body is first taken apart
// by package variables. If anything is wrong or unusual, encoding/json begins again, and its errors are the only ones.
func unmarshal(data []byte, into any) error {
	v := reflect.ValueOf(into).Elem()
	if unmarshalPlain(data, v) {
		return nil
	}
	v.SetZero()
	return json.Unmarshal(data, into)
}

// plainBodies has the members of each type of body that has been met, or none if it is not plain.
var plainBodies sync.Map

func plainMembersOf(t reflect.Type) []member {
	if members, known := plainBodies.Load(t); known {
		return members.([]member)
	}
	var members []member
	if t.Kind() == reflect.Struct && !hasMethodsOf[json.Unmarshaler](t) {
		if all, plain := membersOf(t); plain {
			members = all
		}
	}
	plainBodies.Store(t, members)
	return members
}

func unmarshalPlain(data []byte, into reflect.Value) bool {
	members := plainMembersOf(into.Type())
	doc, valid := variables.Compact(data)
	if members == nil || !valid || doc[0] != '{' {
		return false
	}
	for name, value := range variables.All(doc) {
		if at := slices.IndexFunc(members, func(m member) bool { return m.name == string(name) }); at >= 0 {
			if unmarshalValue(value, into.FieldByIndex(members[at].index).Addr().Interface()) != nil {
				return false
			}
		} else if slices.ContainsFunc(members, func(m member) bool { return strings.EqualFold(m.name, string(name)) }) {
			return false
		}
	}
	return true
}

func unmarshalValue(value []byte, into any) error {
	switch into := into.(type) {
	case *json.RawMessage:
		*into = value
		return nil
	case json.Unmarshaler:
		return into.UnmarshalJSON(value)
	case *string:
		if value[0] == '"' && bytes.IndexByte(value, '\\') < 0 {
			*into = string(value[1 : len(value)-1])
			return nil
		}
	}
	return json.Unmarshal(value, into)
}
