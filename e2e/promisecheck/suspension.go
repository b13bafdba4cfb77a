//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// This file checks that everything comes into a suspended instance, and that nothing leaves it.

func suspensionModels() []string {
	none, a, b, work := begins(""), receive("xa", "a"), receive("xb", "b"), job("xwork", "xnobody")
	return []string{
		process("xintake", row(none, work, b),
			row(boundary("xrecall", "xwork", true, onMessage("a")), ref("xb")),
			row(boundary("xclosed", "xwork", true, onSignal), ref("xb"))),
		process("xheld-throw", row(none, a, tag("intermediateThrowEvent", "xthrow", "", onSignal))),
		process("xheld-listener", row(none, catch("xlisten", onSignal))),
		process("xheld-before", row(none, a, tag("task", "xship", "", ""))),
		process("xheld-child", row(none, a, calls("xleg", "xheld-callee"))),
		process("xheld-callee", row(none, b, job("xpack", "xjob"))),
		process("xheld-error", row(none, calls("xcall", "xfailing")), row(boundary("xoops", "xcall", true, "<errorEventDefinition/>"), tag("task", "xmend", "", ""))),
		process("xheld-loop", row(none, tag("exclusiveGateway", "xmerge", "", ""), a, work, ref("xmerge"))),
	}
}

// hasOldRules says that the run begins before cluster version 4, when suspended instances queued their inputs and each shard had its own time.
func (r *Record) hasOldRules() bool { return r.FirstVersion < 4 }

// The messages in line for a suspended loop live for loopLife milliseconds, which is less than its suspension.
const loopMessages, loopLife = 3, 2000

var suspensionKinds = map[string]storyKind{
	// A suspended instance gets three inputs that each end its task, and then a message with no time to live for the wait behind it.
	"intake": {2, "-", func(s *Story) {
		key := s.start("start", "xintake", nil)
		path := fmt.Sprintf("/v2/jobs/%d/completion", s.wait(key, "JOB"))
		s.at("suspend", key, "suspension", "{}", "INSTANCE_SUSPENDED")
		inputs := []func(){
			func() { s.write("result", path, "{}", "JOB_COMPLETED") },
			func() { s.publish("recall", "xa", s.ID, pick([]int{0, hour})) },
			func() { s.signal("closure") },
		}
		for _, i := range rand.Perm(len(inputs)) {
			inputs[i]()
		}
		s.publish("next", "xb", s.ID+"-2", 0)
		doze(0, 300, 3000)
		s.at("resume", key, "resumption", "{}", "INSTANCE_RESUMED")
	}, func(v *verdict, s *Story) {
		v.ends(s)
		for i, c := range s.Calls[2:5] {
			v.need("overtaken", (v.taken(c) != nil) == (i == 0), v.about(s, "%v came in place %d, taken: %v", c, i+1, v.taken(c) != nil))
		}
		v.need("message-lost", v.taken(s.one("next")) != nil, v.about(s, "%v missed a wait whose cause came earlier", s.one("next")))
		v.takenInSuspension(s, s.Calls[2], s.one("next"))
	}},

	// A message leads a suspended instance to a throw, to an element that the operator has named, to a new child, round a loop, or to an error for its parent.
	"held": {4, "throw before child loop error", func(s *Story) {
		if s.Variant == "throw" {
			s.start("listener", "xheld-listener", nil)
		}
		key := s.start("start", "xheld-"+s.Variant, nil)
		if s.Variant == "error" {
			key = s.wait(key, "CHILD")
		}
		body := object{}
		if s.Variant == "before" {
			body["holdBefore"] = []string{"xship.xheld-before"}
		}
		s.at("suspend", key, "suspension", body, "INSTANCE_SUSPENDED")
		s.publish("message", "xa", s.ID, 0)
		switch s.Variant {
		case "child":
			s.publish("next", "xb", s.ID+"-2", 0)
		case "loop":
			for range loopMessages {
				s.publish("next", "xa", s.ID, loopLife)
			}
			doze(loopLife)
		}
		doze(300, 1500)
		s.at("resume", key, "resumption", "{}", "INSTANCE_RESUMED")
		for n := 0; s.Variant == "loop" && n < loopMessages; n++ {
			if state := s.get("state", fmt.Sprint("/api/v1/instances/", key)); waitOf(state.reply(), "JOB") != nil {
				s.write("result", fmt.Sprintf("/v2/jobs/%d/completion", keyOf(waitOf(state.reply(), "JOB")["key"])), "{}", "JOB_COMPLETED")
			}
		}
	}, func(v *verdict, s *Story) {
		v.takenInSuspension(s, s.one("message"))
		resumed := v.earliestStamp(s.one("resume").first())
		switch s.Variant {
		case "throw":
			heard := events(v.Own[s.one("listener").key()], "SIGNAL_RECEIVED", "")
			v.need("held-step-lost", len(heard) == 1, v.about(s, "its signal was heard %d times", len(heard)))
			v.need("suspension-ignored", len(heard) == 0 || heard[0].Time >= resumed, v.about(s, "its signal was heard before %v", s.one("resume")))
		case "before":
			entered := events(v.journal(s), "ELEMENT_COMPLETED", "xship.xheld-before")
			v.need("held-step-lost", len(entered) == 1, v.about(s, "the held element ran %d times", len(entered)))
			v.need("suspension-ignored", len(entered) == 0 || entered[0].Time >= resumed, v.about(s, "the held element ran before %v", s.one("resume")))
		case "child":
			v.takenInSuspension(s, s.one("next"))
			if p := v.taken(s.one("next")); p != nil {
				v.noJobsBetween(s, p.instance)
			}
		case "error":
			caught := events(v.journal(s), "ERROR_CAUGHT", "")
			v.need("held-step-lost", len(caught) == 1, v.about(s, "its error was caught %d times", len(caught)))
			v.need("suspension-ignored", len(caught) == 0 || caught[0].Time >= resumed, v.about(s, "its error was caught before %v", s.one("resume")))
		case "loop":
			// Each turn must be shorter than the time to live, which begins anew with it.
			results, began := s.all("result"), s.one("resume")
			for i, c := range s.all("next") {
				if i < len(results) && results[i].ackAt() >= began.first()+loopLife*ms-100*ms {
					break
				}
				if v.need("loop-lost-message", v.taken(c) != nil, v.about(s, "%v expired in line for a suspended loop", c)); i < len(results) {
					began = results[i]
				}
			}
			return
		}
		v.ends(s)
	}},
}

