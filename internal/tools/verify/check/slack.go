package check

import (
	"sort"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// maxStep is the longest single step of this machine's clock that is allowed for. The cluster's time follows such a step only
// slowly, so stamps and due times lie anywhere between the old clock and the new. After a longer jump, the shards wait.
const maxStep = 2 * time.Second

// allowances returns each step that took the clock further from the recorder's time than any before it. Its From is
// brought forward by its Shift, so that it holds on either clock.
func allowances(steps []*record.ClockStep) (all []record.ClockStep) {
	var last, moved, most time.Duration
	for _, step := range steps {
		if by := step.Shift - last; by.Abs() <= maxStep {
			moved += by
		}
		last = step.Shift
		if moved.Abs() > most {
			most = moved.Abs()
			from := step.From.Add(-most)
			all = all[:sort.Search(len(all), func(i int) bool { return all[i].From >= from })]
			all = append(all, record.ClockStep{From: from, Shift: most})
		}
	}
	return all
}

// slack is how far a right time of the engine's may be from the recorder's at some moment.
func (h *history) slack(at record.Time) time.Duration {
	slack := h.Run.Skew + rounding
	if n := sort.Search(len(h.allowed), func(i int) bool { return h.allowed[i].From > at }); n > 0 {
		slack += h.allowed[n-1].Shift
	}
	return slack
}

// earliest and latest bound what one of those two clocks may show when the other shows t.
func (h *history) earliest(t record.Time) record.Time { return t.Add(-h.slack(t)) }

func (h *history) latest(t record.Time) record.Time { return t.Add(h.slack(t)) }
