package flow

import "time"

// A RetryWindow bounds how much of the work that a shard has refused one sender may have on its way again.
//
// Every node sends to every shard, and a refusal costs a leader a good part of what the work would. If all that was
// refused came again at a fixed interval, a leader that had once fallen behind would spend its time on
// refusing, and would never catch up. So the window halves with refusals, and grows with each success, as TCP's does.
type RetryWindow struct {
	size, largest int
	// nextCut makes the refusals of one batch count as one.
	nextCut time.Duration
}

// NewRetryWindow returns a window of some size, which never grows beyond another.
func NewRetryWindow(size, largest int) RetryWindow { return RetryWindow{size: size, largest: largest} }

// Size is at least one.
func (w *RetryWindow) Size() int { return w.size }

// Refused notes an attempt that was refused or went unanswered.
func (w *RetryWindow) Refused(now time.Duration) {
	if now >= w.nextCut {
		w.size = max(1, w.size/2)
		w.nextCut = now + Tick/2
	}
}

// Accepted notes that an attempt of some weight has succeeded.
func (w *RetryWindow) Accepted(weight int) { w.size = min(w.largest, w.size+weight) }
