package search

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

func TestPagesHaveEachItemOnceWhileShardsGoMissingAndSplit(t *testing.T) {
	const slots, items = 16, 100
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		req := &api.Search{NewestFirst: seed%2 == 0, Limit: 1 + random.Uint32N(40)}
		shards := []keys.Range{{Last: 7}, {First: 8, Last: slots - 1}}
		var all []*api.Item
		for n := range items {
			all = append(all, &api.Item{Place: &api.Place{StartedAt: int64(n), Key: keys.New(random.Uint32N(slots), uint64(n))}})
		}
		var seen []*api.Item
		for more := true; more; more = req.From != nil {
			if at := random.IntN(len(shards)); shards[at].First < shards[at].Last {
				middle := (shards[at].First + shards[at].Last) / 2
				shards = append(shards, keys.Range{First: middle + 1, Last: shards[at].Last})
				shards[at].Last = middle
			}
			page := new(api.Found)
			var missing []keys.Range
			for _, shard := range shards {
				if random.IntN(5) == 0 {
					missing = append(missing, shard)
					continue
				}
				own := &api.Search{NewestFirst: req.NewestFirst, From: FromIn(req, shard)}
				MergeFound(req, page, &api.Found{Items: slices.DeleteFunc(slices.Clone(all), func(item *api.Item) bool {
					return !shard.Contains(keys.Slot(item.Place.Key)) || Skips(own, item.Place)
				})})
			}
			seen = append(seen, page.Items...)
			req.From = NextCursor(req, page, missing)
			require.LessOrEqual(t, len(req.From.GetGaps()), len(shards))
		}
		slices.SortFunc(seen, func(a, b *api.Item) int { return int(a.Place.StartedAt - b.Place.StartedAt) })
		require.True(t, slices.Equal(all, seen), "seed %d", seed)
	}
}
