package process

import "github.com/millrace-io/millrace/internal/model/bpmn"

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

// pass leaves out the runs of a multi-instance body, whose items have the same id.
func (inst *Instance) pass(kind MilestoneKind, e *bpmn.Element, number uint64) {
	if inst.milestones != nil && (e.Kind != bpmn.MultiInstance || kind == IncidentRaised) {
		*inst.milestones = append(*inst.milestones, Milestone{kind, uint32(e.Index), inst.DefinitionKey, number})
	}
}

func (inst *Instance) passCompletion(t *token) {
	if t.startedAt == 0 {
		inst.pass(CompletedSince, t.element, t.id)
	} else {
		inst.pass(Completed, t.element, uint64(inst.now-t.startedAt))
	}
}

// Milestones returns the time and the milestones of the step that has just been run or replayed. They are
// valid until the runner's next step.
func (inst *Instance) Milestones() (time int64, _ []Milestone) { return inst.now, *inst.milestones }

// SmallVariable returns a variable of the root scope, which is null if there is none, or nil if it has more than
// some bytes. The limit must be less than any blob, so that no row is read.
func (inst *Instance) SmallVariable(name string, limit int) []byte {
	s := &inst.root.variables
	if s.index != nil && s.sizeOf(name) > limit {
		return nil
	}
	switch value := s.get(name); {
	case value == nil:
		return null
	case len(value) <= limit:
		return value
	}
	return nil
}

// ReplayEach is like Replay, but calls visit after each step, and stops if that returns false.
func (inst *Instance) ReplayEach(steps []byte, visit func() bool) error {
	var passed []Milestone
	inst.milestones = &passed
	for journal := (reader{data: steps}); journal.more(); passed = passed[:0] {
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