// takenInSuspension wants some inputs to have been taken before the resumption of their instances.
func (v *verdict) takenInSuspension(s *Story, inputs ...*Call) {
	if v.hasOldRules() {
		return
	}
	for _, c := range inputs {
		p := v.taken(c)
		v.need("suspended-input-waits", p != nil && stateOf(v.Own[p.instance][:p.e.Version]) == "SUSPENDED", v.about(s, "%v was not taken during the suspension", c))
	}
}

// noJobsBetween wants no job of an instance to be handed out between a story's suspension and its resumption.
func (v *verdict) noJobsBetween(s *Story, key uint64) {
	for _, p := range v.handed[key] {
		v.need("suspension-ignored", p.Sent < s.one("suspend").ackAt() || p.Got > s.one("resume").first(), v.about(s, "a job of %d was handed out through n%d at %s", key, p.Node, stamp(p.Got)))
	}
}

// suspensions judges what all of some journals show during theirs.
func (v *verdict) suspensions(journals map[uint64][]Event) {
	for key, h := range journals {
		suspended := false
		for _, e := range h {
			suspended = e.Type == "INSTANCE_SUSPENDED" || suspended && e.Type != "INSTANCE_RESUMED"
			if !suspended {
				continue
			}
			leaves := e.Type == "TIMER_FIRED" || e.Type == "SIGNAL_THROWN" || e.Type == "INSTANCE_COMPLETED" && !parentIsSuspended(journals, h, e.Time)
			v.need("suspension-ignored", !leaves, f("%d v%d: %s while suspended", key, e.Version, e.Type))
			v.need("suspended-input-waits", v.hasOldRules() || !strings.HasPrefix(e.Type, "INPUT_"), f("%d v%d: %s", key, e.Version, e.Type))
		}
		v.queuedInputs(key, h)
	}
	v.heldThrows(journals)
}

// parentIsSuspended reports whether the caller of an instance was suspended at some moment in a millisecond. It believes that of one that is gone.
func parentIsSuspended(journals map[uint64][]Event, child []Event, at int64) bool {
	call := events(child, "CALL_RECEIVED", "")
	if len(call) == 0 {
		return false
	}
	parent := journals[call[0].Key]
	return parent == nil || stateOf(slices.DeleteFunc(slices.Clone(parent), func(e Event) bool {
		return e.Time > at || e.Time == at && e.Type != "INSTANCE_SUSPENDED"
	})) == "SUSPENDED"
}

// queuedInputs wants each request that an earlier release has queued to be either taken or shown as lapsed, unless its instance is still suspended.
func (v *verdict) queuedInputs(key uint64, h []Event) {
	if stateOf(h) == "SUSPENDED" {
		return
	}
	for i, queued := range h {
		if queued.Type != "INPUT_QUEUED" || queued.RequestID == "" {
			continue
		}
		var taken, lapsed, waitEnded bool
		for _, e := range h[i+1:] {
			switch {
			case e.RequestID != queued.RequestID:
				waitEnded = waitEnded || slices.Contains([]string{"ELEMENT_TERMINATED", "ELEMENT_COMPLETED", "WAIT_CLOSED"}, e.Type)
			case e.Type == "INPUT_LAPSED":
				lapsed = true
				last := h[len(h)-1]
				v.need("lapsed-without-cause", waitEnded || last.Type == "INSTANCE_TERMINATED" && last.Time == e.Time, f("%d v%d", key, e.Version))
			default:
				taken = true
			}
		}
		v.need("queued-input-unsettled", taken != lapsed, f("%s in %d v%d, taken: %v, lapsed: %v", queued.RequestID, key, queued.Version, taken, lapsed))
	}
}
