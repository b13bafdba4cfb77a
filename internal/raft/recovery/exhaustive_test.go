package recovery

import (
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var deep = flag.Bool("deep", false, "search with larger budgets, which takes minutes")

// A search visits every world that can be reached within a budget.
type search struct {
	steps []step
	seed  maphash.Seed
	// seen holds 64-bit hashes. With ten million worlds, the chance that any is skipped is three in a million.
	seen map[uint64]struct{}
	path []string
	// sabotage, if set, breaks the protocol after each step.
	sabotage func(*world)
	// blocked counts the worlds that wait for an operator.
	blocked int
}

func newSearch() *search {
	return &search{steps: allSteps(), seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}}
}

func (s *search) visit(w world) error {
	w.renumber()
	if s.sabotage != nil {
		s.sabotage(&w)
	}
	hash := maphash.Comparable(s.seed, w)
	if _, seen := s.seen[hash]; seen {
		return nil
	}
	s.seen[hash] = struct{}{}
	if err := s.checkProgress(w); err != nil {
		return s.explain(err)
	}
	next := new(world)
	for _, step := range s.steps {
		*next = w
		taken, err := step.take(next)
		if !taken {
			continue
		}
		s.path = append(s.path, step.name)
		if err != nil {
			return s.explain(err)
		}
		if err := s.visit(*next); err != nil {
			return err
		}
		s.path = s.path[:len(s.path)-1]
	}
	return nil
}

// checkProgress demands that a group with at most one bad disk recovers unaided.
func (s *search) checkProgress(w world) error {
	healed, err := w.heal(0, 1, 2)
	switch {
	case err != nil:
		return fmt.Errorf("once the faults end: %w", err)
	case healed:
		return nil
	case !w.twoBad:
		return errors.New("the group waits, though only one disk was bad at a time")
	}
	s.blocked++
	return nil
}

func (s *search) explain(err error) error {
	return fmt.Errorf("%w, after these steps:\n  %s", err, strings.Join(s.path, "\n  "))
}

// founded returns a group that has been founded and has never had a leader.
func founded(left budget) world {
	w := newWorld(left)
	for range 4 {
		for i := range replicas {
			for j := range replicas {
				if i != j {
					w.probe(i, j, Recover, Quiet, false)
				}
			}
		}
	}
	return w
}

func TestEveryOrderOfFaultsKeepsWhatWasAcknowledged(t *testing.T) {
	searches := map[string]world{
		"from founding": newWorld(budget{elections: 1, badDisks: 2}),
		"reboots":       founded(budget{elections: 1, restarts: 1, badDisks: 2}),
		"old copies":    founded(budget{elections: 1, badDisks: 2, copies: 1}),
		"two leaders":   founded(budget{elections: 2, badDisks: 1, copies: 1}),
		"late answers":  founded(budget{elections: 1, badDisks: 2, delays: 1}),
		"fences":        founded(budget{elections: 1, badDisks: 1, copies: 1, delays: 1, fences: 1}),
	}
	if *deep {
		searches = map[string]world{
			"from founding": newWorld(budget{elections: 1, restarts: 1, badDisks: 2}),
			"three faults":  founded(budget{elections: 1, restarts: 1, badDisks: 2, copies: 1}),
			"two leaders":   founded(budget{elections: 2, restarts: 1, badDisks: 1, copies: 1}),
			"two wipes":     founded(budget{elections: 2, badDisks: 2}),
			"fences":        founded(budget{elections: 2, badDisks: 1, copies: 1, delays: 1, fences: 1}),
		}
	}
	for name, start := range searches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSearch()
			require.NoError(t, s.visit(start))
			t.Logf("%d worlds, of which %d wait for an operator", len(s.seen), s.blocked)
		})
	}
}

// The search must find the loss that each of the protocol's rules prevents.
func TestTheSearchCatchesABrokenRule(t *testing.T) {
	eachPeer := func(change func(*Machine, *peer)) func(*world) {
		return func(w *world) {
			for i := range w.nodes {
				m := &w.nodes[i].machine
				for p := range m.allPeers() {
					change(m, &m.peers[p])
				}
			}
		}
	}
	for name, broken := range map[string]struct {
		start    world
		sabotage func(*world)
	}{
		"a second wipe lowers the floor": {founded(budget{elections: 1, badDisks: 2}), eachPeer(func(m *Machine, p *peer) {
			if p.testified && p.disk == Lost {
				p.testimony = p.last
				m.committed = Position{}
			}
		})},
		"empty logs pass for a new group": {founded(budget{elections: 1, badDisks: 2}), eachPeer(func(m *Machine, p *peer) {
			if p.disk == Lost && p.last.Index == 0 {
				p.testified = true
			}
		})},
		"a fence is lifted without its holder": {founded(budget{elections: 1, badDisks: 1, fences: 1}), eachPeer(func(m *Machine, _ *peer) {
			if m.phase == Verified {
				m.durable.Fenced = 0
			}
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSearch()
			s.sabotage = broken.sabotage
			require.Regexp(t, "acknowledged log|both lead", s.visit(broken.start))
		})
	}
}

func TestAFenceLetsAReplicaRecoverWithOnePeer(t *testing.T) {
	for _, fenced := range []bool{false, true} {
		w := founded(budget{})
		healed, err := w.heal(0, 1)
		require.NoError(t, err)
		require.True(t, healed)
		if fenced {
			require.True(t, w.probe(0, 1, RequestFence, Absent, false))
		}
		w.start(1, false)
		healed, err = w.heal(0, 1)
		require.NoError(t, err)
		require.Equal(t, fenced, healed)
	}
}

func TestAnOldAnswerIsNoCauseForAlarm(t *testing.T) {
	m := New(Config{Peers: []uint64{2, 3}, Durable: Durable{Disk: Founded}})
	answer := func(from, index uint64, disk Disk) {
		end := Position{Index: index, Term: 1}
		m.OnReport(from, Report{Purpose: Recover, Disk: disk, Log: Log{Term: 1, Last: end, Committed: end}}, Log{Term: 1})
	}
	answer(2, 5, Founded)
	answer(3, 1, Founded)
	answer(2, 4, Founded)
	require.Equal(t, Wait{AwaitsAnswers, []uint64{2, 3}}, m.Wait())
	answer(2, 0, Lost)
	require.Equal(t, Wait{EntriesMissing, []uint64{2}}, m.Wait())
}
