package documents

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The problem: a flag cannot show that a node's store is the others'. Its folder may be private, or its disk not mounted. And
// a restored cluster has the rows of objects that the cluster which was backed up may still need.
//
// The rule: the catalog names a marker, which is an object that names a cluster, the store's owner. A node believes
// a store's answer to a write, to a removal or about a missing object only if the marker is there. Only the owner removes.
//
// A marker is written before the catalog names it, and never again by a node. So an empty store cannot pass for the true
// one, and only an operator, who knows that the former owner is gone or has another copy, can change the owner.
// Former markers stay, since backups name them.
//
// A copy of the store has the marker too; see admission.go.

const markerPrefix = "owner-"

const shareTheStore = "give all nodes the same --documents, and mount its disk"

var (
	errNoMarker   = errors.New("this is not the cluster's store, or it is an older copy")
	errUnwritable = errors.New("the store takes no new object")
)

// A marker is one that has been read from this node's store.
type marker struct {
	id    uint64
	owner string
}

func markerOf(id uint64) string { return fmt.Sprintf("%s%016x", markerPrefix, id) }

func (s *Service) readMarker(ctx context.Context, id uint64) (marker, error) {
	content, err := s.Store.Open(ctx, markerOf(id))
	if errors.Is(err, fs.ErrNotExist) {
		return marker{}, fmt.Errorf("%w, since it lacks the file %s: %s. If only this copy is left, write %s into a file of that name",
			errNoMarker, markerOf(id), shareTheStore, s.Cluster())
	}
	if err != nil {
		return marker{}, err
	}
	text, err := io.ReadAll(io.LimitReader(content, 64))
	return marker{id, strings.TrimSpace(string(text))}, errors.Join(err, content.Close())
}

func (s *Service) checkOwner(m marker) error {
	if m.owner != s.Cluster() {
		return fmt.Errorf("deleted documents stay in the store, because it belongs to the cluster %q: "+
			"if that is gone for good or has another copy, write %s into the file %s", m.owner, s.Cluster(), markerOf(m.id))
	}
	return nil
}

// chooseStore proposes a marker unless that is zero, and returns the one that the catalog names.
func (s *Service) chooseStore(ctx context.Context, proposed uint64) (uint64, error) {
	response := s.ask(api.AsNode(ctx), &api.Request{Op: &api.Request_ChooseStore{ChooseStore: &api.ChooseStore{Proposed: proposed}}})
	if response.Code != api.Code_OK {
		return 0, fmt.Errorf("the catalog has not said which store is the cluster's: %s", response.Detail)
	}
	return response.Key, nil
}

// putText removes what a failure has left, since no shard lists the object.
func (s *Service) putText(ctx context.Context, object, text string) error {
	err := s.Store.Put(ctx, object, io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errUnwritable, err), s.Store.Remove(ctx, object))
	}
	return nil
}

func (s *Service) has(ctx context.Context, object string) (bool, error) {
	content, err := s.Store.Open(ctx, object)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, content.Close()
}
