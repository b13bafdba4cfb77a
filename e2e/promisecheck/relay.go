//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// This file aims at acknowledgements that must wait for something far away: the end of a chain of thrown signals,
// or a wait whose deployment has not reached every shard.

const longestRelay = 30

var relayLengths = []int{2, 6, 7, 8, 12, 20, longestRelay}

func onSignalNamed(id string) string { return `<signalEventDefinition signalRef="s-` + id + `"/>` }

func throws(id, signal, inside string) el {
	return tag("intermediateThrowEvent", id, "", inside+onSignalNamed(signal))
}

func keyedMessage(id, name, key string) string {
	return fmt.Sprintf(`<message id="m-%s" name=%q>%s</message>`, id, name, ext(`<zeebe:subscription correlationKey="=`+key+`"/>`))
}

func relayModels() string {
	none, a, b, listen := begins(""), receive("xa", "a"), receive("xb", "b"), catch("xlisten", onSignal)
	handOn := ext(`<zeebe:ioMapping><zeebe:input source="=ck2" target="ck2"/></zeebe:ioMapping>`)
	parts := []string{keyedMessage("a", "xa", "ck"), keyedMessage("b", "xb", "ck2"), `<signal id="s-own" name="=sig"/><signal id="s-next" name="=next"/>`,
		process("xrelay-first", row(none, a, throws("xthrow", "next", handOn))),
		process("xrelay-link", row(none, listen, throws("xthrow", "next", ""))),
		process("xrelay-last", row(none, listen, b)),
		process("xhop0", row(begins(onSignalNamed("hop0")), b))}
	for i := range longestRelay {
		parts = append(parts, fmt.Sprintf(`<signal id="s-hop%d" name="xhop%[1]d"/><signal id="s-step%[1]d" name="=sig + &quot;-%[1]d&quot;"/>`, i))
		if i > 0 {
			parts = append(parts, process(fmt.Sprint("xhop", i), row(begins(onSignalNamed(fmt.Sprint("hop", i))), throws("xthrow", fmt.Sprint("hop", i-1), handOn))))
		}
	}
	for _, length := range relayLengths {
		rows := []string{row(none, tag("parallelGateway", "xfork", "", ""), a, throws("xthrow", "step0", ""))}
		for i := range length {
			next := b
			if i+1 < length {
				next = throws(fmt.Sprint("xthrow", i), fmt.Sprint("step", i+1), "")
			}
			rows = append(rows, row(ref("xfork"), catch(fmt.Sprint("xlisten", i), onSignalNamed(fmt.Sprint("step", i))), next))
		}
		parts = append(parts, process(fmt.Sprint("xrelay-self", length), rows...))
	}
	return definitions(parts...)
}

var relayKinds = map[string]storyKind{
	// A message leads to the second wait through a chain of signals: within one instance, across waiting instances,
	// or across instances that those signals start. The second message has no time to live.
	"relay": {0, "self across started", func(s *Story) {
		length := pick(relayLengths)
		s.set("length", int64(length))
		step := func(i int) string { return fmt.Sprint(s.ID, "-", i) }
		switch s.Variant {
		case "self":
			s.start("start", fmt.Sprint("xrelay-self", length), nil)
		case "started":
			s.start("start", "xrelay-first", object{"next": fmt.Sprint("xhop", length-1)})
		case "across":
			starts := []func(){
				func() { s.start("start", "xrelay-first", object{"next": step(0)}) },
				func() { s.start("link", "xrelay-last", object{"sig": step(length - 1)}) },
			}
			for i := range length - 1 {
				starts = append(starts, func() { s.start("link", "xrelay-link", object{"sig": step(i), "next": step(i + 1)}) })
			}
			together(starts...)
		}
		s.publish("first", "xa", s.ID, hour)
		s.publish("second", "xb", s.ID+"-2", 0)
	}, func(v *verdict, s *Story) {
		rule := "next-expired-after-throw"
		if s.Numbers["length"] > 6 { // the same promise, kept apart so that it hides no loss behind a short chain
			rule = "next-expired-after-chain"
		}
		v.need("message-lost", v.taken(s.one("first")) != nil, v.about(s, "%v", s.one("first")))
		v.need(rule, v.taken(s.one("second")) != nil, v.about(s, "behind %d signals, %v", s.Numbers["length"], s.one("second")))
	}},

	// The scenario new-name plays these.
	"newname": {0, "", nil, func(v *verdict, s *Story) {
		first, second := s.one("first"), s.one("second")
		v.need("message-lost", v.taken(first) != nil, v.about(s, "%v", first))
		if opened := events(v.journal(s), "MESSAGE_WAIT_OPENED", ""); len(opened) > 0 && opened[0].Time < v.earliestStamp(first.first()) {
			v.need("next-lost-behind-deployment", v.taken(second) != nil, v.about(s, "the first wait of %d opened at %s, but after %v it missed %v", s.one("start").key(), stamp(opened[0].Time), first, second))
		}
	}},
}

