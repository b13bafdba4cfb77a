//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Builders of models. An element is its id and its XML.
type el struct{ id, xml string }

func tag(name, id, attributes, inside string) el {
	return el{id, fmt.Sprintf(`<%s id=%q %s>%s</%[1]s>`, name, id, attributes, inside)}
}
func ext(xml string) string     { return "<extensionElements>" + xml + "</extensionElements>" }
func onMessage(m string) string { return `<messageEventDefinition messageRef="m-` + m + `"/>` }
func onTimer(kind, when string) string {
	return fmt.Sprintf("<timerEventDefinition><%s>%s</%[1]s></timerEventDefinition>", kind, when)
}
func onCondition(c string) string {
	return "<conditionalEventDefinition><condition>=" + c + "</condition></conditionalEventDefinition>"
}

const onSignal = `<signalEventDefinition signalRef="s-own"/>`

var onDate = onTimer("timeDate", "=date and time(at)")

func begins(definition string) el    { return tag("startEvent", "xstart", "", definition) }
func receive(id, message string) el  { return tag("receiveTask", id, `messageRef="m-`+message+`"`, "") }
func catch(id, definition string) el { return tag("intermediateCatchEvent", id, "", definition) }
func pause(id, duration string) el   { return catch(id, onTimer("timeDuration", duration)) }
func job(id, kind string) el {
	return tag("serviceTask", id, "", ext(`<zeebe:taskDefinition type="`+kind+`"/>`))
}
func userTask(id string) el { return tag("userTask", id, "", ext(`<zeebe:userTask/>`)) }
func calls(id, process string) el {
	return tag("callActivity", id, "", ext(`<zeebe:calledElement processId="`+process+`"/>`))
}
func boundary(id, on string, interrupting bool, definition string) el {
	return tag("boundaryEvent", id, fmt.Sprintf(`attachedToRef=%q cancelActivity="%v"`, on, interrupting), definition)
}
func ref(id string) el { return el{id, ""} }

// row joins elements by flows.
func row(all ...el) (xml string) {
	for i, e := range all {
		if xml += e.xml; i > 0 {
			xml += fmt.Sprintf(`<sequenceFlow id="f-%s-%s" sourceRef=%[1]q targetRef=%[2]q/>`, all[i-1].id, e.id)
		}
	}
	return
}

// process makes the ids in its rows unique by appending its own name.
func process(id string, rows ...string) string {
	xml := strings.Join(rows, "")
	for _, attribute := range []string{` id="`, `sourceRef="`, `targetRef="`, `attachedToRef="`} {
		parts := strings.Split(xml, attribute)
		for i := 1; i < len(parts); i++ {
			parts[i] = strings.Replace(parts[i], `"`, "."+id+`"`, 1)
		}
		xml = strings.Join(parts, attribute)
	}
	return fmt.Sprintf(`<process id=%q isExecutable="true">%s</process>`, id, xml)
}

func definitions(parts ...string) string {
	return `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:zeebe="http://camunda.org/schema/zeebe/1.0" id="d" targetNamespace="urn:stories">` + strings.Join(parts, "") + "</definitions>"
}

// storyModels gives two deployments. The second has new versions of the first one's processes.
func storyModels() []string {
	none, a, b, c, rest := begins(""), receive("xa", "a"), receive("xb", "b"), receive("xc", "c"), receive("xrest", "never")
	listen, merge := catch("xlisten", onSignal), tag("exclusiveGateway", "xmerge", "", "")
	fork := tag("parallelGateway", "xfork", "", "")
	mover := []string{row(none, rest), row(boundary("xmail", "xrest", false, onMessage("a"))), row(boundary("xsignal", "xrest", false, onSignal)), row(boundary("xtimer", "xrest", false, onDate))}
	parts := []string{
		process("xchain", row(none, a, b, c)),
		process("xloop-plain", row(none, merge, a, ref("xmerge"))),
		process("xloop-timer", row(none, merge, a, pause("xnap", "PT0.2S"), ref("xmerge"))),
		process("xloop-child", row(none, merge, calls("xcall", "xone"), pause("xnap", "PT0.2S"), ref("xmerge"))),
		process("xone", row(none, a)),
		process("xdead-boundary", row(none, a), row(boundary("xlate", "xa", true, onDate))),
		process("xdead-gateway", row(none, tag("eventBasedGateway", "xrace", "", ""), catch("xa", onMessage("a"))), row(ref("xrace"), catch("xlate", onDate))),
		process("xdead-terminate", row(none, fork, a), row(ref("xfork"), catch("xlate", onDate), tag("endEvent", "xstop", "", "<terminateEventDefinition/>"))),
		process("xdead-call", row(none, calls("xcall", "xone")), row(boundary("xlate", "xcall", true, onDate))),
		process("xbegun", row(begins(onMessage("begun")), pause("xnap", "PT0.3S"))),
		process("xtask", row(none, userTask("xtask"))),
		process("xopens-message", row(none, a, listen)),
		process("xopens-correlation", row(none, a, listen)),
		process("xopens-direct", row(none, a, listen)),
		process("xopens-resume", row(none, a, listen)),
		process("xopens-job", row(none, job("xwork", "xnobody"), listen)),
		process("xopens-task", row(none, userTask("xtask"), listen)),
		process("xopens-variable", row(none, catch("xif", onCondition("ready")), listen)),
		process("xopens-modification", row(none, rest, listen)),
		process("xopens-migration", row(none, rest)),
		process("xopens-conditional", row(begins(onCondition("go")), listen)),
		process("xopens-child", row(none, calls("xcall", "xone"), listen)),
		process("xopens-begun", row(begins(onMessage("opens")), listen)),
		process("xmodify", row(none, a, rest), row(ref("xrest"), b)),
		process("xmover0", mover...), process("xmover1", mover...),
		process("xloop-away", row(none, tag("exclusiveGateway", "xmerge", "", ""), a, pause("xnap", "PT1.5S"), ref("xmerge"))),
		process("xsuspend", row(none, catch("xnap", onDate), job("xwork", "xjob"), a)),
		process("xlease", row(none, job("xwork", "xlease"))),
		process("xconditional", row(tag("startEvent", "xif1", "", onCondition("n &gt; 1"))), row(tag("startEvent", "xif2", "", onCondition("n &gt; 2"))), row(tag("startEvent", "xif3", "", onCondition("n &gt; 3")))),
		process("xbatch0", row(none, rest)), process("xbatch1", row(none, rest)),
		process("xbroken", row(none, job("xwork", "=nothing"))),
		process("xrepair", row(none, job("xwork", "xnobody"), pause("xnap", "PT1H"))),
		process("xawait", row(none, pause("xnap", "PT0.2S"))),
		process("xchain-thrown", row(none, fork, a, tag("intermediateThrowEvent", "xthrow", "", onSignal)), row(ref("xfork"), listen, b)),
		process("xsame", mover...),
		process("xtimed", append(mover, row(boundary("xlate", "xrest", true, onTimer("timeDuration", "PT9H"))))...),
		process("xdead-migrated", row(none, a), row(boundary("xlate", "xa", true, onDate))),
		process("xdead-moved", row(none, a), row(boundary("xlate", "xa", true, onTimer("timeDuration", "PT9H")))),
		process("xdead-modified", row(none, rest, a), row(boundary("xlate", "xa", true, onDate))),
		process("xopens-migrated", row(none, a, listen)),
		process("xopens-error", row(none, job("xwork", "xnobody")), row(boundary("xoops", "xwork", true, "<errorEventDefinition/>"), listen)),
		process("xopens-incident", row(none, job("xwork", "=kind")), row(boundary("xlisten", "xwork", true, onSignal))),
		process("xopens-vacancy", row(begins(onMessage("vacancy")), listen)),
		process("xopens-called", row(none, a, calls("xcall", "xlistener"))),
		process("xopens-decision", row(none, a, tag("businessRuleTask", "xdecide", "", ext(`<zeebe:calledDecision decisionId="xdecision" resultVariable="r"/>`)), listen)),
		process("xopens-long", row(none, a, tag("task", "xmany", "", `<multiInstanceLoopCharacteristics isSequential="true">`+ext(`<zeebe:loopCharacteristics inputCollection="=for i in 1..1100 return i"/>`)+`</multiInstanceLoopCharacteristics>`), listen)),
		process("xopens-instructions", row(none, rest, listen)),
		process("xopens-adhoc", row(none, tag("adHocSubProcess", "xfree", "", row(tag("task", "xstep", "", ""), listen)))),
		process("xopens-thrown", row(none, calls("xcall", "xfailing")), row(boundary("xoops", "xcall", true, "<errorEventDefinition/>"), listen)),
		process("xfailing", row(none, a, tag("endEvent", "xfail", "", `<errorEventDefinition errorRef="e-oops"/>`))), `<error id="e-oops" errorCode="oops"/>`,
		process("xopens-grandchild", row(none, calls("xcall", "xparent"), listen)),
		process("xopens-flag", row(none, fork, a), row(ref("xfork"), catch("xif", onCondition("ready")), listen)),
		process("xdead-instructed", row(none, fork, a), row(ref("xfork"), catch("xlate", onDate))),
		process("xlistener", row(none, listen)),
		process("xparent", row(none, calls("xcall", "xone"))),
		process("xheld", row(begins(onMessage("held")), tag("receiveTask", "xa", `messageRef="m-fixed"`, ""))),
		process("xthrower", row(none, a, tag("endEvent", "xthrow", "", onSignal))),
		process("xfarewell", row(none, tag("userTask", "xtask", "", ext(`<zeebe:userTask/><zeebe:taskListeners><zeebe:taskListener eventType="canceling" type="xjob"/></zeebe:taskListeners>`)))),
	}
	parts = slices.Concat(parts, consequenceModels(), belatedModels(), suspensionModels(), dueTimeModels(), readerModels(), workerModels(), holdModels(), vignetteModels(), upkeepModels(), []string{pathsModel(), unansweredModel()})
	names := []string{`<signal id="s-own" name="=sig"/><message id="m-begun" name="xbegun"/><message id="m-opens" name="xopens"/><message id="m-vacancy" name="xvacancy"/><message id="m-held" name="xheld"/>`,
		`<message id="m-fixed" name="xa">` + ext(`<zeebe:subscription correlationKey="=sig"/>`) + `</message>`}
	older := []string{process("xsame", mover...), process("xtimed", mover...), process("xdead-migrated", row(none, a)), process("xopens-migrated", row(none, a))}
	for name, key := range map[string]string{"a": "ck", "b": "ck2", "c": "ck3", "never": "ck"} {
		names = append(names, fmt.Sprintf(`<message id="m-%s" name="x%[1]s">%s</message>`, name, ext(`<zeebe:subscription correlationKey="=`+key+`"/>`)))
	}
	return []string{definitions(append(older, names...)...), definitions(append(parts, names...)...)}
}

