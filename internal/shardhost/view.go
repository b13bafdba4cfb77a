package shardhost

import "time"

const (
	// viewEvery lets steps gather, so that each page of the index is written once for
	// many. A search does not wait for it.
	viewEvery = 250 * time.Millisecond
	// viewPause follows each slice of catching up or rebuilding.
	viewPause = 2 * time.Millisecond
)

// tendView has the view advanced, if it has anything to do.
func (s *Host) tendView() {
	s.Counters.noteViewLag(s.ID, s.view.Lag())
	if s.viewPosted || s.viewPaused || s.view.Lag() == 0 && !s.view.Busy() {
		return
	}
	wait := viewEvery
	if s.view.Busy() {
		wait = viewPause
	}
	s.viewPosted = true
	s.loop.After(wait, func() {
		s.viewPosted = false
		if !s.viewPaused {
			s.view.Advance()
			s.tendView()
		}
	})
}

// A ViewOrder is what an operator wants of one replica's view.
type ViewOrder string

// A pause lasts until another of these, or until the replica is reopened. No order only asks.
const (
	PauseView   ViewOrder = "pause"
	ResumeView  ViewOrder = "resume"
	RebuildView ViewOrder = "rebuild"
)

// ViewStatus says how a replica's view is.
type ViewStatus struct {
	// Lag is in changes.
	Lag                uint64
	Paused, Rebuilding bool
}

// SteerView carries out an order.
func (s *Host) SteerView(order ViewOrder) ViewStatus {
	if order != "" {
		s.viewPaused = order == PauseView
	}
	if order == RebuildView {
		s.view.Rebuild()
	}
	s.tendView()
	return ViewStatus{s.view.Lag(), s.viewPaused, s.view.Rebuilding()}
}
