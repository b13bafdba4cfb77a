package leadership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A fleet is machines whose leads move as their electors decide.
type fleet struct {
	machines []*fleetMachine
	groups   []*fleetGroup
	now      time.Duration
	moves    int
	// load is the time that a machine of the usual speed needs for an even share, of which leading is a part.
	load, leading float64
}

type fleetMachine struct {
	Machine
	speed float64
	busy  time.Duration
}

type fleetGroup struct {
	members  []uint64
	electors []*Elector
	leader   uint64
}

// newFleet puts each machine in two cells, and has it lead a shard in each.
func newFleet(random *rand.Rand, speeds []float64) *fleet {
	f := new(fleet)
	for _, speed := range speeds {
		f.machines = append(f.machines, &fleetMachine{speed: speed})
	}
	for range 2 {
		for cell := range slices.Chunk(random.Perm(len(speeds)), 3) {
			for first := range cell {
				g := &fleetGroup{leader: uint64(cell[first] + 1)}
				for _, at := range slices.Concat(cell[first:], cell[:first]) {
					g.members = append(g.members, uint64(at+1))
				}
				for _, id := range g.members {
					g.electors = append(g.electors, NewElector(&f.machines[id-1].Machine, uint64(len(f.groups)+1), id, g.members, random.IntN))
				}
				f.groups = append(f.groups, g)
			}
		}
	}
	return f
}

// needs returns the share of its time that each machine needs.
func (f *fleet) needs() []float64 {
	needs := make([]float64, len(f.machines))
	for i, m := range f.machines {
		needs[i] = f.load * (1 - f.leading) / m.speed
	}
	for _, g := range f.groups {
		needs[g.leader-1] += f.leadOn(g.leader)
	}
	return needs
}

func (f *fleet) leadOn(id uint64) float64 { return f.load * f.leading / 2 / f.machines[id-1].speed }

func (f *fleet) run(lasting time.Duration) {
	for end := f.now + lasting; f.now < end; f.now += Tick {
		needs := f.needs()
		for i, m := range f.machines {
			m.busy += time.Duration(min(1, needs[i]) * float64(Tick))
			m.Tick(f.now, Reading{Cores: 1, Speed: m.speed * usualPower, Busy: m.busy}, Load{})
		}
		for _, g := range f.groups {
			f.tickGroup(g)
		}
	}
}

func (f *fleet) tickGroup(g *fleetGroup) {
	next := g.leader
	for i, s := range g.electors {
		facts := Facts{Leading: g.members[i] == g.leader, Leader: g.leader, MayLead: true, Ready: true}
		for j, other := range g.electors {
			if j != i {
				facts.Peers = append(facts.Peers, Peer{ID: g.members[j], Condition: other.Condition(ms), Able: true, HasLog: true, Streamed: true})
			}
		}
		if facts.Leading {
			s.OnWork(uint64(f.load*1e6), time.Duration(f.leadOn(g.leader)*float64(Tick)))
		} else {
			s.OnLeaderHeard(g.leader, 1, f.now)
		}
		if d := s.Tick(facts); d.PassTo != 0 {
			next = d.PassTo
		}
	}
	if next != g.leader {
		g.leader = next
		f.moves++
	}
}

func TestLeadsFlowToQuickMachinesAndComeToRest(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		speeds := slices.Repeat([]float64{0.6, 0.85, 0.9, 0.95, 1, 1, 1, 1.05, 1.1, 1.1, 1.15, 1.3}, 2)
		f := newFleet(random, speeds)
		f.load = 0.8
		f.leading = []float64{0.3, 0.4, 0.6}[seed%3]
		before := slices.Max(f.needs())

		f.run(20 * time.Second)
		require.Less(t, slices.Max(f.needs()), 0.8*before, "seed %d", seed)
		f.run(40 * time.Second)
		moves := f.moves
		f.run(5 * time.Minute)
		require.Equal(t, moves, f.moves, "seed %d: the leads go on moving", seed)

		f.load = 0.1
		f.run(time.Minute)
		for _, g := range f.groups {
			require.Equal(t, g.members[0], g.leader, "seed %d: a lead has not returned", seed)
		}
	}
}

func TestNoLoadMovesALeadAmongLikeMachines(t *testing.T) {
	f := newFleet(rand.New(rand.NewPCG(1, 0)), slices.Repeat([]float64{0.95, 1, 1.05}, 4))
	f.leading = 0.4
	for _, f.load = range []float64{0.3, 0.8, 1, 3, 0.8, 0} {
		f.run(30 * time.Second)
	}
	require.Zero(t, f.moves)
}
