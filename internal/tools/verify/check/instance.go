package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// An instance is a final journal, with all that was seen of it on the way.
type instance struct {
	*record.Instance
	// steps[i] is version i+1.
	steps  []*step
	reads  []*record.Read
	leases []*record.Lease
	// fed is in the order in which the change feed gave it.
	fed   []sighting
	waits []*wait
	// unprompted are the timers, messages and signals that met no open wait.
	unprompted []*step
}

// A step is an event, with bounds on when it was committed. The bounds come
// only from what clients sent and saw, never from the engine's own times, and
// most rules about order and time are comparisons between them.
type step struct {
	*record.Event
	in *instance
	// cause is the request that the event carries, if any.
	cause *request
	// consumed is the arrival of the message that this step took from the inbox.
	consumed *step
	// caused is when the last request up to this event was offered.
	caused record.Time
	// after is the latest time at which the event is known not to have existed,
	// and by the earliest at which it is known to have.
	after, by record.Time
}

func (s *step) String() string {
	return fmt.Sprintf("instance %d v%d %s %s (stamped %s, committed between %s and %s)",
		s.in.Key, s.Version, s.Type, s.Element, s.Time, s.after, s.by)
}

func newInstance(found *record.Instance) *instance {
	in := &instance{Instance: found, steps: make([]*step, len(found.Events))}
	steps := make([]step, len(found.Events))
	for i := range steps {
		steps[i] = step{Event: &found.Events[i], in: in, by: record.Never}
		in.steps[i] = &steps[i]
	}
	return in
}

// at returns the step of a version, or nil.
func (in *instance) at(version int) *step {
	if version < 1 || version > len(in.steps) {
		return nil
	}
	return in.steps[version-1]
}

// first returns the first step that matches, or nil.
func (in *instance) first(match func(*step) bool) *step {
	if i := slices.IndexFunc(in.steps, match); i >= 0 {
		return in.steps[i]
	}
	return nil
}

// started returns the request that started the instance. For an instance that
// nobody started it is blank, and the rule about strays speaks up.
func (in *instance) started() *request {
	if s := in.at(1); s != nil && s.cause != nil {
		return s.cause
	}
	return &request{Request: new(record.Request)}
}

func (in *instance) migratedTo(process string) bool {
	return in.first(func(s *step) bool {
		return s.Type == record.InstanceMigrated && s.cause != nil && s.cause.Process == process
	}) != nil
}

// startedBy reports whether a start event of the given type began the instance.
// The second event then shows the cause, not the first.
func (in *instance) startedBy(eventType string) bool {
	return len(in.steps) > 1 && len(in.steps[0].Variables) == 0 && in.steps[1].Type == eventType && in.steps[1].Element == in.steps[0].Element
}

// starts reports whether s is the message, signal or timer that began its instance.
func (s *step) starts() bool {
	return s.Version == 2 && (s.in.startedBy(record.MessageReceived) || s.in.startedBy(record.SignalReceived) || s.in.startedBy(record.TimerFired))
}

// isThrownSignal relies on every client's signal having variables, and no throw of the models.
func (s *step) isThrownSignal() bool {
	return s.Type == record.SignalReceived && len(s.Variables) == 0 && strings.HasPrefix(s.RequestID, "~")
}

// byEngine reports whether s is of a type that requests cause, but has another cause with rules of its own.
func (s *step) byEngine() bool {
	switch s.Type {
	case record.InstanceStarted:
		return s.Version == 1 && (s.in.isChild() || len(s.in.steps) > 1 && s.in.steps[1].starts())
	case record.InstanceTerminated:
		return (s.in.isChild() || s.in.isInstructed()) && s.RequestID == ""
	}
	return s.starts() && s.isThrownSignal()
}

func (in *instance) isInstructed() bool { return strings.HasSuffix(in.Process, record.Instructed) }

func (s *step) showsRevision() bool { return strings.HasPrefix(s.Element, record.RevisionElement) }

