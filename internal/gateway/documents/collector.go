package documents

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	collectEvery       = 5 * time.Second
	concurrentRemovals = 16
)

// KeepCollecting removes the objects that some shards have discarded, until ctx ends. It is harmless if two nodes do so for one shard.
func (s *Service) KeepCollecting(ctx context.Context, shards func() []uint64) {
	for nap.For(ctx, collectEvery) {
		for _, shard := range shards() {
			s.Collect(ctx, shard)
		}
	}
}

// Collect ends when a shard has nothing left, or after a page with a failure. What has failed stays listed.
func (s *Service) Collect(ctx context.Context, shard uint64) {
	for {
		page := s.ask(ctx, &api.Request{Op: &api.Request_ListDiscards{ListDiscards: &api.ListDiscards{Shard: shard}}}).GetDiscards().GetDiscards()
		var removals errgroup.Group
		removals.SetLimit(concurrentRemovals)
		removing, cancel := context.WithTimeout(ctx, storeTimeout(0))
		for _, d := range page {
			removals.Go(func() error { return s.remove(removing, d) })
		}
		err := removals.Wait()
		cancel()
		if err != nil || len(page) == 0 {
			return
		}
	}
}

func (s *Service) remove(ctx context.Context, d *api.Discard) error {
	if err := s.Store.Remove(ctx, d.Object); err != nil {
		s.outage(err)
		return err
	}
	if s.ask(ctx, &api.Request{Op: &api.Request_ForgetDiscard{ForgetDiscard: d}}).Code != api.Code_OK {
		return io.ErrNoProgress
	}
	return nil
}
