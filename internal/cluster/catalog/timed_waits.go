package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// TimedWaiters returns the ids of the processes in which a timer, of any instance, can lead to a wait for a
// message name. No request is held until the mailbox has heard of such a wait.
func (m *Map) TimedWaiters(name string) []string {
	return slices.Concat(m.timedWaits[name], m.timedWaits[""]) // The empty name stands for an expression.
}

// timerEffects says how timers can move instances other than their own. It does not tell signals or
// calls apart, so that a few passes over the definitions find all that there is.
type timerEffects struct {
	throws, calls, endsChild bool
}

// findTimedWaits looks at all versions, since instances stay on theirs.
func (m *Map) findTimedWaits() map[string][]string {
	called := map[string]bool{}
	for _, d := range m.definitions {
		for _, id := range d.Calls {
			called[id] = true
		}
	}
	for known := (timerEffects{}); ; {
		waits, found := m.followTimers(known, called)
		if found == known {
			return waits
		}
		known = found
	}
}

// followTimers returns the waits and the effects that follow from timers, if they are known to have some effects.
func (m *Map) followTimers(known timerEffects, called map[string]bool) (waits map[string][]string, found timerEffects) {
	waits = map[string][]string{}
	// exits has the processes whose instances a timer can end. That lets a buffered message start the next, of any version.
	exits := map[string]bool{}
	follow := func(d *Definition, prompt bpmn.Prompt, applies bool) {
		if !applies || int(prompt) >= len(d.Reaches) {
			return
		}
		id := d.Definition.GetProcessId()
		reach := d.Reaches[prompt]
		for _, name := range reach.Messages {
			waits[name] = append(waits[name], id)
		}
		exits[id] = exits[id] || reach.Exits
		found.throws = found.throws || reach.Throws
		found.calls = found.calls || reach.Calls
		found.endsChild = found.endsChild || reach.Exits && (called[""] || called[id])
	}
	for _, d := range m.definitions {
		follow(d, bpmn.TimerPrompt, true)
		follow(d, bpmn.SignalPrompt, known.throws)
		follow(d, bpmn.CallerPrompt, known.calls && (called[""] || called[d.Definition.GetProcessId()]))
		follow(d, bpmn.ChildPrompt, known.endsChild)
	}
	for _, d := range m.definitions {
		follow(d, bpmn.VacancyPrompt, exits[d.Definition.GetProcessId()])
	}
	for name, ids := range waits {
		slices.Sort(ids)
		waits[name] = slices.Compact(ids)
	}
	return waits, found
}
