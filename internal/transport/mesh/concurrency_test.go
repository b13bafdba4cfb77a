package mesh

import (
	"encoding/binary"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

// A liveNetwork has a goroutine to read each connection, and loses nothing.
type liveNetwork struct {
	system  *loop.System
	nodes   []*Node
	readers sync.Map
}

func (l *liveNetwork) Send(_ string, channel lane.Channel, frame []byte) {
	_, rest, _ := parsePreamble(frame)
	h, _, _ := parseHeader(rest)
	connection := [4]uint64{h.from, h.to, uint64(channel.Local), uint64(channel.Remote)}
	reader, found := l.readers.Load(connection)
	if !found {
		reader = l.system.NewLoop(loop.Read)
		l.readers.Store(connection, reader)
	}
	reader.(loop.Loop).Post(func() { l.nodes[h.to].Receive(frame, func() { clear(frame) }) })
}

// Each lane passes some tokens on, and begins a new backup before each step. The simulation has one thread, and cannot show this.
func TestNoEffectOvertakesItsBackupOnRealThreads(t *testing.T) {
	const size, steps = 7, 50
	system := loop.NewSystem(4)
	defer system.Stop()
	network := &liveNetwork{system: system, nodes: make([]*Node, size+1)}
	overlay := ringRig(size).overlay
	var backups, overtaken atomic.Uint64
	var tokens, ready sync.WaitGroup
	ready.Add(1)
	pass := func(m *Mesh, left uint64) {
		number := backups.Add(1)
		m.hearOfBoth(number)
		to := (m.Self+number%(size-1))%size + 1
		m.Suspect(to)
		m.Clock.Time(everyone)
		token := binary.AppendUvarint(binary.AppendUvarint(nil, number), left)
		m.SendTo(to, ToStripe(lane.Stripe(number%lane.Stripes)), Call, Batched, text(token))
		m.SendTo(to, ToLane(0), Reply, Batched, text("reply"))
		m.SendBytes(m.Self%size+1, number, Raft, Batched, func(frame []byte) []byte { return frame })
	}
	for id := range uint64(size) {
		n := NewNode(Config{
			Runtime: system, Network: network, Logger: slog.New(slog.DiscardHandler), Self: id + 1, Boot: id + 1, Lanes: lane.Count(1 + id%3),
			Stripe:  func(group uint64) lane.Stripe { return lane.Stripe(group % lane.Stripes) },
			Address: func(node uint64) string { return strconv.FormatUint(node, 10) }, Overlay: func() Overlay { return overlay },
			Order: func() uint64 { return 0 }, Hears: func(uint64, uint64) bool { return true },
			Time: clock.Options{Neighbours: func() []uint64 { return nil }, Member: func(n uint64) uint64 { return n%size + 1 }},
		})
		network.nodes[n.Self] = n
		for id := range lane.ID(n.Lanes.Loops()) {
			l := system.NewLoop(loop.Control)
			l.Post(ready.Wait)
			m := n.NewLane(id, l)
			m.HandleBytes(Call, func(_ uint64, token []byte) {
				in := decoder{rest: token}
				if in.uvarint() > m.lesserNumber() {
					overtaken.Add(1)
				}
				if left := in.uvarint(); left > 0 {
					pass(m, left-1)
				} else {
					tokens.Done()
				}
			})
			for range 20 {
				tokens.Add(1)
				l.Post(func() { pass(m, steps) })
			}
		}
	}
	ready.Done()
	tokens.Wait()
	require.Zero(t, overtaken.Load())
	require.NotZero(t, network.nodes[1].Relayed())
}
