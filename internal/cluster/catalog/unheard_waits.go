package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// UnheardWaiters returns the ids of the processes in which a sender can rely on a wait for a message name before its mailbox has heard of it.
// Either a timer, of any instance, can lead to the wait, so that no request is held for it, or it can open beside a job, whose worker does not wait for that request.
func (m *Map) UnheardWaiters(name string) []string {
	return slices.Concat(m.unheardWaits[name], m.unheardWaits[""]) // The empty name stands for an expression.
}

// timerEffects says how timers can move instances other than their own. It does not tell signals or
// calls apart, so that a few passes over the definitions find all that there is.
type timerEffects struct {
	throws, calls, endsChild bool
}

// findUnheardWaits looks at all versions, since instances stay on theirs.
func (m *Map) findUnheardWaits() map[string][]string {
	waits := m.findTimedWaits()
	for _, d := range m.definitions {
		for _, name := range d.MessagesBesideJobs {
			waits[name] = append(waits[name], d.Definition.GetProcessId())
		}
	}
	for name, ids := range waits {
		slices.Sort(ids)
		waits[name] = slices.Compact(ids)
	}
	return waits
}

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
	return waits, found
}

// mayChangeUnheardWaits is called for the sources of each change in turn, once it has been applied. It avoids the search through all definitions.
func (m *Map) mayChangeUnheardWaits(sources []*record.Source) bool {
	opensWait := func(r *record.Reach) bool { return len(r.Messages) > 0 }
	differs := false
	for _, source := range sources {
		for _, p := range source.Processes {
			m.everUnheard = m.everUnheard || len(p.MessagesBesideJobs) > 0 || slices.ContainsFunc(p.Reaches, opensWait)
			versions := m.versions[p.Definition.GetProcessId()]
			differs = differs || len(versions) < 2 || !reachesAlike(p, versions[len(versions)-2])
		}
	}
	return m.everUnheard && differs
}

// reachesAlike reports whether two versions of a process are the same to findUnheardWaits.
func reachesAlike(p *record.Deployed, d *Definition) bool {
	return slices.Equal(p.MessagesBesideJobs, d.MessagesBesideJobs) && slices.Equal(p.Calls, d.Calls) &&
		slices.EqualFunc(p.Reaches, d.Reaches, func(a, b *record.Reach) bool { return proto.Equal(a, b) })
}
