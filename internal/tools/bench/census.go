package bench

import (
	"context"
	"slices"
	"sync"

	"github.com/millrace-io/millrace/client"
)

// listInstances returns the sorted key of every instance that the shards hold.
func (r *run) listInstances() (keys []int64) {
	cluster, err := ask(r, r.reader.Cluster)
	if err != nil {
		r.abort(err)
	}
	pages := make([][]int64, len(cluster.Shards))
	r.each("listing shards", len(pages), func(i int) {
		for after := int64(0); ; {
			page, err := ask(r, func(ctx context.Context) ([]int64, error) {
				return r.reader.ShardInstances(ctx, cluster.Shards[i].ID, after)
			})
			if err != nil {
				r.abort(err)
			}
			if len(page) == 0 {
				return
			}
			pages[i] = append(pages[i], page...)
			after = page[len(page)-1]
		}
	})
	keys = slices.Concat(pages...)
	slices.Sort(keys)
	return keys
}

// earlierInstances spares the census from reading those that were there before.
func (r *run) earlierInstances() []int64 {
	if r.cfg.Generators > 1 {
		return nil
	}
	return r.listInstances()
}

// census compares the shards' own lists with the starts that were acknowledged.
// Journals can show that nothing is lost; only this shows that nothing was made
// twice or in spite of a refusal. Each of several generators would have to read
// the instances of all the others, so they take it only where refusals are the point.
func (r *run) census(m *meter, earlier []int64) {
	if r.cfg.Generators > 1 && !r.everyCensus {
		return
	}
	listed := r.listInstances()
	outsiders := r.crossOff(listed, earlier)
	children := callCount{of: map[item]int{}}
	r.each("reading unknown instances", len(outsiders), func(i int) {
		instance, _ := ask(r, func(ctx context.Context) (client.Instance, error) { return r.reader.Instance(ctx, outsiders[i]) })
		switch it, ours := r.recognise(instance.BusinessID); {
		case !ours || it.number%r.cfg.Generators != r.cfg.Generator:
		case it.role == mixed && instance.ParentInstanceKey != 0:
			children.add(it)
		default:
			r.wrong(it, "instance %d exists, though its start was refused or acknowledged with another key", outsiders[i])
		}
	})
	r.checkChildren(children.of)
	m.add(countCensuses, 1)
}

// A callCount counts the children that the shards list, by the item whose business id they have.
type callCount struct {
	mu sync.Mutex
	of map[item]int
}

func (c *callCount) add(parent item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.of[parent]++
}

// checkChildren compares the children that exist with the calls that were made.
func (r *run) checkChildren(found map[item]int) {
	for _, c := range r.cohorts {
		for i := 0; c.role == mixed && i < len(c.keys); i++ {
			it := c.item(i)
			calls := 0
			if c.keys[i] > 0 {
				calls = r.mixedPlan(it).children()
			}
			if found[it] != calls {
				r.wrong(it, "it makes %d calls, but the shards list %d children of it", calls, found[it])
			}
		}
	}
}

// crossOff returns the listed keys that are neither earlier nor acknowledged.
func (r *run) crossOff(listed, earlier []int64) (outsiders []int64) {
	claimed := make([]bool, len(listed))
	for _, c := range r.cohorts {
		for i, key := range c.keys {
			if key <= 0 || c.role == narrow || c.role == flooding || c.role == stray {
				continue
			}
			switch at, found := slices.BinarySearch(listed, key); {
			case !found && r.season != nil: // It was checked before it expired.
			case !found:
				r.wrong(c.item(i), "instance %d was acknowledged, but no shard lists it", key)
			case claimed[at]:
				r.wrong(c.item(i), "key %d was given to another start as well", key)
			default:
				claimed[at] = true
			}
		}
	}
	for at, key := range listed {
		if _, old := slices.BinarySearch(earlier, key); !claimed[at] && !old {
			outsiders = append(outsiders, key)
		}
	}
	return outsiders
}
