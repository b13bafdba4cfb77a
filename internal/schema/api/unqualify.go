package api

import (
	"reflect"
	"sync"
)

// Unqualified returns the response to a request in a tenant, which may be empty, as a client may see it. Each qualified name is
// bare, and its tenant is in the field Tenant of the same message, if there is one. It goes by reflection, so that no field can be forgotten.
//
// The parts of a response may be shared with the engine, so those that change are copied.
func Unqualified(response *Response, tenant string) *Response {
	if view := response.GetView(); view != nil && tenant == "" && response.Code == Code_OK && view.Definition != nil && !IsQualified(view.Definition.ProcessId) {
		return response // This is the commonest read, and all that is in an instance's view belongs to its process's tenant.
	}
	if tenant == "" && response.Result == nil && response.Detail == "" {
		return response
	} else if bare := bareUsual(response, tenant); bare != nil {
		return bare
	}
	if bare := bareMessage(reflect.ValueOf(response), tenant); bare.IsValid() {
		return bare.Interface().(*Response)
	}
	return response
}

// bareMessage takes a pointer to a message. Like bareValue, it returns the zero Value if nothing changes.
func bareMessage(pointer reflect.Value, tenant string) (copied reflect.Value) {
	message := pointer.Elem()
	l := layoutOf(message.Type())
	change := func(at int) reflect.Value {
		if !copied.IsValid() {
			copied = reflect.New(message.Type())
			for _, at := range l.exported {
				copied.Elem().Field(at).Set(message.Field(at))
			}
		}
		return copied.Elem().Field(at)
	}
	for _, at := range l.texts {
		text := message.Field(at).String()
		if IsQualified(text) {
			tenant, text = Split(text)
			change(at).SetString(text)
		} else if at == l.detail && WithBareNames(text) != text {
			change(at).SetString(WithBareNames(text))
		}
	}
	for _, at := range l.parts {
		if bare := bareValue(message.Field(at)); bare.IsValid() {
			change(at).Set(bare)
		}
	}
	if tenant != "" && l.tenant >= 0 {
		change(l.tenant).SetString(tenant)
	}
	return copied
}

func bareValue(value reflect.Value) (bare reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.String && IsQualified(value.String()):
		return reflect.ValueOf(Bare(value.String()))
	case kind == reflect.String || value.IsNil():
	case kind == reflect.Interface:
		return bareValue(value.Elem())
	case kind == reflect.Slice:
		return bareList(value)
	case value.Elem().Kind() == reflect.Struct:
		return bareMessage(value, "")
	case IsQualified(value.Elem().String()):
		return reflect.ValueOf(new(Bare(value.Elem().String())))
	}
	return bare
}

func bareList(list reflect.Value) (copied reflect.Value) {
	for i := range list.Len() {
		if bare := bareValue(list.Index(i)); bare.IsValid() {
			if !copied.IsValid() {
				copied = reflect.AppendSlice(reflect.Zero(list.Type()), list)
			}
			copied.Index(i).Set(bare)
		}
	}
	return copied
}

// A layout has the indexes of a message's fields.
type layout struct {
	// parts are those that are not texts, but may lead to some.
	exported, texts, parts []int
	// detail is a sentence that may quote names. These two are -1 if the message lacks them.
	detail, tenant int
}

var layouts sync.Map

func layoutOf(message reflect.Type) *layout {
	if l, known := layouts.Load(message); known {
		return l.(*layout)
	}
	l := &layout{detail: -1, tenant: -1}
	for at := range message.NumField() {
		if field := message.Field(at); field.IsExported() {
			l.add(at, field)
		}
	}
	layouts.Store(message, l)
	return l
}

func (l *layout) add(at int, field reflect.StructField) {
	l.exported = append(l.exported, at)
	inner := field.Type
	for inner.Kind() == reflect.Slice || inner.Kind() == reflect.Pointer {
		inner = inner.Elem()
	}
	switch kind := inner.Kind(); {
	case field.Type.Kind() == reflect.String:
		l.texts = append(l.texts, at)
		if field.Name == "Detail" {
			l.detail = at
		} else if field.Name == "Tenant" {
			l.tenant = at
		}
	case kind == reflect.String || kind == reflect.Struct || kind == reflect.Interface:
		l.parts = append(l.parts, at)
	}
}
