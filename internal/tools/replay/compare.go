package replay

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A comparison runs the candidate beside a finished baseline, until the first thing that is different or unknown.
//
// Paths are compared after each input, without regard to the order of parallel branches. Once the candidate has a timer
// that the baseline does not, it may be ahead or behind, so it is then compared with the baseline's whole path.
// That leaves the order of the moves open, so the flows that were taken are compared at the end; see compare_order.go.
type comparison struct {
	*run
	stubs map[string][]byte
	// owed counts the moves that the baseline has made and the candidate has not, and owedInAll is their sum.
	owed      map[moveID]int
	owedInAll int
	// theirs and ours are how much of the two paths has been counted.
	theirs, ours int
	shifted      bool
}

type moveID struct {
	instance               uint64
	event, element, signal string
}

func (m move) id() moveID {
	id := moveID{instance: m.member.Key, event: m.event.Type, element: m.event.ElementId}
	if id.event == "SIGNAL_THROWN" {
		id.signal = m.event.Name
	}
	return id
}

// compare returns nil if the candidate takes the baseline's path and ends with its variables. Timers fire up to until.
func compare(baseline *run, candidate *Candidate, stubs map[string][]byte, until int64) (f *Finding, isAffected bool) {
	c := &comparison{run: newRun(baseline.record, baseline.files), stubs: stubs, owed: map[moveID]int{}}
	c.baseline = baseline
	c.candidate = candidate
	f = c.runUntil(until)
	if f != nil && f.Verdict == Different && (c.mayDraw || baseline.mayDraw) {
		f = undecided(f.Process, f.Element, "it differs, but a model draws random values, which change with any change of the model")
	}
	return f, c.isAffected
}

func (c *comparison) runUntil(until int64) *Finding {
	if !c.start() {
		return different(c.record.root.ProcessID, c.record.root.Events[0].ElementId, "the candidate cannot be started in this way")
	}
	for i := range c.record.inputs {
		in := &c.record.inputs[i]
		if f := c.advance(in.Time); f != nil {
			return f
		}
		c.taken = i + 1
		if in.Type == "TIMER_FIRED" && !c.followsRecord(c.begun[in.target]) {
			c.shifted = true
		} else if !c.give(in) {
			return cmp.Or(c.stop, undecided(in.instance.ProcessID, in.ElementId, "the recorded "+in.Type+" no longer applies"))
		}
	}
	if f := c.advance(until); f != nil {
		return f
	}
	if c.owedInAll > 0 {
		return c.missing()
	}
	if f := c.compareOrder(); f != nil {
		return f
	}
	return c.compareVariables()
}

// advance judges the latest step, and then fires the candidate's own timers up to a time.
func (c *comparison) advance(to int64) *Finding {
	for {
		c.applyStubs()
		owner, timer, unknown := c.surveyWaits()
		if f := cmp.Or(c.comparePaths(), c.stop, unknown); f != nil {
			return f
		}
		if timer == nil || timer.dueAt > to {
			return nil
		}
		if f := c.earlyTask(); f != nil {
			return f
		}
		c.shifted = true
		c.now = max(c.now, timer.dueAt)
		c.note(owner, c.runner.FireTimer(owner.Instance, c.cause(), timer.version))
		c.settle()
	}
}

// earlyTask finds an open task that began before the baseline's. The time of its recorded result would make it seem slower than it was.
func (c *comparison) earlyTask() *Finding {
	for _, m := range c.members {
		for w := range m.Waits() {
			if b := m.waits[w.ID]; b != nil && isTask(w) {
				if twin := c.baseline.begun[b.occurrence]; twin != nil && b.opened < twin.opened {
					return undecided(m.Model.ID, b.element, begunEarlier)
				}
			}
		}
	}
	return nil
}

func isTask(w *process.Wait) bool { return w.Kind == process.JobWait || w.Kind == process.UserTaskWait }

// replacesTask reports whether a task stands in the place of another of the baseline, as it does with a new job type.
// A stub would put the candidate ahead of that task's recorded result.
func (c *comparison) replacesTask(b *begun) bool {
	for o, other := range c.baseline.begun {
		if o.instance == b.instance && o.element == b.element && other.listener == b.listener && c.begun[o] == nil &&
			(o.event == "JOB_CREATED" || o.event == "USER_TASK_CREATED") {
			return true
		}
	}
	return false
}

