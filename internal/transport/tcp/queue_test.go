package tcp

import (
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
	q := newQueue()
	now := time.Now()
	for range 2 {
		for _, size := range []int{15 << 20, 15 << 20, 3 << 20, 10} {
			q.push(make([]byte, size), now)
		}
		require.Equal(t, []int{15 << 20, 15 << 20, 10}, drain(q, now))
	}
}

func TestOldFramesExpireAndMakeRoom(t *testing.T) {
	q := newQueue()
	start := time.Now()
	q.push(make([]byte, LargeFrameBytes), start)
	q.push(make([]byte, 1), start.Add(time.Second))
	q.push(make([]byte, LargeFrameBytes), start.Add(maxWait+1))
	require.Equal(t, []int{LargeFrameBytes}, drain(q, start.Add(maxWait+2*time.Second)))
}
