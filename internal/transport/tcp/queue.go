package tcp

import (
	"context"
	"sync"
	"time"
)

const (
	queueBytes = 32 << 20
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
}

type queued struct {
	frame []byte
	since time.Time
}

func newQueue() *queue { return &queue{pushed: make(chan struct{}, 1)} }

// push adds a frame, or drops it if the queue is full.
func (q *queue) push(frame []byte, now time.Time) {
	q.mu.Lock()
	q.expire(now)
	if bytes := q.bytes + Charge(frame) + frameOverheadBytes; bytes <= queueBytes {
		q.frames = append(q.frames, queued{frame, now})
		q.bytes = bytes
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
	q.bytes -= Charge(frame) + frameOverheadBytes
	return frame
}

// signal wakes the goroutine that waits on c, now or later. The channel needs a buffer of one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
