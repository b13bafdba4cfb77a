package node

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/millrace-io/millrace/internal/engine"
)

// inboxBytes bounds the frames that wait for the control loop. Beyond it the connections stop reading,
// which is back-pressure on the senders' own bounded queues.
const inboxBytes = 64 << 20

// An inbox passes frames from the network to an engine, which is started later
// because it needs the network.
type inbox struct {
	engine atomic.Pointer[engine.Engine]
	room   *semaphore.Weighted
	ctx    context.Context
	close  func()
}

func newInbox() *inbox {
	ctx, cancel := context.WithCancel(context.Background())
	return &inbox{room: semaphore.NewWeighted(inboxBytes), ctx: ctx, close: cancel}
}

func (in *inbox) open(e *engine.Engine) { in.engine.Store(e) }

func (in *inbox) receive(frame []byte) {
	e := in.engine.Load()
	size := int64(len(frame))
	if e != nil && in.room.Acquire(in.ctx, size) == nil {
		e.Receive(frame, func() { in.room.Release(size) })
	}
}