// followsRecord reports whether the baseline had a timer, which may be nil, with the same due time up to the latest input.
// Such a timer fires in its recorded place among the inputs, however late that was.
func (c *comparison) followsRecord(timer *begun) bool {
	if timer == nil || !timer.isOpen {
		return false
	}
	twin := c.baseline.begun[timer.occurrence]
	return twin != nil && twin.dueAt == timer.dueAt
}

// lasts reports whether a wait of the baseline, which may be nil, outlasted the latest input.
func (c *comparison) lasts(twin *begun) bool {
	return twin != nil && (twin.isOpen || twin.closed > c.taken)
}

// surveyWaits returns the first timer that the record does not govern, and the first wait of which it cannot tell the end.
func (c *comparison) surveyWaits() (owner *member, first *begun, unknown *Finding) {
	for _, m := range c.members {
		for w := range m.Waits() {
			b := m.waits[w.ID]
			if b == nil {
				continue
			}
			twin := c.baseline.begun[b.occurrence]
			stub, isStubbed := c.stubs[b.element]
			switch {
			case w.Kind == process.TimerWait:
				if !(c.followsRecord(b) && c.lasts(twin)) && (first == nil || b.dueAt < first.dueAt) {
					owner = m
					first = b
				}
			case unknown != nil || isStubbed && stub == nil:
			case isTask(w) && twin == nil && c.replacesTask(b):
				unknown = undecided(m.Model.ID, b.element, replaced)
			case isTask(w) && !c.lasts(twin):
				unknown = undecided(m.Model.ID, b.element, noResult)
			case (w.Kind == process.MessageWait || w.Kind == process.SignalWait) && (!c.lasts(twin) || twin.opened > c.taken):
				unknown = undecided(m.Model.ID, b.element, "the record cannot tell whether "+w.Name+" would have come, as it did not wait for it then")
			}
		}
	}
	return owner, first, unknown
}

const (
	noResult     = "the task has no recorded result, and no stub"
	replaced     = "the record has the result of another task at this element"
	begunEarlier = "the task begins earlier than it did, so the record cannot tell whether it would have ended before a timer"
)

// applyStubs ends each wait that the baseline does not have and that has a stub.
func (c *comparison) applyStubs() {
	for again := len(c.stubs) > 0; again && c.stop == nil; {
		again = false
		for _, m := range c.members {
			for w := range m.Waits() {
				if b := m.waits[w.ID]; b != nil && c.stop == nil && c.stubs[b.element] != nil && c.baseline.begun[b.occurrence] == nil {
					again = c.applyStub(m, w, b) || again
				}
			}
		}
	}
}

func (c *comparison) applyStub(m *member, w *process.Wait, b *begun) (applied bool) {
	var step []byte
	switch doc := c.stubs[b.element]; {
	case c.replacesTask(b):
	case w.Kind == process.JobWait:
		step, _ = c.runner.CompleteJob(m.Instance, c.cause(), &api.CompleteJob{JobKey: b.key, Variables: bytes.Clone(doc)})
	case w.Kind == process.UserTaskWait:
		step, _ = c.runner.CompleteUserTask(m.Instance, c.cause(), &api.CompleteUserTask{UserTaskKey: b.key, Variables: bytes.Clone(doc)})
	}
	if step != nil {
		c.note(m, step)
		c.settle()
	}
	return step != nil
}

func (c *comparison) comparePaths() *Finding {
	for theirs := c.baseline.path; c.theirs < len(theirs) && (c.shifted || theirs[c.theirs].taken <= c.taken); c.theirs++ {
		c.owed[theirs[c.theirs].id()]++
		c.owedInAll++
	}
	var extra *move
	for ; c.ours < len(c.path); c.ours++ {
		switch next := &c.path[c.ours]; {
		case c.owed[next.id()] > 0:
			c.owed[next.id()]--
			c.owedInAll--
		case extra == nil && !c.isNeutral(next):
			extra = next
		}
	}
	switch {
	case extra != nil && extra.event.Type == "ELEMENT_ACTIVATED" && c.isNew(extra) && extra.member.awaitsResultAt(extra.event.ElementId):
		return undecided(extra.member.Model.ID, extra.event.ElementId, noResult)
	case extra != nil:
		return different(extra.member.Model.ID, extra.event.ElementId, "only the candidate "+describe(extra.event))
	case c.owedInAll > 0 && !c.shifted && c.stop == nil && !c.hasNewWait():
		return c.missing()
	}
	return nil
}

