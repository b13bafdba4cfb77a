package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// warning is how long before a storm its node hears of it.
	warning = 10 * time.Second
	// One look counts up to timersPerLook, which takes a few milliseconds. So many that fall
	// due within a tick of each other are a storm.
	timersPerLook = 8192
	// bytesPerTimer is the memory that a node needs for each timer of a shard that it leads,
	// if the shards that it follows have as many.
	bytesPerTimer = 6 << 10
)

// A lookout counts the timers that will soon be due, each once.
type lookout struct {
	*leaderState
	counted shard.TimerPlace
}

func (o *lookout) tick() {
	now := o.seat.Now()
	horizon := now + warning.Milliseconds()
	if o.shard.Backlog().NextTimer > horizon {
		return
	}
	var count int
	count, o.counted = o.shard.CountTimers(o.counted, now, horizon, timersPerLook)
	if count == timersPerLook {
		o.Node.Expect(count * bytesPerTimer)
	}
}
