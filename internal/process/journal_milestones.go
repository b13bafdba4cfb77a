package process

import (
	"iter"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A Milestone is an event that statistics count. The fold notes them, so a live step and its replay have the same.
type Milestone struct {
	Kind MilestoneKind
	// Element is an index in the definition's model. Zero stands for the whole instance.
	Element            uint32
	Definition, Number uint64
}

// MilestoneKind says what has happened.
type MilestoneKind uint8

// The kinds, and what Milestone.Number is for each.
const (
	Completed      MilestoneKind = iota // the run's duration
	CompletedSince                      // the version at which the run began, since a snapshot has not kept the time
	Terminated
	IncidentRaised
	SignalReceived // its key
)

// A milestoneLog is what one step leaves for the statistics.
type milestoneLog struct {
	milestones []Milestone
	// overwrites has, in order, the writes to the root scope that came after a milestone.
	overwrites []overwrite
	replaced   []replacedVariable
}

// An overwrite remembers what a write has replaced.
type overwrite struct {
	// after is how many milestones came before it.
	after int
	// If the store had an index, replaced has the variables of doc. Otherwise layers has all the earlier documents.
	doc      []byte
	layers   []variables.Packed
	replaced []replacedVariable
}

type replacedVariable struct {
	name []byte
	entry
}

func (t *milestoneLog) reset() {
	clear(t.overwrites)
	clear(t.replaced)
	*t = milestoneLog{t.milestones[:0], t.overwrites[:0], t.replaced[:0]}
}

// noteWrite is called just before a document is written to the root's store.
func (t *milestoneLog) noteWrite(s *store, doc []byte) {
	if t == nil || len(t.milestones) == 0 || len(doc) == 0 {
		return
	}
	from := len(t.replaced)
	if s.index != nil {
		for name := range variables.All(doc) {
			t.replaced = append(t.replaced, replacedVariable{name, s.index.entries[string(name)]})
		}
	}
	t.overwrites = append(t.overwrites, overwrite{len(t.milestones), doc, s.layers, t.replaced[from:]})
}

// before reports false if the write left the variable alone.
func (o *overwrite) before(name string) (_ entry, wrote bool) {
	for _, v := range o.replaced {
		if string(v.name) == name {
			return v.entry, true
		}
	}
	if len(o.replaced) > 0 || variables.Get(o.doc, name) == nil {
		return entry{}, false
	}
	return entry{value: newest(o.layers, name).JSON()}, true
}

// pass leaves out the runs of a multi-instance body, whose items have the same id.
func (inst *Instance) pass(kind MilestoneKind, e *bpmn.Element, number uint64) {
	if inst.milestoneLog != nil && (e.Kind != bpmn.MultiInstance || kind == IncidentRaised) {
		inst.milestoneLog.milestones = append(inst.milestoneLog.milestones, Milestone{kind, uint32(e.Index), inst.DefinitionKey, number})
	}
}

func (inst *Instance) passCompletion(t *token) {
	if t.startedAt == 0 {
		inst.pass(CompletedSince, t.element, max(t.id, t.releasedBy))
	} else {
		inst.pass(Completed, t.element, uint64(inst.now-t.startedAt))
	}
}

// passTermination leaves out a token that a suspension holds, whose run has not begun.
func (inst *Instance) passTermination(t *token) {
	if t.waitFor(ResumptionWait) == nil {
		inst.pass(Terminated, t.element, 0)
	}
}

// Milestones returns the time and the milestones of the step that has just been run or replayed. They are
// valid until the runner's next step.
func (inst *Instance) Milestones() (time int64, _ []Milestone) {
	return inst.now, inst.milestoneLog.milestones
}

// SmallValues yields the values that a variable of the root scope had in that step, the latest first, each with the first
// milestone that came after it was set. A value is null if there was none, and nil if it has more than some bytes. The
// limit must be less than any blob, so that no row is read.
func (inst *Instance) SmallValues(name string, limit int) iter.Seq2[int, []byte] {
	return func(yield func(firstMilestone int, value []byte) bool) {
		e := inst.root.variables.entry(name)
		next := len(inst.milestoneLog.milestones)
		for _, o := range slices.Backward(inst.milestoneLog.overwrites) {
			if before, wrote := o.before(name); wrote {
				if o.after < next && !yield(o.after, e.upTo(limit)) {
					return
				}
				e = before
				next = o.after
			}
		}
		yield(0, e.upTo(limit))
	}
}

func (s *store) entry(name string) entry {
	if s.index != nil {
		return s.index.entries[name]
	}
	return entry{value: s.get(name)}
}

func (e entry) upTo(limit int) []byte {
	switch {
	case len(e.value) > limit || e.value == nil && e.blob != nil:
		return nil
	case e.value == nil:
		return null
	}
	return e.value
}

// ReplayEach is like Replay, but calls visit after each step, and stops if that returns false.
func (inst *Instance) ReplayEach(steps []byte, visit func() bool) error {
	inst.milestoneLog = new(milestoneLog)
	for journal := (reader{data: steps}); journal.more(); inst.milestoneLog.reset() {
		from := journal.at
		journal.bytes()
		if err := inst.Replay(steps[from:journal.at]); err != nil || !visit() {
			return err
		}
	}
	return nil
}

// TimeOfEvent returns the time of the event that so many others come before in some steps, which must have it.
// It does not decode the last step, which is the only one of a chunk that can be large.
func TimeOfEvent(steps []byte, before uint64) int64 {
	var s step
	var e event
	for journal := (reader{data: steps}); s.read(&journal, 0) && journal.more(); {
		for ; s.events.more(); before-- {
			if before == 0 {
				return s.time
			}
			s.events.uint() // The kind.
			s.events.uint() // The element.
			e.readFields(&s.events, position{})
		}
	}
	return s.time
}
