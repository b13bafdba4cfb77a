package documents

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Peers asks the other nodes to vote on a marker, and returns how many there are. It delivers at most one vote of each.
type Peers func(ctx context.Context, marker uint64) (votes <-chan api.StoreCheck_Vote, count int)

const voteTimeout = 2 * time.Second

// silent stands for the vote of a node that has not answered.
const silent = api.StoreCheck_ASKED

var errWaitsForAll = errors.New("not all nodes and shards have said whether this node's store is theirs")

// votesOn yields one vote for each other node.
func (s *Service) votesOn(ctx context.Context, marker uint64) iter.Seq[api.StoreCheck_Vote] {
	return func(yield func(api.StoreCheck_Vote) bool) {
		if s.Peers == nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, voteTimeout)
		defer cancel()
		votes, count := s.Peers(ctx, marker)
		for range count {
			vote := silent
			select {
			case vote = <-votes:
			case <-ctx.Done():
			}
			if !yield(vote) {
				return
			}
		}
	}
}

// countVotes returns an error unless the votes admit this node's store. It reports whether a node with an admitted store has decided that.
func (s *Service) countVotes(ctx context.Context, next uint64, needsAll bool) (isAttested bool, _ error) {
	nodes := 1
	counts := map[api.StoreCheck_Vote]int{}
	for vote := range s.votesOn(ctx, next) {
		switch vote {
		case api.StoreCheck_SHARED_AND_ADMITTED:
			return true, nil
		case api.StoreCheck_OTHER_AND_ADMITTED:
			return false, errors.New("this is a copy of the cluster's store, since a node that uses that does not see what this one writes: " + shareTheStore)
		case api.StoreCheck_SHUT_OUT:
			counts[silent]++
		default:
			counts[vote]++
		}
		nodes++
	}
	switch {
	case counts[api.StoreCheck_OTHER] > 0:
		return false, errors.New("the nodes have different copies of the store: " + shareTheStore)
	case counts[api.StoreCheck_OUTDATED] > 0:
		return false, errors.New("the store lacks another node's latest writes, and that node's log says what to do")
	case 2*counts[silent] >= nodes:
		return false, errors.New("too few nodes have said whether they share this node's store")
	case needsAll && counts[silent] > 0:
		return false, errWaitsForAll
	}
	return false, nil
}

// confirmCurrent returns an error if some node may have written to another store than this, which has the catalog's marker.
func (s *Service) confirmCurrent(ctx context.Context, current uint64) error {
	for vote := range s.votesOn(ctx, current) {
		if vote != api.StoreCheck_SHARED && vote != api.StoreCheck_SHARED_AND_ADMITTED && vote != api.StoreCheck_ABSTAINS {
			return errors.New("the store lacks a document's object and may be an older copy, since a node is silent or has another store: " + shareTheStore)
		}
	}
	return nil
}

// Vote says whether this node's store has a marker that is in another node's. With an error, the node is to stay silent.
func (s *Service) Vote(ctx context.Context, marker uint64) (api.StoreCheck_Vote, error) {
	ctx, cancel := context.WithTimeout(ctx, voteTimeout)
	defer cancel()
	isShared, err := s.has(ctx, markerOf(marker))
	if err != nil {
		return silent, err
	}
	switch a, _, err := s.admitted(ctx); {
	case errors.Is(err, errNoMarker):
		if saved, err := loadSentinel(s.SentinelFile); saved == nil {
			return api.StoreCheck_ABSTAINS, err
		}
		return api.StoreCheck_SHUT_OUT, nil
	case err != nil:
		return silent, err
	case a != nil && isShared:
		return api.StoreCheck_SHARED_AND_ADMITTED, nil
	case a != nil:
		return api.StoreCheck_OTHER_AND_ADMITTED, nil
	case !isShared:
		return api.StoreCheck_OTHER, nil
	}
	hasSentinel, err := s.hasSentinel(ctx)
	if err != nil || hasSentinel {
		return api.StoreCheck_SHARED, err
	}
	s.report(s.lostSentinel())
	return api.StoreCheck_OUTDATED, nil
}
