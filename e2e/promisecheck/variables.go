//go:build linux

package main

import (
	"fmt"
	"time"
)

// This file tests one sentence of models.md: each path sees the variables of its own event.

func repeated(id, times string) el {
	return tag("task", id, "", `<multiInstanceLoopCharacteristics isSequential="true">`+
		ext(`<zeebe:loopCharacteristics inputCollection="=for i in 1..`+times+` return i"/>`)+`</multiInstanceLoopCharacteristics>`)
}

// noting is a path that takes a message, does some work, and then notes the variable v.
func noting(name string, wait el) string {
	note := tag("scriptTask", "xnote"+name, "", ext(`<zeebe:script expression="=v" resultVariable="x`+name+`"/>`))
	return row(wait, repeated("xmany"+name, "items."+name), note)
}

func pathsModel() string {
	gate := row(begins(""), receive("xc", "c"), tag("parallelGateway", "xfork", "", ""), receive("xrest", "never"))
	return process("xpaths", gate, row(ref("xfork"), ref("xa")), row(ref("xfork"), ref("xb")), noting("a", receive("xa", "a")), noting("b", receive("xb", "b")))
}

// carrying is a message that sets v to its own name.
func carrying(name string) object { return object{"name": name, "variables": object{"v": name}} }

func bothNoted(state string) bool {
	return dig(state, "variables", "xa") != nil && dig(state, "variables", "xb") != nil
}

func ownNoted(state string) bool {
	return dig(state, "variables", "xa") == "xa" && dig(state, "variables", "xb") == "xb"
}

var variableKinds = map[string]storyKind{
	// Two messages set one variable. They meet open waits, or wait in the inbox, behind or before the message that opens those.
	"paths": {0.5, "open suspended behind inbox", func(s *Story) {
		key := s.start("start", "xpaths", object{"items": object{"a": pick([]int{1, 1100}), "b": pick([]int{1, 20})}})
		send := func(name string) {
			s.write("message", fmt.Sprintf("/api/v1/instances/%d/messages", key), carrying(name), "MESSAGE_RECEIVED")
		}
		suspended := s.Variant == "suspended" || s.Variant == "behind"
		if s.Variant == "open" || s.Variant == "suspended" {
			send("xc")
		}
		if suspended {
			s.at("suspend", key, "suspension", "{}", "INSTANCE_SUSPENDED")
		}
		if s.Variant == "behind" {
			send("xc")
		}
		together(func() { doze(0, 0, 5); send("xa") }, func() { doze(0, 2, 10); send("xb") })
		if s.Variant == "inbox" {
			send("xc")
		}
		if suspended {
			s.at("resume", key, "resumption", "{}", "INSTANCE_RESUMED")
		}
		s.until(fmt.Sprint("/api/v1/instances/", key), bothNoted)
		s.get("state", fmt.Sprint("/api/v1/instances/", key))
	}, func(v *verdict, s *Story) {
		state := s.one("state").reply()
		rule := "variables-mixed"
		if s.Variant == "behind" || s.Variant == "inbox" { // the same promise, kept apart so that it hides no other mix-up
			rule = "inbox-variables-mixed"
		}
		v.need(rule, ownNoted(state), v.about(s, "%d has %s", s.one("start").key(), text(dig(state, "variables"))))
	}},
}

// overdue runs two such paths from boundary events beside an endless loop, which keeps a message in the inbox from its wait for 30 s. The other
// message is in the inbox too, or comes at about that time. No path is long enough for the known issue about 32 steps.
// If forked, the paths begin at receive tasks behind a fork instead.
// A patient sender waits for the acknowledgement of the first message before it lets the waits open.
func (m *nemesis) overdue(instances int, patient, forked bool) {
	loop := row(begins(""), tag("parallelGateway", "xsplit", "", ""), tag("exclusiveGateway", "xmerge", "", ""), tag("task", "xspin", "", ""), ref("xmerge"))
	parts := []string{process("xoverdue", loop, row(ref("xsplit"), receive("xc", "c"), receive("xrest", "never")),
		noting("a", boundary("xa", "xrest", false, onMessage("a"))), noting("b", boundary("xb", "xrest", false, onMessage("b"))))}
	if forked {
		parts[0] = process("xoverdue", loop, row(ref("xsplit"), receive("xc", "c"), tag("parallelGateway", "xfork", "", "")),
			row(ref("xfork"), ref("xa")), row(ref("xfork"), ref("xb")), noting("a", receive("xa", "a")), noting("b", receive("xb", "b")))
	}
	for _, name := range []string{"a", "b", "c", "never"} {
		parts = append(parts, fmt.Sprintf(`<message id="m-%s" name="x%[1]s">%s</message>`, name, ext(`<zeebe:subscription correlationKey="=ck"/>`)))
	}
	m.deploy(0, definitions(parts...))
	post := func(path string, body any) (reply string) {
		id := fmt.Sprint("overdue", m.serial.Add(1))
		if why := await(*recoverLimit, func() string {
			status, answer, _ := m.call(m.anyNode(), "POST", path, id, text(body), callTimeout)
			if reply = string(answer); status/100 == 2 {
				return ""
			}
			return fmt.Sprint(status, reply)
		}); why != "" {
			m.trouble("story-hung", "%s: %s", path, why)
		}
		return
	}
	var cases []func()
	for i := range instances {
		items, late := object{"a": []int{1, 1100, 5000}[m.r.IntN(3)], "b": []int{1, 1100, 5000}[m.r.IntN(3)]}, m.between(29, 35)
		key := keyOf(dig(post("/v2/process-instances", object{"processDefinitionId": "xoverdue", "variables": object{"ck": fmt.Sprint("overdue", i), "items": items}}), "processInstanceKey"))
		path := fmt.Sprint("/api/v1/instances/", key)
		cases = append(cases, func() {
			read := func() string {
				_, reply, _ := m.call(m.anyNode(), "GET", path, "", "", callTimeout)
				return string(reply)
			}
			if i%2 == 0 {
				late = 300 * time.Millisecond
			}
			if patient {
				post(path+"/messages", carrying("xb"))
			}
			after := func(d time.Duration, name string) func() {
				return func() {
					if time.Sleep(d); name != "xb" || !patient {
						post(path+"/messages", carrying(name))
					}
				}
			}
			began := now()
			together(after(0, "xb"), after(late, "xa"), after(time.Second, "xc"))
			var state string
			await(*duration, func() string {
				if reply := read(); bothNoted(reply) {
					state = reply
					return ""
				}
				return "not yet"
			})
			what := fmt.Sprintf("%d, whose second message came after %.1f s, has %s after %.1f s and %d events", key, late.Seconds(), text(dig(state, "variables")), secs(now()-began), number(dig(state, "journalVersion")))
			if say("%s", what); state == "" {
				m.trouble("story-hung", "%s", what)
			} else if !ownNoted(state) {
				m.trouble("variables-mixed", "%s", what)
			}
			post(fmt.Sprintf("/v2/process-instances/%d/cancellation", key), object{})
			await(*recoverLimit, func() string {
				if dig(read(), "state") != "TERMINATED" {
					return "not yet"
				}
				return ""
			})
			if !*keep { // its journal is too long to be read at the end
				post(fmt.Sprintf("/v2/process-instances/%d/deletion", key), object{})
			}
		})
	}
	together(cases...)
}
