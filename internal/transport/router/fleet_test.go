package router

import (
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

var fleetSeeds = flag.Uint64("seeds", 60, "how many runs of the routers of several nodes to make")

// A fleet is the routers of four nodes, on a network that loses, repeats and delays messages, around an imitation of
// Raft. It is far more hostile than the simulation of whole nodes can be, whose mesh and elections need a network that mostly works.
// One shard owns all slots, until it is replaced by a successor in another lane.
type fleet struct {
	t     *testing.T
	clock looptest.Manual
	rand  *rand.Rand
	// loss is the share of messages that are lost, and longest the longest delay of a message or in a leader's queue.
	loss    float64
	longest time.Duration
	runs    [5]*run
	// reigns has every term so far, and committedIn is the last in which a write was committed.
	reigns      []*reign
	committedIn int
	writes      []*write
}

type reign struct {
	index       int
	group, term uint64
	leader      *run
	over        bool
}

type write struct {
	Request
	tookEffect, ended bool
	reply             *wire.Reply
	heldIn            []*reign
}

// A run is one life of a node. It plays the loop, the mesh, the replicas and the catalog for its routers.
type run struct {
	*fleet
	id    uint64
	dead  bool
	lanes *Lanes
	// follows is the latest reign that it has heard of.
	follows    *reign
	suspects   [5]bool
	knowsOfEnd bool
}

func (f *fleet) chance(p float64) bool { return f.rand.Float64() < p }

// delay is mostly short.
func (f *fleet) delay() time.Duration {
	return time.Duration(f.rand.Int64N(int64(f.longest) >> f.rand.IntN(10)))
}

func (f *fleet) latest() *reign { return f.reigns[len(f.reigns)-1] }

func (f *fleet) start(id uint64) {
	if old := f.runs[id]; old != nil {
		old.dead = true
	}
	count := lane.Count(1 + f.rand.IntN(3))
	n := &run{fleet: f, id: id, lanes: NewLanes(count), follows: &reign{leader: new(run)}}
	f.runs[id] = n
	for l := range lane.ID(count.Loops()) {
		New(Config{
			Self: id, Lanes: n.lanes, Lane: l, Runtime: &f.clock, Loop: n, Transport: n, Replicas: n, Rand: f.rand,
			ShardMap: func() ShardMap { return n }, AskForCatalog: func(uint64) {}, Neighbours: func() []uint64 { return []uint64{id%4 + 1} },
		})
	}
}

// elect begins a term of a group. The former leader and the followers hear of that later.
func (f *fleet) elect(group uint64) {
	next := &reign{index: len(f.reigns), group: group, term: uint64(len(f.reigns)) + 1, leader: f.runs[2+f.rand.IntN(3)]}
	f.reigns = append(f.reigns, next)
	for _, n := range f.runs[1:] {
		hear := func() {
			if n.follows.index <= next.index {
				n.follows.over = n.follows.over || n.follows.leader == n
				n.follows = next
			}
		}
		if n == next.leader {
			hear()
		} else {
			n.After(f.delay(), hear)
		}
	}
}

func (n *run) Post(f func()) { n.After(0, f) }

func (n *run) After(d time.Duration, f func()) {
	n.clock.After(d, func() {
		if !n.dead {
			f()
		}
	})
}

func (n *run) SendTo(to uint64, target mesh.Target, _ mesh.Kind, _ mesh.Priority, msg mesh.Message) {
	for range 1 + n.rand.IntN(3) {
		if n.chance(n.loss) {
			continue
		}
		sent := proto.Clone(msg.(proto.Message))
		n.clock.After(n.delay(), func() {
			lanes := n.runs[to].lanes
			if call, ok := sent.(*wire.Call); ok {
				lanes.routers[lanes.count.Of(lane.Stripe(target))].ReceiveCall(n.id, call)
			} else if id := int(target - mesh.ToLane(0)); id < len(lanes.routers) {
				lanes.routers[id].ReceiveReply(n.id, sent.(*wire.Reply))
			}
		})
	}
}

func (n *run) Suspect(node uint64) bool               { return node != n.id && n.suspects[node] }
func (n *run) Silence(uint64) time.Duration           { return 0 }
func (n *run) Unanswered(uint64) time.Duration        { return 0 }
func (n *run) LostSince(uint64, time.Duration) bool   { return false }
func (n *run) RoundTrip(uint64) (time.Duration, bool) { return 0, false }
func (n *run) Before(uint64) iter.Seq[uint64]         { return slices.Values([]uint64{}) }
func (n *run) NodeCount() int                         { return 4 }
func (n *run) CatalogGroup() uint64                   { return 0 }
func (n *run) Ended(group uint64) bool                { return n.knowsOfEnd && group == shard }
func (n *run) Stripe(group uint64) lane.Stripe        { return lane.Stripe(group) }

func (n *run) Placement(group uint64) *record.Placement {
	if n.Ended(group) {
		return nil
	}
	return &record.Placement{Id: group, LastSlot: keys.Slots - 1, Replicas: []uint64{2, 3, 4}}
}

func (n *run) Owner(uint32) *record.Placement {
	if n.knowsOfEnd {
		return n.Placement(lowerHalf)
	}
	return n.Placement(shard)
}

func (n *run) Successors(group uint64) []*record.Placement {
	if group != shard || n.knowsOfEnd {
		return nil
	}
	return []*record.Placement{n.Placement(lowerHalf)}
}

func (n *run) Leader(group uint64) uint64 {
	if n.follows.group != group {
		return 0
	}
	return n.follows.leader.id
}

func (n *run) LeadsIn(group uint64) uint64 {
	if n.follows.group != group || n.follows.leader != n {
		return 0
	}
	return n.follows.term
}

func (n *run) Serve(call *wire.Call, reply func(*wire.Reply)) {
	term := n.LeadsIn(call.Group)
	switch {
	case call.Group < n.follows.group:
		reply(&wire.Reply{Status: wire.Reply_MOVED})
	case term == 0 || call.Kind.HasEffect() && call.Term != term:
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER, Leader: n.Leader(call.Group), Term: n.follows.term})
	case call.Kind == wire.Call_PING:
		reply(&wire.Reply{Leader: n.id, Term: term})
	case n.chance(0.3):
		reply(&wire.Reply{Status: wire.Reply_OVERLOADED})
	default:
		n.follows.queue(n.writes[binary.BigEndian.Uint32(call.Body)], reply)
	}
}

