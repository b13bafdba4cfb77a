package zeebe

import "time"

const (
	// maxWindow bounds the unfinished jobs of any stream.
	maxWindow = 512
	// A stream may hold freeWindow jobs, as a stock client's poll does, or freeWork's worth of them. To hold more, and
	// so keep them from other workers, its worker must get faster by that.
	freeWindow = 32
	freeWork   = time.Second
)

// A window decides how many unfinished jobs a stream may have.
//
// The problem: a job's lease runs while it waits in its worker's buffer. If it runs out there, the job is done twice.
//
// The invariant: the window is no larger than what the worker finished in two thirds of a lease. Up to freeWindow of it outlasts an idle time.
//
// It begins at one. A round lasts until the worker has finished as many jobs, or for those two thirds, and its rate decides the next size.
type window struct {
	size int
	// inTime is the part of a lease in which a full window must be done.
	inTime time.Duration

	// A round begins at the last result before it, so that it has all the time of the jobs that it counts.
	began, lastResult time.Time
	finished          int
	// waiting is how long the stream has polled since its last job. idleUntil is zero unless the worker has been idle in this round.
	waiting   time.Duration
	idleUntil time.Time
	// resumed is when a worker without jobs last got one.
	resumed time.Time
	// took and rate are those of the last round, the latter in jobs a second. grew says that the window has grown since.
	took time.Duration
	rate float64
	grew bool
}

func newWindow(lease time.Duration, now time.Time) window {
	return window{size: 1, inTime: lease / 3 * 2, began: now, lastResult: now}
}

// limit returns the size, or one more once the worker should be far enough into its present job to finish that one in time too.
// Otherwise a worker whose jobs take over a third of a lease could never show that it does several at once.
func (w *window) limit(now time.Time) int {
	inTime := w.rate * w.inTime.Seconds()
	progress := min(1, w.rate*min(now.Sub(w.lastResult), now.Sub(w.resumed)).Seconds())
	if w.size < maxWindow && int(inTime) == w.size {
		return int(inTime + progress)
	}
	return w.size
}

// waited is told of each poll. Only a wait that outlasts a lease shows that the worker is idle, since it may be working off its buffer
// during a shorter one. The jobs that it has not finished by then come back within freeWork.
func (w *window) waited(from, until time.Time, jobs int) {
	w.waiting += until.Sub(from)
	if w.waiting > w.inTime/2*3+freeWork {
		w.idleUntil = until
	}
	if jobs > 0 {
		w.waiting = 0
	}
}

// advance is told how many jobs have been finished within their leases since its last call.
func (w *window) advance(finished int, now time.Time) {
	if finished > 0 {
		w.finished += finished
		w.lastResult = now
	}
	took := max(now.Sub(w.began), time.Microsecond)
	if w.finished < w.size && took < w.inTime {
		return
	}
	rate := float64(w.finished) / took.Seconds()
	next := w.size + w.size/2
	switch {
	case w.size < freeWindow || took < freeWork:
		next = 2 * w.size
	case w.grew && rate < 1.2*w.rate: // The added jobs only waited.
		next = w.size / 2
	}
	next = max(1, int(min(float64(next), maxWindow, rate*w.inTime.Seconds())))
	began := w.lastResult
	if !w.idleUntil.IsZero() { // The round shows how few jobs there were, and not how few the worker can do.
		next = max(next, min(w.size, freeWindow))
		if w.idleUntil.After(began) {
			began = w.idleUntil
		}
	}
	*w = window{size: next, inTime: w.inTime, began: began, lastResult: w.lastResult, waiting: w.waiting, resumed: w.resumed, took: took, rate: rate, grew: next > w.size || next == maxWindow}
}
