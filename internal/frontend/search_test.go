package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestPagesThatWaitForFurtherShardsAreBounded(t *testing.T) {
	f := &Frontend{core: &core{Config: Config{GatheredPages: 5 << 20}}}
	// absorb gives a new search one shard's page, and then another's.
	absorb := func(bytes int) (*mergedPage, *gathering) {
		page := newMergedPage(&api.Search{Kind: api.Search_VARIABLES, Limit: 1, Sort: []*api.SortField{{Field: api.FieldValue}}})
		g := new(gathering)
		for shard := range uint64(2) {
			item := &api.Item{Place: &api.Place{Key: shard}, Variable: &api.Variable{Value: make([]byte, bytes)}}
			f.absorbIfRoom(g, page, found(&api.Found{Items: []*api.Item{item}, HasMore: true, Coverage: new(api.Coverage)}), true)
		}
		return page, g
	}
	first, g := absorb(3 << 20)
	require.Nil(t, g.refusal)
	second, g := absorb(3 << 20)
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, g.refusal.GetCode())
	require.Empty(t, second.all.Items)
	f.dropPage(first)
	_, g = absorb(5<<20 - 100)
	require.Nil(t, g.refusal)
	_, g = absorb(1000)
	require.Nil(t, g.refusal, "a small page always has room")
}
