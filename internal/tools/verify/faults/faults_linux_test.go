package faults

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// connect makes a network of two nodes, and a connection from the first to the second.
func connect(t *testing.T) (n *network, sender, receiver net.Conn) {
	n = newNetwork()
	t.Cleanup(n.close)
	peer, err := net.Listen("tcp", "127.0.0.3:0")
	require.NoError(t, err)
	defer peer.Close()
	_, err = n.front(0, "127.0.0.2", "")
	require.NoError(t, err)
	proxy, err := n.front(1, "127.0.0.3", peer.Addr().String())
	require.NoError(t, err)
	sender, err = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.0.2")}}).Dial("tcp", proxy)
	require.NoError(t, err)
	t.Cleanup(func() { sender.Close() })
	receiver, err = peer.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { receiver.Close() })
	return n, sender, receiver
}

func say(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func hear(t *testing.T, conn net.Conn, text string) {
	got := make([]byte, len(text))
	_, err := io.ReadFull(conn, got)
	require.NoError(t, err)
	require.Equal(t, text, string(got))
}

func TestACutLeavesTheOtherDirectionAlone(t *testing.T) {
	n, sender, receiver := connect(t)
	o := &obstacle{links: []link{{1, 0}}, reset: true}
	defer n.obstruct(o)()
	say(t, sender, "frame")
	hear(t, receiver, "frame")
	require.Zero(t, o.hits.Load())
}

func TestACutStopsTheAnswersOnAConnectionThatWasDialedTheOtherWay(t *testing.T) {
	for reset, afterwards := range map[bool]string{false: "answer", true: ""} {
		n, sender, receiver := connect(t)
		o := &obstacle{links: []link{{1, 0}}, reset: reset}
		heal := n.obstruct(o)
		say(t, receiver, "answer")
		for o.hits.Load() == 0 {
			runtime.Gosched()
		}
		for range 100 {
			say(t, sender, "frame")
			hear(t, receiver, "frame")
		}
		heal()
		got, _ := io.ReadAll(io.LimitReader(sender, int64(len("answer"))))
		require.Equal(t, afterwards, string(got))
	}
}

func TestAStalledLinkDeliversWhenHealed(t *testing.T) {
	n, sender, receiver := connect(t)
	o := &obstacle{links: []link{{0, 1}}}
	heal := n.obstruct(o)
	say(t, sender, "stale")
	for o.hits.Load() == 0 {
		runtime.Gosched()
	}
	heal()
	hear(t, receiver, "stale")
}

func TestAResetLinkLosesItsFrames(t *testing.T) {
	n, sender, receiver := connect(t)
	defer n.obstruct(&obstacle{links: []link{{0, 1}}, reset: true})()
	_, _ = io.WriteString(sender, "lost") // It may already fail.
	got, _ := io.ReadAll(receiver)
	require.Empty(t, got)
}

func TestDamageHitsWrittenBytesNotPreallocatedOnes(t *testing.T) {
	original := append(bytes.Repeat([]byte{7}, 100), make([]byte, 1<<20)...)
	for seed := range uint64(20) {
		for _, damage := range []func(string, *rand.Rand) (string, error){tear, corrupt} {
			path := filepath.Join(t.TempDir(), "log")
			require.NoError(t, os.WriteFile(path, original, 0o644))
			_, err := damage(filepath.Dir(path), rand.New(rand.NewPCG(seed, 0)))
			require.NoError(t, err)
			got, err := os.ReadFile(path)
			require.NoError(t, err)
			require.False(t, bytes.HasPrefix(got, original[:100]))
		}
	}
}

func TestADeckDealsEveryPlanAndNeverTwoOfOneLayerAtOnce(t *testing.T) {
	d := newDeck(Kinds(), rand.New(rand.NewPCG(1, 2)))
	type identity struct {
		kind record.Kind
		name string
	}
	dealt := map[identity]bool{}
	for range plans {
		round := d.deal()
		layers := map[layer]bool{}
		dealt[identity{round[0].kind, round[0].name}] = true
		for _, p := range round {
			layers[p.layer] = true
		}
		require.Len(t, layers, len(round))
	}
	require.Len(t, dealt, len(plans))
}
