package api

import (
	"reflect"
	"sync"

	"google.golang.org/protobuf/proto"
)

// Unqualified returns a response as a client may see it. Each qualified name is bare, and its tenant is in the
// field Tenant of the same message, if there is one. It goes by reflection, so that no field can be forgotten.
//
// The parts of a response may be shared with the engine, so one that has such names is copied.
func Unqualified(response *Response) *Response {
	if response.Result == nil && response.Detail == "" || !visitTexts(reflect.ValueOf(response), hasQualifier) {
		return response
	}
	response = proto.CloneOf(response)
	visitTexts(reflect.ValueOf(response), unqualify)
	return response
}

// A textVisitor is given a text and the message that has it. A sentence is a text that may quote names.
type textVisitor func(message, text reflect.Value, isSentence bool) (stop bool)

func hasQualifier(_, text reflect.Value, isSentence bool) bool {
	s := text.String()
	return IsQualified(s) || isSentence && WithBareNames(s) != s
}

func unqualify(message, text reflect.Value, isSentence bool) bool {
	tenant, name := Split(text.String())
	if isSentence {
		name = WithBareNames(name)
	}
	text.SetString(name)
	if tenant != DefaultTenant {
		if at := layoutOf(message.Type()).tenant; at != 0 {
			message.Field(at).SetString(tenant)
		}
	}
	return false
}

// visitTexts visits all the texts under a pointer to a message, and reports whether it was stopped.
func visitTexts(pointer reflect.Value, visit textVisitor) bool {
	message := pointer.Elem()
	l := layoutOf(message.Type())
	for _, at := range l.fields {
		if visitField(message, message.Field(at), at == l.detail, visit) {
			return true
		}
	}
	return false
}

func visitField(message, field reflect.Value, isSentence bool, visit textVisitor) bool {
	switch field.Kind() {
	case reflect.String:
		return visit(message, field, isSentence)
	case reflect.Pointer:
		return !field.IsNil() && visitTexts(field, visit)
	case reflect.Interface:
		return !field.IsNil() && visitTexts(field.Elem(), visit)
	}
	for i := range field.Len() {
		if visitField(message, field.Index(i), isSentence, visit) {
			return true
		}
	}
	return false
}

// A layout has the indexes of the fields of a message that can lead to a text.
type layout struct {
	fields []int
	// detail is -1 if there is no such field, and tenant is zero.
	detail, tenant int
}

var layouts sync.Map

func layoutOf(message reflect.Type) *layout {
	if l, known := layouts.Load(message); known {
		return l.(*layout)
	}
	l := &layout{detail: -1}
	for at := range message.NumField() {
		field := message.Field(at)
		kind := field.Type.Kind()
		if kind == reflect.Slice {
			kind = field.Type.Elem().Kind()
		}
		if field.IsExported() && (kind == reflect.String || kind == reflect.Pointer || kind == reflect.Interface) {
			l.fields = append(l.fields, at)
		}
		if field.Name == "Detail" {
			l.detail = at
		} else if field.Name == "Tenant" && kind == reflect.String {
			l.tenant = at
		}
	}
	layouts.Store(message, l)
	return l
}
