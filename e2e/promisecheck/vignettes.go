//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// The stories of this file each check a sentence or two of the manual.

func vignetteModels() []string {
	none, a, fork := begins(""), receive("xa", "a"), tag("parallelGateway", "xfork", "", "")
	listener := func(event string) string {
		return `<zeebe:executionListeners><zeebe:executionListener eventType="` + event + `" type="=ck"/></zeebe:executionListeners>`
	}
	undoable := tag("subProcess", "xside", `triggeredByEvent="true"`, row(tag("startEvent", "xb", `isInterrupting="false"`, onMessage("b")), script("xstep", "1", "r"))+
		tag("boundaryEvent", "xundoable", `attachedToRef="xstep"`, "<compensateEventDefinition/>").xml+tag("task", "xundone", `isForCompensation="true"`, "").xml+
		`<association id="xlink" associationDirection="One" sourceRef="xundoable" targetRef="xundone"/>`).xml
	return []string{
		process("xmodel-family", row(none, fork, calls("xcall", "xmodel-named")), row(ref("xfork"), a)),
		process("xmodel-named", row(none, script("xstep", "[string(camunda.processInstance.key), camunda.processInstance.businessId]", "r"), a)),
		process("xmodel-echo", row(none, fork, tag("intermediateThrowEvent", "xthrow", "", onSignal)), row(ref("xfork"), catch("xlisten", onSignal))),
		process("xmodel-oldest", row(none, calls("xcall", "xone")), row(boundary("xup", "xcall", true, onMessage("a")))),
		process("xmodel-before", row(none, tag("scriptTask", "xstep", "", ext(`<zeebe:script expression="=item * 2" resultVariable="r"/>`+listener("beforeAll"))+
			forItems("made", `outputCollection="all" outputElement="=r"`)))),
		process("xmodel-cancel", ext(listener("cancel")), row(none, a)),
		process("xmodel-skip", ext(listener("cancel")), row(none, a)),
		process("xmodel-entry", row(none, tag("serviceTask", "xwork", "", ext(`<zeebe:taskDefinition type="=ck"/><zeebe:ioMapping><zeebe:input source="=assert(good, good = true)" target="seen"/></zeebe:ioMapping>`)))),
		process("xmodel-undo", row(none, a, tag("intermediateThrowEvent", "xundo", "", "<compensateEventDefinition/>")), undoable),
		process("xshared", row(none, script("xstep", "get value(camunda.vars.env, ck)", "r"))),
	}
}

