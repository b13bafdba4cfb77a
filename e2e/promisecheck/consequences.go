//go:build linux

package main

import (
	"fmt"
	"strings"
)

// The stories of this file test one sentence: a request is acknowledged only once its consequences are in place.

func consequenceModels() []string {
	none, a, b, rest := begins(""), receive("xa", "a"), receive("xb", "b"), receive("xrest", "never")
	listen, work, merge := catch("xlisten", onSignal), job("xwork", "xnobody"), tag("exclusiveGateway", "xmerge", "", "")
	ship, throw := tag("task", "xship", "", ""), tag("intermediateThrowEvent", "xthrow", "", onSignal)
	recalled := func(definition string) string { return row(boundary("xrecall", "xwork", true, definition)) }
	return []string{
		process("xrecall-message", row(none, work, ship), recalled(onMessage("a"))),
		process("xrecall-signal", row(none, work, ship), recalled(onSignal)),
		process("xrecall-task", row(none, userTask("xwork"), ship), recalled(onMessage("a"))),
		process("xrecall-child", row(none, calls("xwork", "xpacker"), ship), recalled(onMessage("a"))),
		process("xpacker", row(none, work)),
		process("xself-loop", row(none, merge, work, a, ref("xmerge"))),
		process("xself-boundary", row(none, merge, work, ref("xmerge")), row(boundary("xmail", "xwork", false, onMessage("a")))),
		process("xleads-job", row(none, work, b)),
		process("xleads-task", row(none, userTask("xtask"), b)),
		process("xleads-signal", row(none, listen, b)),
		process("xleads-direct", row(none, a, b)),
		process("xleads-resume", row(none, a, b)),
		process("xleads-buffered", row(none, a, b)),
		process("xleads-variable", row(none, catch("xif", onCondition("ready")), b)),
		process("xleads-begun", row(begins(onMessage("leads")), b)),
		process("xleads-called", row(none, a, calls("xcall", "xsecond"))),
		process("xleads-returned", row(none, calls("xcall", "xone"), b)),
		process("xleads-thrown", row(none, listen, b)),
		process("xleads-thrown-child", row(none, listen, calls("xcall", "xsecond"))),
		process("xleads-thrown-twice", row(none, listen, tag("intermediateThrowEvent", "xthrow", "", `<signalEventDefinition signalRef="s-next"/>`))),
		process("xleads-thrown-last", row(none, catch("xlisten", `<signalEventDefinition signalRef="s-next"/>`), b)),
		process("xleads-thrower", row(none, a, throw, rest)),
		process("xtimed-chain", row(none, catch("xnap", onDate), a, b)),
		process("xsecond", row(none, b)),
		`<message id="m-leads" name="xleads"/><signal id="s-next" name="=ck3"/>`,
	}
}

