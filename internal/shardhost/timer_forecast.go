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
	counted shard.TimerPlace
}

func (f *timerForecast) tick() {
	now := f.env.Now()
	horizon := now + forecastHorizon.Milliseconds()
	if f.shard.Backlog().NextTimer > horizon {
		return
	}
	var count int
	count, f.counted = f.shard.CountTimers(f.counted, now, horizon, timersPerCount)
	if count == timersPerCount {
		f.Node.Expect(count * bytesPerTimer)
	}
}