// queue holds a write for a while. Its shard then takes it, or rejects it for the state that it is in just then.
func (in *reign) queue(w *write, reply func(*wire.Reply)) {
	f := in.leader.fleet
	wasLatest := in == f.latest()
	require.False(f.t, wasLatest && slices.Contains(w.heldIn, in), "a write was queued twice")
	w.heldIn = append(w.heldIn, in)
	f.clock.After(f.delay(), func() {
		w.heldIn = slices.DeleteFunc(w.heldIn, func(other *reign) bool { return other == in })
		answer := &wire.Reply{Status: wire.Reply_IN_DOUBT}
		if wasLatest && in.index >= f.committedIn {
			f.committedIn = in.index
			w.tookEffect = w.tookEffect || f.chance(0.5)
			if !in.over {
				answer = wire.Done(new(api.Response), nil)
			}
			if !in.over && !w.tookEffect {
				answer.Response.Code = api.Code_NOT_FOUND
			}
		}
		in.leader.Post(func() { reply(answer) })
	})
}

// write sends a write through any lane of any node.
func (f *fleet) write() {
	w := new(write)
	w.Request = Request{To: Slot(0), Body: binary.BigEndian.AppendUint32(nil, uint32(len(f.writes)))}
	onLastReply(&w.Request, func(reply *wire.Reply) {
		require.False(f.t, w.ended, "a write was done twice")
		w.ended = true
		w.reply = reply
	})
	f.writes = append(f.writes, w)
	routers := f.runs[1+f.rand.IntN(4)].lanes.routers
	routers[f.rand.IntN(len(routers))].Send(&w.Request)
}

func (f *fleet) strike() {
	n := f.runs[1+f.rand.IntN(4)]
	switch f.rand.IntN(8) {
	case 0:
		f.start(n.id)
		f.elect(f.latest().group)
	case 1:
		f.elect(f.latest().group)
	case 2:
		n.knowsOfEnd = f.latest().group != shard
		for _, r := range n.lanes.routers {
			r.ForgetEnded()
		}
	default:
		other := 1 + f.rand.IntN(4)
		n.suspects[other] = true
		n.After(f.delay(), func() { n.suspects[other] = false })
	}
}

func newFleet(t *testing.T, seed uint64, loss float64, longest time.Duration) *fleet {
	f := &fleet{t: t, rand: rand.New(rand.NewPCG(seed, 0)), loss: loss, longest: longest}
	for id := range uint64(4) {
		f.start(id + 1)
	}
	f.elect(shard)
	return f
}

func TestNoRefusedWriteTakesEffectWhateverTheNetworkDoes(t *testing.T) {
	for seed := range short.Seeds(*fleetSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, seed, float64(seed%3)*0.2, time.Second<<(seed%4))
			for n := range 1500 {
				if n == 1000 {
					f.elect(lowerHalf)
				} else if n%8 == 0 {
					f.strike()
				}
				f.write()
				f.clock.Advance(20 * time.Millisecond)
			}
			f.clock.Advance(time.Minute)
			certain := 0
			for n, w := range f.writes {
				require.True(t, w.ended || w.home.Loop.(*run).dead, "write %d never ended", n)
				if succeeded := w.reply.GetResponse() != nil && w.reply.Response.Code == api.Code_OK; w.ended && !w.InDoubt {
					require.Equal(t, succeeded, w.tookEffect, "write %d got %v", n, w.reply)
					certain++
				}
			}
			require.Greater(t, certain, len(f.writes)/2)
		})
	}
}

func TestShuffledAndRepeatedMessagesCauseNoSecondAttempt(t *testing.T) {
	for seed := range *fleetSeeds / 10 {
		f := newFleet(t, seed, 0, overtakenFor)
		for range 2000 {
			f.write()
			f.clock.Advance(100 * time.Microsecond)
		}
		f.clock.Advance(time.Second)
		var counts Counts
		for _, n := range f.runs[1:] {
			for _, r := range n.lanes.routers {
				counts.Add(r.Counts())
			}
		}
		require.EqualValues(t, len(f.writes), counts.Attempts)
		require.Less(t, counts.Inquiries, counts.Attempts/100)
		require.False(t, slices.ContainsFunc(f.writes, func(w *write) bool { return w.reply == nil || w.InDoubt || w.WasInDoubt }))
	}
}
