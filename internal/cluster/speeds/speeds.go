// Package speeds finds out which machines are persistently slower or faster than the others.
//
// One node, the first that holds the catalog, asks each node once in a round how busy and how fast it has been. While
// some node is busy, all of them run a few short trials in each round. A trial is the same work everywhere, so a node's speed
// does not depend on the shards that it was given, and weighing cannot feed on itself. After ten busy rounds in a row,
// catalog.Map.Weigh decides.
//
// None of this is stored, and any message may be lost. A node that takes over the asking begins anew.
package speeds

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Config is the node that a Scale is part of.
type Config struct {
	Self uint64
	// Round is zero for a node that takes no part.
	Round   time.Duration
	Meter   Meter
	Runtime loop.Runtime
	// Loop is the control loop.
	Loop   loop.Loop
	Logger *slog.Logger
	Map    func() *catalog.Map
	// Send leads to another node's Scale.Receive, and Tell to the catalog.
	Send func(to uint64, speed *wire.Speed)
	Tell func(*record.CatalogCommand)
}

// A Scale answers for its own node, and may be the one that asks. It belongs to the control loop.
type Scale struct {
	Config
	// aside returns the loop for trials and for weighing, which both take milliseconds.
	aside  func() loop.Loop
	trials trials
	// answers are those of this round.
	answers map[uint64]*wire.Speed
	history history
}

// Start returns a Scale whose rounds have begun.
func Start(config Config) *Scale {
	s := &Scale{Config: config, aside: sync.OnceValue(func() loop.Loop { return config.Runtime.NewLoop(loop.Parse) })}
	if s.Round > 0 {
		loop.Every(s.Loop, s.Round, s.beginRound)
	}
	return s
}

// Receive takes a question or an answer.
func (s *Scale) Receive(from uint64, speed *wire.Speed) {
	if !speed.Answer && s.Round > 0 {
		s.send(from, s.answer(speed))
	} else if speed.Answer && s.answers != nil {
		s.answers[from] = speed
	}
}

func (s *Scale) send(to uint64, speed *wire.Speed) {
	if to == s.Self {
		s.Receive(to, speed)
	} else {
		s.Send(to, speed)
	}
}

// beginRound spreads the questions over half of the round, so that neither they nor the trials come all at once.
func (s *Scale) beginRound() {
	m := s.Map()
	nodes := m.Weighable()
	if len(nodes) == 0 || s.Self != slices.Min(m.Catalog.Replicas) {
		s.answers = nil
		s.history = nil
		return
	}
	isBusy := s.history.add(s.answers)
	s.answers = map[uint64]*wire.Speed{}
	for i, node := range nodes {
		s.Loop.After(s.Round/2*time.Duration(i)/time.Duration(len(nodes)), func() { s.send(node, &wire.Speed{Measure: isBusy}) })
	}
	if measured := s.history.sustained(); len(measured) > 0 {
		s.aside().Post(func() {
			if change, gain := m.Weigh(measured); change != nil {
				s.Loop.Post(func() { s.propose(m, change, gain) })
			}
		})
	}
}

// propose has no effect if the catalog has changed since m.
func (s *Scale) propose(m *catalog.Map, change *record.Change, gain float64) {
	s.Logger.Info("the machines differ in speed, so their keys are shared out anew", "gain", fmt.Sprintf("%.0f%%", 100*(gain-1)))
	s.Tell(&record.CatalogCommand{Arrange: &record.Arrangement{After: m.Version(), Change: change}})
}
