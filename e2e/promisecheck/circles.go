//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// This file aims at acknowledgements that must wait for thrown signals which come back to where they were thrown.

var circleLengths = []int{7, 8, 12, 20, 40, 60}

// mapped gives input mappings, from pairs of a source and a target.
func mapped(pairs ...string) string {
	xml := ""
	for pair := range slices.Chunk(pairs, 2) {
		xml += fmt.Sprintf(`<zeebe:input source="=%s" target=%q/>`, pair[0], pair[1])
	}
	return ext("<zeebe:ioMapping>" + xml + "</zeebe:ioMapping>")
}

// flowIf joins two elements that rows declare, by a flow with a condition.
func flowIf(from, to el, condition string) string {
	return fmt.Sprintf(`<sequenceFlow id="f-%s-%s" sourceRef=%[1]q targetRef=%[2]q><conditionExpression>=%s</conditionExpression></sequenceFlow>`, from.id, to.id, condition)
}

func circleModels() string {
	b, more := receive("xb", "b"), tag("exclusiveGateway", "xmore", "", "")
	onward := mapped("n + 1", "n", "links", "links", "ck2", "ck2")
	choice := flowIf(more, ref("xthrow"), "n &lt; links") + flowIf(more, b, "n &gt;= links") + b.xml
	return definitions(keyedMessage("a", "xa", "ck"), keyedMessage("b", "xb", "ck2"),
		`<signal id="s-own" name="=sig"/><signal id="s-next" name="=next"/><signal id="s-round" name="xround"/>`,
		process("xcircle-first", row(begins(""), receive("xa", "a"), throws("xthrow", "next", onward))),
		process("xcircle-player", row(begins(""), tag("exclusiveGateway", "xmerge", "", ""), catch("xlisten", onSignal), more), choice, row(throws("xthrow", "next", onward), ref("xmerge"))),
		process("xround", row(begins(onSignalNamed("round")), more), choice, row(throws("xthrow", "round", onward))))
}

// hubModels gives a hub for each kind of work. A hub works on each message and throws a signal, which starts an instance that answers.
// The hub works on the answer too, and throws a third signal. That starts the instance which waits for the second message.
func hubModels() string {
	parts := []string{keyedMessage("a", "xa", "ck"), keyedMessage("b", "xb", "ck2"), keyedMessage("never", "xnever", "ck"),
		`<signal id="s-own" name="=sig"/><signal id="s-out" name="xhub-out"/><signal id="s-done" name="xhub-done"/>`,
		process("xhub-answer", row(begins(onSignalNamed("out")), throws("xthrow", "own", mapped("ck2", "ck2")))),
		process("xhub-last", row(begins(onSignalNamed("done")), receive("xb", "b")))}
	works := map[string]func(id string) el{
		"plain": func(id string) el { return tag("task", id, "", "") },
		"decision": func(id string) el {
			return tag("businessRuleTask", id, "", ext(`<zeebe:calledDecision decisionId="xdecision" resultVariable="r"/>`))
		},
		"long": func(id string) el {
			return tag("task", id, "", `<multiInstanceLoopCharacteristics isSequential="true">`+ext(`<zeebe:loopCharacteristics inputCollection="=for i in 1..400 return i"/>`)+`</multiInstanceLoopCharacteristics>`)
		},
	}
	for _, variant := range slices.Sorted(maps.Keys(works)) {
		leg := func(signal string) el {
			id := "x" + signal
			return tag("subProcess", id, "", mapped("ck2", "mine")+row(tag("startEvent", id+"-start", "", ""), works[variant](id+"-work"), throws(id+"-throw", signal, mapped("mine", "ck2", "sig", "sig"))))
		}
		parts = append(parts, process("xhub-"+variant, row(begins(""), receive("xrest", "never")),
			row(boundary("xmail", "xrest", false, onMessage("a")), leg("out")), row(boundary("xback", "xrest", false, onSignal), leg("done"))))
	}
	return definitions(parts...)
}

// hubs has, for each variant, a function that starts its one hub and gives that hub's name.
var hubs sync.Map