// narrate records a story that a scenario plays.
func (l *load) narrate(kind, variant string, play func(*Story)) {
	s := &Story{ID: fmt.Sprint("x", kind, l.serial.Add(1)), Kind: kind, Variant: variant, Began: now(), Numbers: map[string]int64{}, l: l}
	l.rec.do(func() { l.rec.Stories = append(l.rec.Stories, s) })
	play(s)
	l.rec.do(func() { s.Ended = now() })
}

// insist repeats a write through some of the nodes until it is acknowledged. A process may be unknown at first, so a 404 does not end it.
func (s *Story) insist(c *Call, through []*node) {
	for end := time.Now().Add(*recoverLimit); time.Now().Before(end); time.Sleep(150 * time.Millisecond) {
		if s.l.try(pick(through).i, c, callTimeout).acked() {
			return
		}
	}
	s.l.trouble("story-hung", "%s was never acknowledged", c.ID)
}

// deployAcrossCut deploys waits for new message names on the catalog's side of a partition, and starts instances there.
// Their senders are on the other side. The cut comes before, during or after the deployment, and may hide a restart.
// If latest is given, each cut comes up to so long after the deployment is sent.
// In the last round the first name is an expression, which stands for every name from then on.
func (m *nemesis) deployAcrossCut(rounds int, latest time.Duration) {
	for round := range rounds {
		var near, far []*node
		for _, n := range m.members() {
			if slices.Contains(m.info.Load().CatalogReplicas, n.id.Load()) {
				near = append(near, n)
			} else {
				far = append(far, n)
			}
		}
		if len(far) < 3 {
			must(fmt.Errorf("new-name needs six nodes or more"))
		}
		name := fmt.Sprint("xnew", round)
		firstName := name + "a"
		if round == rounds-1 {
			firstName = `="` + firstName + `"`
		}
		model := definitions(process(name, row(begins(""), receive("xa", "a"), receive("xb", "b"))), process(name+"s", row(begins(""), receive("xa", "a"), catch("xlisten", onSignal))),
			fmt.Sprintf(`<message id="m-a" name='%s'>%s</message>`, firstName, ext(`<zeebe:subscription correlationKey="=ck"/>`)), keyedMessage("b", name+"b", "ck2"), `<signal id="s-own" name="=sig"/>`)
		lead, way, restart := -300*time.Millisecond, "both ways", ""
		if round%2 == 1 {
			lead = m.between(0, 0.012) * time.Duration(1+3*m.r.IntN(2))
		}
		if latest > 0 {
			lead = m.between(0, latest.Seconds())
		}
		if round%3 == 2 {
			way, restart = m.one("both ways", "from the catalog"), m.one("restart", "reboot")
		}
		e := m.episode(fmt.Sprintf("new-name: a cut %s, %v after the deployment is sent; %s", way, lead.Round(100*time.Microsecond), restart))
		say("fault: %s", e.What)
		deployed := make(chan string, 1)
		time.AfterFunc(max(0, -lead), func() {
			began, answers := now(), map[int]int{}
			why := await(*duration+*recoverLimit, func() string {
				status, reply, _ := m.call(near[0].i, "POST", "/v2/deployments", name, upload(model), callTimeout)
				if answers[status]++; status == 200 {
					return ""
				}
				return fmt.Sprint(status, string(reply))
			})
			say("    the deployment took %.1f s, with the answers %v", secs(now()-began), answers)
			deployed <- why
		})
		time.Sleep(lead)
		heal := m.cut(ways(near, far, way == "both ways"))
		if restart == "restart" {
			each(far, len(far), m.kill)
		} else if restart == "reboot" {
			m.powerOff(far...)
		}
		m.revive(far, restart)()
		plays := []func(){func() { time.Sleep(*duration); heal("reset"); e.Healed = now() }}
		for i := range 40 {
			plays = append(plays, func() {
				time.Sleep(500*time.Millisecond + upTo(*duration/3))
				m.narrate("newname", []string{"message", "signal"}[i%2], func(s *Story) {
					start := s.prepare("start", "POST", "/v2/process-instances", s.startBody(name+[]string{"", "s"}[i%2], nil), "INSTANCE_STARTED", true)
					together(func() { s.insist(start, near) }, func() {
						time.Sleep(time.Second)
						s.insist(s.prepare("first", "POST", "/v2/messages/publication", object{"name": name + "a", "correlationKey": s.ID, "timeToLive": hour}, "MESSAGE_RECEIVED", false), far)
						if s.Variant == "signal" {
							s.insist(s.prepare("second", "POST", "/v2/signals/broadcast", object{"signalName": s.ID}, "SIGNAL_RECEIVED", false), far)
						} else {
							s.insist(s.prepare("second", "POST", "/v2/messages/publication", object{"name": name + "b", "correlationKey": s.ID + "-2", "timeToLive": 0}, "MESSAGE_RECEIVED", false), far)
						}
					})
				})
			})
		}
		together(plays...)
		if why := <-deployed; why != "" {
			m.trouble("deployment-wrong", "%s was never deployed: %s", name, why)
		}
		if !m.recover(e) {
			return
		}
		time.Sleep(3 * time.Second)
	}
}

