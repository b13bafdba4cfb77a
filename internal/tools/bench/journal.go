package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/millrace-io/millrace/client"
)

const (
	instanceStarted    = "INSTANCE_STARTED"
	instanceCompleted  = "INSTANCE_COMPLETED"
	instanceTerminated = "INSTANCE_TERMINATED"
	incidentRaised     = "INCIDENT_RAISED"
	jobCreated         = "JOB_CREATED"
	jobCompleted       = "JOB_COMPLETED"
	messageReceived    = "MESSAGE_RECEIVED"
	signalWaitOpened   = "SIGNAL_WAIT_OPENED"
	signalReceived     = "SIGNAL_RECEIVED"
	timerScheduled     = "TIMER_SCHEDULED"
	timerFired         = "TIMER_FIRED"
	childStarted       = "CHILD_STARTED"
	childCompleted     = "CHILD_COMPLETED"
	decisionEvaluated  = "DECISION_EVALUATED"
)

// toldEvents may appear only where a story has them. Other types are passed over.
var toldEvents = []string{
	instanceStarted, instanceCompleted, instanceTerminated, incidentRaised, jobCreated, jobCompleted,
	messageReceived, signalWaitOpened, signalReceived, timerScheduled, timerFired, childStarted, childCompleted, decisionEvaluated,
}

// dueSlack is how much later than its duration a timer may be set. Without a
// bound, a late timer could be passed off as one that was due late.
const dueSlack = time.Second

// A milestone is an event that a journal must hold. Empty fields are not compared.
type milestone struct {
	event, element string
	requestID      string
	variables      any
	// A timer is set either for a duration or for a date.
	after time.Duration
	at    time.Time
	// outcome has variables that the instance must have by now.
	outcome []byte
	// A milestone that is loose may change places with the loose ones next to it. One that is optional may be missing.
	loose, optional bool
	// inTime says that the story is complete even if it stops short of this milestone.
	inTime bool
}

// A story is every told event of a journal, in order.
type story []milestone

// A stage says how far along its story an instance should be.
type stage int

const (
	// loaded is as far as it goes without a message, a signal or a timer of its own.
	loaded stage = iota
	// resting is for a resident to which an earlier run may have sent its message: it is loaded or finished.
	resting
	// finished is as far as the run takes it.
	finished
)

func (w *workload) story(it item, s stage) story {
	if c := w.courseOf(it); c != nil {
		return c.story(it, s)
	}
	told := begun(w.start(it))
	if it.role == stored {
		told = append(told, milestone{event: timerScheduled, element: "midnight", at: w.dueAt(it)})
		if s == loaded {
			return told
		}
		told = append(told, milestone{event: timerFired, element: "midnight"})
		return append(w.withJob(told, it, release), milestone{event: instanceCompleted})
	}

	for _, task := range w.inspectionsOf(it) {
		told = w.withJob(told, it, task)
	}
	wait := milestone{event: signalWaitOpened, element: "port-closed"}
	// A message that is there already may end the wait before the signal's shard has answered.
	wait.optional = w.clearsEarly(it)
	told = append(w.withJob(told, it, bookCarrier), wait)
	if s == loaded && it.role != parked {
		return told
	}
	if it.role == stranded || it.role == listening {
		signal := w.broadcast(w.signalFor(it))
		told = append(told, milestone{event: signalReceived, element: "port-closed", requestID: signal.RequestID, variables: signal.Variables})
		return append(w.withJob(told, it, reroute), wait)
	}

	hold, window := w.timersOf(it)
	told = append(told.withMessage(w.clearance(it)), milestone{event: timerScheduled, element: "hold", after: hold})
	if hold == farTimer {
		return told
	}
	// A season's resident is in its place before its first timer as well as after it.
	told = append(told,
		milestone{event: timerFired, element: "hold", inTime: window == farTimer},
		milestone{event: timerScheduled, element: "return-window", after: window})
	if window == farTimer {
		return told
	}
	return append(told, milestone{event: timerFired, element: "return-window"}, milestone{event: instanceCompleted})
}

func (w *workload) withJob(told story, it item, jobType string) story {
	return told.withJob(jobType, w.result(it, jobType))
}

func (s story) inAnyOrder() {
	for i := range s {
		s[i].loose = true
	}
}

