package documents

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The problem: a node's sentinel exposes an older copy only while that node runs and has its disk.
//
// The rule: the commit of an upload or a removal leaves the writer's sentinel in the shard, and a store must have those of every shard.
//
// An admission that no admitted node decides asks the shards beside the votes, and passes over one that is silent, so that an outage stops
// no other shard's uploads. The node goes on asking until each has answered once, and gives up its admission if one exposes the store.
// Until then it removes nothing for such a shard, and calls no object missing.
//
// The sentinels in a restored backup do not count. A copy that is made file by file during uploads has all that the backup needs,
// and yet no sentinel of a busy node, since each is replaced before its turn comes.

// A shardCheck compares the store with what some shards know.
type shardCheck struct {
	answered []uint64
	lacking  []sentinel
	err      error
}

func (c shardCheck) refusal() error {
	if c.err != nil || len(c.lacking) == 0 {
		return c.err
	}
	return olderCopy("the shards' latest writes", c.lacking...)
}

func (s *Service) listDiscards(ctx context.Context, shard uint64) *api.Discards {
	return s.ask(ctx, &api.Request{Op: &api.Request_ListDiscards{ListDiscards: &api.ListDiscards{Shard: shard}}}).GetDiscards()
}

func (s *Service) checkShards(ctx context.Context, shards []uint64) (c shardCheck) {
	asking, cancel := context.WithTimeout(api.AsNode(ctx), voteTimeout)
	defer cancel()
	pages := make([]*api.Discards, len(shards))
	var all sync.WaitGroup
	for i, shard := range shards {
		all.Go(func() { pages[i] = s.listDiscards(asking, shard) })
	}
	all.Wait()
	var latest []*api.Sentinel
	for i, page := range pages {
		if page != nil {
			c.answered = append(c.answered, shards[i])
		}
		for _, known := range page.GetSentinels().GetLatest() {
			if known.Cluster == s.Cluster() {
				latest, _ = api.WithSentinel(latest, known)
			}
		}
	}
	if len(latest) == 0 {
		return c
	}
	var objects []string
	objects, c.err = s.Store.List(ctx, sentinelPrefix)
	highest := map[uint64]uint64{}
	for _, object := range objects {
		if found, ok := parseSentinel(object); ok {
			highest[found.series] = max(highest[found.series], found.number)
		}
	}
	for _, known := range latest {
		series, _ := strconv.ParseUint(known.Series, 16, 64) // Only latestSentinel writes it.
		if wanted := (sentinel{series, known.Number, known.Nonce}); highest[series] <= wanted.number && !slices.Contains(objects, wanted.String()) {
			c.lacking = append(c.lacking, wanted)
		}
	}
	return c
}

// unheardShards are those whose sentinels have yet to be looked for under an admission.
type unheardShards struct {
	mu    sync.Mutex
	heard map[uint64]bool
	// none says that all have answered. Any later shard has its rows from one of those.
	none bool
}

// among notes the shards that have answered, and returns those of the cluster that never have.
func (u *unheardShards) among(shards []uint64, answered ...uint64) []uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.none {
		return nil
	}
	if u.heard == nil {
		u.heard = map[uint64]bool{}
	}
	for _, shard := range answered {
		u.heard[shard] = true
	}
	unheard := slices.DeleteFunc(slices.Clone(shards), func(shard uint64) bool { return u.heard[shard] })
	u.none = len(unheard) == 0
	return unheard
}

// reviewAdmission asks the shards that have not answered under an admission, and returns those that are still silent.
func (s *Service) reviewAdmission(ctx context.Context, a *admission) (silent []uint64, _ error) {
	shards := s.Shards()
	c := s.checkShards(ctx, a.unheard.among(shards))
	if c.err == nil && len(c.lacking) > 0 {
		// A listing can miss a sentinel that is being replaced. Some shard then knows of a later one.
		again := s.checkShards(ctx, shards)
		c.lacking = slices.DeleteFunc(c.lacking, func(missed sentinel) bool { return !slices.Contains(again.lacking, missed) })
		c.answered = slices.DeleteFunc(c.answered, func(shard uint64) bool { return !slices.Contains(again.answered, shard) })
		c.err = again.err
	}
	if c.err == nil && len(c.lacking) > 0 {
		s.wasExposed.Store(true)
		s.admission.CompareAndSwap(a, nil)
	}
	if err := c.refusal(); err != nil {
		return nil, err
	}
	return a.unheard.among(shards, c.answered...), nil
}

// requireShards returns an error unless some shards are known not to expose the store of an admission.
func (s *Service) requireShards(ctx context.Context, a *admission, shards ...uint64) error {
	isRequired := func(shard uint64) bool { return slices.Contains(shards, shard) }
	if !slices.ContainsFunc(a.unheard.among(s.Shards()), isRequired) {
		return nil
	}
	silent, err := s.reviewAdmission(ctx, a)
	if slices.ContainsFunc(silent, isRequired) {
		return fmt.Errorf("the store may be an older copy, since shards %v have not said what was last written to it", silent)
	}
	return err
}
