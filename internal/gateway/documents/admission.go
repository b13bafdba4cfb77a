package documents

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The problem: a copy of the store looks like the store, and a clone of its disk even has the same inode numbers.
//
// The rule: a node believes its store only once that is admitted. The store must have the node's sentinel; see sentinel.go.
// The node then writes a new marker, and the other nodes look for it.
//
//   - If a node with an admitted store answers, that decides.
//   - Otherwise most nodes must answer, and each that has the current marker must see the new one and its own sentinel.
//     One that has written, and now lacks the current marker, counts as silent, since its disk may only be unmounted.
//     The store must also have the sentinels that the shards know; see shard_sentinels.go.
//     The catalog then names the new marker, which shuts out the store of any node that has not answered, if that is another.
//
// So only one store is in use at a time. An admission lasts for as long as the store is the same mount, and has the marker and the sentinel.
// A node that has not answered may have had the newer copy. So only with the votes of all does a node say that an object is missing.
// See journal/2027-01-10-copies-of-the-store.md.

// An admission is compared by its address.
type admission struct {
	mount   uint64
	unheard unheardShards
}

// These bound the pause between two attempts of SeekAdmission.
const firstAdmissionPause, longestAdmissionPause = time.Second, time.Hour

var errStoreChanged = errors.New("the store was replaced while it was in use: " + shareTheStore)

// admitted returns nil unless the store has an admission that still holds. It returns errNoMarker for a store that cannot get one.
func (s *Service) admitted(ctx context.Context) (_ *admission, m marker, err error) {
	a := s.admission.Load()
	id, err := s.chooseStore(ctx, 0)
	if err != nil || id == 0 {
		return nil, m, err
	}
	m, err = s.readMarker(ctx, id)
	if errors.Is(err, errNoMarker) {
		s.admission.CompareAndSwap(a, nil)
	}
	if err != nil || a == nil {
		return nil, m, err
	}
	hasSentinel, err := s.hasSentinel(ctx)
	if err != nil {
		return nil, m, err
	}
	mount, err := s.Store.Mount(ctx)
	if err != nil {
		return nil, m, err
	}
	if !hasSentinel || mount != a.mount {
		s.admission.CompareAndSwap(a, nil)
		return nil, m, nil
	}
	return a, m, nil
}

// checkStore returns an error unless the store is the cluster's.
func (s *Service) checkStore(ctx context.Context) (*admission, marker, error) {
	a, m, err := s.admitted(ctx)
	if a != nil || err != nil {
		return a, m, err
	}
	if err := s.admit(ctx, false); err != nil {
		return nil, m, err
	}
	a, m, err = s.admitted(ctx)
	if a == nil && err == nil {
		err = errStoreChanged
	}
	return a, m, err
}

// noRemoval is the id of no shard.
const noRemoval = 0

// inOwnStore checks before a change of the store, so that a wrong one is left alone, and after it, since a disk may have been unmounted meanwhile.
// A removal names the shard that has discarded the objects.
func (s *Service) inOwnStore(ctx context.Context, removesFor uint64, change func() error) error {
	forRemoval := removesFor != noRemoval
	before, m, err := s.checkStore(ctx)
	if forRemoval && errors.Is(err, errUnwritable) && s.checkOwner(m) == nil {
		// A full store has no room for the admission, until this has made some. The removal is repeated after that.
		return errors.Join(err, change())
	}
	if err == nil && forRemoval {
		err = s.checkOwner(m)
	}
	if err == nil && forRemoval {
		err = s.requireShards(ctx, before, removesFor)
	}
	if err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	err = s.changes.do(ctx, func(ctx context.Context) error {
		a, _, err := s.admitted(ctx)
		if err != nil || a == nil {
			return cmp.Or(err, errStoreChanged)
		}
		return s.leaveSentinel(ctx, a.mount, false)
	})
	if err == nil && s.admission.Load() != before {
		err = errStoreChanged
	}
	return err
}