const hour = 3600000

func mapping(from, to string, ids ...string) (all []object) {
	for _, id := range ids {
		all = append(all, object{"sourceElementId": id + "." + from, "targetElementId": id + "." + to})
	}
	return
}

func (s *Story) migrate(label string, key uint64, from, to string, ids ...string) *Call {
	plan := mapping(strings.TrimSuffix(from, "@old"), strings.TrimSuffix(to, "@old"), ids...)
	return s.at(label, key, "migration", object{"targetProcessDefinitionKey": s.l.definitions[to], "mappingInstructions": plan}, "INSTANCE_MIGRATED")
}

func (s *Story) move(label string, key uint64, process, from, to string) *Call {
	return s.at(label, key, "modification", object{"activateInstructions": []object{{"elementId": to + "." + process}}, "terminateInstructions": []object{{"elementId": from + "." + process}}}, "INSTANCE_MODIFIED")
}

func (s *Story) erase(key uint64) {
	s.set("erased", int64(key))
	s.at("erase", key, "deletion", "{}", "")
}

func (s *Story) correlate(label, name string) *Call {
	return s.write(label, "/v2/messages/correlation", object{"name": name, "correlationKey": s.ID}, "MESSAGE_RECEIVED")
}

func (s *Story) direct(label string, key uint64) *Call {
	return s.write(label, fmt.Sprintf("/api/v1/instances/%d/messages", key), object{"name": "xa"}, "MESSAGE_RECEIVED")
}

// again sends the calls of one label once more, and waits for definite answers.
func (s *Story) again(label string) {
	var calls []*Call
	s.l.rec.do(func() { calls = s.all(label) })
	for _, c := range calls {
		s.drive(c, false)
	}
}

func (v *verdict) journal(s *Story) []Event { return v.Own[s.one("start").key()] }

func (v *verdict) ends(s *Story) {
	h := v.journal(s)
	v.need("start-dropped", ended(h), v.about(s, "%d has not ended", s.one("start").key()))
}

var storyKinds map[string]storyKind