// careful publishes a message, and repeats it only until it has an outcome, so that its first acknowledgement is the one that the story sees.
func (s *Story) careful(label, name, corr string, variables object) {
	c := s.prepare(label, "POST", "/v2/messages/publication", object{"name": name, "correlationKey": corr, "timeToLive": hour, "variables": variables}, "MESSAGE_RECEIVED", false)
	s.l.rec.do(func() { c.TTL = millis(hour) })
	s.drive(c, false)
}

// behindSignals wants the wait for the second message open when the first is acknowledged, and that second message taken.
func behindSignals(rule string) func(*verdict, *Story) {
	return func(v *verdict, s *Story) {
		if v.opened == nil {
			v.opened = map[string]int64{}
			for _, h := range v.Own {
				for _, e := range events(h, "MESSAGE_WAIT_OPENED", "") {
					v.opened[e.Cor] = e.Time
				}
			}
		}
		first, second := s.one("first"), s.one("second")
		at, opened := v.opened[s.ID+"-2"]
		v.need("message-lost", v.taken(first) != nil, v.about(s, "%v", first))
		v.need("signal-missed", opened, v.about(s, "the chain of %v never reached its end", first))
		v.need("acknowledged-before-wait", at <= v.latestStamp(first.ackAt()), v.about(s, "behind %d signals, the wait opened %d ms after %v", s.Numbers["length"], (at-first.ackAt())/ms, first))
		v.need(rule, v.taken(second) != nil, v.about(s, "behind %d signals, %v", s.Numbers["length"], second))
	}
}

var circleKinds = map[string]storyKind{
	// A message leads to the second wait through a finite circle of signals: among one, two or three waiting instances,
	// or through a process that starts itself. The second message has no time to live.
	"circle": {0, "self pair trio started", func(s *Story) {
		length := pick(circleLengths)
		s.set("length", int64(length))
		players := map[string]int{"self": 1, "pair": 2, "trio": 3}[s.Variant]
		name := func(i int) string {
			if players == 0 {
				return "xround"
			}
			return fmt.Sprint(s.ID, "-player", i%players)
		}
		for i := range players {
			s.start("link", "xcircle-player", object{"sig": name(i), "next": name(i + 1)})
		}
		s.start("start", "xcircle-first", object{"next": name(0), "n": 0, "links": length})
		s.careful("first", "xa", s.ID, object{})
		s.publish("second", "xb", s.ID+"-2", 0)
	}, behindSignals("next-expired-after-circle")},

	// All stories of a variant share one instance, and each sends a chain of three signals twice through it.
	"hub": {0, "plain decision long", func(s *Story) {
		s.set("length", 3)
		hub, _ := hubs.LoadOrStore(s.Variant, sync.OnceValue(func() string { s.start("start", "xhub-"+s.Variant, nil); return s.ID }))
		s.careful("first", "xa", hub.(func() string)(), object{"ck2": s.ID + "-2"})
		s.publish("second", "xb", s.ID+"-2", 0)
	}, behindSignals("next-expired-behind-hub")},
}

// latencies gives, for each kind of write, the time from its first attempt to its first acknowledgement, and how many attempts got 504.
// Of the steady load, whose clients lose replies on purpose, it times only the attempts that were acknowledged.
func (v *verdict) latencies() {
	took, unknown := map[string][]int64{}, map[string]int{}
	note := func(kind string, r *Request, whole bool) {
		for _, a := range r.Attempts {
			if a.Status == 504 {
				unknown[kind]++
			}
			if a.acked() && a.Got == r.ackAt() {
				if whole {
					a.Sent = r.first()
				}
				took[kind] = append(took[kind], a.Got-a.Sent)
			}
		}
	}
	for _, r := range v.Requests {
		note(r.Kind, r, false)
	}
	for _, s := range v.Stories {
		if c := s.one("first"); c != nil && strings.Contains("circle hub relay", s.Kind) {
			note(s.Kind+":"+s.Variant, &c.Request, s.Kind != "relay")
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(took)) {
		all := slices.Sorted(slices.Values(took[kind]))
		v.facts = append(v.facts, fmt.Sprintf("latency of %s: %d acknowledged, p50 %d ms, p99 %d ms, at most %d ms; %d attempts got 504",
			kind, len(all), all[len(all)/2]/ms, all[len(all)*99/100]/ms, all[len(all)-1]/ms, unknown[kind]))
	}
}
