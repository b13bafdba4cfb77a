package bpmntest

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Random describes a set of random models. They use the variables a to d, the job
// type j, the messages and signals x, y and z, the correlation key k and the codes E and F.
type Random struct {
	// Shape decides the activities, gateways and flows, and Trim the events and listeners around
	// them. Models of one shape can so be migrated to each other.
	Shape, Trim uint64
	// Loops lets flows lead back. A model may then run, and fork, without end.
	Loops bool
	// Calls is the process that call activities start. Without one there are none.
	Calls string
	// Crowded adds what is rare otherwise: event subprocesses without flows, more ad-hoc subprocesses and
	// parallel gateways, and more user tasks that have canceling listeners.
	Crowded bool
	// Recent adds what Camunda 8.9 and 8.10 have added, and changes nothing else about a seed's model.
	Recent bool
}

// Sketch returns the model as text for [Sketch]. It may deadlock and have incidents.
func (r Random) Sketch() string {
	g := generator{Random: r, shape: dice{rand.New(rand.NewPCG(r.Shape, 0))}, trim: dice{rand.New(rand.NewPCG(r.Trim, 1))}}
	g.extra = dice{rand.New(rand.NewPCG(r.Trim, 2))}
	g.recent = dice{rand.New(rand.NewPCG(r.Trim, 3))}
	sketch := fmt.Sprintf("process: process%s%s\n", g.trim.listeners("start", "end"), g.ifRecent(g.recent.listeners("cancel", "cancel"))) + g.scope(g.shape, "n", "start", 0)
	for n := range g.extra.IntN(3) {
		sketch += fmt.Sprintf("if%d: startEvent; when =%s%s\nif%[1]d -> n0\n", n, g.extra.condition(), g.extra.mappings("output"))
	}
	return sketch
}

type dice struct{ *rand.Rand }

func (d dice) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

// sometimes returns text once in n times.
func (d dice) sometimes(n int, text string) string {
	if d.IntN(n) == 0 {
		return text
	}
	return ""
}

func (d dice) variable() string { return d.pick("a", "b", "c", "d") }

func (d dice) condition() string { return d.pick("a = 1", "b != 1", "true", "false", "d") }

func (d dice) mappings(kinds ...string) (properties string) {
	for _, kind := range kinds {
		for d.IntN(5) == 0 {
			properties += fmt.Sprintf("; %s %s%s =%s", kind, d.variable(), d.pick("", ".b"), d.pick("1", "[1, 2]", d.variable(), "assert(a, a != null)"))
		}
	}
	return properties
}

func (d dice) listeners(events ...string) (properties string) {
	for _, event := range events {
		rarity := 3 // Task listeners are more frequent, because few elements can have them.
		if event == "start" || event == "end" {
			rarity = 8
		}
		for d.IntN(rarity) == 0 {
			properties += fmt.Sprintf("; listen %s %s", event, d.pick("j", "j", "j", "=b"))
		}
	}
	return properties
}

// trigger takes a name that no other event of the same element has.
func (d dice) trigger(name string) string {
	if d.IntN(6) == 0 {
		return d.pick("duration =c", "message =b =a", "signal =a")
	}
	if d.IntN(6) == 0 {
		return d.sometimes(4, "filter variableEvents update; ") + "when =" + d.pick("a = 1", "d", "b = c", "assert(d, d != null)")
	}
	return d.pick("duration PT1S", "message "+name+" k", "signal "+name)
}

// interruption is what a boundary event or an event subprocess may wait for.
func (d dice) interruption(name, code string, escalates bool) string {
	switch n := d.IntN(8); {
	case n < 2:
		return "error " + code
	case n < 4 && escalates:
		return "escalation " + code + d.sometimes(2, "; non-interrupting")
	case n == 4:
		return "cycle R2/PT1S; non-interrupting"
	}
	return d.trigger(name) + d.sometimes(2, "; non-interrupting")
}

func (d dice) loop() string {
	return d.sometimes(4, "; each "+d.variable()+" ="+d.pick("[1, 2]", "[1, 2, 3]", "[]", "a")+d.sometimes(2, "; sequential")+
		d.sometimes(2, "; collect "+d.variable()+" ="+d.pick("b", "c.b", "loopCounter + 1"))+
		d.sometimes(3, "; until ="+d.pick("numberOfCompletedInstances = 2", d.condition())))
}

