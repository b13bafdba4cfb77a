package api

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func FuzzNoNameLeavesItsTenant(f *testing.F) {
	for _, name := range []string{"", "job", "\xff", "\xffzenith\xffjob", "\xffacme\xff\xffzenith\xffjob", "\xff\xff", "\xff<default>\xffjob"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		for _, tenant := range []string{DefaultTenant, "acme"} {
			qualified := Qualify(tenant, name)
			require.Equal(t, tenant, TenantOf(qualified))
			require.Equal(t, qualified, Qualify(tenant, qualified))
			require.Equal(t, tenant == DefaultTenant, (&Scope{Processes: []string{"*"}}).HasProcess(qualified))
		}
	})
}

// fill gives every text under a field the same value, down to a depth. It sets optional numbers too.
func fill(m protoreflect.Message, field protoreflect.FieldDescriptor, text string, depth int) {
	switch {
	case field.Kind() == protoreflect.StringKind && field.IsList():
		m.Mutable(field).List().Append(protoreflect.ValueOfString(text))
	case field.Kind() == protoreflect.StringKind:
		m.Set(field, protoreflect.ValueOfString(text))
	case field.HasOptionalKeyword():
		m.Set(field, m.NewField(field))
	case field.Kind() == protoreflect.MessageKind && depth > 0:
		inner := m.Mutable(field)
		if field.IsList() {
			inner = inner.List().AppendMutable()
		}
		for i := range field.Message().Fields().Len() {
			fill(inner.Message(), field.Message().Fields().Get(i), text, depth-1)
		}
	}
}

func TestNoFieldOfAResponseKeepsItsQualifier(t *testing.T) {
	fields := new(Response).ProtoReflect().Descriptor().Oneofs().ByName("result").Fields()
	for i := range fields.Len() {
		response := new(Response)
		fill(response.ProtoReflect(), fields.Get(i), Qualify("acme", "name"), 7)
		before := proto.CloneOf(response)
		_, err := proto.Marshal(Unqualified(response, "")) // It refuses a text that is not UTF-8.
		require.NoError(t, err, fields.Get(i).Name())
		require.True(t, proto.Equal(before, response), "what the engine may share has been changed")
	}
	require.Equal(t, `no "job" here`, Unqualified(&Response{Detail: fmt.Sprintf("no %q here", Qualify("a.b", "job"))}, "").Detail)
}

// fillSome gives some fields of a message, and of those in it, a value that is not zero.
func fillSome(m protoreflect.Message, random *rand.Rand) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		if field.ContainingOneof() != nil || random.IntN(3) > 0 {
			continue
		}
		value := m.NewField(field)
		if field.IsList() {
			value = value.List().NewElement()
		}
		switch zero := value.Interface().(type) {
		case protoreflect.Message:
			fillSome(zero, random)
		case string:
			value = protoreflect.ValueOf(Qualify([]string{"", "acme"}[random.IntN(2)], string(field.Name())))
		case []byte:
			value = protoreflect.ValueOf([]byte(field.Name()))
		case bool:
			value = protoreflect.ValueOf(true)
		default:
			value = protoreflect.ValueOf(reflect.ValueOf(i + 1).Convert(reflect.TypeOf(zero)).Interface())
		}
		if field.IsList() {
			m.Mutable(field).List().Append(value)
		} else {
			m.Set(field, value)
		}
	}
}

func TestTheFrequentAnswersAreUnqualifiedAsByReflection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, kind := range []protoreflect.Name{"definition", "view", "jobs"} {
		compared := 0
		for range 3000 {
			response := new(Response)
			m := response.ProtoReflect()
			fillSome(m, random)
			fillSome(m.Mutable(m.Descriptor().Fields().ByName(kind)).Message(), random)
			if got := bareUsual(response, "acme"); got != nil {
				want := bareMessage(reflect.ValueOf(response), "acme").Interface().(*Response)
				require.True(t, proto.Equal(want, got), "want %v, got %v", want, got)
				compared++
			}
		}
		require.Greater(t, compared, 300, kind)
	}
}
