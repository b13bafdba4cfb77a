package admission

import "github.com/millrace-io/millrace/internal/model/bpmn"

// Waits knows how often the instances of each definition wait. Each wait leads to a later step, for which a start is charged.
// It belongs to one apply loop.
type Waits struct{ known map[uint64]int }

// Of returns zero if modelOf does not have the definition's model.
func (w *Waits) Of(definition uint64, modelOf func(uint64) *bpmn.Process) int {
	waits, ok := w.known[definition]
	if ok {
		return waits
	}
	model := modelOf(definition)
	if model == nil {
		return 0
	}
	if w.known == nil || len(w.known) == maxForecasts {
		w.known = map[uint64]int{}
	}
	waits = pathWaits{}.longestIn(model)
	w.known[definition] = waits
	return waits
}

// pathWaits has the most waits on any path from each element that has been visited. Loops and multi-instances count once, and the paths
// of boundary events and event subprocesses not at all, since most instances never take them.
type pathWaits map[*bpmn.Element]int

func (p pathWaits) longestIn(model *bpmn.Process) (most int) {
	for _, e := range model.Elements {
		if e.Kind == bpmn.StartEvent && e.Scope.Kind == bpmn.Root {
			most = max(most, p.from(e))
		}
	}
	return most
}

func (p pathWaits) from(e *bpmn.Element) int {
	if waits, visited := p[e]; visited {
		return waits
	}
	p[e] = 0
	after := 0
	for _, flow := range e.Outgoing {
		after = max(after, p.from(flow.Target))
	}
	p[e] = p.within(e) + after
	return p[e]
}

func (p pathWaits) within(e *bpmn.Element) int {
	switch {
	case e.Kind == bpmn.MultiInstance:
		return p.from(e.Loop.Activity)
	case e.Kind == bpmn.SubProcess && e.Start != nil:
		return p.from(e.Start)
	case e.Kind == bpmn.CatchEvent && e.Trigger.Kind == bpmn.Date:
		return 0 // The HotSpotDetector books its step for the time at which it comes.
	case e.Kind == bpmn.CatchEvent, e.Kind == bpmn.ReceiveTask, e.Kind == bpmn.JobTask, e.Kind == bpmn.HumanTask,
		e.Kind == bpmn.CallActivity, e.Kind == bpmn.AdHocSubProcess:
		return 1
	default:
		return 0
	}
}