// openInOwnStore returns fs.ErrNotExist only if the cluster's store lacks the object, and no node can have written it to another.
func (s *Service) openInOwnStore(ctx context.Context, object string) (io.ReadCloser, error) {
	before, m, err := s.checkStore(ctx)
	if err != nil { // It is not wrapped, since a missing folder must not pass for a missing object.
		return nil, errors.New(err.Error())
	}
	content, err := s.Store.Open(ctx, object)
	if !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	if unconfirmed := s.confirmations.do(ctx, func(ctx context.Context) error { return s.confirmCurrent(ctx, m.id) }); unconfirmed != nil {
		return nil, unconfirmed
	}
	if unconfirmed := s.requireShards(ctx, before, s.Shards()...); unconfirmed != nil { // It is not wrapped either.
		return nil, errors.New(unconfirmed.Error())
	}
	if after, _, _ := s.admitted(ctx); after != before {
		return nil, errStoreChanged
	}
	return nil, err
}

// SeekAdmission spares the first upload the wait for that, and lets the node decide about the stores of others.
// It begins once the catalog names a marker. Nobody waits for it, so it does not pass over a silent node.
func (s *Service) SeekAdmission(ctx context.Context, hasMarker func() bool) {
	for pause := firstAdmissionPause; nap.For(ctx, pause); {
		if !hasMarker() {
			continue
		}
		err := s.admit(ctx, true)
		if err == nil {
			return
		}
		if ctx.Err() == nil {
			s.Logger.Warn("the store of documents is not admitted yet", "error", err)
		}
		pause = min(2*pause, longestAdmissionPause)
	}
}

func (s *Service) admit(ctx context.Context, needsAll bool) error {
	err := s.admissions.do(ctx, func(ctx context.Context) error {
		a, m, err := s.admitted(ctx)
		if a != nil || err != nil {
			return err
		}
		mount, err := s.Store.Mount(ctx)
		if err != nil {
			return err
		}
		if hasSentinel, err := s.hasSentinel(ctx); m.id != 0 && (err != nil || !hasSentinel) {
			return cmp.Or(err, s.lostSentinel())
		}
		if err := s.proveShared(ctx, m, needsAll); err != nil {
			return err
		}
		if err := s.leaveSentinel(ctx, mount, true); err != nil {
			return err
		}
		s.wasExposed.Store(false)
		s.admission.Store(&admission{mount: mount})
		return nil
	})
	if errors.Is(err, errWaitsForAll) && !needsAll { // It has shared an attempt of SeekAdmission.
		return s.admit(ctx, false)
	}
	return err
}

// proveShared takes the marker that the catalog names. If there is none, the first node to propose one has the cluster's store.
func (s *Service) proveShared(ctx context.Context, current marker, needsAll bool) error {
	for {
		next := marker{api.NextStore(current.id, rand.Uint32()), current.owner}
		if current.id == 0 {
			next = marker{api.NextStore(rand.Uint64()>>1, rand.Uint32()), s.Cluster()}
		}
		if err := s.putText(ctx, markerOf(next.id), next.owner+"\n"); err != nil {
			return err
		}
		if current.id != 0 {
			if isAttested, err := s.hearAll(ctx, next.id, needsAll); isAttested || err != nil {
				return errors.Join(err, s.Store.Remove(ctx, markerOf(next.id)))
			}
		}
		chosen, err := s.chooseStore(ctx, next.id)
		if err != nil || chosen == next.id {
			return err
		}
		if err := s.Store.Remove(ctx, markerOf(next.id)); err != nil {
			return err
		}
		current, err = s.readMarker(ctx, chosen)
		if err != nil {
			return err
		}
	}
}

// hearAll is countVotes with the shards' evidence. It asks both at once, so that a silent shard adds nothing to the wait for a silent node.
func (s *Service) hearAll(ctx context.Context, next uint64, needsAll bool) (isAttested bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shards := s.Shards()
	checked := make(chan shardCheck, 1)
	go func() { checked <- s.checkShards(ctx, shards) }()
	isAttested, err := s.countVotes(ctx, next, needsAll)
	if err != nil || isAttested && !s.wasExposed.Load() {
		return isAttested, err
	}
	c := <-checked
	if err := c.refusal(); err != nil || !needsAll || len(c.answered) == len(shards) {
		return isAttested, err
	}
	return false, errWaitsForAll
}