// variables returns none if s has none.
func (s *step) variables() (set map[string]json.RawMessage) {
	if json.Unmarshal(s.Variables, &set) != nil {
		return nil
	}
	return set
}

func (s *step) ends() bool {
	return s.Type == record.InstanceCompleted || s.Type == record.InstanceTerminated
}

// end returns the step that ended the instance, or nil.
func (in *instance) end() *step { return in.first((*step).ends) }

// stateAt folds the journal's first events into a state.
func (in *instance) stateAt(version int) string {
	switch end := in.end(); {
	case end == nil || end.Version > version:
		return "ACTIVE"
	case end.Type == record.InstanceCompleted:
		return "COMPLETED"
	}
	return "TERMINATED"
}

func (in *instance) jobCreated(job record.Key) *step {
	return in.first(func(s *step) bool { return s.Type == record.JobCreated && s.Key == job })
}

// bound works out each step's after and by.
func (in *instance) bound() {
	for _, read := range in.reads {
		if s := in.at(read.Version); s != nil {
			s.by = min(s.by, read.Done)
		}
		if s := in.at(read.Version + 1); s != nil && read.Source.Linearizable() {
			s.after = max(s.after, read.Sent)
		}
	}
	for _, lease := range in.leases {
		if s := in.jobCreated(lease.Job); s != nil {
			s.by = min(s.by, lease.Done)
		}
	}
	for _, e := range in.fed {
		if s := in.at(e.Version); s != nil {
			s.by = min(s.by, e.page.Done)
		}
	}
	var caused, after record.Time
	for _, s := range in.steps {
		if s.cause != nil && s.cause.offered != record.Never {
			caused = max(caused, s.cause.offered)
			if s.isAcknowledged() {
				s.by = min(s.by, s.cause.acked)
			}
		}
		after = max(after, s.after, caused)
		s.caused = caused
		s.after = after
	}
	for i := len(in.steps) - 2; i >= 0; i-- {
		in.steps[i].by = min(in.steps[i].by, in.steps[i+1].by)
	}
}

// isAcknowledged reports whether the acknowledgement of s's cause says that s
// is in the journal. That of a published message does not, nor that of a signal for a catch.
func (s *step) isAcknowledged() bool {
	if s.cause.Op == record.Signal {
		return s.Version <= 2 && s.in.startedBy(record.SignalReceived)
	}
	return slices.Contains(toOneInstance, s.cause.Op) && effectOf[s.Type] != nil && !s.byEngine()
}

// A wait is the span of a journal in which an element could be triggered.
type wait struct {
	// closed is nil for a wait that is still open.
	opened, closed *step
	// triggers has one step at most, except for a non-interrupting event.
	triggers []*step
	// runsOnFrom is set if a message wait opened as the one before it closed; see firstOfItsRun.
	runsOnFrom *wait
	// opener is the request from whose acknowledgement the wait counts as open, if there is one.
	opener *request
	// prompt is the input that led to it. If that is a published message or a signal, behind is the wait that took it.
	prompt *step
	behind *wait
	// timer is the wait that has fired, if that is the input.
	timer *wait
	// held says that the opener's reply waited for it. Otherwise it counts from its cause, which came no sooner than causedAfter.
	held        bool
	causedAfter record.Time
}

// triggerOf maps the event that opens a wait to the one that it waits for.
var triggerOf = map[string]string{
	record.ChildRequested:    record.ChildCompleted,
	record.ThrownToParent:    "THROW_RETURNED",
	record.JobCreated:        record.JobCompleted,
	record.TimerScheduled:    record.TimerFired,
	record.MessageWaitOpened: record.MessageReceived,
	record.SignalWaitOpened:  record.SignalReceived,
	record.UserTaskCreated:   "USER_TASK_COMPLETED",
}

