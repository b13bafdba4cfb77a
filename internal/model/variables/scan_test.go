package variables

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMaskMarksExactlyItsBytes(t *testing.T) {
	for b := range uint64(256) {
		for neighbour := range uint64(256) {
			word := neighbour*ones&^0xff00 | b<<8
			isQuote := quotesIn(word)&0x8000 != 0
			isBracket := bracketsIn(word)&0x8000 != 0
			if isQuote != (b == '"') || isBracket != (strings.IndexByte(`[\]{|}`, byte(b)) >= 0) {
				t.Fatalf("%#x between %#x is taken for a quote: %t, and for a bracket: %t", b, neighbour, isQuote, isBracket)
			}
		}
	}
}

// trickyValue has strings that look like structure.
func trickyValue(source *rand.Rand, depth int) any {
	text := func() (s string) {
		for range source.IntN(24) {
			s += []string{`"`, `\`, "{", "}", "[", "]", "|", ",", "é", "ۛ", "a", "_", "long and plain"}[source.IntN(13)]
		}
		return s
	}
	switch kind := source.IntN(5); {
	case kind == 0 && depth < 4:
		list := []any{}
		for range source.IntN(4) {
			list = append(list, trickyValue(source, depth+1))
		}
		return list
	case kind < 3 && depth < 4:
		object := map[string]any{}
		for range source.IntN(4) {
			object[text()] = trickyValue(source, depth+1)
		}
		return object
	case kind == 3:
		return source.IntN(1000)
	}
	return text()
}

func TestAValueEndsWhereItsEncoderEndedIt(t *testing.T) {
	source := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		value, err := json.Marshal(trickyValue(source, 0))
		require.NoError(t, err)
		require.Equal(t, len(value), valueEnd(value, 0), "%s", value)
		require.Equal(t, len(value), valueEnd(append(value, `,"a]":[1]}`...), 0), "%s", value)
		cut := value[:source.IntN(len(value))]
		require.LessOrEqual(t, valueEnd(cut, 0), len(cut), "%s", cut)
	}
}

func BenchmarkListOfRecords(b *testing.B) {
	var lines [][]byte
	for n := range 85 {
		lines = append(lines, fmt.Appendf(nil, `{"description":"steel lamp %d","fragile":false,"position":%[1]d,"priceCents":%d,"sku":"SKU-%d","warehouse":"Rotterdam"}`, n, 97*n, 1_234_567*n))
	}
	doc := fmt.Appendf(nil, `{"lines":[%s],"last":1}`, bytes.Join(lines, []byte(",")))
	for name, do := range map[string]func(){
		"Get": func() { Get(doc, "last") }, "Normalize": func() { _, _ = Normalize(doc) }, "Fingerprint": func() { Fingerprint(doc) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(doc)))
			for b.Loop() {
				do()
			}
		})
	}
}
