//go:build linux

package main

import "slices"

// This file checks the one case in which a timer may be late although its shard has a majority.

func unansweredModel() string {
	return process("xunanswered", row(begins(""), catch("xnap", onDate), job("xwork", "xnobody")),
		row(boundary("xclosed", "xwork", true, onSignal)), row(boundary("xdeadline", "xwork", true, onTimer("timeDuration", "PT1S"))))
}

var unansweredKinds = map[string]storyKind{
	// A timer leads to a signal wait with a deadline. The signal comes after both, and its key tells which shard has its name.
	"unanswered": {2, "-", func(s *Story) {
		at := (now() + 1500*ms) / ms * ms
		s.start("start", "xunanswered", object{"at": iso(at)})
		sleepUntil(at + 1500*ms)
		s.signal("signal")
	}, func(v *verdict, s *Story) {
		v.ends(s)
		key, h := s.one("start").key(), v.journal(s)
		at := slices.IndexFunc(h, func(e Event) bool { return e.Type == "TIMER_FIRED" && e.Element == "xdeadline.xunanswered" })
		if at < 0 || v.hasOldRules() {
			return
		}
		fired, opened := h[at], events(h[:at], "SIGNAL_WAIT_OPENED", "")
		if v.need("timer-passes-signal", len(opened) > 0, v.about(s, "%d v%d fired before its signal wait had an answer", key, fired.Version)); len(opened) == 0 {
			return
		}
		scheduled := events(h, "TIMER_SCHEDULED", fired.Element)[0]
		due := max(fired.Due, scheduled.Time)
		// The answer is excused until 5 s after the two shards were last out of touch.
		if answered, owner := opened[0].Time, s.one("signal").key(); !v.inTouch(key, owner, scheduled.Time, answered) {
			excused := answered
			for excused > due && v.inTouch(key, owner, excused-5*sec, answered) {
				excused -= 100 * ms
			}
			due = max(due, excused)
		}
		if v.live(key, due, due+5*sec, false) {
			v.weigh("timer-late", fired.Time <= due+5*sec, fired.Time-due, v.about(s, "%d v%d was %.1f s late", key, fired.Version, secs(fired.Time-due)))
		}
	}},
}

// inTouch says that the shard of b had a majority, and that no link between it and that of a was cut.
func (v *verdict) inTouch(a, b uint64, from, to int64) bool {
	others := slices.Concat(v.placements(b, from, to)...)
	return v.live(b, from, to, false) && !slices.ContainsFunc(slices.Concat(v.placements(a, from, to)...), func(n int) bool {
		return slices.ContainsFunc(others, func(other int) bool { return !v.linked(n, other, from, to) })
	})
}
