package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Mailbox is what a message wait is for.
type Mailbox struct{ Name, CorrelationKey string }

// A QueuedInput is what ForeseeMailboxes needs to know of one. At most one of the other fields says what its variables are for.
type QueuedInput struct {
	Variables       []byte
	Job, ChildWait  uint64
	Message, Signal string
}

// AsResultOf returns what a caller's ChildWait may get of its child's queued inputs.
func AsResultOf(wait uint64, inputs []QueuedInput) []QueuedInput {
	var all store
	for _, in := range inputs {
		all.set(in.Variables)
	}
	return []QueuedInput{{Variables: all.document(), ChildWait: wait}}
}

// Only an instance within these bounds is copied for a rehearsal.
const maxRehearsedLoad, maxRehearsedBytes, maxRehearsalWork = 256, 256 << 10, 3 * StepWork

// A foresight collects mailboxes, up to a limit. It is the Host of a rehearsal.
type foresight struct {
	IdleHost
	found []Mailbox
	limit int
}

func (f *foresight) add(box Mailbox) {
	if len(f.found) < f.limit && !slices.Contains(f.found, box) {
		f.found = append(f.found, box)
	}
}

func (f *foresight) WaitOpened(_ *Instance, w *Wait) {
	if w.Kind == MessageWait {
		f.add(Mailbox{w.Name, w.CorrelationKey})
	}
}

// ForeseeMailboxes returns what a suspended instance may wait for after its resumption. It changes nothing, and stops at a limit or after
// the work of a few steps. A rehearsal finds the keys that the model computes. For the waits that this does not reach, the
// keys are worked out from the instance's variables, and again after each input has added to those.
func (r *Runner) ForeseeMailboxes(inst *Instance, now int64, queued []QueuedInput, limit int) []Mailbox {
	f := &foresight{limit: limit}
	r.begin(inst, &Cause{Time: now})
	catches := slices.DeleteFunc(slices.Clone(inst.Model.Elements), func(e *bpmn.Element) bool {
		return e.Trigger == nil || e.Trigger.Kind != bpmn.Message || e.Kind == bpmn.StartEvent && !e.StartsEventSubProcess()
	})
	r.work += len(inst.Model.Elements)
	if len(catches) > 0 && inst.mayBeRehearsed() {
		trial := NewRunner(f)
		trial.rehearseResumption(r.clone(inst), Cause{Time: now}, queued)
		r.earlierWork += trial.Work()
	}
	r.scope.reset(&inst.root)
	for _, in := range append([]QueuedInput{{}}, queued...) {
		r.scope.lent.set(in.Variables)
		r.work += len(in.Variables) / bytesPerWork
		for _, catch := range catches {
			r.work++
			if r.work > maxWork || len(f.found) == limit {
				return f.found
			}
			if e := new(event); r.awaitMessage(e, catch.Trigger) == nil {
				f.add(Mailbox{e.name, e.correlationKey})
			}
		}
	}
	return f.found
}

// mayBeRehearsed is false for paths that only the real host has.
func (inst *Instance) mayBeRehearsed() bool {
	return inst.load() <= maxRehearsedLoad && inst.Weight() <= maxRehearsedBytes && len(inst.resuming) == 0 && inst.backlog.empty()
}

// rehearseResumption resumes a copy of an instance, and gives it its queued inputs. Each message wait then gets one message without variables.
func (r *Runner) rehearseResumption(inst *Instance, c Cause, queued []QueuedInput) {
	comesToRest := func() bool {
		for inst.paused() && r.Work() < maxRehearsalWork {
			r.Continue(inst, c)
		}
		return inst.State == api.State_ACTIVE && !inst.Running() && r.Work() < maxRehearsalWork
	}
	r.Suspend(inst, c, &api.Suspend{Resume: true})
	for n := 0; n < len(queued) && comesToRest(); n++ {
		r.rehearseInput(inst, c, queued[n])
	}
	served := map[*bpmn.Element]bool{}
	for comesToRest() {
		// The newest wait is the one that the inputs have led to, and an older one may interrupt it.
		var newest *Wait
		for w := range inst.Waits() {
			if w.Kind == MessageWait && !served[w.element] {
				newest = w
			}
		}
		if newest == nil {
			return
		}
		served[newest.element] = true
		r.Correlate(inst, c, newest.ID, Message{CorrelationKey: newest.CorrelationKey})
	}
}

func (r *Runner) rehearseInput(inst *Instance, c Cause, in QueuedInput) {
	switch {
	case in.Job != 0:
		r.CompleteJob(inst, c, &api.CompleteJob{JobKey: in.Job, Variables: in.Variables})
	case in.Message != "":
		r.Send(inst, c, &api.SendMessage{Name: in.Message, Variables: in.Variables})
	default:
		for w := range inst.Waits() {
			if w.Kind == ChildWait && w.ID == in.ChildWait {
				r.ChildCompleted(inst, c, w.ID, in.Variables)
				return
			} else if w.Kind == SignalWait && w.Name == in.Signal && !w.Pending {
				r.Signal(inst, c, w.ID, 0, in.Variables)
				return
			}
		}
	}
}