// facing returns the rest of the story, beginning with the milestone that an event must be compared with.
func (s story) facing(e client.Event) story {
	if s[0].optional && s[0].event != e.Type {
		return s[1:]
	}
	for i := 0; i < len(s) && s[i].loose; i++ {
		if s[i].event == e.Type && (s[i].requestID == "" || s[i].requestID == e.RequestID) {
			s[0], s[i] = s[i], s[0]
			break
		}
	}
	return s
}

// fold returns the variables that an instance has after these events.
func fold(events []client.Event) []byte {
	all := map[string]json.RawMessage{}
	for _, e := range events {
		if !e.Local {
			_ = json.Unmarshal(e.Variables, &all) // Most events have none.
		}
	}
	doc, _ := json.Marshal(all)
	return doc
}

// A reading is what a journal says, as far as it agrees with its story.
type reading struct {
	// awaited is the first milestone not reached, or empty if the story is complete.
	awaited string
	version int64
	// ended is zero while the instance is active.
	started, ended, signalled, cleared time.Time
	// lateness has an entry for each timer fired; it is negative for an early one.
	lateness []time.Duration
	jobWaits []time.Duration
}

// reached takes the stage for which the story was told.
func (r reading) reached(s stage) bool {
	return r.awaited == "" || s == resting && r.awaited == messageReceived
}

// read compares a whole journal with the story. One that only stops short of the
// story's end is no error, since the instance may still be on its way.
func (s story) read(events []client.Event) (r reading, err error) {
	var due, jobSince time.Time
	for i, e := range events {
		r.version = e.Version
		if e.Version != int64(i+1) {
			return r, fmt.Errorf("version %d stands where %d should", e.Version, i+1)
		}
		if !r.ended.IsZero() {
			return r, fmt.Errorf("version %d is %s, after the instance has ended", e.Version, e.Type)
		}
		if !slices.Contains(toldEvents, e.Type) {
			continue
		}
		if len(s) == 0 {
			return r, fmt.Errorf("version %d is %s, where nothing more should happen", e.Version, e.Type)
		}
		s = s.facing(e)
		err := s[0].compare(e)
		if err == nil && s[0].outcome != nil {
			err = includes(fold(events[:i+1]), s[0].outcome)
		}
		if err != nil {
			return r, fmt.Errorf("version %d: %w", e.Version, err)
		}
		s = s[1:]
		switch e.Type {
		case instanceStarted:
			r.started = e.Time
		case instanceCompleted:
			r.ended = e.Time
		case signalReceived:
			r.signalled = e.Time
		case messageReceived:
			r.cleared = e.Time
		case timerScheduled:
			due = e.DueAt
		case timerFired:
			r.lateness = append(r.lateness, e.Time.Sub(due))
		case jobCreated:
			jobSince = e.Time
		case jobCompleted:
			r.jobWaits = append(r.jobWaits, e.Time.Sub(jobSince))
		}
	}
	if len(s) > 0 && !s[0].inTime {
		r.awaited = s[0].String()
	}
	return r, nil
}

func (m milestone) String() string {
	if m.element == "" {
		return m.event
	}
	return m.event + " at " + m.element
}

func (m milestone) compare(e client.Event) error {
	sent, _ := m.variables.([]byte)
	switch delay := e.DueAt.Sub(e.Time); {
	case e.Type != m.event || m.element != "" && e.ElementID != m.element:
		return fmt.Errorf("found %s instead of %s", milestone{event: e.Type, element: e.ElementID}, m)
	case m.requestID != "" && e.RequestID != m.requestID:
		return fmt.Errorf("%s has request id %q, but %q was sent", m, e.RequestID, m.requestID)
	case sent != nil && !sameJSON(e.Variables, sent):
		return fmt.Errorf("%s has variables %s, but %s were sent", m, e.Variables, sent)
	case m.after != 0 && (delay < m.after || delay > m.after+dueSlack):
		return fmt.Errorf("%s is due after %s instead of %s", m, delay, m.after)
	case !m.at.IsZero() && !e.DueAt.Equal(m.at):
		return fmt.Errorf("%s is due at %s instead of %s", m, e.DueAt, m.at)
	}
	return nil
}

// sameJSON allows for another order of members and other spacing.
func sameJSON(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	var first, second any
	return json.Unmarshal(a, &first) == nil && json.Unmarshal(b, &second) == nil && reflect.DeepEqual(first, second)
}
