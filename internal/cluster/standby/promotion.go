package standby

import (
	"errors"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/restore"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// Promoting a standby.
//
// The problem: the claim stops the primary, and cannot be undone.
//
// The invariant: all that can fail comes before the claim.
//
// The steps:
//
//  1. Every node stops following the primary, since a mirror cannot go back to an earlier point.
//  2. The founder chooses the newest point, and every node checks and loads that one.
//  3. The founder reserves a range of keys, and claims the primary's place.
//  4. The primary may have added a point before it saw the claim. The cluster begins from that if no node has trouble
//     with it, and otherwise from the first.

// A standby that outranks another waits this often, for so long, for that one to withdraw.
const claimAttempts, claimAgainAfter = 25, 200 * time.Millisecond

// A promotion belongs to the founder's control loop.
type promotion struct {
	*Standby
	first   *record.Change
	backups backup.Place
	done    func(*restore.Origin, error)

	// origin is the point that all nodes have loaded.
	origin     *restore.Origin
	generation uint32
	// passedOver is as in Status.
	passedOver string
}

// Promote runs on the founder. It claims the primary's place, and makes first the first change of a cluster that begins from the newest point.
// It claims nothing unless every node has loaded that point. After an error the node is still a standby. backups is as for Origin.Refound.
func (s *Standby) Promote(first *record.Change, backups backup.Place, done func(*restore.Origin, error)) {
	p := &promotion{Standby: s, first: first, backups: backups, done: done}
	if s.reserver == 0 {
		s.reserver = first.Cluster
	}
	var b *backup.Backup
	s.prepare(first.Members, nil, p.then(func() {
		s.onStorage(0, func() (err error) {
			b, err = s.primary.choose()
			return err
		}, p.then(func() {
			s.prepare(first.Members, b, p.then(func() {
				p.origin = s.preparedOrigin(b.Name)
				s.onStorage(0, p.reserve, p.then(func() { p.claim(1) }))
			}))
		}))
	}))
}

// then returns a function that ends the promotion at an error, and otherwise takes the next step.
func (p *promotion) then(next func()) func(error) {
	return func(err error) {
		if err == nil {
			next()
			return
		}
		if errors.Is(err, errSilent) {
			err = catalog.ErrFounderSilent
		}
		p.poll = nil
		p.done(nil, err)
	}
}

func (p *promotion) reserve() (err error) {
	p.generation, err = p.origin.Reserve(p.reserver, p.backups)
	return err
}

func (p *promotion) claim(attempt int) {
	p.onStorage(0, p.primary.claim, func(err error) {
		if errors.Is(err, backup.ErrRivalMustYield) && attempt < claimAttempts {
			p.config.Loop.After(claimAgainAfter, func() { p.claim(attempt + 1) })
			return
		}
		if err != nil {
			err = fmt.Errorf("cannot claim the primary's place: %w", err)
		}
		p.then(p.takeLastPoint)(err)
	})
}

func (p *promotion) takeLastPoint() {
	var last *backup.Backup
	found := func(err error) {
		if err != nil {
			p.config.Logger.Error("the primary may have a later point, which the standby cannot load", "error", err)
		}
		p.found()
	}
	p.onStorage(0, func() (err error) {
		last, err = p.primary.choose()
		if err == nil && last.Name != p.origin.Name {
			err = last.FindFiles()
		}
		return err
	}, func(err error) {
		if err != nil || last.Name == p.origin.Name {
			found(err)
			return
		}
		p.prepare(p.first.Members, last, func(err error) {
			// It is too late to wait for a node. The other replicas of its shards have read the same files.
			if origin := p.preparedOrigin(last.Name); origin != nil && (err == nil || errors.Is(err, errSilent)) {
				p.origin = origin
				err = nil
			}
			found(err)
		})
	})
}

func (p *promotion) found() {
	p.onStorage(0, func() error {
		p.passedOver = p.primary.fullBackupAfter(p.origin.Backup)
		return nil
	}, func(error) {
		p.origin.Begin(p.first, p.generation)
		p.first.Restored.PassedOver = p.passedOver
		p.first.Restored.FormerPeers = peersOf(p.origin.Backup)
		p.done(p.origin, nil)
	})
}