func (s *Story) put(label string, key uint64, body object) *Call {
	return s.drive(s.prepare(label, "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), body, "VARIABLES_UPDATED", true), true)
}

func playModel(s *Story) {
	body := s.startBody("xmodel-"+s.Variant, object{"good": false})
	body["businessId"] = s.ID
	key := s.write("start", starts, body, "INSTANCE_STARTED").key()
	switch s.Variant {
	case "family":
		s.get("child", instancePath(uint64(s.set("callee", int64(s.wait(key, "CHILD"))))))
		fallthrough
	case "oldest":
		s.publish("message", "xa", s.ID, hour)
	case "before":
		s.complete("result", s.fetch("poll", nil), object{"variables": object{"made": []int{1, 2, 3}}})
		s.state(key)
	case "cancel", "skip":
		s.at("cancel", key, "cancellation", object{"skipListeners": s.Variant == "skip"}, "")
		if s.state(key); s.Variant == "cancel" {
			s.complete("result", s.fetch("poll", nil), object{})
		}
	case "entry":
		s.put("mend", key, object{"variables": object{"good": true}})
		s.resolve(key)
	case "undo":
		s.publish("message", "xb", s.ID+"-2", hour)
		s.publish("message", "xb", s.ID+"-2", hour)
		s.direct("end", key)
	}
}

func judgeModel(v *verdict, s *Story) {
	const rule = "model-wrong"
	key, state := s.one("start").key(), s.one("state")
	switch s.Variant {
	case "family": // A child knows its key and its parent's business id. A message reaches one instance of each process.
		child := uint64(s.Numbers["callee"])
		v.says(s, rule, s.one("child"), "variables.r", []string{fmt.Sprint(child), s.ID})
		v.shows(s, "message-lost", key, s.one("message").effect())
		v.shows(s, "message-lost", child, s.one("message").effect())
	case "echo": // A wait that opens in the step of a throw gets the signal.
		v.shows(s, "signal-missed", key, "SIGNAL_RECEIVED")
	case "oldest": // A message for several members of a call tree reaches the oldest first.
		v.shows(s, rule, key, s.one("message").effect(), "!CHILD_COMPLETED")
	case "before": // A beforeAll listener runs once, and its variables are local.
		v.says(s, rule, state, "variables.all", []int{2, 4, 6})
		v.says(s, rule, state, "variables.made", nil)
		v.shows(s, rule, key, "JOB_CREATED")
	case "cancel":
		v.says(s, "listeners-skipped", state, "state", "ACTIVE")
		v.shows(s, "listeners-skipped", key, "ELEMENT_TERMINATED xa", "JOB_CREATED", "INSTANCE_TERMINATED")
	case "skip":
		v.says(s, rule, state, "state", "TERMINATED")
		v.shows(s, rule, key, "!JOB_CREATED")
	case "entry": // An entry that fails leaves nothing behind.
		v.shows(s, rule, key, "INCIDENT_RAISED", "INCIDENT_RESOLVED", "VARIABLES_SET", "JOB_CREATED")
	case "undo": // Each run of an event subprocess is compensated.
		v.shows(s, rule, key, "ELEMENT_COMPLETED xundone", "ELEMENT_COMPLETED xundone", "INSTANCE_COMPLETED")
	}
}

var vignetteKinds = map[string]storyKind{
	"model": {0, "family echo oldest before cancel skip entry undo", playModel, judgeModel},

	// A request id of the engine's own form, and a member that the API does not have, are refused.
	"forged": {0, "-", func(s *Story) {
		c := s.prepareAside("bad", "POST", "/v2/signals/broadcast", object{"signalName": s.ID})
		s.l.rec.do(func() { c.headers = []string{"Idempotency-Key", "~2251799813685249.3"} })
		s.drive(c, false)
		s.aside("bad", "POST", starts, object{"processDefinitionId": "xpaged", "Variables": object{}})
	}, func(v *verdict, s *Story) {
		for _, c := range s.all("bad") {
			v.says(s, "malformed-accepted", c, "", 400)
		}
	}},

	// A job's priority is a whole number of 32 bits, and its fairness key a number or a short text. Anything else is an incident.
	"ranks": {0, "fit unfit", func(s *Story) {
		values := map[string][][2]any{
			"fit":   {{1<<31 - 1, strings.Repeat("x", 256)}, {-1 << 31, 7}, {5.0, 1.5}},
			"unfit": {{1 << 31, "a"}, {1.5, "a"}, {true, "a"}, {[]int{1}, "a"}, {1, strings.Repeat("x", 257)}, {1, true}, {1, object{}}, {1, []int{}}},
		}
		item := pick(values[s.Variant])
		s.start("start", "xranked", object{"items": []object{{"p": item[0], "f": item[1]}}})
	}, func(v *verdict, s *Story) {
		v.shows(s, "job-priority-wrong", s.one("start").key(), map[string][]string{"fit": {"JOB_CREATED", "!INCIDENT_RAISED"}, "unfit": {"INCIDENT_RAISED", "!JOB_CREATED"}}[s.Variant]...)
	}},

	// Three writers expect the same value of a variable, twice over.
	"swap": {0.7, "-", func(s *Story) {
		key := s.start("start", "xone", object{"n": 0})
		for n := range 2 {
			each([]int{1, 2, 3}, 3, func(who int) {
				s.put(fmt.Sprint("swap", n, "-"), key, object{"variables": object{"n": n + 1, "who": who}, "expectedVariables": object{"n": n}})
			})
		}
	}, func(v *verdict, s *Story) {
		for _, label := range []string{"swap0-", "swap1-"} {
			winners := slices.DeleteFunc(s.all(label), func(c *Call) bool { return !c.ok() })
			for _, c := range s.all(label) {
				v.answered(s, "one-winner", c, len(winners) == 1 && c.ok() == (v.taken(c) != nil))
			}
		}
	}},

	// An instance sees the change of a cluster variable that was acknowledged before its start.
	"shared": {0, "-", func(s *Story) {
		const variables = "/v2/cluster-variables/global"
		s.aside("create", "POST", variables, object{"name": s.ID, "value": 0})
		for n := 1; n <= 2; n++ {
			s.drive(s.prepare("change", "PUT", variables+"/"+s.ID, object{"value": n}, "", false), true)
			s.state(s.start("start", "xshared", nil))
		}
	}, func(v *verdict, s *Story) {
		for i, c := range s.all("state") {
			v.says(s, "cluster-variable-old", c, "variables.r", i+1)
		}
	}},

	// One attempt without an id takes effect once if it is acknowledged, never if it is refused, and else at most once.
	"anonymous": {0, "start message", func(s *Story) {
		path, body := starts, s.startBody("xpaged", nil)
		if s.Variant == "message" {
			path, body = publications, object{"name": "xbegun", "variables": object{"ck": s.ID}}
		}
		s.l.try(s.l.anyNode(), s.prepareAside("send", "POST", path, body), callTimeout)
	}, func(v *verdict, s *Story) {
		c, n := s.one("send"), 0
		for _, h := range v.Own {
			if slices.ContainsFunc(h, func(e Event) bool { return strings.Contains(e.Variables, text(s.ID)) }) {
				n++
			}
		}
		v.answered(s, "not-once-without-id", c, n == 1 && !c.refused() || n == 0 && !c.ok())
	}},
}