// hasNewWait reports whether the candidate may only be behind, because it waits for something that the baseline did not.
func (c *comparison) hasNewWait() bool {
	for _, m := range c.members {
		for w := range m.Waits() {
			if b := m.waits[w.ID]; b != nil && c.baseline.begun[b.occurrence] == nil {
				return true
			}
		}
	}
	return false
}

func (m *member) awaitsResultAt(element string) bool {
	for w := range m.Waits() {
		if isTask(w) && w.ElementID() == element {
			return true
		}
	}
	return false
}

// isNew reports whether the recorded model lacks the element of a move.
func (c *comparison) isNew(m *move) bool {
	twin := c.baseline.byKey[m.member.Key]
	return twin != nil && m.event.ElementId != "" && twin.Model.Element(m.event.ElementId) == nil
}

// isNeutral reports whether a move only passes a new gateway or a new task with a stub, which every instance may do.
func (c *comparison) isNeutral(m *move) bool {
	if m.event.Type == "INCIDENT_RAISED" || !c.isNew(m) {
		return false
	}
	return c.mayPass(m.member.Model.Element(m.event.ElementId))
}

func (c *comparison) mayPass(added *bpmn.Element) bool {
	return c.stubs[added.ID] != nil || added.Kind != bpmn.EventGateway && strings.HasSuffix(added.Type, "_GATEWAY")
}

// missing returns the first move of the baseline that the candidate has not made.
func (c *comparison) missing() *Finding {
	var first move
	for _, m := range slices.Backward(c.baseline.path[:c.theirs]) {
		if c.owed[m.id()] > 0 {
			c.owed[m.id()]--
			first = m
		}
	}
	return different(first.member.Model.ID, first.event.ElementId, "only the record "+describe(first.event))
}

func describe(e *api.Event) string {
	switch e.Type {
	case "ELEMENT_ACTIVATED":
		return "reaches it"
	case "ELEMENT_COMPLETED":
		return "completes it"
	case "ELEMENT_TERMINATED":
		return "interrupts it"
	case "INCIDENT_RAISED":
		return "has the incident " + e.Name
	case "SIGNAL_THROWN":
		return "throws the signal " + e.Name
	case "INSTANCE_COMPLETED":
		return "completes the instance"
	}
	return "terminates the instance"
}

// compareVariables names the variable that differs and was written first. Children come first, since their values go up.
func (c *comparison) compareVariables() *Finding {
	for _, m := range slices.Backward(c.members) {
		twin := c.baseline.byKey[m.Key]
		if twin == nil {
			continue
		}
		ours := m.Variables(nil)
		theirs := twin.Variables(nil)
		if bytes.Equal(ours, theirs) {
			continue
		}
		differing := differingNames(ours, theirs)
		if len(differing) == 0 {
			continue
		}
		name := differing[0]
		element := ""
		var version uint64
		for _, other := range differing {
			if e := cmp.Or(m.lastWrite(other), twin.lastWrite(other)); e != nil && (version == 0 || e.Version < version) {
				name = other
				element = e.ElementId
				version = e.Version
			}
		}
		return different(m.Model.ID, element, fmt.Sprintf("the path is the same, but the variable %s is not", name))
	}
	return nil
}

func differingNames(a, b []byte) (names []string) {
	inA := variables.IndexOf(a)
	inB := variables.IndexOf(b)
	for name, value := range inA {
		if other, found := inB[name]; !found || !bytes.Equal(variables.Canonical(value), variables.Canonical(other)) {
			names = append(names, name)
		}
	}
	for name := range inB {
		if _, found := inA[name]; !found {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// lastWrite returns the last event that set a variable of the instance, or nil.
func (m *member) lastWrite(name string) *api.Event {
	for _, e := range slices.Backward(m.events) {
		if !e.Local && variables.Get(e.Variables, name) != nil {
			return e
		}
	}
	return nil
}