var consequenceKinds = map[string]storyKind{
	// A recall interrupts a task. The task's result follows the recall's acknowledgement, or races the recall.
	"recall": {4, "message message large signal task child race", func(s *Story) {
		name, kind, route := "xrecall-message", "JOB", "jobs"
		if s.Variant == "signal" || s.Variant == "task" || s.Variant == "child" {
			name = "xrecall-" + s.Variant
		}
		key, event := s.start("start", name, nil), "JOB_COMPLETED"
		if s.Variant == "child" {
			key = s.wait(key, "CHILD")
		} else if s.Variant == "task" {
			kind, route, event = "USER_TASK", "user-tasks", "USER_TASK_COMPLETED"
		}
		path := fmt.Sprintf("/v2/%s/%d/completion", route, s.wait(key, kind))
		result := func() { s.write("result", path, "{}", event) }
		switch s.Variant {
		case "race":
			together(func() { doze(0, 2, 5, 10); result() }, func() { doze(0, 2); s.publish("recall", "xa", s.ID, hour) })
			s.start("heir", name, nil)
			return
		case "signal":
			s.signal("recall")
		case "large":
			body := object{"name": "xa", "correlationKey": s.ID, "timeToLive": hour, "variables": object{"noise": strings.Repeat("recall", 20000)}}
			s.drive(s.prepare("recall", "POST", "/v2/messages/publication", body, "MESSAGE_RECEIVED", false), true)
		default:
			s.publish("recall", "xa", s.ID, pick([]int{0, hour}))
		}
		result()
	}, func(v *verdict, s *Story) {
		v.ends(s)
		recall, result := s.one("recall"), s.one("result")
		p, shipped := v.taken(recall), false
		for _, e := range v.journal(s) {
			shipped = shipped || strings.HasPrefix(e.Element, "xship.")
		}
		v.need("message-lost", p != nil, v.about(s, "%v reached nobody", recall))
		v.need("recall-overtaken", shipped != (p != nil && p.instance == s.one("start").key()), v.about(s, "%v and %v both won, or neither", recall, result))
		if recall.ackAt() < result.first() {
			v.need("recall-overtaken", !shipped && (s.Variant == "child" || !result.ok()), v.about(s, "%v overtook %v", result, recall))
		}
	}},

	// A worker publishes to its own instance, and completes its job only once that is acknowledged.
	"self": {1.5, "loop boundary", func(s *Story) {
		key, ttl, last := s.start("start", "xself-"+s.Variant, nil), hour, uint64(0)
		if s.Variant == "boundary" {
			ttl = 0
		}
		for range 3 {
			reply, _ := s.until(fmt.Sprint("/api/v1/instances/", key), func(r string) bool { job := keyOf(waitOf(r, "JOB")["key"]); return job != 0 && job != last })
			last = keyOf(waitOf(reply, "JOB")["key"])
			s.publish("message", "xa", s.ID, ttl)
			s.write("result", fmt.Sprintf("/v2/jobs/%d/completion", last), "{}", "JOB_COMPLETED")
		}
	}, func(v *verdict, s *Story) {
		var before int64
		for _, c := range s.all("message") {
			p := v.taken(c)
			if v.need("message-lost", p != nil, v.about(s, "%v never reached the worker's own instance", c)); p != nil {
				v.need("overtaken", before < p.e.Version, v.about(s, "%v", c))
				before = p.e.Version
			}
			if v.calm(c.first(), c.ackAt()) {
				v.need("worker-held-up", c.ackAt() < c.first()+5*sec, v.about(s, "%v waited with no fault", c))
			}
		}
	}},

	// Each kind of request leads to a message wait, and a message with no time to live follows its acknowledgement.
	"leads": {4, "job task signal direct resume buffered variable begun called returned thrown thrown-child thrown-twice", func(s *Story) {
		var key uint64
		var opener *Call
		if s.Variant == "buffered" {
			s.publish("earlier", "xa", s.ID, hour)
			opener = s.write("opener", "/v2/process-instances", s.startBody("xleads-buffered", nil), "INSTANCE_STARTED")
		} else if s.Variant != "begun" {
			key = s.start("start", "xleads-"+s.Variant, nil)
		}
		switch s.Variant {
		case "job":
			opener = s.write("opener", fmt.Sprintf("/v2/jobs/%d/completion", s.wait(key, "JOB")), "{}", "JOB_COMPLETED")
		case "task":
			opener = s.write("opener", fmt.Sprintf("/v2/user-tasks/%d/completion", s.wait(key, "USER_TASK")), "{}", "USER_TASK_COMPLETED")
		case "signal":
			opener = s.signal("opener")
		case "direct":
			opener = s.direct("opener", key)
		case "resume":
			s.at("suspend", key, "suspension", "{}", "INSTANCE_SUSPENDED")
			s.publish("earlier", "xa", s.ID, hour)
			opener = s.at("opener", key, "resumption", "{}", "INSTANCE_RESUMED")
		case "variable":
			opener = s.drive(s.prepare("opener", "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), object{"variables": object{"ready": true}}, "VARIABLES_UPDATED", true), true)
		case "begun":
			body := object{"name": "xleads", "correlationKey": pick([]string{"", s.ID}), "variables": object{"ck2": s.ID + "-2"}}
			opener = s.write("opener", "/v2/messages/publication", body, "MESSAGE_RECEIVED")
		case "thrown", "thrown-child", "thrown-twice":
			if s.Variant == "thrown-twice" {
				s.start("last", "xleads-thrown-last", nil)
			}
			s.start("thrower", "xleads-thrower", nil)
			fallthrough
		case "called", "returned":
			opener = s.publish("opener", "xa", s.ID, hour)
		}
		if opener.ok() {
			s.publish("message", "xb", s.ID+"-2", 0)
		}
	}, func(v *verdict, s *Story) {
		rule := "message-wait-not-open"
		if strings.HasPrefix(s.Variant, "thrown-") { // the same promise, kept apart so that it hides no other loss
			rule = "wait-behind-catcher-not-open"
		}
		v.need(rule, v.taken(s.one("message")) != nil, v.about(s, "%v missed the wait that %v led to", s.one("message"), s.one("opener")))
	}},

	// A timer opens the first of two waits. Each message is sent once the one before it is acknowledged.
	"woken": {1.5, "-", func(s *Story) {
		at := (now() + 400*ms) / ms * ms
		s.start("start", "xtimed-chain", object{"at": iso(at)})
		sleepUntil(at + millis(pick([]int{3, 6, 12, 50, 500})))
		s.publish("first", "xa", s.ID, hour)
		s.publish("second", "xb", s.ID+"-2", 0)
	}, func(v *verdict, s *Story) {
		first := s.one("first")
		v.need("message-lost", v.taken(first) != nil, v.about(s, "%v", first))
		if opened := events(v.journal(s), "MESSAGE_WAIT_OPENED", ""); len(opened) > 0 && opened[0].Time < v.earliestStamp(first.first()) {
			v.need("next-expired-behind-timer", v.taken(s.one("second")) != nil, v.about(s, "%v expired, after %v to a wait that opened at %s", s.one("second"), first, stamp(opened[0].Time)))
		}
	}},

	// Malformed, oversized and unsupported input is refused, and changes nothing.
	"malformed": {0.3, "cut list large name model", func(s *Story) {
		key := s.start("start", "xone", nil)
		path, body := fmt.Sprintf("/api/v1/instances/%d/messages", key), any(`{"name":"xa","variables":{"n":`)
		switch s.Variant {
		case "list":
			body = object{"name": "xa", "variables": []int{1}}
		case "large":
			body = object{"name": "xa", "variables": object{"noise": strings.Repeat("x", 1<<20)}}
		case "name":
			body = object{"name": strings.Repeat("x", 257)}
		case "model":
			path, body = "/v2/deployments", upload(definitions(process(s.ID, row(begins(""))), process(s.ID+"-odd", row(begins(""), tag("complexGateway", "xodd", "", "")))))
		}
		s.write("bad", path, body, "")
		s.start("bad", s.ID, nil)
	}, func(v *verdict, s *Story) {
		for _, c := range s.all("bad") {
			v.need("malformed-accepted", !c.ok() && v.taken(c) == nil && !ended(v.journal(s)), v.about(s, "%v", c))
		}
	}},

	// Messages without a key start one instance each, however they crowd.
	"keyless": {0.7, "-", func(s *Story) {
		each(make([]int, 4), 4, func(int) { s.publish("message", "xbegun", "", pick([]int{0, hour})) })
	}, func(v *verdict, s *Story) {
		for _, c := range s.all("message") {
			v.need("lost", v.taken(c) != nil, v.about(s, "%v started nothing", c))
		}
	}},
}
