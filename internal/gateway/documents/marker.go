package documents

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The problem: a flag cannot show that a node's store is the others'. Its folder may be private, or its disk not mounted. And
// a restored cluster has the rows of objects that the cluster which was backed up may still need.
//
// The rule: the catalog names a marker, which is an object that names a cluster, the store's owner. A node believes
// a store's answer to a write, to a removal or about a missing object only if the marker is there. Only the owner removes.
//
// The marker is written before the catalog names it, and never again by a node. So an empty store cannot pass for the true
// one, and only an operator, who knows that the former owner is gone or has another copy, can change the owner.
//
// A copy of the store has the marker too, so each use of the store ends by replacing the marker that the catalog names, with a
// compare-and-swap. Only one of two copies can win that, and the other lacks the marker from then on.

const markerPrefix = "owner-"

const shareTheStore = "give all nodes the same --documents, and mount its disk"

func markerOf(store uint64) string { return fmt.Sprintf("%s%016x", markerPrefix, store) }

// checkStore returns an error unless the store is the cluster's. For a removal, the cluster must also be its owner.
func (s *Service) checkStore(ctx context.Context, forRemoval bool) error {
	_, owner, err := s.readMarker(ctx)
	if err == nil && forRemoval && owner != s.Cluster() {
		return fmt.Errorf("deleted documents stay in the store, because it belongs to the cluster %q", owner)
	}
	return err
}

// readMarker asks the catalog again if the marker is missing, since another node may have just replaced it.
func (s *Service) readMarker(ctx context.Context) (store uint64, owner string, err error) {
	for missing := uint64(0); ; missing = store {
		store, err = s.chooseStore(ctx, 0)
		if err == nil && store == 0 {
			store, err = s.markStore(ctx, api.NextStore(rand.Uint64()>>1, 0), s.Cluster())
		}
		if err != nil {
			return 0, "", err
		}
		if store == missing {
			return 0, "", fmt.Errorf("this is not the cluster's store, since it lacks the file %s: %s", markerOf(store), shareTheStore)
		}
		marker, err := s.Store.Open(ctx, markerOf(store))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return 0, "", err
		}
		text, err := io.ReadAll(io.LimitReader(marker, 64))
		return store, strings.TrimSpace(string(text)), errors.Join(err, marker.Close())
	}
}

// renewMarker leaves the former marker in a store that another cluster owns.
func (s *Service) renewMarker(ctx context.Context) error {
	for {
		former, owner, err := s.readMarker(ctx)
		if err != nil {
			return err
		}
		next := api.NextStore(former, rand.Uint32())
		switch store, err := s.markStore(ctx, next, owner); {
		case err != nil, store == next && owner != s.Cluster():
			return err
		case store == next:
			return s.Store.Remove(ctx, markerOf(former))
		}
	}
}

// markStore proposes this node's store, and returns the one that the catalog has chosen.
func (s *Service) markStore(ctx context.Context, proposed uint64, cluster string) (store uint64, err error) {
	owner := strings.NewReader(cluster + "\n")
	if err := s.Store.Put(ctx, markerOf(proposed), io.NewSectionReader(owner, 0, owner.Size())); err != nil {
		return 0, err
	}
	store, err = s.chooseStore(ctx, proposed)
	if err == nil && store != proposed {
		err = s.Store.Remove(ctx, markerOf(proposed))
	}
	return store, err
}

func (s *Service) chooseStore(ctx context.Context, proposed uint64) (uint64, error) {
	response := s.ask(api.AsNode(ctx), &api.Request{Op: &api.Request_ChooseStore{ChooseStore: &api.ChooseStore{Proposed: proposed}}})
	if response.Code != api.Code_OK {
		return 0, fmt.Errorf("the catalog has not said which store is the cluster's: %s", response.Detail)
	}
	return response.Key, nil
}

// inOwnStore checks before a use of the store, so that a wrong one is left alone, and after it, since a disk may have been unmounted meanwhile.
func (s *Service) inOwnStore(ctx context.Context, forRemoval bool, use func() error) error {
	if err := s.checkStore(ctx, forRemoval); err != nil {
		return err
	}
	if err := use(); err != nil {
		return err
	}
	return s.renewMarker(ctx)
}
