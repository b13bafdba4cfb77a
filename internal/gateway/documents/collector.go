package documents

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	collectEvery       = 5 * time.Second
	removalTimeout     = time.Minute
	concurrentRemovals = 16
)

// KeepCollecting removes the objects that some shards have discarded, until ctx ends. It is harmless if two nodes do so for one shard.
func (s *Service) KeepCollecting(ctx context.Context, shards func() []uint64) {
	for nap.For(ctx, collectEvery) {
		s.review(ctx)
		left := 0
		for _, shard := range shards() {
			left += s.Collect(ctx, shard)
		}
		s.Unremoved.Store(int64(left))
	}
}

// review lets a shard that was silent at the admission expose the store.
func (s *Service) review(ctx context.Context) {
	if a := s.admission.Load(); a != nil {
		ctx, cancel := context.WithTimeout(ctx, removalTimeout)
		defer cancel()
		if _, err := s.reviewAdmission(ctx, a); err != nil {
			s.report(err)
		}
	}
}

// Collect ends when a shard has nothing left, or after a page with a failure. It returns the size of that page, which stays listed.
func (s *Service) Collect(ctx context.Context, shard uint64) (left int) {
	for {
		page := s.listDiscards(ctx, shard).GetDiscards()
		if len(page) == 0 || !s.remove(ctx, shard, page) {
			return len(page)
		}
	}
}

func (s *Service) remove(ctx context.Context, shard uint64, page []*api.Discard) bool {
	removing, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	if err := s.inOwnStore(removing, shard, func() error {
		return forEach(page, func(d *api.Discard) error { return s.Store.Remove(removing, d.Object) })
	}); err != nil {
		s.report(err)
		return false
	}
	return forEach(page, func(d *api.Discard) error {
		d.Sentinel = s.latestSentinel()
		if response := s.ask(ctx, &api.Request{Op: &api.Request_ForgetDiscard{ForgetDiscard: d}}); response.Code != api.Code_OK {
			return errors.New(response.Detail)
		}
		return nil
	}) == nil
}

func forEach(page []*api.Discard, do func(*api.Discard) error) error {
	var all errgroup.Group
	all.SetLimit(concurrentRemovals)
	for _, d := range page {
		all.Go(func() error { return do(d) })
	}
	return all.Wait()
}
