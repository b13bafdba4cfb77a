package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A bootstrapNetwork delivers greetings between nodes.
type bootstrapNetwork struct {
	looptest.Manual
	t        *testing.T
	nodes    map[string]*Bootstrap
	admitted map[string]bool
	boots    uint64
}

func newBootstrapNetwork(t *testing.T) *bootstrapNetwork {
	return &bootstrapNetwork{t: t, nodes: map[string]*Bootstrap{}, admitted: map[string]bool{}}
}

func (l *bootstrapNetwork) Send(address string, _ lane.Channel, frame []byte) {
	l.After(time.Millisecond, func() {
		if g := l.nodes[address]; g != nil {
			g.Receive(frame)
		}
	})
}

// boot starts blank nodes, and gives them time to settle.
func (l *bootstrapNetwork) boot(expect int, join []string, addresses ...string) {
	for _, address := range addresses {
		l.boots++
		l.nodes[address] = NewBootstrap(BootstrapConfig{
			Runtime: l, Loop: l, Network: l, Rand: rand.New(rand.NewPCG(l.boots, 0)), Logger: quiet,
			Cache: openCopy(l.t, vfs.NewMem(), &l.Manual), Self: &record.Member{PeerAddress: address}, Join: join, Expect: expect,
			Verified: func(uint64) bool { return true }, SplitBrain: func(string) { delete(l.nodes, address) },
			Found: func(cluster uint64, founders []*record.Member, done func(*record.Change, error)) {
				done(Found(cluster, founders), nil)
			},
			Admit: func(m *record.Member) { l.admitted[m.PeerAddress] = true },
		})
	}
	l.Advance(2 * blankFor)
}

func (l *bootstrapNetwork) cluster(address string) uint64 {
	return l.nodes[address].Cache.Map().Cluster
}

func (l *bootstrapNetwork) requireOneCluster(cluster uint64) {
	l.t.Helper()
	for address := range l.nodes {
		require.Equal(l.t, cluster, l.cluster(address), address)
	}
}

func TestFoundingNeedsTheWholeListAndEnoughNodes(t *testing.T) {
	for last, early := range map[string][]string{"c": {"a", "b"}, "a": {"b", "c", "d"}} {
		l := newBootstrapNetwork(t)
		join := []string{"b", "a"}
		l.boot(3, join, early...)
		l.requireOneCluster(0)
		l.boot(3, join, last)
		require.GreaterOrEqual(t, len(l.nodes["b"].Cache.Map().Members), 3)
		l.requireOneCluster(l.cluster("b"))
	}
}

func TestAWipedFounderFindsItsClusterAgain(t *testing.T) {
	l := newBootstrapNetwork(t)
	join := []string{"a", "b"}
	l.boot(2, join, "a", "b")
	cluster := l.cluster("a")
	b := l.nodes["b"]
	delete(l.nodes, "b")
	l.boot(2, join, "a", "newcomer")
	l.requireOneCluster(0)

	l.nodes["b"] = b
	l.Advance(time.Second)
	l.requireOneCluster(cluster)
	require.Equal(t, map[string]bool{"newcomer": true}, l.admitted)
}

func TestANodeOfAnotherClusterIsNotAdmitted(t *testing.T) {
	l := newBootstrapNetwork(t)
	l.boot(1, nil, "a")
	l.nodes["a"].Receive(greeting(wire.Greeting_HELLO, "unknown", &wire.Gossip{Version: 1, Cluster: l.cluster("a") + 1}))
	require.Empty(t, l.admitted)
}

func TestOnlyALoneFounderStopsForAnotherClustersInvitation(t *testing.T) {
	l := newBootstrapNetwork(t)
	l.boot(1, nil, "alone")
	l.boot(2, []string{"a"}, "a", "b")
	for _, address := range []string{"alone", "a", "b"} {
		l.nodes[address].Receive(greeting(wire.Greeting_WELCOME, "unknown", &wire.Gossip{Cluster: l.cluster(address) + 1}))
		require.Equal(t, address == "alone", l.nodes[address] == nil, address)
	}
}

func greeting(kind wire.Greeting_Kind, from string, gossip *wire.Gossip) []byte {
	body, _ := (&wire.Greeting{Kind: kind, From: &record.Member{PeerAddress: from}, Dialed: from, Gossip: gossip}).MarshalVT()
	return append([]byte{GreetingFrame}, body...)
}

func TestABlankNodeDoesNotHoardUnknownNodes(t *testing.T) {
	l := newBootstrapNetwork(t)
	l.boot(2, []string{"a", "b"}, "a")
	g := l.nodes["a"]
	for i := range 10_000 {
		g.Receive(greeting(wire.Greeting_HELLO, fmt.Sprint("unknown", i), nil))
		g.Receive(greeting(wire.Greeting_BLANK, fmt.Sprint("unknown", i), nil))
	}
	require.Less(t, len(g.met)+len(g.answered), 2000)
	l.Advance(2 * blankFor)
	l.boot(2, []string{"a", "b"}, "b")
	require.Len(t, g.Cache.Map().Members, 2)
}

func FuzzGreetings(f *testing.F) {
	f.Add(greeting(wire.Greeting_HELLO, "b", nil), greeting(wire.Greeting_BLANK, "b", nil))
	f.Add(greeting(wire.Greeting_WELCOME, "b", &wire.Gossip{Changes: []*record.Change{founding()}}), greeting(wire.Greeting_HELLO, "c", nil))
	for _, changes := range malformed() {
		f.Add(greeting(wire.Greeting_WELCOME, "b", &wire.Gossip{Changes: changes}), []byte{GreetingFrame})
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		const self = "kestrel-1:7400"
		l := newBootstrapNetwork(t)
		l.boot(2, []string{self, "b"}, self)
		for _, frame := range [][]byte{first, second} {
			if len(frame) > 0 {
				l.nodes[self].Receive(frame)
			}
			l.Advance(helloEvery)
		}
		if m := openCopy(t, l.nodes[self].Cache.fs, &l.Manual).Map(); m.Version() > 0 {
			requireUsable(t, m)
		}
	})
}

// requireUsable checks what the engine takes for granted of a map.
func requireUsable(t *testing.T, m *Map) {
	for _, member := range m.Members {
		require.Same(t, member, m.Member(member.Id))
	}
	for _, d := range m.definitions {
		require.Same(t, d, m.Definition(d.Definition.Key))
	}
	for _, slot := range []uint32{0, keys.Slots / 3, keys.Slots - 1} {
		require.True(t, Slots(m.Owner(slot)).Contains(slot))
	}
	for _, p := range append([]*record.Placement{m.Catalog}, m.Shards...) {
		require.Same(t, p, m.Placement(p.Id))
		require.NotEmpty(t, p.Replicas)
		for _, id := range p.Replicas {
			require.NotNil(t, m.Member(id))
		}
	}
}