// trigger returns the value of triggerOf that s counts as, if any.
func (s *step) trigger() string {
	if s.starts() {
		return ""
	}
	switch s.Type {
	case record.JobCompleted, record.TimerFired, record.SignalReceived, record.ChildCompleted:
		return s.Type
	case record.MessageReceived, record.MessageConsumed:
		if !s.queues() {
			return record.MessageReceived
		}
	}
	return ""
}

// queues reports whether s puts a message in the instance's inbox.
func (s *step) queues() bool { return s.Type == record.MessageReceived && s.Element == "" }

// arrival returns the step that carries the request and the variables behind s.
func (s *step) arrival() *step { return cmp.Or(s.consumed, s) }

// trackWaits relies on the shape of the models; see record.Aside.
func (in *instance) trackWaits() {
	var open []*wait
	var lastForMessage *wait
	inbox := where(in.steps, (*step).queues)
	for _, s := range in.steps {
		if s.Type == record.MessageConsumed && len(inbox) > 0 && inbox[0].Version < s.Version {
			s.consumed = inbox[0]
			inbox = inbox[1:]
		}
		if triggerOf[s.Type] != "" {
			w := &wait{opened: s}
			in.waits = append(in.waits, w)
			open = append(open, w)
			if s.Type == record.MessageWaitOpened {
				if last := lastForMessage; last != nil && last.closed != nil && last.closed.Time == s.Time && ownMessage(last.opened.Element) == ownMessage(s.Element) {
					w.runsOnFrom = last.firstOfItsRun()
				}
				lastForMessage = w
			}
		}
		if s.trigger() != "" {
			i := slices.IndexFunc(open, func(w *wait) bool { return triggerOf[w.opened.Type] == s.trigger() && w.opened.Element == s.Element })
			if i >= 0 && s.arrival().Type != record.MessageConsumed {
				open[i].triggers = append(open[i].triggers, s)
			} else {
				in.unprompted = append(in.unprompted, s)
			}
		}
		if s.closesWaits() {
			for _, w := range open {
				w.closed = s
			}
			open = nil
		}
	}
}

func (s *step) closesWaits() bool {
	switch s.Type {
	case record.ErrorCaught, record.UserTaskCanceled, record.WaitClosed:
		return true
	case record.InstanceModified:
		return s.cause != nil
	}
	return s.ends() || s.trigger() != "" && s.Element != record.Aside
}

// ownMessage returns the end of a message's name or of an element's id, if only one element waits for that message.
func ownMessage(name string) string {
	for _, own := range []string{record.Prelude, record.Sequel} {
		if strings.HasSuffix(name, own) {
			return own
		}
	}
	return ""
}

// waitsFor returns the waits for the messages of a name.
func (in *instance) waitsFor(name string) []*wait {
	return where(in.waitsOpenedBy(record.MessageWaitOpened), func(w *wait) bool { return ownMessage(w.opened.Element) == ownMessage(name) })
}

// waitsOpenedBy returns the waits that began with the given type of event.
func (in *instance) waitsOpenedBy(eventType string) []*wait {
	return where(in.waits, func(w *wait) bool { return w.opened.Type == eventType })
}

// waitsOpenedBy returns those of every instance.
func (h *history) waitsOpenedBy(eventType string) (all []*wait) {
	for _, in := range h.instances {
		all = append(all, in.waitsOpenedBy(eventType)...)
	}
	return all
}

// openUntil is the latest time at which a span that s closes is known to have
// been open. A nil step closes nothing.
func openUntil(s *step) record.Time {
	if s == nil {
		return record.Never
	}
	return s.after
}

// prompted is the rule that each event of a type meets an open wait. It is
// broken by a second trigger as well as by one that comes after a cancellation.
func prompted(eventType string) func(*history, *tally) {
	return func(h *history, t *tally) {
		for _, in := range h.instances {
			for _, s := range in.steps {
				if s.trigger() == eventType {
					t.expect(!slices.Contains(in.unprompted, s), s.Time, "%s meets no open wait, or has no message to take", s)
				}
			}
		}
	}
}
