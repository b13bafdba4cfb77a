package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// These take the place of the reads that cover a whole cluster, where that is too large to be read.

// endOfFeed returns each shard's present place in the feed. The run must not have made an instance yet.
func (a *actor) endOfFeed() (places []place, err error) {
	var got reflection
	if err := a.askEveryShard(get("/api/v1/counts"), &got, &got); err != nil {
		return nil, err
	}
	for _, part := range got.Position {
		places = append(places, place{position: position{part}.String()})
	}
	return places, nil
}

// askEveryShard repeats a question until no shard is missing. within is the part of answer that says so.
func (a *actor) askEveryShard(m message, answer any, within *reflection) error {
	var last record.Exchange
	a.persist(func() record.Exchange {
		*within = reflection{}
		last = a.exchange(a.ctx, a.anyNode(), m, answer).Exchange
		if len(within.MissingShards) > 0 {
			return record.Exchange{}
		}
		return last
	})
	if !last.OK() || len(within.MissingShards) > 0 {
		return fmt.Errorf("%s lacks the shards %v: %s", m.path, within.MissingShards, last)
	}
	return nil
}

// searchOwn returns every instance of the run's processes that the views have.
func (a *actor) searchOwn() (keys []record.Key, err error) {
	for page := (object{"limit": 1000}); ; {
		var got struct {
			reflection
			Items []struct{ ProcessInstanceKey record.Key }
			Page  struct {
				HasMore   bool
				EndCursor string
			}
		}
		body := object{"filter": object{"processDefinitionId": object{"$like": a.prefix + "*"}}, "page": page}
		if err := a.askEveryShard(post("/v2/process-instances/search?allowPartial=true", body), &got, &got.reflection); err != nil {
			return nil, err
		}
		for _, item := range got.Items {
			keys = append(keys, item.ProcessInstanceKey)
		}
		if !got.Page.HasMore {
			return keys, nil
		}
		page["after"] = got.Page.EndCursor
	}
}

// knownOwn returns the instances that an acknowledgement, the feed or a search has shown. The last two
// come from separate tables, and either finds an instance that no client was told of.
func (a *actor) knownOwn() (map[record.Key]bool, error) {
	a.consume(&a.feed)
	known := maps.Clone(a.feed.seen)
	found, err := a.searchOwn()
	for _, key := range found {
		known[key] = true
	}
	for s := range a.acknowledged {
		if s.op == record.Start {
			known[s.key] = true
		}
	}
	return known, err
}

// listOwn is list for the run's own instances. Each is looked for on the shard of its key,
// and every shard is asked for all that it lists outside its own range.
func (a *actor) listOwn() (map[record.Key][]int, error) {
	known, failure := a.knownOwn()
	if failure != nil {
		return nil, failure
	}
	type stretch struct {
		shard       int
		after, last record.Key
	}
	var stretches []stretch
	listed := map[record.Key][]int{}
	shards := a.Layout().Shards
	for _, shard := range shards {
		stretches = append(stretches, stretch{shard.ID, 0, max(shard.FirstKey, 1) - 1}, stretch{shard.ID, shard.LastKey, math.MaxInt64})
	}
	for key := range known {
		listed[key] = nil
		if i := slices.IndexFunc(shards, func(s record.Shard) bool { return s.FirstKey <= key && key <= s.LastKey }); i >= 0 {
			stretches = append(stretches, stretch{shards[i].ID, key - 1, key})
		}
	}
	var mu sync.Mutex
	inParallel(a, slices.Values(stretches), func(a *actor, s stretch) {
		keys, err := a.listBetween(s.shard, s.after, s.last, 1)
		mu.Lock()
		defer mu.Unlock()
		failure = cmp.Or(failure, err)
		for _, key := range keys {
			listed[key] = append(listed[key], s.shard)
		}
	})
	return listed, failure
}
