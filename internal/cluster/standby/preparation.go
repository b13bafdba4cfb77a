package standby

import (
	"errors"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/restore"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// This file has both sides of a preparation, by which the founder has every node load one point before a promotion relies on it.

// Frame is the first byte of a frame that holds a wire.Promotion.
const Frame = 0x82

const (
	askEvery = 200 * time.Millisecond
	// silentAfter is how long the founder waits for an answer, and a node for the founder's next question.
	silentAfter = 3 * time.Second
)

// Send sends a frame to a peer address.
type Send func(address string, frame []byte)

func frameOf(message *wire.Promotion) []byte { return append([]byte{Frame}, wire.Marshal(message)...) }

func (s *Standby) send(address string, message *wire.Promotion) {
	if address == s.config.Self.PeerAddress {
		s.config.Loop.Post(func() { s.Receive(message) })
	} else {
		s.config.Send(address, frameOf(message))
	}
}

// Receive takes a message of a preparation.
func (s *Standby) Receive(message *wire.Promotion) {
	switch {
	case s.founded.Load():
	case message.Preparation != nil:
		s.onPreparation(message.Preparation)
	case message.Readiness != nil && s.poll != nil:
		s.onReadiness(message.Readiness)
	}
}

// A poll is the founder's side of a preparation.
type poll struct {
	*wire.Preparation
	answers map[string]*answer
	// done is nil once it has been called. The poll goes on, so that the nodes stay at its point.
	done func(error)
}

type answer struct {
	*wire.Readiness
	at time.Duration
}

// errSilent says that all nodes are ready, except some that do not answer.
var errSilent = errors.New("a node does not answer")

// prepare has all the founders stop following the primary, and load a point unless that is nil.
func (s *Standby) prepare(founders []*record.Member, b *backup.Backup, done func(error)) {
	p := &poll{Preparation: &wire.Preparation{Id: s.config.Rand.Uint64(), Founder: s.config.Self.PeerAddress, Founders: founders}, answers: map[string]*answer{}, done: done}
	if b != nil {
		p.Backup = b.Name
		p.Began = b.Began
		p.Until = b.Until
	}
	for _, m := range founders {
		p.answers[m.PeerAddress] = &answer{new(wire.Readiness), s.config.Runtime.Now()}
	}
	s.poll = p
	s.ask(p)
}

func (s *Standby) ask(p *poll) {
	if s.poll != p || s.founded.Load() {
		return
	}
	repeat := &wire.Preparation{Id: p.Id, Founder: p.Founder}
	for _, m := range p.Founders {
		if p.answers[m.PeerAddress].State == wire.Readiness_UNINFORMED {
			s.send(m.PeerAddress, &wire.Promotion{Preparation: p.Preparation})
		} else {
			s.send(m.PeerAddress, &wire.Promotion{Preparation: repeat})
		}
	}
	s.config.Loop.After(askEvery, func() { s.ask(p) })
	s.conclude(p)
}

func (s *Standby) onReadiness(r *wire.Readiness) {
	if p := s.poll; r.Id == p.Id && p.answers[r.From] != nil {
		p.answers[r.From] = &answer{r, s.config.Runtime.Now()}
		s.conclude(p)
	}
}

// conclude ends the wait at the first trouble, or once no node that answers is still loading.
func (s *Standby) conclude(p *poll) {
	var outcome error
	waits := false
	for _, m := range p.Founders {
		a := p.answers[m.PeerAddress]
		if a.Trouble != "" {
			outcome = fmt.Errorf("the node at %s cannot load backup %s: %s", m.PeerAddress, p.Backup, a.Trouble)
			waits = false
			break
		} else if s.config.Runtime.Now() > a.at+silentAfter {
			outcome = errSilent
		} else if a.State != wire.Readiness_DONE {
			waits = true
		}
	}
	if done := p.done; done != nil && !waits {
		p.done = nil
		done(outcome)
	}
}

// A task is a node's side of a preparation.
type task struct {
	*wire.Preparation
	state   wire.Readiness_State
	trouble string
}

func (s *Standby) onPreparation(p *wire.Preparation) {
	s.heldUntil = s.config.Runtime.Now() + silentAfter
	switch {
	case s.task != nil && s.task.Id == p.Id:
		s.answer(s.task)
	case len(p.Founders) == 0:
		s.answer(&task{Preparation: p})
	default:
		t := &task{Preparation: p, state: wire.Readiness_LOADING}
		s.task = t
		s.answer(t)
		s.whenIdle(func() { s.perform(t) })
	}
}

func (s *Standby) answer(t *task) {
	s.send(t.Founder, &wire.Promotion{Readiness: &wire.Readiness{Id: t.Id, From: s.config.Self.PeerAddress, State: t.state, Trouble: t.trouble}})
}

// perform checks a point as a restore would, and loads it.
func (s *Standby) perform(t *task) {
	var origin *restore.Origin
	done := func(err error) {
		t.state = wire.Readiness_DONE
		if err != nil {
			t.trouble = err.Error()
		} else if origin != nil {
			s.prepared = [2]*restore.Origin{origin, s.prepared[0]}
		}
		s.answer(t)
		s.release()
	}
	if t.Backup == "" {
		done(nil)
		return
	}
	s.catchUp(t.Founders, func() (*backup.Backup, error) {
		b, err := backup.Reopen(s.config.Place, t.Backup, backup.Times{Began: t.Began, Until: t.Until})
		if err == nil {
			origin, err = restore.From(s.config.Config, b)
		}
		return b, err
	}, done)
}

// preparedOrigin is restore.Config.Prepared.
func (s *Standby) preparedOrigin(name string) *restore.Origin {
	for _, origin := range s.prepared {
		if origin != nil && origin.Name == name {
			return origin
		}
	}
	return nil
}
