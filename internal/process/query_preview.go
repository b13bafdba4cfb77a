package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A PreviewedTimer has the index of its element.
type PreviewedTimer struct {
	Due     int64
	Element int
}

// PreviewStart runs the first step of a start on an instance that is then thrown away. It returns the
// timers that the step sets, and the step's work. It is safe on any goroutine.
func PreviewStart(model *bpmn.Process, now int64, req *api.Start) (timers []PreviewedTimer, work int) {
	host := new(previewHost)
	r := NewRunner(host)
	r.Start(New(keys.New(0, 1), model), 1, Cause{Time: now}, req)
	return host.timers, r.Work()
}

// A previewHost notes the timers that are set, and does nothing else.
type previewHost struct {
	IdleHost
	timers []PreviewedTimer
}

func (h *previewHost) WaitOpened(_ *Instance, w *Wait) {
	if w.Kind == TimerWait && !w.Resumes() {
		h.timers = append(h.timers, PreviewedTimer{max(w.DueAt, w.OpenedAt), w.element.Index})
	}
}

// A TimerOutlook says whether a timer that has been set can be counted on to fire.
type TimerOutlook uint8

const (
	// Uncertain is for deadlines and other timers in a race, most of which are cancelled.
	Uncertain TimerOutlook = iota
	// AtDate and AfterDuration are for a catch event from which there is no other way on.
	AtDate
	AfterDuration
	// Recurring is for a cycle that leaves its activity running.
	Recurring
)

// OutlookOf returns the outlook of a TimerWait, and the index of its element in the instance's first definition.
func (inst *Instance) OutlookOf(w *Wait) (_ TimerOutlook, element int) {
	switch e := w.element; {
	case len(inst.migrations) > 0 || w.Resumes() || w.isBackOff():
		return Uncertain, 0
	case w.Repeats() && w.StaysOpen():
		return Recurring, e.Index
	case e != w.token.element || e.Kind != bpmn.CatchEvent:
		return Uncertain, 0
	case e.Trigger.Kind == bpmn.Date:
		return AtDate, e.Index
	default:
		return AfterDuration, e.Index
	}
}

// ElementIndex returns that of a wait's element. Unlike its outlook, it can still be told once the wait has closed.
func (w *Wait) ElementIndex() int { return w.element.Index }

// DryRunTimer fires a timer of an instance that must then be thrown away. goOn is told the work of each step
// that follows, and says whether to make another.
func DryRunTimer(inst *Instance, w *Wait, goOn func(work int) bool) {
	r := NewRunner(IdleHost{})
	then := Cause{Time: max(w.DueAt, w.OpenedAt)}
	r.FireTimer(inst, then, w.ID)
	for before := 0; goOn(r.Work()-before) && inst.paused(); {
		before = r.Work()
		r.Continue(inst, then)
	}
}
