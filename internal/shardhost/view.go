package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/view"
)

const (
	// viewEvery lets steps gather, so that each page of the index is written once for
	// many. A search does not wait for it.
	viewEvery = 250 * time.Millisecond
	// viewPause follows each slice of catching up or rebuilding.
	viewPause = 2 * time.Millisecond
	// maxViewPanics pause the view, so that the shard can go on without its searches.
	maxViewPanics = 2
)

// scheduleView arranges for the view to advance, if it has anything to do.
func (h *Host) scheduleView() { h.scheduleViewAfter(viewPause) }

func (h *Host) scheduleViewAfter(pause time.Duration) {
	h.config.Counters.setViewLag(h.ID, h.View.Lag())
	if h.viewScheduled || h.ViewPaused || h.View.Idle() {
		return
	}
	wait := viewEvery
	if h.View.Busy() {
		wait = pause
	}
	h.viewScheduled = true
	h.Loop.After(wait, func() {
		h.viewScheduled = false
		if !h.ViewPaused {
			h.advanceView()
		}
	})
}

// advanceView gives only spare time to a view that is being made anew, as after a split. One that is behind must keep up.
func (h *Host) advanceView() {
	isDeferrable := h.View.Busy() && !h.View.Behind()
	began := h.Runtime.Now()
	h.UpdateView((*view.View).Advance)
	pause := viewPause
	if isDeferrable {
		pause = max(pause, h.Env.PauseAfter(h.Runtime.Now()-began))
	}
	h.scheduleViewAfter(pause)
}

// totalsEvery is how often a leader reports its view's totals for the metrics.
const totalsEvery = 5 * time.Second

// reportTotals keeps the last report while the view has none, as during a rebuild.
func (l *leaderState) reportTotals(now time.Duration) {
	if now < l.nextTotals {
		return
	}
	l.nextTotals = now + totalsEvery
	if totals := l.View.Totals(); totals != nil {
		l.counters.setTotals(l.ID, totals)
	}
}

// A ViewOrder is what an operator wants of one replica's view.
type ViewOrder string

// A pause lasts until the next order, or until the replica is reopened. The empty order only asks for the
// status.
const (
	PauseView   ViewOrder = "pause"
	ResumeView  ViewOrder = "resume"
	RebuildView ViewOrder = "rebuild"
)

// ViewStatus says how a replica's view is.
type ViewStatus struct {
	// Lag counts the commits that the view has yet to take in.
	Lag                uint64
	Paused, Rebuilding bool
}

// SteerView carries out an operator's order, and returns the view's status.
func (h *Host) SteerView(order ViewOrder) ViewStatus {
	if order != "" {
		h.ViewPaused = order == PauseView
	}
	if order == RebuildView {
		h.View.Rebuild()
	}
	h.scheduleView()
	return ViewStatus{h.View.Lag(), h.ViewPaused, h.View.Rebuilding()}
}
