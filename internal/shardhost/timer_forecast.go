package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// forecastHorizon is how long before a burst of timers the node is warned.
	forecastHorizon = 10 * time.Second
	// One tick counts up to timersPerCount, which takes a few milliseconds. That many timers within one tick
	// are a burst.
	timersPerCount = 8192
	// bytesPerTimer is the memory that a node needs for each timer of a shard that it leads,
	// if the shards that it follows have as many.
	bytesPerTimer = 6 << 10
)

// A timerForecast counts the timers that will soon be due, each once, so that the node can prepare memory
// for a burst.
type timerForecast struct {
	*leaderState
	// counted has the place reached in the queue of each process whose timers are near.
	counted map[uint64]shard.TimerPlace
}

func (f *timerForecast) tick() {
	now := f.env.Now()
	horizon := now + forecastHorizon.Milliseconds()
	var reached map[uint64]shard.TimerPlace
	left := timersPerCount
	for _, q := range f.shard.TimerQueues() {
		if q.Next > horizon {
			continue
		}
		if reached == nil {
			reached = map[uint64]shard.TimerPlace{}
		}
		reached[q.Process] = f.counted[q.Process]
		if left > 0 {
			count, place := f.shard.CountTimers(q.Process, f.counted[q.Process], now, horizon, left)
			reached[q.Process] = place
			left -= count
		}
	}
	f.counted = reached
	if left == 0 {
		f.Node.Expect(timersPerCount * bytesPerTimer)
	}
}
