package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/client"
)

const (
	// faultLimit is for the p99 of each kind of request during a fault.
	faultLimit = 150 * time.Millisecond
	// Slow requests that were planned within stallGap of each other belong to one stall.
	stallGap = 200 * time.Millisecond
)

// FaultFigures cover the requests that were planned from the beginning of a fault until five seconds after its end.
type FaultFigures struct {
	Fault   string    `json:"fault"`
	From    time.Time `json:"from"`
	Seconds float64   `json:"seconds"`
	// Outlasted says that the load ended first.
	Outlasted bool                    `json:"outlasted,omitempty"`
	P99Ms     float64                 `json:"p99Ms"`
	Requests  map[kind]RequestFigures `json:"requests"`
	// Refusals counts the refused starts by the reason that they were given.
	Refusals map[string]int `json:"refusals,omitempty"`
	Stalls   []Stall        `json:"stalls,omitempty"`
}

// A Stall is a period in which requests were planned that missed the limit. Its times count from the fault.
type Stall struct {
	FromMs    float64 `json:"fromMs"`
	UntilMs   float64 `json:"untilMs"`
	Requests  int     `json:"requests"`
	LongestMs float64 `json:"longestMs"`
}

// trouble keeps what went badly in a window.
type trouble struct {
	mu       sync.Mutex
	refusals map[string]int
	// slow has a stall for each stallGap.
	slow map[time.Duration]Stall
}

func newTrouble() *trouble {
	return &trouble{refusals: map[string]int{}, slow: map[time.Duration]Stall{}}
}

// noteTrouble updates the record of the window that covers a time, if that has one.
func (m *meter) noteTrouble(planned time.Time, update func(t *trouble, offset time.Duration)) {
	if w := m.windowAt(planned); w != nil && w.trouble != nil {
		w.trouble.mu.Lock()
		defer w.trouble.mu.Unlock()
		update(w.trouble, planned.Sub(w.from))
	}
}

func (m *meter) noteIfSlow(planned time.Time, latency time.Duration) {
	if latency > faultLimit {
		m.noteTrouble(planned, func(t *trouble, offset time.Duration) {
			t.slow[offset/stallGap] = t.slow[offset/stallGap].plus(Stall{millis(offset), millis(offset), 1, millis(latency)})
		})
	}
}

func (m *meter) noteIfRefusedStart(k kind, planned time.Time, err error) {
	if refusal, ok := errors.AsType[*client.Error](err); ok && k == kindStart && refusal.Outcome == client.Refused {
		m.noteTrouble(planned, func(t *trouble, offset time.Duration) {
			t.refusals[fmt.Sprintf("second %d: %s", offset/time.Second, refusal.Detail)]++
		})
	}
}

func (s Stall) plus(other Stall) Stall {
	if s.Requests == 0 {
		return other
	}
	return Stall{min(s.FromMs, other.FromMs), max(s.UntilMs, other.UntilMs), s.Requests + other.Requests, max(s.LongestMs, other.LongestMs)}
}

// faultFigures is called once every request has its answer.
func (w *window) faultFigures(name string, loadEnded time.Time) FaultFigures {
	until := *w.until.Load()
	f := FaultFigures{
		Fault: name, From: w.from, Seconds: round(until.Sub(w.from).Seconds()), Outlasted: until.After(loadEnded),
		Requests: map[kind]RequestFigures{}, Refusals: w.trouble.refusals,
	}
	w.updates.await(func() {
		f.P99Ms = w.worstP99()
		for k, t := range w.Requests {
			f.Requests[k] = t.figures()
		}
	})
	for _, at := range slices.Sorted(maps.Keys(w.trouble.slow)) {
		next := w.trouble.slow[at]
		if last := len(f.Stalls) - 1; last >= 0 && next.FromMs-f.Stalls[last].UntilMs < millis(stallGap) {
			f.Stalls[last] = f.Stalls[last].plus(next)
		} else {
			f.Stalls = append(f.Stalls, next)
		}
	}
	return f
}

func (f FaultFigures) refusedShare() float64 {
	starts := f.Requests[kindStart]
	return ratio(float64(starts.Refused), float64(starts.Sent))
}

func (f FaultFigures) missedLimits() (missed []string) {
	if f.Outlasted {
		missed = append(missed, f.Fault+" outlasted the shipments: raise --duration")
	}
	if f.P99Ms > millis(faultLimit) {
		missed = append(missed, fmt.Sprintf("the p99 of %s is %.0f ms", f.Fault, f.P99Ms))
	}
	if f.refusedShare() >= failureLimit {
		missed = append(missed, fmt.Sprintf("%s got %.2f%% of the starts refused", f.Fault, 100*f.refusedShare()))
	}
	return missed
}

func printFaults(w io.Writer, all []FaultFigures) {
	if len(all) == 0 {
		return
	}
	fmt.Fprintln(w, "\nfault\tseconds\tp99 ms\tstarts refused\tlongest ms\tat second")
	for _, f := range all {
		var worst Stall
		for _, s := range f.Stalls {
			if s.LongestMs > worst.LongestMs {
				worst = s
			}
		}
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.3f%%\t%s\t%s\n", f.Fault, f.Seconds, f.P99Ms, 100*f.refusedShare(), orDash(worst.LongestMs), orDash(worst.FromMs/1000))
	}
}
