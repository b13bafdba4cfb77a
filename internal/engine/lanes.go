package engine

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// openLanes is an experiment: so many more routers, each on a loop of its own, take clients' calls. They know nothing of failures.
func (e *Engine) openLanes() {
	label := func(l loop.Loop, name string) {
		l.Post(func() { pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("loop", name))) })
	}
	e.loop.After(3*time.Second, func() { label(e.loop, "control") })
	count, _ := strconv.Atoi(os.Getenv("MILLRACE_LANES"))
	for i := range uint64(count) {
		own := e.Runtime.NewLoop(loop.Apply)
		label(own, "lane")
		l := lane{e, e.router.Replicas}
		e.lanes = append(e.lanes, router.New(router.Config{
			Self: e.self, Runtime: e.Runtime, Loop: own, Transport: l, Replicas: l, Rand: rand.New(rand.NewPCG(e.rand.Uint64(), i)), Lane: i + 1,
			ShardMap: e.router.ShardMap, AskForCatalog: func(uint64) {}, Neighbours: func() []uint64 { return nil },
		}))
	}
}

func (e *Engine) receiveReply(from uint64, reply *wire.Reply) {
	if i := reply.Id >> 48; i > 0 && reply.Origin == 0 {
		e.lanes[i-1].Loop.Post(func() { e.lanes[i-1].ReceiveReply(from, reply) })
	} else {
		e.router.ReceiveReply(from, reply)
	}
}

type lane struct {
	e        *Engine
	replicas router.Replicas
}

func (l lane) Send(to uint64, kind mesh.Kind, priority mesh.Priority, msg mesh.Message) {
	encoded := make([]byte, msg.SizeVT())
	_, _ = msg.MarshalToSizedBufferVT(encoded)
	l.e.loop.Post(func() {
		l.e.mesh.SendBytes(to, kind, priority, func(frame []byte) []byte { return append(frame, encoded...) })
	})
}

func (l lane) Serve(call *wire.Call, reply func(*wire.Reply)) {
	own := wire.NewCall()
	*own = wire.Call{Id: call.Id, Group: call.Group, Kind: call.Kind, Body: call.Body, Term: call.Term, Caller: call.Caller}
	l.e.loop.Post(func() {
		l.replicas.Serve(own, reply)
		own.Recycle()
	})
}

func (lane) Leader(uint64) uint64                   { return 0 }
func (lane) Suspect(uint64) bool                    { return false }
func (lane) Silence(uint64) time.Duration           { return 0 }
func (lane) Unanswered(uint64) time.Duration        { return 0 }
func (lane) LostSince(uint64, time.Duration) bool   { return false }
func (lane) RoundTrip(uint64) (time.Duration, bool) { return 0, false }
