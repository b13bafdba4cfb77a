package documents

import (
	"context"
	"io"
	"sync/atomic"
)

// A swappable store can be replaced while an earlier check of its node is still under way.
type swappable struct{ current atomic.Pointer[Store] }

func newSwappable(store Store) *swappable {
	s := new(swappable)
	s.current.Store(&store)
	return s
}

func storeOf(node *Service) Store { return node.Store.(*swappable).get() }

func swapStore(node *Service, store Store) { node.Store.(*swappable).current.Store(&store) }

func (s *swappable) get() Store { return *s.current.Load() }

func (s *swappable) Put(ctx context.Context, object string, content *io.SectionReader) error {
	return s.get().Put(ctx, object, content)
}

func (s *swappable) Open(ctx context.Context, object string) (io.ReadCloser, error) {
	return s.get().Open(ctx, object)
}

func (s *swappable) Remove(ctx context.Context, object string) error {
	return s.get().Remove(ctx, object)
}

func (s *swappable) List(ctx context.Context, prefix string) ([]string, error) {
	return s.get().List(ctx, prefix)
}

func (s *swappable) Mount(ctx context.Context) (uint64, error) { return s.get().Mount(ctx) }
