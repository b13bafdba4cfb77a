package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost/term"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

// The log is wrong by up to these, so that it takes few entries to follow clocks that drift.
const offsetTolerance, uncertaintyTolerance = 5 * time.Millisecond, 50 * time.Millisecond

// A clockReporter logs how the clocks stand whenever the log says otherwise; see shard/state/clocks.go.
type clockReporter struct {
	leader   *term.Term
	inFlight bool
}

func (c *clockReporter) poll() {
	now := c.leader.Env.Clocks()
	if now == nil || c.inFlight {
		return
	}
	logged := c.leader.Shard.WallClocks()
	uncertainty := c.leader.Shard.Meta.Uncertainty
	walls := &record.WallClocks{Offset: offsetToLog(now, logged.GetOffset()), SlowUntil: now.SlowUntil.Milliseconds()}
	width := now.High - now.Low
	if more := width - time.Duration(uncertainty)*time.Millisecond; more > uncertaintyTolerance || more < -uncertaintyTolerance/2 {
		uncertainty = width.Truncate(uncertaintyTolerance).Milliseconds()
	} else if walls.Offset == logged.GetOffset() && walls.SlowUntil == logged.GetSlowUntil() {
		return
	}
	c.inFlight = true
	c.leader.Propose(&record.Command{Clocks: &record.Clocks{Walls: walls, Uncertainty: uncertainty}}, func(bool) { c.inFlight = false })
}

// offsetToLog keeps the logged offset for as long as it may be right, since a slow link shows nothing new. Otherwise it returns the smallest that may be.
func offsetToLog(now *clock.Time, logged int64) int64 {
	old := time.Duration(logged) * time.Millisecond
	smallest := min(max(0, now.LeastOffset), now.MostOffset)
	miss := max(now.LeastOffset-old, old-now.MostOffset)
	if miss > offsetTolerance || miss > 0 && smallest == 0 {
		return smallest.Milliseconds()
	}
	return logged
}
