package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

func TestALabelAddsElevenBytesToACallInAClusterOf400(t *testing.T) {
	l := label{kind: Call, target: ToStripe(63), from: 400}
	r := routeAlong(path{7, 100, 300}, nil)
	require.Len(t, r.appendLabel(nil, l.appendHead(nil), make([]byte, 200)), 211)
}

func FuzzALabelSurvivesItsRelays(f *testing.F) {
	f.Add(byte(0), byte(0), uint64(1), uint64(0), byte(0), []byte{}, []byte{})
	f.Add(byte(0xff), byte(80), uint64(400), uint64(1<<63), byte(0xff), []byte("fifteen relays.."), make([]byte, 126))
	f.Fuzz(func(t *testing.T, kind, target byte, from, order uint64, flags byte, nodes, payload []byte) {
		sent := label{kind: Call + Kind(kind)%(piece-Call), target: Target(target), from: from, order: order, condition: condition{time.Duration(flags) * 7 * time.Millisecond, flags&2 != 0}, payload: payload}
		way := path{1}
		for _, node := range nodes[:min(len(nodes), maxHops-1)] {
			way = append(way, uint64(node)<<(node%57))
		}
		r := routeAlong(way, nil)
		r.detours = flags >> 2 % (maxDetours + 1)
		first := r
		encoded := r.appendLabel(nil, sent.appendHead(nil), payload)
		for visited := (path{1}); ; {
			_, _, _, ok := nextLabel(encoded[:len(encoded)-1])
			require.False(t, ok, "it is cut short")
			r, body, rest, ok := nextLabel(append(encoded, "next"...))
			require.Equal(t, []any{true, "next", first.detours, len(encoded)}, []any{ok, string(rest), r.detours, r.labelSize(len(body))})
			if r.hops == 0 {
				got, ok := parseBody(body)
				require.Equal(t, []any{true, way, string(payload)}, []any{ok, visited, string(got.payload)})
				got.payload = payload
				require.Equal(t, sent, got)
				return
			}
			require.Equal(t, way.destination(), r.destination())
			visited = append(visited, r.advance())
			encoded = r.appendLabel(nil, body, nil)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(frameOf(testCluster, header{from: 2, to: 1, boot: 2, sent: 1, echoBoot: 1}, "\x03"), []byte{}, byte(0))
	f.Add(frameOf(testCluster, header{from: 2, to: 1}, "\x09"), frameOf(testCluster, header{from: 8, to: 1}, ""), byte(1))
	f.Add(frameOf(testCluster, header{from: 2, to: 1, boot: 2, sent: 1 << 62, echoBoot: 1, echo: 1 << 62}, ""), []byte{}, byte(0))
	late := header{from: 2, to: 1, lanes: 1, assumed: 1, boot: 2, sent: 1 << 62, echoBoot: 1}
	f.Add(append(late.append((&preamble{cluster: testCluster, time: clock.Note{Wall: -1 << 63}}).append(nil)), 0), []byte{}, byte(0))
	// These have labels in transit and for each lane, relayed pings, and frames between lanes.
	r := ringRig(4).withLanes(3, 2)
	r.beatFor(2*tick, r.nodes[2], r.nodes[1])
	r.callFromAllLanes(time.Millisecond)
	r.nodes[2].call(4, Batched, "held")
	r.Advance(3 * tick)
	for frames := range slices.Chunk(r.nodes[2].sent, 2) {
		f.Add(frames[0], frames[len(frames)-1], byte(2))
	}
	f.Fuzz(func(t *testing.T, first, second []byte, count byte) {
		r := ringRig(4).withLanes(lane.Count(1 + count%3))
		n := r.nodes[1]
		// Handlers pass messages on to whichever node those name.
		for _, m := range n.lanes {
			m.HandleBytes(Call, func(_ uint64, payload []byte) {
				for _, to := range payload[:min(len(payload), 8)] {
					m.SendTo(uint64(to), Target(to), Reply, Batched, text(""))
				}
			})
		}
		finished := 0
		n.Receive(first, func() { finished++ })
		n.Receive(second, func() { finished++ })
		r.chat(time.Second)
		require.Equal(t, 2, finished)
		require.Zero(t, n.decodedBytes.Load())
		n.Clock.Time(everyone)
		require.LessOrEqual(t, len(n.remotes), len(r.nodes))

		r.nodes[2].mute = true
		r.chat(2 * suspectAfter)
		require.True(t, n.Suspect(2), "a frame has made a dead peer look alive")
	})
}

// BenchmarkPassingOn is a reader's work for one call of 200 bytes that is in transit, in a frame with 30 of them.
func BenchmarkPassingOn(b *testing.B) {
	const labels = 30
	r, from, relay, to := relayingRig()
	from.mute = true
	for range labels {
		from.call(to.Self, Batched, string(make([]byte, 200)))
	}
	r.Advance(tick / 2)
	_, _, inTransit, _, _ := relay.open(from.sent[0])
	a := newArrival(relay.Node)
	trunk := relay.trunkTo(to.Self)
	for b.Loop() {
		a.sortLabels(inTransit)
		relay.takeLabels(trunk)
		relay.filled = relay.filled[:0]
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*labels), "ns/label")
}