// echo runs endless chains of signals beside the steady load, whose timers are judged as always: pairs of instances that
// answer each other, and a process that starts itself. If branching, one of each pair answers twice. An operator must be able to stop them, and the chains must run until then.
func (m *nemesis) echo(pairs int, branching bool) {
	reply := m.deploy(0, definitions(`<signal id="s-own" name="=sig"/><signal id="s-next" name="=next"/><signal id="s-again" name="xagain"/>`,
		process("xecho", row(begins(""), tag("exclusiveGateway", "xmerge", "", ""), catch("xlisten", onSignal), throws("xthrow", "next", ""), ref("xmerge"))),
		process("xfan", row(begins(""), userTask("xrest")), row(boundary("xlisten", "xrest", false, onSignal), throws("xthrow", "next", ""), throws("xtwice", "next", ""))),
		process("xreflect", row(begins(""), userTask("xrest")), row(boundary("xlisten", "xrest", false, onSignal), throws("xthrow", "next", ""))),
		process("xagain", row(begins(onSignalNamed("again")), pause("xnap", "PT0S"), throws("xthrow", "again", "")))))
	version := func(key uint64) int64 {
		var state wireInstance
		m.get(fmt.Sprint("/api/v1/instances/", key), &state)
		return state.JournalVersion
	}
	until := time.Now().Add(*duration)
	plays := []func(){func() {
		m.narrate("echo", "starts", func(s *Story) {
			s.drive(s.prepare("signal", "POST", "/v2/signals/broadcast", object{"signalName": "xagain"}, "SIGNAL_RECEIVED", false), false)
			time.Sleep(time.Until(until))
			for _, d := range list(dig(reply, "deployments")) {
				if dig(text(d), "processDefinition", "processDefinitionId") == "xagain" {
					s.insist(s.prepare("delete", "POST", fmt.Sprintf("/v2/resources/%s/deletion", dig(text(d), "processDefinition", "processDefinitionKey")), "{}", "", false), m.members())
				}
			}
		})
	}}
	for range pairs {
		plays = append(plays, func() {
			m.narrate("echo", "pair", func(s *Story) {
				first, second := "xecho", "xecho"
				if branching {
					first, second = "xfan", "xreflect"
				}
				keys := []uint64{s.start("start", first, object{"next": s.ID + "-back"}), s.start("start", second, object{"sig": s.ID + "-back", "next": s.ID})}
				signal, answers := s.prepare("signal", "POST", "/v2/signals/broadcast", object{"signalName": s.ID}, "SIGNAL_RECEIVED", false), map[int]int{}
				for answers[200] == 0 && time.Now().Before(until) {
					answers[m.try(m.anyNode(), signal, callTimeout).Status]++
					time.Sleep(200 * time.Millisecond)
				}
				time.Sleep(time.Until(until))
				before := version(keys[0])
				if why := await(10*time.Second, func() string { return map[bool]string{false: "it stands"}[version(keys[0]) > before] }); why != "" {
					m.trouble("signal-missed", "%s: the chain has stopped at v%d of %d", s.ID, before, keys[0])
				}
				began := now()
				for _, key := range keys {
					s.insist(s.prepare("cancel", "POST", fmt.Sprintf("/v2/process-instances/%d/cancellation", key), "{}", "", false), m.members())
				}
				s.insist(signal, m.members())
				say("%s: %d events; while it ran, its signal got %v; all was acknowledged %.1f s after the first cancellation", s.ID, before, answers, secs(now()-began))
			})
		})
	}
	together(plays...)
}
