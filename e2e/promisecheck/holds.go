//go:build linux

package main

import (
	"fmt"
	"strings"
)

// The story of this file checks what a suspension holds, and in which order the resumption lets it go.

func holdModels() []string {
	none, a, b, step, nap := begins(""), receive("xa", "a"), receive("xb", "b"), script("xstep", "1", "r"), catch("xnap", onDate)
	return []string{
		process("xhold-job", row(none, a, job("xwork", "=ck"))),
		process("xhold-task", row(none, a, userTask("xtask"))),
		process("xhold-child", row(none, a, calls("xcall", "xworked"))),
		process("xhold-cancel", row(none, a, step)),
		process("xhold-before", row(none, a, step, b)),
		process("xhold-again", row(none, a, step, b)),
		process("xhold-timer", row(none, tag("parallelGateway", "xfork", "", ""), nap), row(ref("xfork"), a, step)),
		process("xhold-end", row(none, a), side(false, "xb", onMessage("b"), step)),
		process("xhold-late", row(none, nap, catch("xlisten", onSignal))),
		process("xhold-tree", row(none, calls("xcall", "xone")), row(boundary("xnap", "xcall", true, onDate))),
	}
}

// suspend names the elements to hold without their process.
func (s *Story) suspend(label string, key uint64, holdBefore ...string) *Call {
	body := object{}
	for _, id := range holdBefore {
		body["holdBefore"] = append(list(body["holdBefore"]), id+".xhold-"+s.Variant)
	}
	return s.at(label, key, "suspension", body, "INSTANCE_SUSPENDED")
}

func (s *Story) resume(key uint64) { s.at("resume", key, "resumption", "{}", "INSTANCE_RESUMED") }
func (s *Story) cancel(key uint64) { s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATED") }

func playHold(s *Story) {
	key, at := s.startTimed("xhold-"+s.Variant, 1500)
	switch s.Variant {
	case "before", "timer":
		s.suspend("suspend", key, "xstep")
	case "again": // A resumption forgets what was to be held.
		s.suspend("earlier", key, "xb")
		s.suspend("earlier", key, "xstep")
		s.resume(key)
		s.suspend("suspend", key)
	case "tree":
		child := keyOf(waitOf(s.state(key).reply(), "CHILD")["key"])
		if child == 0 { // The deadline has passed.
			return
		}
		s.suspend("child", child)
		fallthrough
	default:
		s.suspend("suspend", key)
	}
	s.publish("message", "xa", s.ID, 0)
	var task string
	switch s.Variant {
	case "job":
		s.pollOnce("early", object{"requestTimeout": 200})
	case "child":
		s.get("child", instancePath(s.wait(key, "CHILD")))
		s.pollOnce("early", object{"requestTimeout": 200})
	case "task":
		task = fmt.Sprintf("/v2/user-tasks/%d/completion", s.wait(key, "USER_TASK"))
		s.drive(s.prepare("early", "POST", task, "{}", "USER_TASK_COMPLETED", true), false)
	case "before":
		s.once("waits", "/v2/element-instances/wait-states/search", object{"filter": object{"processInstanceKey": fmt.Sprint(key)}})
		s.publish("expiring", "xb", s.ID+"-2", 0)
	case "end":
		s.publish("side", "xb", s.ID+"-2", 0)
	case "cancel":
		s.cancel(key)
		return
	}
	if sleepUntil(at + 100*ms); s.Variant == "late" {
		s.signal("signal")
	}
	if s.Variant == "tree" {
		s.write("resume", starts+"/resumption", object{"filter": object{"rootProcessInstanceKey": fmt.Sprint(key)}}, "")
		s.until(journalPath(key), func(reply string) bool { return ended(wireEvents(reply)) })
		return
	}
	if s.resume(key); task != "" {
		s.write("result", task, "{}", "USER_TASK_COMPLETED")
	} else if s.Variant == "job" || s.Variant == "child" {
		s.complete("result", s.fetch("poll", nil), object{})
	}
}

func judgeHold(v *verdict, s *Story) {
	key, early := s.one("start").key(), s.one("early")
	inTime := s.one("suspend").ok() && v.latestStamp(s.one("suspend").ackAt()) < s.Numbers["at"]
	switch s.Variant {
	case "job", "child":
		if early.ok() {
			v.says(s, "suspension-ignored", early, "jobs", []int{})
		}
		if child := s.one("child"); child != nil {
			v.says(s, "suspension-ignored", child, "state", "SUSPENDED")
		}
		v.shows(s, "held-step-lost", key, "INSTANCE_RESUMED", "INSTANCE_COMPLETED")
	case "task":
		v.says(s, "suspension-ignored", early, "", 409)
		v.shows(s, "held-step-lost", key, "INSTANCE_RESUMED", "USER_TASK_COMPLETED", "INSTANCE_COMPLETED")
	case "cancel":
		v.shows(s, "suspended-input-waits", key, s.one("message").effect(), "INSTANCE_TERMINATED", "!INSTANCE_COMPLETED")
	case "before":
		v.shows(s, "held-step-lost", key, "ELEMENT_HELD xstep", "INSTANCE_RESUMED", "SCRIPT_EVALUATED")
		if *newVersion == 0 { // An upgrade begins with cluster version 4, which lists no held token.
			v.answered(s, "held-wait-unlisted", s.one("waits"), strings.Contains(s.one("waits").reply(), "RESUMPTION"))
		}
		if c := s.one("expiring"); sure(c) {
			v.shows(s, "expired-message-taken", key, "!"+c.effect())
		}
	case "again":
		v.shows(s, "held-step-lost", key, s.one("resume").effect(), "SCRIPT_EVALUATED", "MESSAGE_WAIT_OPENED xb", lastOf(s.all("resume")).effect(), "!ELEMENT_HELD")
	case "timer":
		if inTime {
			v.shows(s, "timer-passes-held-step", key, "INSTANCE_RESUMED", "ELEMENT_COMPLETED xstep", "TIMER_FIRED")
		}
	case "end":
		v.shows(s, "suspended-input-waits", key, s.one("side").effect(), "SCRIPT_EVALUATED", "INSTANCE_RESUMED", "INSTANCE_COMPLETED")
	case "late":
		if c := s.one("signal"); inTime {
			v.shows(s, "signal-after", key, "!"+c.effect())
		}
	case "tree":
		if inTime {
			v.shows(s, "timer-passes-held-step", key, "CHILD_COMPLETED", "!TIMER_FIRED")
		}
	}
}

var holdKinds = map[string]storyKind{
	"hold":      {2.5, "job child task cancel before again timer end late", playHold, judgeHold},
	"hold-tree": {0, "tree", playHold, judgeHold},
}
