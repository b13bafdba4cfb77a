//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// This file checks inputs that wait for their turn: those of a suspended instance, and messages in line for a loop.

func queueModels() []string {
	none, b := begins(""), receive("xb", "b")
	return []string{
		process("xqueue", row(none, job("xwork", "xnobody"), b),
			row(boundary("xrecall", "xwork", true, onMessage("a")), ref("xb")),
			row(boundary("xclosed", "xwork", true, onSignal), ref("xb"))),
		process("xloop-away", row(none, tag("exclusiveGateway", "xmerge", "", ""), receive("xa", "a"), pause("xnap", "PT1.5S"), ref("xmerge"))),
	}
}

var queueKinds = map[string]storyKind{
	// A suspended instance gets three inputs that each end its task, and then a message with no time to live for the wait behind it.
	"queue": {2, "-", func(s *Story) {
		key := s.start("start", "xqueue", nil)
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
		for i, c := range s.Calls[2:5] {
			v.need("overtaken", (v.taken(c) != nil) == (i == 0), v.about(s, "%v came in place %d, taken: %v", c, i+1, v.taken(c) != nil))
		}
		v.need("message-lost", v.taken(s.one("next")) != nil, v.about(s, "%v missed a wait whose cause came earlier", s.one("next")))
	}},
}

// queuedInputs wants each queued request to be either taken or shown as lapsed, unless its instance is still suspended.
func (v *verdict) queuedInputs(key uint64, h []Event) {
	if !ended(h) && len(events(h, "INSTANCE_SUSPENDED", "")) > len(events(h, "INSTANCE_RESUMED", "")) {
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

// pastItsLife says how long after a message's expiry a loop's timer fell due and led to the wait that took it.
// The time to live begins again whenever the loop leaves its wait, which is when it sets that timer.
func pastItsLife(message *Call, opened Event, loop []Event) int64 {
	alive, cause := message.ackAt()+message.TTL, opened.Time
	for _, nap := range events(loop, "TIMER_SCHEDULED", "") {
		if nap.Due <= opened.Time {
			alive = max(alive, nap.Time+message.TTL)
			cause = nap.Due
		}
	}
	return cause - alive
}
