//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// The stories of this file send a request just too early or just too late for a wait.

func belatedModels() []string {
	none, a, b := begins(""), receive("xa", "a"), receive("xb", "b")
	return []string{
		process("xexpiry", row(none, catch("xnap", onDate), a)),
		process("xeager", row(none, a, b)),
	}
}

// excuseNearWait turns it into a note if a correlation that one process has taken also reaches the later wait of
// another. A wait's moment is known only to within the network's delay. The time that this wait took to get the
// message bounds that delay, so a wait that opened longer than that after the acknowledgement is still judged.
func (v *verdict) excuseNearWait(s *Story, c *Call) {
	later, places := s.one("later").key(), v.storyEffects[c.ID]
	i := slices.IndexFunc(places, func(p place) bool { return p.instance == later })
	if len(places) != 2 || i < 0 || places[1-i].instance == later {
		return
	}
	opened := v.Own[later][0].Time
	if opened-c.ackAt() <= places[i].e.Time-opened+ms {
		v.need("taken-within-delay", false, v.about(s, "%v also reached %d", c, later))
		v.storyEffects[c.ID], c.nearWait = slices.Delete(places, i, i+1), later
	}
}

var belatedKinds = map[string]storyKind{
	// A message with no time to live races the start or the timer that opens its wait, and its status is read at once.
	"expiry": {1.5, "timer start", func(s *Story) {
		var message *Call
		publish := func() {
			if message = s.publish("message", "xa", s.ID, 0); message.ok() {
				for range 3 {
					s.get("status", fmt.Sprint("/api/v1/messages/", message.key()))
					doze(0, 5, 50)
				}
			}
		}
		if s.Variant == "start" {
			together(func() { s.start("start", "xone", nil) }, func() { doze(0, 2, 5, 10, 20); publish() })
			return
		}
		at := (now() + 400*ms) / ms * ms
		s.start("start", "xexpiry", object{"at": iso(at)})
		sleepUntil(at + millis(pick([]int{-5, 0, 3, 6, 12, 50})))
		publish()
	}, func(v *verdict, s *Story) {
		message := s.one("message")
		for _, c := range s.all("status") {
			state := str(dig(c.reply(), "state"))
			renewed := false // by an attempt that was given up, and may have arrived later
			for _, a := range message.Attempts {
				renewed = renewed || a.Sent < c.first() && !a.acked() && !a.refused()
			}
			if !renewed && (state == "EXPIRED" && dig(c.reply(), "final") != false || state == "DELIVERED") {
				v.need("status-changed", (state == "DELIVERED") == (v.taken(message) != nil), v.about(s, "%v read as %s at %s", message, state, stamp(c.first())))
			}
		}
	}},

	// One correlation is sent under one id through two nodes at once, with or without a taker.
	"twins": {1.5, "wait start nobody racing", func(s *Story) {
		name, start := "xa", func() {}
		switch s.Variant {
		case "start":
			name = "xbegun"
		case "wait":
			s.start("start", "xone", nil)
		case "racing":
			start = func() { s.start("start", "xone", nil) }
		}
		c := s.prepare("message", "POST", "/v2/messages/correlation", object{"name": name, "correlationKey": s.ID}, "MESSAGE_RECEIVED", true)
		together(start, func() { s.drive(c, false) }, func() { doze(0, 0, 1, 3, 8); s.drive(c, false) })
	}, func(v *verdict, s *Story) {
		if c := s.one("message"); v.calm(s.Began, s.Ended) && (s.Variant == "wait" || s.Variant == "start") {
			v.need("correlation-refused", c.ok(), v.about(s, "%v", c))
		}
	}},

	// A chain of two messages begins while the start that opens its first wait is not yet acknowledged.
	"eager": {1, "-", func(s *Story) {
		start := s.prepare("start", "POST", "/v2/process-instances", s.startBody("xeager", nil), "INSTANCE_STARTED", true)
		together(func() { s.drive(start, false) }, func() {
			doze(1, 2, 4, 8)
			s.publish("first", "xa", s.ID, hour)
			s.publish("second", "xb", s.ID+"-2", 0)
		})
	}, func(v *verdict, s *Story) {
		first := s.one("first")
		v.need("message-lost", v.taken(first) != nil, v.about(s, "%v", first))
		if opened := events(v.journal(s), "MESSAGE_WAIT_OPENED", ""); len(opened) > 0 && opened[0].Time < v.earliestStamp(first.first()) {
			v.need("next-expired-behind-start", v.taken(s.one("second")) != nil, v.about(s, "%v expired, after %v to a wait that opened at %s", s.one("second"), first, stamp(opened[0].Time)))
		}
	}},

	// A suspended instance gets a job's result and a message that would interrupt that job, in either order. The earlier must win.
	"belated": {1.5, "result-first recall-first", func(s *Story) {
		key := s.start("start", "xrecall-message", nil)
		path := fmt.Sprintf("/v2/jobs/%d/completion", s.wait(key, "JOB"))
		s.at("suspend", key, "suspension", "{}", "INSTANCE_SUSPENDED")
		if s.Variant == "recall-first" {
			s.publish("recall", "xa", s.ID, hour)
		}
		s.drive(s.prepare("result", "POST", path, "{}", "JOB_COMPLETED", false), true)
		if s.Variant == "result-first" {
			s.publish("recall", "xa", s.ID, hour)
		}
		s.at("resume", key, "resumption", "{}", "INSTANCE_RESUMED")
		s.start("heir", "xrecall-message", nil)
	}, func(v *verdict, s *Story) {
		v.ends(s)
		shipped := false
		for _, e := range v.journal(s) {
			shipped = shipped || strings.HasPrefix(e.Element, "xship.")
		}
		v.need("recall-overtaken", shipped == (s.Variant == "result-first"), v.about(s, "%d was shipped: %v", s.one("start").key(), shipped))
		p := v.taken(s.one("recall"))
		v.need("message-lost", p != nil, v.about(s, "%v reached nobody", s.one("recall")))
		if shipped && p != nil {
			v.need("message-not-passed-on", p.instance == s.one("heir").key(), v.about(s, "%v was used up by %d, which it did not interrupt", s.one("recall"), p.instance))
		}
	}},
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
