//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// This file tests that a suspension changes no outcome. Two instances of a random model get the same messages
// in the same order, and one of them is suspended for some of those.

var mirrorNames = []string{"a", "b", "c", "d"}

// A sketch draws a random model. Its outline names messages by their letters, a decision D, the timer T and a terminate end event X.
// (p | q) is a fork, <p / q> an event-based gateway, [p] a subprocess, and ! or ? an interrupting or other event on what precedes it.
type sketch struct {
	r     *rand.Rand
	ids   int
	timed bool

	// echoes is set on a path that each signal begins anew, until it waits for a message. A throw there would never end.
	echoes bool

	// If set, these draw in place of the decision and of the timer.
	step  func(depth int) (e el, outline string)
	rival func() (definition, outline string)
}

func (k *sketch) id(kind string) string { k.ids++; return fmt.Sprint("x", kind, k.ids) }

// note appends the variable v to a list of its own.
func (k *sketch) note() el {
	id := k.id("note")
	return tag("scriptTask", id, "", ext(fmt.Sprintf(`<zeebe:script expression="=append(if %s = null then [] else %[1]s, v)" resultVariable=%[1]q/>`, id)))
}

// event gives this message, or now and then the model's only timer.
func (k *sketch) event(name string) (definition, outline string) {
	if k.rival != nil && k.r.IntN(3) == 0 {
		return k.rival()
	}
	if !k.timed && k.r.IntN(3) == 0 {
		k.timed = true
		return onDate, "T"
	}
	return onMessage(name), name
}

// after draws a path that begins with an element and a note.
func (k *sketch) after(e el, depth int) (xml, outline string) {
	note := k.note()
	xml, outline = k.path(ref(note.id), depth)
	return row(e, note) + xml, outline
}

func (k *sketch) path(from el, depth int) (xml, outline string) {
	defer func(before bool) { k.echoes = before }(k.echoes)
	then := func(all ...el) { xml, from = xml+row(append([]el{from}, all...)...), ref(all[len(all)-1].id) }
	for range k.r.IntN(2) + min(depth, 2) {
		names := k.r.Perm(len(mirrorNames))
		first, second := mirrorNames[names[0]], mirrorNames[names[1]]
		switch choice := k.r.IntN(10); {
		case k.step != nil && k.r.IntN(3) == 0:
			e, letter := k.step(depth)
			then(e, k.note())
			outline += " " + letter
		case choice == 0:
			then(tag("businessRuleTask", k.id("decide"), "", ext(`<zeebe:calledDecision decisionId="xdecision" resultVariable="r"/>`)))
			outline += " D"
		case choice < 4 || depth == 0:
			then(receive(k.id("wait"), first), k.note())
			outline, k.echoes = outline+" "+first, false
		case choice < 7:
			then(tag("parallelGateway", k.id("fork"), "", ""))
			left, leftOutline := k.path(from, depth-1)
			right, rightOutline := k.path(from, depth-1)
			return xml + left + right, outline + " (" + leftOutline + " |" + rightOutline + " )"
		case choice == 7:
			then(tag("eventBasedGateway", k.id("race"), "", ""))
			definition, rival := k.event(second)
			one, other := catch(k.id("wait"), onMessage(first)), catch(k.id("wait"), definition)
			left, leftOutline := k.after(one, depth-1)
			right, rightOutline := k.after(other, depth-1)
			return xml + row(from, ref(one.id)) + row(from, ref(other.id)) + left + right, outline + " <" + first + leftOutline + " / " + rival + rightOutline + " >"
		default:
			host, hostOutline := receive(k.id("wait"), first), first
			if k.r.IntN(2) == 0 {
				inside, insideOutline := k.path(tag("startEvent", k.id("start"), "", ""), depth-1)
				host, hostOutline = tag("subProcess", k.id("scope"), "", inside), "["+insideOutline+" ]"
			}
			then(host, k.note())
			definition, rival := k.event(second)
			interrupting := k.r.IntN(3) > 0
			before := k.echoes
			k.echoes = before || !interrupting && definition == onSignal
			side, sideOutline := k.after(boundary(k.id("edge"), host.id, interrupting, definition), depth-1)
			k.echoes = before
			xml, outline = xml+side, outline+" "+hostOutline+map[bool]string{true: "!", false: "?"}[interrupting]+"{"+rival+sideOutline+" }"
		}
	}
	if k.r.IntN(4) == 0 {
		then(tag("endEvent", k.id("stop"), "", "<terminateEventDefinition/>"))
		return xml, outline + " X"
	}
	then(tag("endEvent", k.id("end"), "", ""))
	return xml, outline
}

