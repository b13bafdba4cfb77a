package tcp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func drain(q *queue, now time.Time) (sizes []int) {
	for frame, ok := q.pop(now); ok; frame, ok = q.pop(now) {
		sizes = append(sizes, len(frame))
	}
	return sizes
}

func TestFullQueueDropsWhatDoesNotFit(t *testing.T) {
	q := newQueue(roomFor(unlimitedQueues))
	now := time.Now()
	for range 2 {
		for _, size := range []int{15 << 20, 15 << 20, 3 << 20, 10} {
			q.push(make([]byte, size), now)
		}
		require.Equal(t, []int{15 << 20, 15 << 20, 10}, drain(q, now))
	}
}

func TestOldFramesExpireAndMakeRoom(t *testing.T) {
	q := newQueue(roomFor(unlimitedQueues))
	start := time.Now()
	q.push(make([]byte, LargeFrameBytes), start)
	q.push(make([]byte, 1), start.Add(time.Second))
	q.push(make([]byte, LargeFrameBytes), start.Add(maxWait+1))
	require.Equal(t, []int{LargeFrameBytes}, drain(q, start.Add(maxWait+2*time.Second)))
}

func roomFor(bytes int64) *atomic.Int64 {
	free := new(atomic.Int64)
	free.Store(bytes)
	return free
}

func TestQueuesShareTheirMemoryAndLeaveSomeForTheNext(t *testing.T) {
	const limit, frameBytes, peers = 32 << 20, 64 << 10, 20
	free := roomFor(limit)
	now := time.Now()
	frame := make([]byte, frameBytes)
	var queues []*queue
	for range peers {
		q := newQueue(free)
		for range queueBytes / frameBytes {
			q.push(frame, now)
		}
		queues = append(queues, q)
	}
	total := 0
	for _, q := range queues {
		queued := len(drain(q, now)) * frameBytes
		require.GreaterOrEqual(t, queued, leastQueueBytes)
		total += queued
	}
	require.LessOrEqual(t, total, limit+peers*leastQueueBytes)
	require.EqualValues(t, limit, free.Load())
}
