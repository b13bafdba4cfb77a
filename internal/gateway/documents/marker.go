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
// A copy of the store has the marker too, so the marker's name includes the store's location. The catalog takes another location
// only if an operator has put the next marker there. From then on the former store lacks the marker that the catalog names.

const markerPrefix = "owner-"

const shareTheStore = "give all nodes the same --documents, and mount its disk"

func markerOf(store uint64) string { return fmt.Sprintf("%s%016x", markerPrefix, store) }

// checkStore returns an error unless the store is the cluster's. For a removal, the cluster must also be its owner.
func (s *Service) checkStore(ctx context.Context, forRemoval bool) error {
	store, err := s.chooseStore(ctx, 0)
	if err != nil {
		return err
	}
	location, err := s.Store.Location(ctx)
	if err != nil { // It is not wrapped, since a missing folder must not pass for a missing object.
		return fmt.Errorf("%v: %s", err, shareTheStore)
	}
	if store == 0 {
		store, err = s.markStore(ctx, location)
	}
	if err == nil && uint32(store) != location {
		store, err = s.followMove(ctx, store, location)
	}
	if err != nil {
		return err
	}
	marker, err := s.Store.Open(ctx, markerOf(store))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("this is not the cluster's store, since it lacks the file %s: %s", markerOf(store), shareTheStore)
	}
	if err != nil {
		return err
	}
	defer marker.Close()
	text, err := io.ReadAll(io.LimitReader(marker, 64))
	if owner := strings.TrimSpace(string(text)); err == nil && forRemoval && owner != s.Cluster() {
		return fmt.Errorf("deleted documents stay in the store, because it belongs to the cluster %q: "+
			"if that is gone for good or has another copy, write %s into the file %s", owner, s.Cluster(), markerOf(store))
	}
	return err
}

// followMove returns the id of a store at this location, if an operator has declared it to be the cluster's.
func (s *Service) followMove(ctx context.Context, store uint64, location uint32) (uint64, error) {
	next := api.NextStore(store, location)
	marker, err := s.Store.Open(ctx, markerOf(next))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("this is not the cluster's store, though it may be a copy: %s. To use a copy instead, which must have been made "+
			"after the cluster's last upload, copy its file %s to %s", shareTheStore, markerOf(store), markerOf(next))
	}
	if err != nil {
		return 0, err
	}
	_ = marker.Close() // Nothing was read.
	store, err = s.chooseStore(ctx, next)
	if err == nil && store != next {
		err = fmt.Errorf("the cluster's store has moved elsewhere: %s", shareTheStore)
	}
	return store, err
}

// markStore proposes this node's store, and returns the one that the catalog has chosen.
func (s *Service) markStore(ctx context.Context, location uint32) (store uint64, err error) {
	proposed := api.NextStore(rand.Uint64()>>1, location)
	owner := strings.NewReader(s.Cluster() + "\n")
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
	return s.checkStore(ctx, forRemoval)
}
