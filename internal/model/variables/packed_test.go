package variables

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// bulkyDocument has values of many sizes, which shrink well, barely or not at all.
func bulkyDocument(random *rand.Rand, prefix string) (doc []byte) {
	for n := range 1 + random.IntN(6) {
		var items []string
		for range random.IntN(1 << random.IntN(9)) {
			items = append(items, []string{`{"note":"\"]}\\\u0001"}`, `"é"`, `null`, fmt.Sprint(random.Uint64())}[max(n%5-1, random.IntN(4))])
		}
		name := prefix + fmt.Sprint(n, []string{"", "", `"`}[random.IntN(3)])
		doc = Append(doc, []byte(name), []byte("["+strings.Join(items, ",")+"]"))
	}
	return doc
}

func packedOrPlain(room, doc []byte) Packed {
	if packed, ok := Pack(room, doc); ok {
		return packed
	}
	return Plain(doc)
}

func mustMean(t *testing.T, doc []byte, packed Packed) {
	require.Equal(t, string(doc), string(packed.JSON()))
	require.Equal(t, "x"+string(doc), string(packed.AppendJSON([]byte("x"))))
	require.Equal(t, len(doc), packed.Len())
	json, stored, err := Unpack(packed.Bytes())
	require.NoError(t, err)
	require.Equal(t, string(doc), string(json))
	require.Equal(t, packed.Saved(), stored.Saved())

	var rebuilt Packed
	var plain []byte
	open := len(doc)
	escapes := false
	for name, value := range packed.All() {
		require.Equal(t, Get(doc, string(name)), value.JSON())
		require.Equal(t, value, packed.Get(string(name)))
		rebuilt = rebuilt.Append(name, value)
		escapes = escapes || bytes.ContainsAny(name, `"\`)
		if value.Saved() > 0 {
			open -= value.Len()
		}
	}
	for name, value := range All(doc) {
		plain = Append(plain, name, value)
	}
	require.Equal(t, string(plain), string(rebuilt.JSON()))
	require.Equal(t, open, packed.Open())
	require.True(t, !escapes || packed.MayEscapeNames())
}

func FuzzAPackedDocumentMeansWhatItsJSONDoes(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(bulkyDocument(rand.New(rand.NewPCG(seed, 0)), "a"), seed)
	}
	f.Fuzz(func(t *testing.T, raw []byte, seed uint64) {
		doc, err := Normalize(raw)
		if err != nil || doc == nil {
			return
		}
		random := rand.New(rand.NewPCG(seed, 1))
		packed := packedOrPlain(bytes.Repeat([]byte{packedMark}, random.IntN(2*len(doc))), doc)
		mustMean(t, doc, packed)
		if other := bulkyDocument(random, "other"); !bytes.Contains(Canonical(doc), []byte(`"other`)) {
			both := slices.Concat(doc[:len(doc)-1], []byte(","), other[1:])
			mustMean(t, both, Join([]Packed{packed, packedOrPlain(nil, other)}))
		}
	})
}

func TestOnlyLargeValuesThatShrinkArePacked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	noise := make([]byte, 4000)
	for i := range noise {
		noise[i] = byte('a' + random.IntN(26))
	}
	doc := fmt.Appendf(nil, `{"small":%q,"noise":%q}`, strings.Repeat("x", leastPacked-3), noise)
	_, ok := Pack(nil, doc)
	require.False(t, ok)

	doc = Append(doc, []byte("large"), fmt.Appendf(nil, "%q", strings.Repeat("x", leastPacked-2)))
	packed, ok := Pack(nil, doc)
	require.True(t, ok)
	for name, value := range packed.All() {
		require.Equal(t, string(name) == "large", value.Saved() > 0)
	}
}

func TestTheMostRepetitiveValueIsUnpacked(t *testing.T) {
	doc := fmt.Appendf(nil, `{"a":%q}`, strings.Repeat("x", 4<<20))
	mustMean(t, doc, packedOrPlain(nil, doc))
}

func TestTheStoredFormNeverChanges(t *testing.T) {
	json, _, err := Unpack([]byte("{\"a\":\x01\x0d\x00\x00\x00\x2b\x00\x00\x00\x2f\"x\x01\x00\x10\x60xxxxx\",\"b\":1}"))
	require.NoError(t, err)
	require.Equal(t, `{"a":"`+strings.Repeat("x", 41)+`","b":1}`, string(json))
}

func FuzzDamagedBytesAreRefusedOrUnpackToTheirLength(f *testing.F) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		data := packedOrPlain(nil, bulkyDocument(random, "a")).Bytes()
		f.Add(bytes.Clone(data[:random.IntN(len(data))]))
		data[random.IntN(min(len(data), 40))] = byte(random.IntN(4))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for range All(data) { // It must neither panic nor hang.
		}
		if json, packed, err := Unpack(data); err == nil {
			require.Len(t, json, packed.Len())
		}
	})
}