type generator struct {
	Random
	shape, trim dice
	// extra draws the conditional start events and the canceling listeners, so that they change nothing else about a seed's model.
	extra dice
	// recent draws what Recent adds.
	recent dice
}

func (g *generator) ifRecent(properties string) string {
	if g.Recent {
		return properties
	}
	return ""
}

const maxDepth = 2

// A scope is the process or a subprocess. Its elements have its prefix and a number for their ids.
type scope struct {
	*generator
	dice
	prefix      string
	size, depth int
	// isAdHoc keeps flows from leading to the activities, so that those can be activated.
	isAdHoc bool
	text    strings.Builder
}

func (g *generator) scope(d dice, prefix, start string, depth int) string {
	s := scope{generator: g, dice: d, prefix: prefix, size: 1 + d.IntN(6>>depth) + maxDepth - depth, depth: depth}
	s.add("%s -> %s0", start, prefix)
	for i := range s.size {
		s.element(i)
	}
	s.eventSubProcesses()
	return s.text.String()
}

// adHocScope returns what is inside an ad-hoc subprocess. A path can begin at the activities 0 and 1.
func (g *generator) adHocScope(d dice, prefix string, depth int) string {
	s := scope{generator: g, dice: d, prefix: prefix, size: 2, depth: depth, isAdHoc: true}
	s.add("%s-end: task", prefix)
	for i := range s.size {
		s.activity(i, s.task())
		if d.IntN(2) == 0 {
			s.add("%s -> %s-end", s.id(i), prefix)
		}
	}
	s.eventSubProcesses()
	return s.text.String()
}

func (s *scope) eventSubProcesses() {
	for i, name := range []string{"v", "w"} {
		if id := s.prefix + name; s.depth < maxDepth && (s.trim.IntN(4) == 0 || s.Crowded && s.isAdHoc) {
			s.add("%s: eventSubProcess%s%s", id, s.trim.mappings("input", "output"), s.trim.listeners("start", "end"))
			// A boundary event of the scope may be waiting for y or z.
			trigger := s.trim.interruption([]string{"x", "new"}[i], []string{"E", ""}[i], true)
			start := fmt.Sprintf("%s-on: startEvent; %s%s%s\n", id, trigger, s.trim.mappings("output"), s.trim.listeners("end"))
			if s.Crowded && s.trim.IntN(2) == 0 {
				s.nest(start)
				continue
			}
			s.nest(start + s.generator.scope(s.trim, id, id+"-on", s.depth+1))
		}
	}
}

func (d dice) task() string {
	return d.pick("serviceTask; job j", "serviceTask; job j", "serviceTask; job =b", "receiveTask; message x k", "scriptTask; script a =b",
		"task", "userTask; with userTask", "userTask; with userTask; with assignmentDefinition assignee ada; with formDefinition formId =b")
}

// adHoc returns the kind of an ad-hoc subprocess, with the properties that say how it is steered.
func (d dice) adHoc(id string) string {
	kind := "adHocSubProcess; with adHoc" + d.sometimes(2, " outputCollection "+d.variable()+" outputElement ="+d.pick("b", "c.b", "1"))
	if d.IntN(3) == 0 {
		return kind + "; job j"
	}
	kind += " activeElementsCollection =" + d.pick(`["`+id+`-0"]`, `["`+id+`-0","`+id+`-1","`+id+`-1"]`, "[]", "a")
	return kind + d.sometimes(2, "; completes ="+d.condition()) + d.sometimes(2, "; keeps-remaining")
}

func (s *scope) add(format string, args ...any) { fmt.Fprintf(&s.text, format+"\n", args...) }

func (s *scope) nest(inner string) {
	for line := range strings.Lines(inner) {
		s.text.WriteString("  " + line)
	}
}

// after returns where a flow from element i may lead.
func (s *scope) after(d dice, i int) string {
	if s.isAdHoc {
		return s.id(s.size)
	}
	to := i + 1 + d.IntN(s.size-i)
	if s.Loops && d.IntN(3) == 0 {
		to = d.IntN(s.size)
	}
	return s.id(to)
}

func (s *scope) id(i int) string {
	if i == s.size {
		return s.prefix + "-end"
	}
	return fmt.Sprint(s.prefix, i)
}