// mirrorOutlines has an outline for each model of mirrorModels.
var mirrorOutlines []string

func mirrorModels() string {
	var parts []string
	for _, name := range mirrorNames {
		parts = append(parts, keyedMessage(name, "xm"+name, "ck"))
	}
	r := rand.New(rand.NewPCG(*seed, 3))
	for i := range 150 {
		gate := receive("xgate", "a")
		xml, outline := (&sketch{r: r}).path(ref(gate.id), 1+i%3)
		parts, mirrorOutlines = append(parts, process(fmt.Sprint("xmirror", i), row(begins(""), gate), xml)), append(mirrorOutlines, "a"+outline)
	}
	return definitions(parts...)
}

// settle waits until an instance waits only for messages, or for a timer that is not yet due.
func (s *Story) settle(key uint64) {
	version := int64(-1)
	s.until(fmt.Sprint("/api/v1/instances/", key), func(state string) bool {
		before := version
		version = number(dig(state, "journalVersion"))
		return version == before && !slices.ContainsFunc(list(dig(state, "waits")), func(w any) bool {
			kind := w.(object)["kind"]
			return kind != "MESSAGE" && (kind != "TIMER" || now() >= s.Numbers["at"])
		})
	})
}

// outcome is what must not depend on a suspension: the state, the notes, and how often each element was completed.
func outcome(state string, h []Event) string {
	notes, _ := dig(state, "variables").(object)
	maps.DeleteFunc(notes, func(name string, _ any) bool { return !strings.HasPrefix(name, "xnote") })
	completed := map[string]int{}
	for _, e := range events(h, "ELEMENT_COMPLETED", "") {
		if id, _, _ := strings.Cut(e.Element, "."); !strings.HasPrefix(id, "xnote") {
			completed[id]++
		}
	}
	return fmt.Sprint(dig(state, "state"), " ", notes, " ", completed)
}

var mirrorKinds = map[string]storyKind{
	// All messages are acknowledged before the timer is due. The suspension ends before or after that.
	"mirror": {0, "early late", func(s *Story) {
		model, at := rand.IntN(len(mirrorOutlines)), s.set("at", (now()+3*sec)/ms*ms)
		names := []string{"a"}
		for range 1 + rand.IntN(5) {
			names = slices.Insert(names, len(names)-rand.IntN(8)/7, pick(mirrorNames))
		}
		from := rand.IntN(len(names)) * rand.IntN(2)
		s.l.rec.do(func() {
			s.Outline = fmt.Sprintf("the model %q got %v, and %v in the suspension", mirrorOutlines[model], names[:from], names[from:])
		})
		play := func(label string) {
			key := s.start(label, fmt.Sprint("xmirror", model), object{"at": iso(at), "ck": s.ID + label})
			for i, name := range names {
				if label == "start" && i == from {
					s.at("suspend", key, "suspension", "{}", "")
				}
				s.write("message", fmt.Sprintf("/api/v1/instances/%d/messages", key), object{"name": "xm" + name, "variables": object{"v": fmt.Sprint(name, i)}}, "MESSAGE_RECEIVED")
				if label == "control" || i < from {
					s.settle(key)
				}
			}
			if now() > at-100*ms {
				s.set("slow", 1)
			}
			if label == "start" {
				if s.Variant == "late" {
					sleepUntil(at + 200*ms)
				}
				s.at("resume", key, "resumption", "{}", "")
			}
			sleepUntil(at + 300*ms)
			s.settle(key)
			time.Sleep(100 * time.Millisecond)
			s.get(label+"-state", fmt.Sprint("/api/v1/instances/", key))
		}
		together(func() { play("control") }, func() { play("start") })
	}, func(v *verdict, s *Story) {
		control, h := v.Own[s.one("control").key()], v.journal(s)
		if s.Numbers["slow"] == 1 && len(events(control, "TIMER_SCHEDULED", ""))+len(events(h, "TIMER_SCHEDULED", "")) > 0 {
			return // the timer may fairly have won against a message in just one of them
		}
		want, got := outcome(s.one("control-state").reply(), control), outcome(s.one("start-state").reply(), h)
		rule := "suspension-changes-outcome"
		if len(events(h, "MESSAGE_CONSUMED", "")) > 0 { // the same promise, kept apart so that it hides no other difference
			rule = "inbox-changes-outcome"
		}
		v.weigh(rule, want == got, -int64(len(s.Outline)), v.about(s, "%s. Without it: %s. With it: %s", s.Outline, want, got))
	}},
}
