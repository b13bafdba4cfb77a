package process

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/variables"
)

// Reads change a store's form, and only a leader serves readers.
func TestAStoreSaysTheSameInEitherFormHoweverItIsRead(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var often, seldom, packedOften, packedSeldom store
		indexed := store{index: &index{entries: map[string]entry{}}}
		for range 1 + random.IntN(2*maxLayers) {
			var doc []byte
			for _, name := range random.Perm(80)[:1+random.IntN(6)] {
				doc = variables.Append(doc, fmt.Append(nil, "v", name), []byte(strings.Repeat("7", 1+random.IntN(1<<(seed%12)))))
			}
			for _, s := range []*store{&often, &seldom, &indexed} {
				s.set(slices.Clone(doc))
			}
			packedOften.setPacked(packedIfLarge(doc))
			packedSeldom.setPacked(packedIfLarge(doc))
			name := fmt.Sprint("v", random.IntN(80))
			require.Equal(t, indexed.get(name), often.get(name))
			require.Equal(t, indexed.sizeOf(name), packedOften.sizeOf(name))
			require.Equal(t, indexed.get(name), packedOften.get(name))
		}
		for _, s := range []*store{&often, &seldom, &packedOften, &packedSeldom} {
			require.GreaterOrEqual(t, s.bound, indexed.size())
			require.Equal(t, indexed.size(), s.size())
			require.Equal(t, string(indexed.document()), string(s.document()))
		}
	}
}

func TestLayersAreJoinedOnlyIfNoneReplacesAVariable(t *testing.T) {
	for later, joins := range map[string]bool{`{"c":3,"d":{"a":1}}`: true, `{"c":3,"a":2}`: false, `{"\u0061":2}`: false, `{}`: false} {
		var layered store
		indexed := store{index: &index{entries: map[string]entry{}}}
		for _, doc := range []string{`{"a":` + strings.Repeat("1", smallBytes) + `}`, `{"b":"}"}`, later, `{"e":[]}`} {
			layered.set([]byte(doc))
			indexed.set([]byte(doc))
			require.Equal(t, indexed.size(), layered.size(), later)
			require.Equal(t, string(indexed.document()), string(layered.document()))
		}
		require.Equal(t, joins, layered.canJoin(), later)
	}
}

func TestOneDocumentIsTheSameInEitherFormHoweverItsNamesAreEscaped(t *testing.T) {
	for _, doc := range []string{`{"a":1}`, `{"a":[1,{"b":"}"}],"é":""}`, `{"\u0061":"\n","\"":2}`} {
		var layered store
		indexed := store{index: &index{entries: map[string]entry{}}}
		layered.set([]byte(doc))
		indexed.set([]byte(doc))
		require.Equal(t, indexed.size(), layered.size(), doc)
		require.Equal(t, string(indexed.document()), string(layered.document()))
	}
}
