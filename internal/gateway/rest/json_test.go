package rest

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/variables"
)

var (
	awkwardTexts = []string{"", "a", "<&>", "\"\\/\b\f\n\r\t\x00\x7f", "Öl €", "\u2028", "\xff\xfe", "a text of more than eight bytes\n"}
	awkwardJSON  = []string{"null", "7", `"a b"`, ` { "a b" : [1, "\" \\" ] }`, `{"a":1,"a":2}`, strings.Repeat("[", 200) + strings.Repeat("]", 200)}
)

// fill gives each part of v a random value, or leaves it zero.
func fill(random *rand.Rand, v reflect.Value, depth int) {
	if depth > 6 || depth > 0 && random.IntN(5) == 0 || !v.CanSet() && v.Kind() != reflect.Struct {
		return
	}
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[storedVariables]():
		doc := variables.Append([]byte(`{"a":"<"}`), []byte("b"), []byte(`"`+strings.Repeat("é", random.IntN(1000))+`"`))
		packed, ok := variables.Pack(nil, doc)
		if !ok {
			packed = variables.Plain(doc)
		}
		v.Set(reflect.ValueOf(storedVariables{packed}))
	case kind == reflect.String:
		v.SetString(awkwardTexts[random.IntN(len(awkwardTexts))])
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(random.Uint64()) >> random.IntN(64))
	case v.CanUint():
		v.SetUint(random.Uint64() >> 1 >> random.IntN(63))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(random, v.Elem(), depth+1)
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		v.SetBytes([]byte(awkwardJSON[random.IntN(len(awkwardJSON))]))
	case kind == reflect.Slice:
		n := random.IntN(3)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			fill(random, v.Index(i), depth+1)
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(random, v.Field(i), depth+1)
		}
	}
}

func randomValue(random *rand.Rand, t reflect.Type) reflect.Value {
	v := reflect.New(t).Elem()
	fill(random, v, 0)
	return v
}

func TestEveryReplyIsEncodedAsTheStandardLibraryWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, route := range routes {
		for i := 0; route.reply.body != nil && i < 100; i++ {
			document := randomValue(random, route.reply.body).Interface()
			want, err := encodeOther(nil, reflect.ValueOf(document))
			require.NoError(t, err)
			got, err := appendJSON(nil, document)
			require.NoError(t, err)
			require.Equal(t, string(want), string(got), route.path)
		}
	}
	_, err := appendJSON(nil, jobs{Jobs: []job{{CustomHeaders: []byte("{")}}})
	require.Error(t, err)
}

func FuzzEveryBodyIsDecodedAsTheStandardLibraryWould(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	var types []reflect.Type
	for _, route := range routes {
		if body := route.request.body; body != nil {
			for range 20 {
				text, _ := json.Marshal(randomValue(random, body).Interface())
				f.Add(len(types), text)
			}
			for _, text := range []string{`{"NAME":"a","Variables":{}}`, `{"tenantId":"x","tenantId":""}`, `{"n\u0061me":"\u0061", "x":1}`, `{"name":null,"variables":null}`, "[]"} {
				f.Add(len(types), []byte(text))
			}
			types = append(types, body)
		}
	}
	f.Fuzz(func(t *testing.T, which int, text []byte) {
		// Raw values are compared too, so the text must have no white space to lose.
		if compact, err := json.Marshal(json.RawMessage(text)); err == nil {
			text = compact
		}
		body := types[uint(which)%uint(len(types))]
		want := reflect.New(body).Interface()
		got := reflect.New(body).Interface()
		if err := unmarshal(text, got); errors.As(err, new(*unknownMember)) {
			require.NotNil(t, findUnknownIn(text, body, true))
		} else {
			require.Nil(t, findUnknownIn(text, body, true))
			require.Equal(t, json.Unmarshal(text, want), err)
			require.Equal(t, want, got)
		}
	})
}