func init() {
	storyKinds = map[string]storyKind{
		// Three waits in a row. Each message is sent once the one before it is acknowledged.
		"chain": {4, "fresh fresh settled", func(s *Story) {
			s.start("start", "xchain", nil)
			ttl := pick([]int{0, 0, 50, 500})
			for _, m := range [][2]string{{"xa", ""}, {"xb", "-2"}, {"xc", "-3"}} {
				if s.Variant == "settled" {
					doze(300)
				}
				s.publish("message", m[0], s.ID+m[1], ttl)
			}
		}, func(v *verdict, s *Story) {
			for i, c := range s.all("message") {
				p, rule := v.taken(c), "next-message-expired"
				if i == 0 {
					rule = "message-lost"
				}
				if v.need(rule, p != nil, v.about(s, "%v, with %d ms to live, never reached %d", c, c.TTL/ms, s.one("start").key())); p == nil {
					return
				}
				if i < 2 {
					v.weigh("acknowledged-before-taken", p.e.Time <= v.latestStamp(c.ackAt()), p.e.Time-c.ackAt(), v.about(s, "%v was taken %d ms later", c, (p.e.Time-c.ackAt())/ms))
				}
			}
		}},

		// The first message leads to the second wait through a signal that the instance throws and catches.
		"thrown": {1, "-", func(s *Story) {
			s.start("start", "xchain-thrown", nil)
			doze(300)
			s.publish("first", "xa", s.ID, hour)
			s.publish("second", "xb", s.ID+"-2", 0)
		}, func(v *verdict, s *Story) {
			v.need("message-lost", v.taken(s.one("first")) != nil, v.about(s, "%v", s.one("first")))
			v.need("signal-missed", len(events(v.journal(s), "SIGNAL_RECEIVED", "")) == 1, v.about(s, "the thrown signal did not come once"))
			v.need("next-expired-after-throw", v.taken(s.one("second")) != nil, v.about(s, "%v", s.one("second")))
		}},

		// One sender feeds a loop, each message after the last one's acknowledgement.
		"loop": {1.5, "plain plain timer child away", func(s *Story) {
			s.start("start", "xloop-"+s.Variant, nil)
			ttl := 600
			if s.Variant == "plain" {
				ttl = pick([]int{0, 0, 20, 600})
				doze(0, 0, 200)
			} else {
				doze(200)
			}
			for range 8 {
				s.publish("message", "xa", s.ID, ttl)
			}
		}, func(v *verdict, s *Story) {
			var before *place
			for _, c := range s.all("message") {
				p, gone := v.taken(c), v.about(s, "%v, with %d ms to live, is %s", c, c.TTL/ms, c.Status)
				switch calm := v.calm(s.Began, s.Ended+3*sec); {
				case s.Variant == "plain" || s.Variant == "timer" && calm:
					v.need("loop-lost-message", p != nil, gone)
				case s.Variant == "child" && calm:
					v.need("child-loop-lost-message", p != nil, gone)
				}
				if p == nil {
					continue
				}
				if before != nil && before.instance == p.instance {
					v.need("overtaken", before.e.Version < p.e.Version, v.about(s, "%v", c))
				}
				before = p
				if opened := events(v.Own[p.instance][:p.e.Version], "MESSAGE_WAIT_OPENED", ""); s.Variant != "plain" && len(opened) > 0 {
					late := pastItsLife(c, opened[len(opened)-1], v.journal(s))
					v.weigh("extended-message-taken", late < 100*ms, late, v.about(s, "%v reached a wait that opened %d ms after its time to live", c, late/ms))
				}
			}
		}},

		// A message races a deadline.
		"deadline": {4, "boundary gateway terminate call migrated moved modified instructed", func(s *Story) {
			at := s.set("at", (now()+millis(pick([]int{30, 60, 120, 800, 1500, 4000})))/ms*ms)
			name := "xdead-" + s.Variant
			body := s.startBody(name+map[bool]string{true: "@old"}[s.Variant == "migrated"], object{"at": iso(at)})
			if s.Variant == "instructed" {
				body["runtimeInstructions"] = []object{{"type": "TERMINATE_PROCESS_INSTANCE", "afterElementId": "xlate." + name}}
			}
			key := s.write("start", "/v2/process-instances", body, "INSTANCE_STARTED").key()
			if s.Variant == "modified" {
				s.move("modify", key, name, "xrest", "xa")
			}
			together(func() {
				sleepUntil(at - millis(pick([]int{5, 10, 20, 40, 100, 700, 3000})))
				s.publish("message", "xa", s.ID, pick([]int{0, 30000}))
			}, func() {
				if sleepUntil(at - millis(pick([]int{5, 20, 100, 700}))); s.Variant == "migrated" {
					s.migrate("migrate", key, name, name, "xa")
				} else if s.Variant == "moved" {
					s.write("move", fmt.Sprintf("/api/v1/instances/%d/timers", key), object{"elementId": "xlate." + name, "dueAt": iso(at)}, "")
				}
			})
		}, func(v *verdict, s *Story) {
			v.ends(s)
			c, h := s.one("message"), v.journal(s)
			fired, noted := len(events(h, "TIMER_FIRED", "")) > 0, len(events(h, "MESSAGE_MAY_HAVE_BEEN_MISSED", "")) > 0
			opened := events(h, "MESSAGE_WAIT_OPENED", "")
			for _, e := range events(h, "CHILD_STARTED", "") {
				noted = noted || len(events(v.Own[e.Key], "MESSAGE_MAY_HAVE_BEEN_MISSED", "")) > 0
				opened = events(v.Own[e.Key], "MESSAGE_WAIT_OPENED", "")
			}
			opened = slices.DeleteFunc(opened, func(e Event) bool { return e.Name != "xa" })
			if s.Variant == "boundary" || s.Variant == "gateway" {
				v.need("timer-twice", fired != (v.taken(c) != nil), v.about(s, "the timer and its rival both won, or neither"))
			}
			if c.ok() && c.ackAt() < s.Numbers["at"] && (c.TTL > 0 || len(opened) > 0 && opened[0].Time < v.earliestStamp(c.first())) {
				won := v.taken(c) != nil && (!fired || s.Variant == "terminate" || s.Variant == "instructed")
				v.need("message-beaten", won || noted, v.about(s, "%v was acknowledged %d ms before the deadline and lost, without a note", c, (s.Numbers["at"]-c.ackAt())/ms))
			}
			if opened = append(opened, events(h, "INSTANCE_MIGRATED", "")...); len(opened) > 0 && opened[len(opened)-1].Time+sec < s.Numbers["at"] && v.calm(s.Began, s.Numbers["at"]) {
				v.need("missed-without-outage", !noted, v.about(s, "the wait had been open for %d ms", (s.Numbers["at"]-opened[0].Time)/ms))
			}
		}},

		// A wait opens before or after a message's time to live has ended.
		"ttl": {2, "-", func(s *Story) {
			s.publish("message", "xa", s.ID, 500)
			doze(0, 300, 450, 620, 700, 1500)
			s.start("start", "xone", nil)
		}, func(v *verdict, s *Story) {
			c, opened := s.one("message"), events(v.journal(s), "MESSAGE_WAIT_OPENED", "")
			if s.one("start").ackAt() < c.first()+c.TTL {
				v.need("message-lost", v.taken(c) != nil, v.about(s, "%v did not reach a wait that was open within its time to live", c))
			} else if len(opened) > 0 && s.one("start").first() > c.ackAt()+c.TTL+100*ms && !slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return !a.acked() && !a.refused() }) {
				v.need("expired-message-taken", v.taken(c) == nil, v.about(s, "%v reached a wait that opened at %s", c, stamp(opened[0].Time)))
			}
		}},

		// Correlations race each other, a cancellation or a deadline, or start an instance.
		"correlate": {3, "rivals cancel deadline starts", func(s *Story) {
			one := func() { s.correlate("message", "xa") }
			switch s.Variant {
			case "starts":
				one = func() { doze(0, 0, 280, 400); s.correlate("message", "xbegun") }
				together(one, one, one)
			case "deadline":
				at := now() + 300*ms
				s.start("start", "xdead-boundary", object{"at": iso(at)})
				sleepUntil(at - millis(rand.IntN(25)))
				one()
			case "cancel":
				key := s.start("start", "xone", nil)
				doze(0, 100)
				together(one, func() { doze(0, 2, 5); s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATED") })
			default:
				s.start("start", "xone", nil)
				doze(0, 100)
				together(one, one)
			}
			if s.Variant != "starts" { // a later wait must get nothing that was refused
				s.start("later", "xone", nil)
			}
		}, func(v *verdict, s *Story) {
			acked := 0
			for _, c := range s.all("message") {
				if p := v.taken(c); c.ok() && p != nil {
					acked++
					v.need("correlation-wrong", keyOf(dig(c.reply(), "processInstanceKey")) == p.instance, v.about(s, "%v named %s but is in %d", c, c.reply(), p.instance))
				} else if p != nil { // the last word was 404, and nothing was still under way
					v.need("correlation-wrong", slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return a.Status == noReply || a.Status == 504 && a.Got > c.last().Sent }), v.about(s, "%v is in %d", c, p.instance))
				}
			}
			if s.Variant == "rivals" && v.calm(s.Began, s.Ended) {
				v.need("correlation-refused", acked > 0, v.about(s, "an open wait got neither of two correlations: %v", s.one("message")))
			}
			if s.Variant == "starts" {
				v.alone(s)
			}
		}},

		// Messages of one key start instances one after another.
		"begun": {1.5, "-", func(s *Story) {
			for range 3 {
				s.publish("message", "xbegun", s.ID, hour)
				doze(0, 0, 290)
			}
		}, func(v *verdict, s *Story) {
			var before int64
			for _, c := range s.all("message") {
				p := v.taken(c)
				if v.need("lost", p != nil, v.about(s, "%v started nothing", c)); p != nil {
					v.need("overtaken", before <= p.e.Time, v.about(s, "%v", c))
					before = p.e.Time
				}
			}
			v.alone(s)
		}},

		"business": {1.5, "-", func(s *Story) {
			body := s.startBody("xone", nil)
			body["businessId"] = s.ID
			keys := make([]uint64, 3)
			each([]int{0, 1, 2}, 3, func(i int) { keys[i] = s.write("start", "/v2/process-instances", body, "INSTANCE_STARTED").key() })
			if key := slices.Max(keys); key != 0 && s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATED").ok() {
				s.write("next", "/v2/process-instances", body, "INSTANCE_STARTED")
			}
		}, func(v *verdict, s *Story) {
			var spans [][2]int64
			keys := map[uint64]bool{}
			for _, c := range append(s.all("start"), s.all("next")...) {
				if p := v.taken(c); p != nil {
					h, to := v.Own[p.instance], forever
					if keys[p.instance] = true; ended(h) {
						to = h[len(h)-1].Time
					}
					for _, o := range spans {
						v.need("business-id", to <= o[0] || o[1] <= h[0].Time, v.about(s, "two are active at once"))
					}
					spans = append(spans, [2]int64{h[0].Time, to})
				}
			}
			for _, c := range append(s.all("start"), s.all("next")...) {
				for _, a := range c.Attempts {
					if named := keyOf(dig(a.Reply, "processInstanceKey")); a.Status == 409 {
						cancel := v.taken(s.one("cancel"))
						v.need("business-id", keys[named] && (cancel == nil || cancel.instance != named || a.Sent < s.one("cancel").ackAt()), v.about(s, "%v names %d", c, named))
					}
				}
			}
		}},

		"task": {2, "-", func(s *Story) {
			path := fmt.Sprint("/v2/user-tasks/", s.wait(s.start("start", "xtask", nil), "USER_TASK"))
			each([]string{"ann", "bob", "cy"}, 3, func(who string) {
				s.write("claim", path+"/assignment", object{"assignee": who, "allowOverride": false}, "USER_TASK_ASSIGNED")
			})
			s.get("claimed", path)
			s.drive(s.prepare("update", "PATCH", path, object{"changeset": object{"priority": 77}}, "USER_TASK_UPDATED", true), true)
			each([]int{0, 1}, 2, func(int) { s.write("complete", path+"/completion", "{}", "USER_TASK_COMPLETED") })
			s.get("completed", path)
		}, func(v *verdict, s *Story) {
			v.ends(s)
			for _, label := range []string{"claim", "complete"} {
				winners := slices.DeleteFunc(s.all(label), func(c *Call) bool { return v.taken(c) == nil })
				if v.need("task-wrong", len(winners) == 1 && winners[0].ok(), v.about(s, "%d won the %s", len(winners), label)); label == "claim" && len(winners) == 1 {
					v.need("task-wrong", dig(s.one("claimed").reply(), "assignee") == dig(winners[0].Body, "assignee"), v.about(s, "read %s after %v", s.one("claimed").reply(), winners[0]))
				}
			}
			done := s.one("completed").reply()
			v.need("task-wrong", dig(done, "state") == "COMPLETED" && number(dig(done, "priority")) == 77, v.about(s, "read %s at the end", done))
		}},

		// Each kind of request leads to a signal wait, and the signal follows its acknowledgement.
		"opens": {5, "message correlation direct resume job task variable modification migration conditional child begun migrated error incident vacancy called decision instructions adhoc thrown grandchild flag", func(s *Story) {
			name, opener := "xopens-"+s.Variant, new(Call)
			var key uint64
			if s.Variant != "conditional" && s.Variant != "begun" && s.Variant != "vacancy" && s.Variant != "instructions" {
				key = s.start("start", name+map[bool]string{true: "@old"}[s.Variant == "migrated"], object{"at": iso(now() + 3600*sec)})
				doze(0, 0, 100)
			}
			switch s.Variant {
			case "migrated":
				s.migrate("migrate", key, name, name, "xa")
				opener = s.publish("opener", "xa", s.ID, hour)
			case "error":
				opener = s.write("opener", fmt.Sprintf("/v2/jobs/%d/error", s.wait(key, "JOB")), object{"errorCode": "oops"}, "JOB_ERROR_THROWN")
			case "incident":
				s.drive(s.prepare("mend", "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), object{"variables": object{"kind": "xnobody"}}, "VARIABLES_UPDATED", true), true)
				opener = s.write("opener", fmt.Sprintf("/v2/incidents/%d/resolution", s.wait(key, "INCIDENT")), "{}", "INCIDENT_RESOLVED")
			case "vacancy": // the cancellation lets a buffered message start the next instance
				key = keyOf(dig(s.write("first", "/v2/messages/correlation", object{"name": "xvacancy", "correlationKey": s.ID, "variables": object{"sig": s.ID + "-other"}}, "MESSAGE_RECEIVED").reply(), "processInstanceKey"))
				s.publish("second", "xvacancy", s.ID, hour)
				opener = s.at("opener", key, "cancellation", "{}", "INSTANCE_TERMINATED")
			case "instructions":
				body := s.startBody(name, nil)
				body["startInstructions"] = []object{{"elementId": "xlisten." + name}}
				opener = s.write("opener", "/v2/process-instances", body, "INSTANCE_STARTED")
			case "adhoc":
				reply, _ := s.until(fmt.Sprintf("/api/v1/instances/%d/journal", key), func(string) bool { return true })
				for _, e := range list(dig(reply, "events")) {
					if e := e.(object); e["type"] == "ELEMENT_ACTIVATED" && e["elementId"] == "xfree."+name {
						opener = s.write("opener", fmt.Sprintf("/v2/element-instances/ad-hoc-activities/%s/activation", e["key"]), object{"elements": []object{{"elementId": "xstep." + name}}}, "AD_HOC_ACTIVATION_REQUESTED")
					}
				}
			case "flag": // the message's variable meets a condition on another path
				opener = s.drive(s.prepare("opener", "POST", "/v2/messages/publication", object{"name": "xa", "correlationKey": s.ID, "timeToLive": hour, "variables": object{"ready": true}}, "MESSAGE_RECEIVED", false), true)
			case "message", "child", "called", "decision", "long", "thrown", "grandchild":
				opener = s.publish("opener", "xa", s.ID, hour)
			case "begun":
				opener = s.publish("opener", "xopens", pick([]string{"", s.ID}), hour)
			case "correlation":
				opener = s.correlate("opener", "xa")
			case "direct":
				opener = s.direct("opener", key)
			case "resume":
				s.at("suspend", key, "suspension", "{}", "INSTANCE_SUSPENDED")
				s.direct("message", key)
				opener = s.at("opener", key, "resumption", "{}", "INSTANCE_RESUMED")
			case "job":
				opener = s.write("opener", fmt.Sprintf("/v2/jobs/%d/completion", s.wait(key, "JOB")), "{}", "JOB_COMPLETED")
			case "task":
				opener = s.write("opener", fmt.Sprintf("/v2/user-tasks/%d/completion", s.wait(key, "USER_TASK")), "{}", "USER_TASK_COMPLETED")
			case "variable":
				opener = s.drive(s.prepare("opener", "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), object{"variables": object{"ready": true}}, "VARIABLES_UPDATED", true), true)
			case "modification":
				opener = s.at("opener", key, "modification", object{"activateInstructions": []object{{"elementId": "xlisten." + name}}, "terminateInstructions": []object{{"elementId": "xrest." + name}}}, "INSTANCE_MODIFIED")
			case "migration":
				opener = s.at("opener", key, "migration", object{"targetProcessDefinitionKey": s.l.definitions["xmover0"], "mappingInstructions": mapping(name, "xmover0", "xrest")}, "INSTANCE_MIGRATED")
			case "conditional":
				opener = s.write("opener", "/v2/conditionals/evaluation", object{"processDefinitionKey": s.l.definitions[name], "variables": object{"go": true, "sig": s.ID}}, "CONDITION_MET")
			}
			if opener.ok() {
				s.signal("signal")
			}
		}, func(v *verdict, s *Story) {
			if c := s.one("signal"); c.ok() {
				v.need("signal-wait-not-open", v.taken(c) != nil, v.about(s, "%v missed the wait that %v led to", c, s.one("opener")))
			}
		}},

		// A modification moves a token away from one wait, which a message is racing for, and to another.
		"modify": {1.5, "-", func(s *Story) {
			key := s.start("start", "xmodify", nil)
			doze(0, 100)
			together(func() { doze(0, 3, 10); s.publish("rival", "xa", s.ID, hour) }, func() {
				if s.at("modify", key, "modification", object{"activateInstructions": []object{{"elementId": "xb.xmodify"}}, "terminateInstructions": []object{{"elementId": "xa.xmodify"}}}, "INSTANCE_MODIFIED").ok() {
					s.publish("message", "xb", s.ID+"-2", 0)
				}
			})
			s.start("heir", "xmodify", nil)
		}, func(v *verdict, s *Story) {
			v.need("message-lost", v.taken(s.one("rival")) != nil, v.about(s, "%v did not pass to the next instance", s.one("rival")))
			if c := s.one("message"); c.ok() {
				v.need("message-lost", v.taken(c) != nil, v.about(s, "%v did not reach the wait that the modification opened", c))
				v.need("modification-wrong", len(events(v.journal(s), "ELEMENT_ACTIVATED", "xb.xmodify")) == 1, v.about(s, "not activated once"))
			}
		}},

		// A modification restarts a wait while a message without a time to live comes. There is a taker at every moment.
		"restart": {1, "-", func(s *Story) {
			key := s.start("start", "xone", nil)
			doze(200)
			together(func() { doze(0, 2, 5); s.publish("message", "xa", s.ID, 0) }, func() { doze(0, 2, 5); s.move("modify", key, "xone", "xa", "xa") })
		}, func(v *verdict, s *Story) {
			v.need("modification-lost-message", v.taken(s.one("message")) != nil, v.about(s, "%v never reached %d", s.one("message"), s.one("start").key()))
		}},

		// The repeat of a cancellation must not count as a second one, which skips the listeners.
		"farewell": {0.7, "-", func(s *Story) {
			key := s.start("start", "xfarewell", nil)
			s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATING")
			s.again("cancel")
		}, func(v *verdict, s *Story) {
			v.ends(s)
			v.need("listeners-skipped", len(events(v.journal(s), "JOB_COMPLETED", "")) == 1, v.about(s, "%v", s.one("cancel")))
		}},

		// An instance is erased the moment it has ended. What it owed to others must still happen, and what they hold must stay.
		"bereave": {3, "child parent business held vacancy taker thrower conditional correlation await", func(s *Story) {
			ended := func(key uint64) {
				s.until(fmt.Sprint("/api/v1/instances/", key), func(r string) bool { return dig(r, "state") != "ACTIVE" })
			}
			begin := func(label string) uint64 {
				return keyOf(dig(s.write(label, "/v2/messages/correlation", object{"name": "xheld", "correlationKey": s.ID, "variables": object{"sig": s.ID}}, "MESSAGE_RECEIVED").reply(), "processInstanceKey"))
			}
			switch s.Variant {
			case "child", "parent":
				key := s.start("start", "xparent", nil)
				child := uint64(s.set("child", int64(s.wait(key, "CHILD"))))
				if s.Variant == "child" {
					s.direct("input", child)
					s.erase(child)
				} else {
					s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATED")
					s.erase(key)
				}
			case "business":
				body := s.startBody("xone", nil)
				body["businessId"] = s.ID
				key := s.write("start", "/v2/process-instances", body, "INSTANCE_STARTED").key()
				s.direct("input", key)
				s.write("heir", "/v2/process-instances", body, "INSTANCE_STARTED")
				s.erase(key)
				s.write("rival", "/v2/process-instances", body, "INSTANCE_STARTED")
				s.again("start")
			case "held", "vacancy":
				key := begin("first")
				heir := s.publish("heir", "xheld", s.ID, hour)
				if s.direct("input", key); s.Variant == "held" {
					s.until(fmt.Sprint("/api/v1/messages/", heir.key()), func(r string) bool { return dig(r, "state") == "DELIVERED" })
				}
				s.erase(key)
				s.publish("rival", "xheld", s.ID, hour)
				s.again("first")
			case "taker":
				key := s.start("start", "xone", nil)
				s.publish("input", "xa", s.ID, hour)
				ended(key)
				s.erase(key)
				s.start("rival", "xone", nil)
			case "thrower":
				s.start("heir", "xlistener", nil)
				key := s.start("start", "xthrower", nil)
				s.direct("input", key)
				s.erase(key)
			case "conditional":
				c := s.write("first", "/v2/conditionals/evaluation", object{"processDefinitionKey": s.l.definitions["xconditional"], "variables": object{"n": 2}}, "CONDITION_MET")
				s.erase(keyOf(dig(c.reply(), "processInstances", 0, "processInstanceKey")))
				s.again("first")
			case "correlation":
				key := s.start("start", "xone", nil)
				if doze(100); s.correlate("first", "xa").ok() {
					s.erase(key)
					s.again("first")
				}
			case "await":
				body := s.startBody("xawait", nil)
				body["awaitCompletion"], body["requestTimeout"] = true, 5000
				s.erase(s.drive(s.prepare("first", "POST", "/v2/process-instances", body, "INSTANCE_STARTED", true), false).key())
				s.l.try(s.l.anyNode(), s.Calls[0], callTimeout)
			}
		}, func(v *verdict, s *Story) {
			if s.one("erase") == nil {
				return
			}
			v.need("erasure-wrong", s.one("erase").ok() && v.Own[uint64(s.Numbers["erased"])] == nil && v.taken(s.one("first")) == nil, v.about(s, "%v", s.one("erase")))
			fine := true
			switch s.Variant {
			case "child":
				fine = ended(v.journal(s))
			case "parent":
				fine = v.Own[uint64(s.Numbers["child"])] == nil
			case "business", "held", "vacancy":
				fine = v.taken(s.one("heir")) != nil && v.taken(s.one("rival")) == nil
			case "taker":
				fine = v.taken(s.one("input")) == nil && s.one("input").Status == "DELIVERED"
			case "thrower":
				fine = ended(v.Own[s.one("heir").key()])
			}
			v.need("erasure-harms", fine, v.about(s, "after %v", s.one("erase")))
		}},

		// An instance migrates to another process or version and back, with its waits, while messages and signals arrive.
		"migrate": {3, "short long version version-long timed timed-long unmapped", func(s *Story) {
			at := s.set("at", (now()+millis(20+rand.IntN(400)))/ms*ms)
			from, to, ids, ttl := "xmover0", "xmover1", []string{"xrest", "xtimer", "xsignal", "xmail"}, 0
			switch strings.TrimSuffix(s.Variant, "-long") {
			case "version":
				from, to = "xsame@old", "xsame"
			case "timed":
				from, to = "xtimed@old", "xtimed"
			case "unmapped":
				from, to, ids = "xsame@old", "xsame", ids[:3]
			}
			if strings.HasSuffix(s.Variant, "long") {
				ttl = hour
			}
			key := s.start("start", from, object{"at": iso(at)})
			together(func() {
				for range 4 {
					s.publish("message", "xa", s.ID, ttl)
					doze(0, 5, 60)
				}
			}, func() { doze(0, 20, 100); s.signal("signal") }, func() {
				for _, way := range [][2]string{{from, to}, {to, from}} {
					doze(0, 20, 100)
					s.migrate("migrate", key, way[0], way[1], ids...)
				}
			})
		}, func(v *verdict, s *Story) {
			var before int64
			for _, c := range append(s.all("message"), s.all("signal")...) {
				p := v.taken(c)
				if v.need("migration-lost-input", p != nil, v.about(s, "%v, with %d ms to live, never reached %d", c, c.TTL/ms, s.one("start").key())); p != nil && c.Label == "message" {
					v.need("overtaken", before < p.e.Version, v.about(s, "%v", c))
					before = p.e.Version
				}
			}
			fired := events(v.journal(s), "TIMER_FIRED", "")
			v.need("timer-lost", len(fired) > 0, v.about(s, "the timer was lost in a migration"))
			v.need("timer-twice", len(fired) < 2, v.about(s, "the timer fired again after a migration"))
			v.need("timer-early", len(fired) == 0 || fired[0].Time >= s.Numbers["at"], v.about(s, "the timer moved"))
		}},

		"suspend": {2, "-", func(s *Story) {
			at := s.set("at", (now()+300*ms)/ms*ms)
			key := s.start("start", "xsuspend", object{"at": iso(at)})
			sleepUntil(at + millis(pick([]int{-200, -5, 0, 5, 20, 60, 400})))
			s.at("suspend", key, "suspension", "{}", "INSTANCE_SUSPENDED")
			s.get("suspended", fmt.Sprint("/api/v1/instances/", key))
			s.publish("message", "xa", s.ID, hour)
			doze(100, 1000, 5000)
			s.at("resume", key, "resumption", "{}", "INSTANCE_RESUMED")
		}, func(v *verdict, s *Story) {
			v.ends(s)
			key := s.one("start").key()
			v.need("suspension-ignored", dig(s.one("suspended").reply(), "state") == "SUSPENDED", v.about(s, "read %s", s.one("suspended").reply()))
			for _, e := range v.journal(s) {
				if due := max(e.Due, s.one("resume").ackAt()); e.Type == "TIMER_FIRED" && v.live(key, due, due+5*sec, false) {
					v.weigh("timer-late", e.Time <= due+5*sec, e.Time-due, v.about(s, "%.1f s after the resumption", secs(e.Time-due)))
				}
			}
			v.noJobsBetween(s, key)
		}},

		"lease": {3, "-", func(s *Story) {
			key := s.start("start", "xlease", nil)
			for range 3 {
				doze(3000)
				if dig(s.get("look", fmt.Sprint("/api/v1/instances/", key)).reply(), "state") != "ACTIVE" {
					return
				}
			}
			s.until(fmt.Sprint("/api/v1/instances/", key), func(r string) bool { return dig(r, "state") != "ACTIVE" })
		}, func(v *verdict, s *Story) {
			v.ends(s)
			var empty *Poll
			for _, c := range s.all("look") {
				if p := v.polls[str(waitOf(c.reply(), "JOB")["worker"])]; p != nil && p.Status > 0 && p.Status != 504 && !slices.Contains(v.handed[s.one("start").key()], p) {
					empty = p
				}
			}
			v.need("leased-to-nobody", empty == nil, v.about(s, "its job is leased to a poll that was answered without it: %+v", empty))
		}},

		"conditional": {1.5, "-", func(s *Story) {
			s.write("evaluate", "/v2/conditionals/evaluation", object{"processDefinitionKey": s.l.definitions["xconditional"], "variables": object{"n": 3}}, "CONDITION_MET")
		}, func(v *verdict, s *Story) {
			c := s.one("evaluate")
			var named, found []uint64
			for _, i := range list(dig(c.reply(), "processInstances")) {
				named = append(named, keyOf(i.(object)["processInstanceKey"]))
			}
			for _, p := range v.storyEffects[c.ID] {
				found = append(found, p.instance)
			}
			slices.Sort(named)
			slices.Sort(found)
			v.need("conditional-wrong", len(found) == 2 && slices.Equal(named, found), v.about(s, "%v named %v and started %v", c, named, found))
		}},

		// An instance is erased. It must stay gone, and its requests must keep their first answers.
		"erase": {2, "direct published job cancel task incident repairs", func(s *Story) {
			body := s.startBody(cmp.Or(map[string]string{"job": "xrepair", "task": "xtask", "incident": "xbroken", "repairs": "xdead-migrated@old"}[s.Variant], "xone"), object{"at": iso(now() + 3600*sec)})
			if chance(0.5) {
				body["businessId"] = s.ID
			}
			key := s.write("start", "/v2/process-instances", body, "INSTANCE_STARTED").key()
			path := fmt.Sprint("/api/v1/instances/", key)
			switch s.Variant {
			case "direct":
				s.direct("input", key)
			case "published":
				s.publish("input", "xa", s.ID, hour)
				s.until(path, func(r string) bool { return dig(r, "state") != "ACTIVE" })
			case "job":
				s.write("input", fmt.Sprintf("/v2/jobs/%d/completion", s.wait(key, "JOB")), "{}", "JOB_COMPLETED")
				s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATED")
			case "task":
				task := fmt.Sprint("/v2/user-tasks/", s.wait(key, "USER_TASK"))
				s.write("input", task+"/assignment", object{"assignee": "ann"}, "USER_TASK_ASSIGNED")
				s.write("input", task+"/completion", "{}", "USER_TASK_COMPLETED")
			case "incident":
				s.write("input", fmt.Sprintf("/v2/incidents/%d/resolution", s.wait(key, "INCIDENT")), "{}", "INCIDENT_RESOLVED")
				s.at("input", key, "cancellation", "{}", "INSTANCE_TERMINATED")
			case "repairs":
				s.drive(s.prepare("input", "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), object{"variables": object{"n": 1}}, "VARIABLES_UPDATED", true), true)
				s.migrate("input", key, "xdead-migrated", "xdead-migrated", "xa")
				s.move("input", key, "xdead-migrated", "xa", "xa")
				s.at("input", key, "suspension", "{}", "INSTANCE_SUSPENDED")
				s.at("input", key, "resumption", "{}", "INSTANCE_RESUMED")
				s.write("input", path+"/timers", object{"elementId": "xlate.xdead-migrated"}, "")
				s.until(path, func(r string) bool { return dig(r, "state") != "ACTIVE" })
			default:
				s.at("input", key, "cancellation", "{}", "INSTANCE_TERMINATED")
			}
			s.at("erase", key, "deletion", "{}", "")
			for _, label := range []string{"start", "input", "erase"} {
				s.again(label)
			}
			for _, path := range []string{path, path + "/journal", fmt.Sprint("/v2/process-instances/", key)} {
				s.get("look", path)
			}
			s.drive(s.prepare("search", "POST", "/v2/process-instances/search", object{"filter": object{"processInstanceKey": fmt.Sprint(key)}}, "", false), false)
		}, func(v *verdict, s *Story) {
			v.need("erasure-wrong", s.one("erase").ok(), v.about(s, "an ended instance cannot be erased: %v", s.one("erase")))
			v.need("erasure-wrong", v.taken(s.one("start")) == nil, v.about(s, "%v has an instance after its erasure", s.one("start")))
			for _, c := range s.all("look") {
				v.need("erasure-wrong", !c.ok(), v.about(s, "%s still answers: %v", c.Path, c))
			}
			v.need("erasure-wrong", len(list(dig(s.one("search").reply(), "items"))) == 0, v.about(s, "a search finds it"))
		}},

		// A batch operation over -batch instances, with two latecomers and one that ceases to match. It may be suspended for a while.
		"batch": {0.8, "cancellation modification migration suspension incident-resolution deletion", func(s *Story) {
			name := map[bool]string{true: "xbroken", false: "xbatch0"}[s.Variant == "incident-resolution"]
			some := func(label string, n int) {
				each(make([]int, n), 24, func(int) {
					if key := s.start(label, name, nil); s.Variant == "deletion" {
						s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATED")
					}
				})
			}
			size := s.set("size", int64(*batchSize))
			some("start", int(size))
			var leaver uint64
			if s.Variant != "deletion" {
				leaver = s.start("leaver", name, nil)
			}
			body := object{"filter": object{"processDefinitionId": name, "startDate": object{"$gte": iso(s.Began - sec)}, "variables": []object{{"name": "ck", "value": text(s.ID)}}}}
			if s.Variant == "modification" {
				body["moveInstructions"] = mapping(name, name, "xrest")
			} else if s.Variant == "migration" {
				body["migrationPlan"] = object{"targetProcessDefinitionKey": s.l.definitions["xbatch1"], "mappingInstructions": mapping(name, "xbatch1", "xrest")}
			}
			c := s.write("create", "/v2/process-instances/"+s.Variant, body, "")
			if !c.ok() {
				return
			}
			path := fmt.Sprint("/v2/batch-operations/", c.key())
			together(func() { some("latecomer", 2) }, func() {
				if leaver != 0 {
					s.drive(s.prepare("leave", "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", leaver), object{"variables": object{"ck": "other"}}, "VARIABLES_UPDATED", true), false)
				}
			}, func() {
				if (size > 100 || chance(0.5)) && s.write("hold", path+"/suspension", "{}", "").ok() {
					if doze(300, 1500); size > 100 { // it stands half done while shards move
						s.get("held", path)
						doze(5000, 15000, 30000)
					}
					s.write("release", path+"/resumption", "{}", "")
				}
			})
			s.until(path, func(r string) bool { return dig(r, "state") == "COMPLETED" })
			for len(list(dig(s.get("end", path).reply(), "missingShards"))) > 0 && !s.l.finished.Load() {
				doze(500)
			}
		}, func(v *verdict, s *Story) {
			c := s.one("create")
			if v.need("batch-stuck", c.ok(), v.about(s, "%v", c)); !c.ok() {
				return
			}
			var end string
			size, most, left := cmp.Or(s.Numbers["size"], 6), cmp.Or(s.Numbers["size"], 6)+int64(len(s.all("leaver"))), false
			for _, e := range v.Own[s.one("leaver").key()] {
				if left = left || e.Type == "VARIABLES_UPDATED"; strings.HasPrefix(e.RequestID, "batch-") {
					size++
					v.need("batch-turns", !left, v.about(s, "%d was changed after it had ceased to match", s.one("leaver").key()))
				}
			}
			if held := s.one("held"); held != nil && number(dig(held.reply(), "operationsCompletedCount")) < size {
				v.judged["batch-stood-half-done"]++
			}
			for _, look := range s.all("end") {
				end = look.reply()
				v.need("batch-total", number(dig(end, "operationsTotalCount")) <= most, v.about(s, "the total is no lower bound: %.500s", end))
			}
			if len(list(dig(end, "missingShards"))) > 0 {
				return
			}
			v.need("batch-stuck", dig(end, "state") == "COMPLETED", v.about(s, "%.500s", end))
			v.need("batch-count", number(dig(end, "operationsCompletedCount")) == size && number(dig(end, "operationsFailedCount")) == 0, v.about(s, "%.500s", end))
			for want, label := range []string{"latecomer", "start"} {
				for _, start := range s.all(label) {
					h, turns := v.Own[start.key()], 0
					if s.Variant == "deletion" && h == nil {
						turns++
					}
					for _, e := range h {
						if strings.HasPrefix(e.RequestID, "batch-") {
							turns++
							v.need("batch-turns", e.RequestID == fmt.Sprint("batch-", c.key()), v.about(s, "%d was changed by %s", start.key(), e.RequestID))
							if hold := s.one("hold"); hold.ok() {
								v.need("batch-goes-on", e.Time <= v.latestStamp(hold.ackAt()) || e.Time >= v.earliestStamp(s.one("release").first()), v.about(s, "%d was changed at %s, after %v", start.key(), stamp(e.Time), hold))
							}
						}
					}
					v.need("batch-turns", turns == want, v.about(s, "%v had %d turns; created by %v", start, turns, c))
				}
			}
		}},

		// A job fails into an incident, which is mended; then a timer is moved.
		"repair": {1.5, "-", func(s *Story) {
			key := s.start("start", "xrepair", nil)
			path := fmt.Sprint("/v2/jobs/", s.wait(key, "JOB"))
			s.write("fail", path+"/failure", object{"retries": 0}, "JOB_FAILED")
			s.drive(s.prepare("retries", "PATCH", path, object{"changeset": object{"retries": 2}}, "JOB_UPDATED", true), true)
			s.write("resolve", fmt.Sprintf("/v2/incidents/%d/resolution", s.wait(key, "INCIDENT")), "{}", "INCIDENT_RESOLVED")
			s.write("complete", path+"/completion", "{}", "JOB_COMPLETED")
			move := object{"elementId": "xnap.xrepair"}
			if chance(0.5) {
				move["dueAt"] = iso(s.set("at", (now()+500*ms)/ms*ms))
			}
			s.write("move", fmt.Sprintf("/api/v1/instances/%d/timers", key), move, "")
		}, func(v *verdict, s *Story) {
			v.ends(s)
			for _, c := range s.Calls {
				v.need("repair-refused", c.ok(), v.about(s, "%v", c))
			}
			key := s.one("start").key()
			v.need("doubled", len(events(v.journal(s), "TIMER_SCHEDULED", "")) <= 2, v.about(s, "the timer was moved twice"))
			for _, e := range events(v.journal(s), "TIMER_FIRED", "") {
				v.need("timer-early", e.Time >= s.Numbers["at"], v.about(s, "before the time to which it was moved"))
				if due := max(s.Numbers["at"], s.one("move").ackAt()); v.live(key, due, due+5*sec, false) {
					v.weigh("timer-late", e.Time <= due+5*sec, e.Time-due, v.about(s, "%.1f s after the time to which it was moved", secs(e.Time-due)))
				}
			}
		}},

		// A search by a variable follows each change. The operator's "index" makes and drops an index of that variable meanwhile.
		"find": {1.5, "-", func(s *Story) {
			find := func(want int, process, value, state string) {
				filter := object{"processDefinitionId": process, "state": state, "variables": []object{{"name": "ck", "value": text(value)}}}
				s.drive(s.prepare(fmt.Sprint("find", want), "POST", "/v2/process-instances/search", object{"filter": filter}, "", false), false)
			}
			key, later := s.start("start", "xbatch0", nil), s.ID+"-later"
			find(1, "xbatch0", s.ID, "ACTIVE")
			s.drive(s.prepare("set", "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), object{"variables": object{"ck": later}}, "VARIABLES_UPDATED", true), true)
			find(0, "xbatch0", s.ID, "ACTIVE")
			s.migrate("migrate", key, "xbatch0", "xbatch1", "xrest")
			find(0, "xbatch0", later, "ACTIVE")
			doze(0, 5000, 20000)
			find(1, "xbatch1", later, "ACTIVE")
			s.at("suspend", key, "suspension", "{}", "INSTANCE_SUSPENDED")
			find(1, "xbatch1", later, "SUSPENDED")
			if chance(0.5) {
				s.at("cancel", key, "cancellation", "{}", "INSTANCE_TERMINATED")
				find(1, "xbatch1", later, "TERMINATED")
			}
		}, func(v *verdict, s *Story) {
			for want, label := range []string{"find0", "find1"} {
				for _, c := range s.all(label) {
					found, whole := len(list(dig(c.reply(), "items"))), len(list(dig(c.reply(), "missingShards"))) == 0 && dig(c.reply(), "page", "hasMore") != true
					v.need("search-wrong", found == want || found < want && !whole, v.about(s, "%v, %s, gave %.600s", c, c.Body, c.reply()))
				}
			}
		}},

		"await": {1, "-", func(s *Story) {
			body := s.startBody("xawait", nil)
			body["awaitCompletion"], body["requestTimeout"] = true, 5000
			s.write("start", "/v2/process-instances", body, "INSTANCE_STARTED")
		}, func(v *verdict, s *Story) {
			h, c := v.journal(s), s.one("start")
			v.need("await-wrong", ended(h) && h[len(h)-1].Time <= v.latestStamp(c.ackAt()) && dig(c.reply(), "variables", "ck") == s.ID, v.about(s, "%v gave %s", c, c.reply()))
		}},

		// A process is deployed, replaced, suspended, resumed and deleted, with starts through any node after each.
		"version": {0.3, "-", func(s *Story) {
			probe := func(label string) {
				each(make([]int, 3), 3, func(int) {
					s.drive(s.prepare(label, "POST", "/v2/process-instances", s.startBody(s.ID, nil), "INSTANCE_STARTED", true), false)
				})
			}
			s.write("deploy1", "/v2/deployments", upload(definitions(process(s.ID, row(begins(""))))), "")
			probe("after-deploy1")
			second := s.write("deploy2", "/v2/deployments", upload(definitions(process(s.ID, row(begins(""), tag("task", "xnew", "", ""))))), "")
			probe("after-deploy2")
			s.write("suspend", "/v2/process-definitions/suspension", object{"processDefinitionId": s.ID, "includeProcessInstances": false}, "")
			probe("after-suspend")
			s.write("resume", "/v2/process-definitions/resumption", object{"processDefinitionId": s.ID, "includeProcessInstances": false}, "")
			probe("after-resume")
			s.write("delete", fmt.Sprintf("/v2/resources/%s/deletion", dig(second.reply(), "deployments", 0, "processDefinition", "processDefinitionKey")), "{}", "")
			probe("after-delete")
		}, func(v *verdict, s *Story) {
			for label, want := range map[string]int64{"deploy1": 1, "deploy2": 2, "suspend": 0, "resume": 2, "delete": 1} {
				change := s.one(label)
				if v.need("deployment-wrong", change.ok(), v.about(s, "%v", change)); !change.ok() {
					continue
				}
				excused := slices.ContainsFunc(s.Calls, func(c *Call) bool {
					return c.first() <= change.first() && slices.ContainsFunc(c.Attempts, func(a Attempt) bool { return len(list(dig(a.Reply, "unreachedNodes"))) > 0 })
				})
				for _, c := range s.all("after-" + label) {
					got := number(dig(c.reply(), "processDefinitionVersion"))
					v.need("deployment-wrong", got == want && (want > 0 || c.last().Status == 409) || excused && got > 0 && want > 0, v.about(s, "after %v, %v got version %d", change, c, got))
				}
			}
		}},

		// Every kind of request that names a definition is repeated once that has been suspended, and once it has been deleted.
		"retire": {0.3, "-", func(s *Story) {
			deploy := func(more string) string {
				xml := definitions(process(s.ID, row(begins(""), userTask("xtask")), more, row(tag("startEvent", "xif", "", onCondition("go"))),
					row(tag("startEvent", "xmail", "", onMessage("own"))), row(tag("startEvent", "xheard", "", onSignal))), fmt.Sprintf(`<message id="m-own" name=%q/><signal id="s-own" name=%[1]q/>`, s.ID))
				return str(dig(s.write("deploy", "/v2/deployments", upload(xml), "").reply(), "deployments", 0, "processDefinition", "processDefinitionKey"))
			}
			old := deploy("")
			key := s.start("use", s.ID, nil)
			s.write("use", "/v2/process-instances", object{"processDefinitionKey": old}, "INSTANCE_STARTED")
			newer := deploy(row(tag("task", "xnew", "", "")))
			plan := object{"targetProcessDefinitionKey": newer, "mappingInstructions": mapping(s.ID, s.ID, "xtask")}
			s.at("use", key, "migration", plan, "INSTANCE_MIGRATED")
			s.write("use", "/v2/process-instances/migration", object{"filter": object{"processDefinitionKey": old}, "migrationPlan": plan}, "")
			s.write("use", "/v2/process-instances", object{"processDefinitionId": s.ID, "processDefinitionVersion": 2, "startInstructions": []object{{"elementId": "xtask." + s.ID}}}, "INSTANCE_STARTED")
			s.write("use", "/v2/conditionals/evaluation", object{"processDefinitionKey": newer, "variables": object{"go": true}}, "CONDITION_MET")
			s.correlate("use", s.ID)
			for _, corr := range []string{"", s.ID + "-2"} {
				s.write("use", "/v2/messages/publication", object{"name": s.ID, "correlationKey": corr}, "MESSAGE_RECEIVED")
			}
			s.write("use", "/v2/signals/broadcast", object{"signalName": s.ID}, "SIGNAL_RECEIVED")
			s.write("use", "/v2/process-definitions/suspension", object{"processDefinitionId": s.ID, "includeProcessInstances": true}, "")
			s.again("use")
			for _, definition := range []string{newer, old} {
				s.write("delete", "/v2/resources/"+definition+"/deletion", "{}", "")
			}
			s.again("use")
			s.again("deploy")
			s.write("late", "/v2/messages/publication", object{"name": s.ID, "correlationKey": s.ID + "-3"}, "")
			s.write("late", "/v2/signals/broadcast", object{"signalName": s.ID}, "")
		}, func(v *verdict, s *Story) {
			for _, c := range s.all("late") {
				v.need("deployment-wrong", v.taken(c) == nil, v.about(s, "%v started a deleted definition", c))
			}
		}},

		// A process is suspended with its instances and then resumed with them, while starts, messages and calls go on creating more.
		"freeze": {0.2, "-", func(s *Story) {
			s.write("deploy", "/v2/deployments", upload(definitions(process(s.ID, row(begins(""), userTask("xtask")), row(tag("startEvent", "xmail", "", onMessage("own")), ref("xtask"))),
				process(s.ID+"-caller", row(begins(""), calls("xcall", s.ID))), fmt.Sprintf(`<message id="m-own" name=%q/>`, s.ID))), "")
			for _, verb := range []string{"suspension", "resumption"} {
				var over atomic.Bool
				keep := func(path string, body object) func() {
					return func() {
						for n := 0; !over.Load() && n < 40; n++ {
							s.drive(s.prepare("create", "POST", path, body, "", false), false)
							doze(0, 5, 10)
						}
					}
				}
				var change *Call
				together(keep("/v2/process-instances", object{"processDefinitionId": s.ID}), keep("/v2/process-instances", object{"processDefinitionId": s.ID + "-caller"}),
					keep("/v2/messages/publication", object{"name": s.ID}), func() {
						doze(30)
						change = s.write(verb, "/v2/process-definitions/"+verb, object{"processDefinitionId": s.ID, "includeProcessInstances": true}, "")
						over.Store(true)
					})
				if _, ok := s.until(fmt.Sprint("/v2/batch-operations/", change.key()), func(r string) bool { return dig(r, "state") == "COMPLETED" }); ok {
					s.set(verb, now())
				}
				doze(500)
			}
		}, func(v *verdict, s *Story) {
			v.need("batch-stuck", s.Numbers["suspension"] != 0 && s.Numbers["resumption"] != 0, v.about(s, "%v", s.one("suspension")))
			for key, h := range v.Own {
				if strings.HasSuffix(h[0].Element, "."+s.ID) {
					down, up := events(h, "INSTANCE_SUSPENDED", ""), events(h, "INSTANCE_RESUMED", "")
					v.need("left-running", h[0].Time >= v.earliestStamp(s.one("resumption").first()) || len(down) > 0, v.about(s, "%d, started at %s by %s, was never suspended by %v", key, stamp(h[0].Time), h[1].Type, s.one("suspension")))
					v.need("left-suspended", len(down) == len(up), v.about(s, "%d, started at %s by %s, stays suspended after %v", key, stamp(h[0].Time), h[1].Type, s.one("resumption")))
				}
			}
		}},

		"cycle": {0.2, "-", func(s *Story) {
			s.write("deploy", "/v2/deployments", upload(definitions(process(s.ID, row(begins(onTimer("timeCycle", "R4/PT1S")))))), "")
			time.Sleep(6 * time.Second)
		}, func(v *verdict, s *Story) {
			var fired []Event
			for _, h := range v.Own {
				if h[0].Element == "xstart."+s.ID {
					fired = append(fired, events(h, "TIMER_FIRED", "")...)
				}
			}
			slices.SortFunc(fired, func(a, b Event) int { return cmp.Compare(a.Due, b.Due) })
			v.need("timer-lost", len(fired) >= 4, v.about(s, "%d of a start event's 4 occurrences fired", len(fired)))
			v.need("timer-twice", len(fired) <= 4, v.about(s, "a start event fired %d times for 4", len(fired)))
			for i, e := range fired {
				v.need("timer-early", e.Time >= v.earliestStamp(s.one("deploy").first())+int64(i+1)*sec, v.about(s, "occurrence %d at %s, after %v", i+1, stamp(e.Time), s.one("deploy")))
			}
		}},
	}
	maps.Copy(storyKinds, consequenceKinds)
	maps.Copy(storyKinds, belatedKinds)
	maps.Copy(storyKinds, variableKinds)
	maps.Copy(storyKinds, relayKinds)
	maps.Copy(storyKinds, circleKinds)
	maps.Copy(storyKinds, mirrorKinds)
	maps.Copy(storyKinds, tripletKinds)
	maps.Copy(storyKinds, suspensionKinds)
	for _, kinds := range []map[string]storyKind{dueTimeKinds, readerKinds, workerKinds, holdKinds, vignetteKinds, upkeepKinds} {
		maps.Copy(storyKinds, kinds)
	}
	maps.Copy(storyKinds, unansweredKinds)
}

// alone wants no two instances that the story's messages started to be active at once.
func (v *verdict) alone(s *Story) {
	var all [][]Event
	for _, c := range s.all("message") {
		if p := v.taken(c); p != nil {
			h := v.Own[p.instance]
			v.need("start-dropped", ended(h), v.about(s, "%d has not ended", p.instance))
			for _, o := range all {
				v.need("message-start-overlaps", h[len(h)-1].Time <= o[0].Time+2*ms || o[len(o)-1].Time <= h[0].Time+2*ms, v.about(s, "%v", c))
			}
			all = append(all, h)
		}
	}
}
