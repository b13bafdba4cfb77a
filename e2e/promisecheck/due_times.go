//go:build linux

package main

import (
	"cmp"
	"slices"
	"strings"
)

// The stories of this file check that a timer counts from its due time, however late it fires.

func dueTimeModels() (all []string) {
	none, nap, join, rest := begins(""), catch("xnap", onDate), tag("parallelGateway", "xjoin", "", ""), receive("xrest", "never")
	listen := catch("xlisten", onSignal)
	for input, wait := range map[string]el{"message": receive("xa", "a"), "signal": listen} {
		name := "xbehind-" + input
		all = append(all,
			process(name, row(none, nap, wait)),
			process(name+"-child", row(none, nap, calls("xcall", name+"-callee"))), process(name+"-callee", row(none, wait)),
			process(name+"-join", row(none, tag("parallelGateway", "xfork", "", ""), nap, join, wait), row(ref("xfork"), pause("xbrief", "PT0.1S"), ref("xjoin"))),
			process(name+"-boundary", row(none, rest), row(boundary("xnap", "xrest", true, onDate), wait)))
	}
	return append(all,
		process("xrace", row(none, tag("eventBasedGateway", "xchoice", "", ""), nap), row(ref("xchoice"), listen)),
		process("xbeats", row(none, receive("xa", "a")), row(boundary("xbeat", "xa", false, onTimer("timeCycle", "R6/PT0.7S"))),
			side(false, "xsecond", onTimer("timeCycle", "* * * * * *"))),
		process("xbeats-moved", row(none, receive("xa", "a")), row(boundary("xbeat", "xa", false, onTimer("timeCycle", "R3/PT1H")))))
}

// side is an event subprocess.
func side(interrupting bool, start, definition string, then ...el) string {
	first := tag("startEvent", start, "isInterrupting="+text(text(interrupting)), definition)
	return tag("subProcess", start+"-side", `triggeredByEvent="true"`, row(append([]el{first}, then...)...)).xml
}

// startTimed starts a process whose timer is due so many milliseconds from now.
func (s *Story) startTimed(process string, after int) (key uint64, at int64) {
	at = s.set("at", (now()+millis(after))/ms*ms)
	return s.start("start", process, object{"at": iso(at)}), at
}

// beats returns the due times of the firings of one timer, or of all.
func beats(h []Event, element string) (due []int64) {
	for _, e := range events(h, "TIMER_FIRED", element) {
		due = append(due, e.Due)
	}
	return due
}

func evenly(due []int64, step int64) bool {
	for i := range due {
		if due[i] != due[0]+int64(i)*step {
			return false
		}
	}
	return true
}

// untilFired waits until a journal has so many firings of one timer.
func (s *Story) untilFired(key uint64, element string, n int) {
	s.until(journalPath(key), func(reply string) bool { return len(events(wireEvents(reply), "TIMER_FIRED", element)) >= n })
}

var dueTimeKinds = map[string]storyKind{
	// An input with no time to live is sent just after a timer's due time, for the wait behind that timer.
	"behind": {3, "message signal message-child signal-child message-join signal-join message-boundary signal-boundary", func(s *Story) {
		_, at := s.startTimed("xbehind-"+s.Variant, pick([]int{600, 1500, 3000}))
		if sleepUntil(at + millis(pick([]int{4, 20, 100, 500}))); strings.HasPrefix(s.Variant, "signal") {
			s.signal("input")
		} else {
			s.publish("input", "xa", s.ID, pick([]int{0, 0, 50}))
		}
	}, func(v *verdict, s *Story) {
		at, key, input := s.Numbers["at"], s.one("start").key(), s.one("input")
		if v.latestStamp(s.one("start").ackAt())+100*ms < at && at < v.earliestStamp(input.first()) {
			for _, e := range events(v.journal(s), "CHILD_STARTED", "") {
				key = e.Key
			}
			v.shows(s, "input-behind-timer", key, input.effect())
		}
	}},

	// A signal races a timer. The story deadline does that with a message.
	"race": {1, "-", func(s *Story) {
		_, at := s.startTimed("xrace", pick([]int{600, 1500, 3000}))
		sleepUntil(at + millis(pick([]int{-500, -100, -30, 4, 30})))
		s.signal("input")
	}, func(v *verdict, s *Story) {
		v.ends(s)
		at, key, input := s.Numbers["at"], s.one("start").key(), s.one("input")
		timerWon, signalWon := []string{"TIMER_FIRED", "!" + input.effect()}, []string{input.effect(), "!TIMER_FIRED"}
		switch {
		case v.latestStamp(input.ackAt()) < at:
			v.shows(s, "signal-before-deadline", key, signalWon...)
		case v.latestStamp(s.one("start").ackAt()) < at && at < v.earliestStamp(input.first()):
			v.shows(s, "timer-before-signal", key, timerWon...)
		case v.taken(input) != nil:
			v.shows(s, "one-winner", key, signalWon...)
		default:
			v.shows(s, "one-winner", key, timerWon...)
		}
	}},

	// Two cycles of one instance leave out no turn and keep their order, also across a suspension. A cycle that is moved counts on from there.
	"beats": {0, "plain suspended moved", func(s *Story) {
		if s.Variant == "moved" {
			key := s.start("start", "xbeats-moved", nil)
			s.write("move", instancePath(key)+"/timers", object{"elementId": "xbeat.xbeats-moved", "dueAt": iso(s.set("at", (now()+sec)/ms*ms))}, "")
			s.untilFired(key, "", 1)
			s.direct("end", key)
			return
		}
		key := s.start("start", "xbeats", nil)
		if doze(1000); s.Variant == "suspended" {
			s.suspend("suspend", key)
			doze(1000, 4000)
			s.resume(key)
		}
		s.untilFired(key, "xbeat.xbeats", 6)
		s.direct("end", key)
	}, func(v *verdict, s *Story) {
		key, h := s.one("start").key(), v.journal(s)
		on, all := evidence{story: s, instance: key, patterns: []string{"TIMER_FIRED xbeat"}}, beats(h, "")
		if s.Variant == "moved" {
			set := events(h, "TIMER_SCHEDULED", "")
			counted := len(all) == 1 && all[0] >= s.Numbers["at"] && len(set) > 0 && set[len(set)-1].Due == all[0]+hour*ms
			v.rests("cycle-counts-on", counted, on, v.about(s, "%d fired for %v", key, all))
			return
		}
		own, seconds := beats(h, "xbeat.xbeats"), beats(h, "xsecond.xbeats")
		whole := len(own) == 6 && evenly(own, 700*ms) && len(seconds) > 0 && evenly(seconds, sec) && seconds[0] <= h[0].Time+1010*ms
		v.rests("cycle-leaves-out-turn", whole && slices.IsSortedFunc(all, cmp.Compare), on, v.about(s, "%d fired for %v", key, all))
	}},
}
