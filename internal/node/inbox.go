package node

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/transport/tcp"
)

// An inbox passes frames from the network to an engine, which is started later
// because it needs the network.
type inbox struct {
	engine atomic.Pointer[engine.Engine]
	room   *semaphore.Weighted
	ctx    context.Context
	close  func()
}

// newInbox returns an inbox in which so many bytes of frames may wait for the control loop. Beyond that
// the connections stop reading, which is back-pressure on the senders' own bounded queues.
func newInbox(bytes int) *inbox {
	ctx, cancel := context.WithCancel(context.Background())
	return &inbox{room: semaphore.NewWeighted(int64(bytes)), ctx: ctx, close: cancel}
}

func (in *inbox) open(e *engine.Engine) { in.engine.Store(e) }

func (in *inbox) receive(frame []byte) {
	e := in.engine.Load()
	size := int64(tcp.Charge(frame))
	if e != nil && in.room.Acquire(in.ctx, size) == nil {
		e.Receive(frame, func() {
			in.room.Release(size)
			buffers.Put(frame)
		})
	}
}