func (s *scope) element(i int) {
	id := s.id(i)
	n := s.IntN(21)
	if s.Crowded && s.IntN(4) == 0 {
		n = []int{9, 15, 20}[s.IntN(3)]
	}
	switch {
	case n == 0 && s.Calls != "":
		s.activity(i, "callActivity; call "+s.Calls)
	case n < 9:
		s.activity(i, s.task())
	case n == 20 && s.depth < maxDepth:
		s.activity(i, s.adHoc(id))
	case n < 12 && s.depth < maxDepth:
		s.activity(i, "subProcess")
	case n < 13:
		s.add("%s: intermediateCatchEvent; %s%s%s", id, s.trigger("x"), s.mappings("input", "output"), s.trim.listeners("start", "end"))
	case n < 15:
		s.add("%s: intermediateThrowEvent; %s%s", id, s.pick("escalation E", "escalation F", "compensate"), s.trim.listeners("start", "end"))
	case n < 16:
		s.add("%s: parallelGateway", id)
	default:
		s.gateway(i)
		return
	}
	s.add("%s -> %s", id, s.id(i+1))
	switch s.IntN(10) {
	case 0, 1:
		s.add("%s -> %s", id, s.after(s.dice, i))
	case 2:
		s.add("%sq: endEvent; %s", id, s.pick("terminate", "error E", "error F", "escalation E", "compensate"))
		s.add("%s -> %[1]sq", id)
	case 3:
		s.add("%st: intermediateThrowEvent; link %[1]s\n%[1]sc: intermediateCatchEvent; link %[1]s", id)
		s.add("%s -> %[1]st\n%[1]sc -> %s", id, s.after(s.dice, i))
	}
}

func (s *scope) activity(i int, kind string) {
	id := s.id(i)
	if s.Crowded && kind == "task" {
		kind = "userTask; with userTask; listen canceling j"
	}
	undo := ""
	if s.IntN(3) == 0 {
		s.add("%su: %s; handler%s", id, s.pick("task", "serviceTask; job j"), s.loop())
		undo = "; undo " + id + "u"
	}
	listeners := s.trim.listeners("start", "end")
	if strings.HasPrefix(kind, "userTask") {
		listeners += s.trim.listeners("creating", "assigning", "updating", "completing") + s.extra.listeners("canceling", "canceling")
	}
	mappings := s.mappings("input", "output")
	loop := s.loop()
	if loop != "" {
		listeners += s.ifRecent(s.recent.listeners("beforeAll", "beforeAll"))
	}
	mappings += s.ifRecent(s.recent.sometimes(6, "; input provided ="+s.recent.pick("camunda.processInstance.businessId", "camunda.vars.env.limit")))
	if kind == "serviceTask; job j" {
		mappings += s.ifRecent(s.recent.sometimes(12, "; input token =camunda.secrets.TOKEN"))
	}
	s.add("%s: %s%s%s%s%s", id, kind, mappings, loop, undo, listeners)
	isAdHoc := strings.HasPrefix(kind, "adHoc")
	if kind == "subProcess" {
		s.nest(s.generator.scope(s.dice, id+"-", id+"-start", s.depth+1))
	} else if isAdHoc {
		s.nest(s.adHocScope(s.dice, id+"-", s.depth+1))
	}
	for j, name := range []string{"y", "z"} {
		if s.trim.IntN(3) == 0 {
			trigger := s.trim.interruption(name, []string{"E", ""}[j], kind == "subProcess" || isAdHoc || strings.HasPrefix(kind, "call"))
			s.add("%s%s: boundaryEvent; on %[1]s; %[3]s%s%s", id, name, trigger, s.trim.mappings("output"), s.trim.listeners("end"))
			s.add("%s%s -> %s", id, name, s.after(s.trim, i))
		}
	}
}

func (s *scope) gateway(i int) {
	id := s.id(i)
	kind := s.pick("exclusiveGateway", "inclusiveGateway", "inclusiveGateway", "eventBasedGateway")
	s.add("%s: %s%s", id, kind, s.trim.listeners("start"))
	for _, name := range []string{"y", "z"} {
		if kind == "eventBasedGateway" {
			s.add("%s%s: intermediateCatchEvent; %s%s", id, name, s.trigger(name), s.mappings("output"))
			s.add("%s -> %[1]s%s -> %s", id, name, s.after(s.dice, i))
		} else {
			s.add("%s -> %s if =%s", id, s.after(s.dice, i), s.condition())
		}
	}
	if kind != "eventBasedGateway" && s.IntN(4) > 0 {
		s.add("%s -> %s by default", id, s.id(i+1))
	}
}
