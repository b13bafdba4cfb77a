package tcp

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	queueBytes = 32 << 20
	// leastQueueBytes is what a queue may fill whatever the others have.
	leastQueueBytes = 256 << 10
	// frameOverheadBytes makes queueBytes bound a queue of tiny frames too.
	frameOverheadBytes = 64
	// maxWait is the age at which a queued frame is dropped. Its sender has retried by then, and it
	// would only delay newer frames.
	maxWait = 2 * time.Second
)

// A queue holds the frames that wait for one peer. It has a single consumer.
type queue struct {
	mu     sync.Mutex
	frames []queued
	bytes  int
	pushed chan struct{}
	// free is what is left of the memory for all of a node's queues.
	free *atomic.Int64
}

type queued struct {
	frame []byte
	since time.Time
}

func newQueue(free *atomic.Int64) *queue { return &queue{pushed: make(chan struct{}, 1), free: free} }

// push adds a frame, or drops it if the queue is full. A queue grows only while it has less than is left free, so peers
// that read nothing leave room for the others.
func (q *queue) push(frame []byte, now time.Time) {
	q.mu.Lock()
	q.expire(now)
	charge := Charge(frame) + frameOverheadBytes
	if q.bytes+charge <= queueBytes && (q.bytes < leastQueueBytes || int64(q.bytes+charge) <= q.free.Load()) {
		q.frames = append(q.frames, queued{frame, now})
		q.bytes += charge
		q.free.Add(-int64(charge))
	}
	q.mu.Unlock()
	signal(q.pushed)
}

func (q *queue) pop(now time.Time) (frame []byte, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expire(now)
	if len(q.frames) == 0 {
		return nil, false
	}
	return q.removeFirst(), true
}

func (q *queue) empty(now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expire(now)
	return len(q.frames) == 0
}

// wait blocks until a frame is queued. It returns false if ctx has ended or failed has been closed.
func (q *queue) wait(ctx context.Context, failed <-chan struct{}) bool {
	for q.empty(time.Now()) {
		select {
		case <-q.pushed:
		case <-failed:
			return false
		case <-ctx.Done():
			return false
		}
	}
	select {
	case <-failed:
		return false
	default:
		return ctx.Err() == nil
	}
}

func (q *queue) expire(now time.Time) {
	for len(q.frames) > 0 && now.Sub(q.frames[0].since) > maxWait {
		q.removeFirst()
	}
}

func (q *queue) removeFirst() []byte {
	frame := q.frames[0].frame
	q.frames[0] = queued{}
	q.frames = q.frames[1:]
	charge := Charge(frame) + frameOverheadBytes
	q.bytes -= charge
	q.free.Add(int64(charge))
	return frame
}

// signal wakes the goroutine that waits on c, now or later. The channel needs a buffer of one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
