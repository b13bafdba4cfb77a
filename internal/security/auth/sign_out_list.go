package auth

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: nodes judge a token by its signature alone, so a copy of the cookie would outlive the sign-out on all of them.
//
// So the cluster keeps a list of the tokens that were signed out, until they expire. Each node works from its own copy,
// which it keeps on disk. A node refuses a token at once, and repeats it to the cluster until that has it.

const (
	// shareEvery is how often a node exchanges sign-outs with the cluster.
	shareEvery = 2 * time.Second
	// exchangeTimeout bounds the wait of a sign-out or a renewal for the cluster, and firstListTimeout that of people's
	// requests at a node that has just started. After that the node's copy must do, or a catalog that is down would lock everybody out.
	exchangeTimeout, firstListTimeout = 2 * time.Second, 10 * time.Second
)

var errSignedOut = errors.New("this token has been signed out: sign in again")

// A SignOutList is the cluster's list.
type SignOutList interface {
	Add(context.Context, *record.SignOut) error
	// After returns the entries whose sequence numbers are higher than one, in order.
	After(ctx context.Context, sequence uint64) ([]*record.SignOut, error)
	// RestoredAt returns when the cluster began from a backup, or the zero time. It does not wait.
	RestoredAt() time.Time
}

// A sharing is a node's link to the cluster's list.
type sharing struct {
	SignOutList
	// firstList ends once the node has the list, or has given up waiting for it.
	firstList context.Context
}

// signOuts is a node's copy of the list.
type signOuts struct {
	mu sync.RWMutex
	// all has when each token expires, and unshared the part of that which the cluster may lack.
	all, unshared map[digest]time.Time
	// sequence is that of the last entry that has come from the cluster.
	sequence uint64
	// unsaved says that the file is out of date.
	unsaved bool

	shared atomic.Pointer[sharing]
	// file may be empty. saving keeps an older copy from replacing a newer one.
	file   string
	saving sync.Mutex
}

// loadSignOuts returns a usable list even with an error. The cluster has all that it was told.
func loadSignOuts(file string) (*signOuts, error) {
	s := &signOuts{all: map[digest]time.Time{}, unshared: map[digest]time.Time{}, file: file}
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	var saved record.Ack
	err = errors.Join(err, saved.UnmarshalVT(text))
	for _, entry := range saved.SignOuts {
		var claims digest
		copy(claims[:], entry.Claims)
		s.all[claims] = time.UnixMilli(entry.Until)
		if entry.Sequence == 0 {
			s.unshared[claims] = s.all[claims]
		}
	}
	return s, err
}

// save writes the list as the cluster's reply has it. An entry that the cluster may lack has no sequence number.
func (s *signOuts) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	if !s.unsaved || s.file == "" {
		s.mu.Unlock()
		return nil
	}
	var saved record.Ack
	for claims, until := range s.all {
		entry := &record.SignOut{Claims: claims[:], Until: until.UnixMilli()}
		if _, unshared := s.unshared[claims]; !unshared {
			entry.Sequence = 1
		}
		saved.SignOuts = append(saved.SignOuts, entry)
	}
	s.unsaved = false
	s.mu.Unlock()
	text, _ := saved.MarshalVT()
	next, err := os.OpenFile(s.file+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err == nil {
		_, err = next.Write(text)
		err = errors.Join(err, next.Close())
	}
	if err == nil {
		err = os.Rename(next.Name(), s.file)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved = s.unsaved || err != nil
	return err
}

// refuses reports whether a token is signed out, or may be. No backup has the sign-outs that came after it, so a
// restore ends all of people's earlier tokens. The browser of one who is still signed in renews its own.
func (s *signOuts) refuses(ctx context.Context, g grant) bool {
	if shared := s.shared.Load(); shared != nil && g.maySignOut {
		select {
		case <-shared.firstList.Done():
		case <-ctx.Done():
			return true
		}
		if !g.issuedAt.IsZero() && g.issuedAt.Before(shared.RestoredAt().Truncate(time.Second)) {
			return true
		}
	}
	return s.has(g.claims)
}

func (s *signOuts) has(d digest) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, found := s.all[d]
	return found
}

func (s *signOuts) add(d digest, until time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unshared) >= record.MaxSignOuts {
		return errors.New("too many sign-outs are waiting for the catalog")
	}
	s.all[d] = until
	s.unshared[d] = until
	s.unsaved = true
	return nil
}

// send stops at the first failure, and leaves the rest for the next time.
func (s *signOuts) send(ctx context.Context, list SignOutList) error {
	s.mu.RLock()
	unshared := maps.Clone(s.unshared)
	s.mu.RUnlock()
	for claims, until := range unshared {
		if err := list.Add(ctx, &record.SignOut{Claims: claims[:], Until: until.UnixMilli()}); err != nil {
			return err
		}
		s.mu.Lock()
		delete(s.unshared, claims)
		s.mu.Unlock()
	}
	return nil
}

// fetch also forgets the tokens that have expired.
func (s *signOuts) fetch(ctx context.Context, list SignOutList) error {
	s.mu.RLock()
	sequence := s.sequence
	s.mu.RUnlock()
	shared, err := list.After(ctx, sequence)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entry := range shared {
		s.all[digest(entry.Claims)] = time.UnixMilli(entry.Until)
		s.sequence = max(s.sequence, entry.Sequence)
		s.unsaved = true
	}
	hasExpired := func(_ digest, until time.Time) bool { return time.Now().After(until) }
	maps.DeleteFunc(s.all, hasExpired)
	maps.DeleteFunc(s.unshared, hasExpired)
	return err
}

// now runs send or fetch for a request, which waits only briefly. ShareSignOuts makes up for a failure.
func (s *signOuts) now(exchange func(context.Context, SignOutList) error) {
	if shared := s.shared.Load(); shared != nil {
		ctx, cancel := context.WithTimeout(context.Background(), exchangeTimeout)
		defer cancel()
		_ = exchange(ctx, shared)
	}
}

// ShareSignOuts keeps the node's sign-outs and the cluster's in step, until ctx ends.
func (s *SignIn) ShareSignOuts(ctx context.Context, list SignOutList) {
	own := s.provider.signOuts
	firstList, endWait := context.WithTimeout(ctx, firstListTimeout)
	defer endWait()
	own.shared.Store(&sharing{list, firstList})
	for failing := false; ; {
		if own.fetch(ctx, list) == nil {
			endWait()
		}
		err := errors.Join(own.send(ctx, list), own.save())
		if err != nil && !failing {
			s.provider.logger.Warn("cannot tell the cluster of a sign-out or save it, so that token may still be accepted; trying again", "error", err)
		}
		failing = err != nil
		pause := shareEvery
		if firstList.Err() == nil {
			pause /= 20
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}
