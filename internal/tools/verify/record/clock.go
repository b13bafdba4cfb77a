package record

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

// A ClockStep says that ClockShift came to return Shift, at some time after From.
type ClockStep struct {
	From  Time
	Shift time.Duration
}

// leastStep is above the error of reading two clocks in turn.
const leastStep = 100 * time.Microsecond

// WatchClock records the steps of this machine's clock until ctx ends.
func (w *Writer) WatchClock(ctx context.Context) {
	last := ClockStep{From: At(processStart)}
	for nap.For(ctx, 10*time.Millisecond) {
		now := Now()
		shift := ClockShift()
		if (ClockShift() - shift).Abs() > leastStep/2 {
			continue // A reading was interrupted.
		}
		if (shift - last.Shift).Abs() > leastStep {
			last.Shift = shift
			w.Write(Entry{ClockStep: &last})
		}
		last.From = now
	}
}
