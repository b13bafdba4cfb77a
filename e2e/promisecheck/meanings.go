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

// The audit's story "meaning" deploys a random model of nested blocks, and gives it its inputs in a random order.
// Each block has one way in and one way out, and no order changes how often its steps run. So the builder knows
// from the manual alone how often each step must complete, and how often before the block around it ends.
type blueprint struct {
	root      string
	serial    int
	processes []string
	runs      map[string]int64 // by "STEP", and by "STEP<END" for each run of the block that END closes
}

// A canvas is one scope of a blueprint.
type canvas struct {
	*blueprint
	process, xml string
}

// blockRules names the rule that judges the steps of each kind of block.
var blockRules = map[string]string{
	"row": "M1-runs", "parallel": "M1-runs", "signal": "M1-runs", "link": "M1-runs", "exclusive": "M4-exclusive", "loop": "M4-exclusive",
	"inclusive": "M5-inclusive", "terminate": "M7-terminate", "beside": "M8-event-subprocess", "instead": "M8-event-subprocess", "adhoc": "M9-ad-hoc",
	"condition": "M10-condition", "each": "M13-items", "until": "M14-until", "error": "M15-thrown", "escalation": "M15-thrown",
	"compensation": "M16-compensation", "call": "M19-call",
}

var meaningRules = slices.Compact(slices.Sorted(maps.Values(blockRules)))

const (
	onError      = `<errorEventDefinition errorRef="e-oops"/>`
	onEscalation = `<escalationEventDefinition escalationRef="e-help"/>`
	compensates  = `<compensateEventDefinition/>`
)

func (k *blueprint) name(kind string) string { k.serial++; return fmt.Sprint("y", kind, "_", k.serial) }
func (k *blueprint) make(name, inside string) el {
	return tag(name, k.name("e"), "", inside)
}

func (c *canvas) add(all ...el) el { c.xml += row(all...); return ref(all[len(all)-1].id) }

func (c *canvas) flowIf(from, to el, condition string) {
	c.xml += fmt.Sprintf(`<sequenceFlow id=%q sourceRef=%q targetRef=%q><conditionExpression>=%s</conditionExpression></sequenceFlow>`, c.name("f"), from.id, to.id, condition)
}

// scope makes a subprocess of what fill draws behind its start event.
func (c *canvas) scope(attributes, settings string, start el, fill func(*canvas, el)) el {
	inner := &canvas{blueprint: c.blueprint, process: c.process}
	fill(inner, inner.add(start))
	return tag("subProcess", c.name("e"), attributes, settings+inner.xml)
}

func (c *canvas) sub(settings string, fill func(*canvas, el)) el {
	return c.scope("", settings, c.make("startEvent", ""), fill)
}

func (k *blueprint) define(id string, fill func(*canvas, el)) {
	c := &canvas{blueprint: k, process: id}
	fill(c, c.add(c.make("startEvent", "")))
	k.processes = append(k.processes, process(id, c.xml))
}

func (c *canvas) child(settings string, fill func(*canvas, el)) el {
	id := c.root + "-" + c.name("p")
	c.define(id, fill)
	return c.make("callActivity", ext(`<zeebe:calledElement processId="`+id+`" propagateAllChildVariables="false"/>`)+settings)
}

// either makes a subprocess or a call, which must mean the same.
func (c *canvas) either(settings string, fill func(*canvas, el)) el {
	return pick([]func(string, func(*canvas, el)) el{c.sub, c.child})(settings, fill)
}

func script(id, expression, result string) el {
	return tag("scriptTask", id, "", ext(fmt.Sprintf(`<zeebe:script expression="=%s" resultVariable=%q/>`, expression, result)))
}

func declares(name, value string) string {
	return ext(`<zeebe:ioMapping><zeebe:input source="=` + value + `" target="` + name + `"/></zeebe:ioMapping>`)
}

func forEach(items int, sequential bool, more string) string {
	return fmt.Sprintf(`<multiInstanceLoopCharacteristics isSequential="%v">%s%s</multiInstanceLoopCharacteristics>`, sequential,
		ext(`<zeebe:loopCharacteristics inputCollection="=`+text(make([]int, items))+`"/>`), more)
}

func listened(id string, events ...string) el {
	xml := ""
	for _, e := range events {
		xml += `<zeebe:taskListener eventType="` + e + `" type="ynobody"/>`
	}
	return tag("userTask", id, "", ext(`<zeebe:userTask/><zeebe:taskListeners>`+xml+`</zeebe:taskListeners>`))
}

// step makes an element that must complete n times.
func (c *canvas) step(kind string, n int) el {
	id := c.name(kind)
	c.runs[id+"."+c.process] = int64(n)
	return pick([]el{tag("task", id, "", ""), script(id, "1", "r"), job(id, "ynobody"), job(id, "ynobody"), userTask(id), listened(id, "creating", "completing"),
		pause(id, "PT0.05S"), receive(id, "ya"), tag("task", id, "", ext(`<zeebe:executionListeners><zeebe:executionListener eventType="start" type="ynobody"/>`+
			`<zeebe:executionListener eventType="end" type="ynobody"/></zeebe:executionListeners>`))})
}

// stuck forks off a path that only an interruption ends.
func (c *canvas) stuck(from el, kind string) el {
	fork, id := c.add(from, c.make("parallelGateway", "")), c.name("never")
	c.add(fork, pick([]el{pause(id, "PT9H"), listened(id, "canceling")}), c.step(kind, 0))
	return fork
}

// block draws a block behind from, which n tokens pass in all, and gives its last element.
func (c *canvas) block(from el, within string, n, depth int) el {
	if depth == 0 || n > 6 || chance(0.15) {
		return c.add(from, c.step(within, n))
	}
	kind, before := pick(slices.Collect(maps.Keys(blockRules))), maps.Clone(c.runs)
	inner := func(c *canvas, from el, times int) el { return c.block(from, kind, n*times, depth-1) }
	body := func(times int) func(*canvas, el) { return func(c *canvas, from el) { inner(c, from, times) } }
	fails := func(definition string) func(*canvas, el) {
		return func(c *canvas, from el) { c.add(inner(c, c.stuck(from, kind), 1), c.make("endEvent", definition)) }
	}
	escalates := func(c *canvas, from el) {
		c.add(inner(c, c.add(from, c.make("intermediateThrowEvent", onEscalation)), 1), c.make(pick([]string{"intermediateThrowEvent", "endEvent"}), onEscalation))
	}
	var last el
	switch kind {
	case "row":
		last = inner(c, inner(c, from, 1), 1)
	case "link":
		link := `<linkEventDefinition name="` + c.name("l") + `"/>`
		c.add(inner(c, from, 1), c.make("intermediateThrowEvent", link))
		last = c.add(c.make("intermediateCatchEvent", link))
	case "parallel", "signal":
		fork := c.add(from, c.make("parallelGateway", ""))
		last = c.add(c.make("parallelGateway", ""))
		one, other := inner(c, fork, 1), fork
		if kind == "signal" {
			one, other = c.add(one, job(c.name("e"), "ynobody"), c.make("intermediateThrowEvent", onSignal)), c.add(fork, catch(c.name("e"), onSignal))
		}
		c.add(one, last)
		c.add(inner(c, other, 1), last)
	case "exclusive", "inclusive":
		fork, taken := c.add(from, c.make(kind+"Gateway", "")), false
		last = c.add(c.make(kind+"Gateway", ""))
		for i := range 3 {
			holds, times, first := chance(0.6) || i == 2 && !taken, 0, c.add(c.make("task", ""))
			if holds && (kind == "inclusive" || !taken) {
				times, taken = 1, true
			}
			c.flowIf(fork, first, fmt.Sprint("yes = ", holds))
			c.add(inner(c, first, times), last)
		}
	case "loop":
		turn := c.name("v")
		last = c.add(from, c.sub(declares(turn, "0"), func(c *canvas, from el) {
			merge := c.add(from, c.make("exclusiveGateway", ""))
			split := c.add(inner(c, merge, 2), script(c.name("e"), turn+" + 1", turn), c.make("exclusiveGateway", ""))
			c.flowIf(split, merge, turn+" = 1")
			c.flowIf(split, c.add(c.make("endEvent", "")), "true")
		}))
	case "condition":
		ready := c.name("v")
		last = c.add(from, c.sub(declares(ready, "false"), func(c *canvas, from el) {
			c.add(inner(c, from, 1), script(c.name("e"), "true", ready))
			inner(c, c.add(from, catch(c.name("e"), onCondition(ready))), 1)
		}))
	case "call":
		last = c.add(from, c.child("", body(1)))
	case "each":
		items := rand.IntN(4)
		last = c.add(from, c.either(forEach(items, chance(0.3), ""), body(items)))
	case "until":
		last = c.add(from, c.either(forEach(4, true, "<completionCondition>=numberOfCompletedInstances = 2</completionCondition>"), body(2)))
	case "terminate":
		last = c.add(from, c.either("", fails("<terminateEventDefinition/>")))
	case "error":
		definition := pick([]string{onError, onEscalation})
		on := c.add(from, c.either("", fails(definition)))
		c.add(on, c.step(kind, 0))
		last = inner(c, c.add(boundary(c.name("e"), on.id, true, definition)), 1)
	case "escalation":
		last = c.add(from, c.sub("", func(c *canvas, from el) {
			on := c.add(from, c.either("", escalates))
			inner(c, c.add(boundary(c.name("e"), on.id, false, onEscalation)), 2)
		}))
	case "beside":
		last = c.add(from, c.either("", func(c *canvas, from el) {
			c.add(from, c.either("", escalates))
			c.add(c.scope(`triggeredByEvent="true"`, "", tag("startEvent", c.name("e"), `isInterrupting="false"`, onEscalation), body(2)))
		}))
	case "instead":
		last = c.add(from, c.either("", func(c *canvas, from el) {
			c.add(c.stuck(from, kind), c.either("", fails(onError)), c.step(kind, 0))
			c.add(c.scope(`triggeredByEvent="true"`, "", c.make("startEvent", onError), body(1)))
		}))
	case "adhoc":
		twice, never := c.either("", body(2)), c.sub("", body(0))
		last = c.add(from, c.make("adHocSubProcess", ext(fmt.Sprintf(`<zeebe:adHoc activeElementsCollection='=[%[1]q,%[1]q]'/>`, twice.id+"."+c.process))+twice.xml+never.xml))
	case "compensation":
		items := 1 + rand.IntN(2)
		last = c.add(from, c.either("", func(c *canvas, from el) {
			c.add(from, c.sub(forEach(items, chance(0.5), ""), func(c *canvas, from el) {
				done := c.add(from, c.child("", body(items)))
				event, handler := c.add(tag("boundaryEvent", c.name("e"), `attachedToRef="`+done.id+`"`, compensates)), c.child("", body(items))
				c.xml += strings.Replace(handler.xml, " >", ` isForCompensation="true">`, 1) + fmt.Sprintf(`<association id=%q sourceRef=%q targetRef=%q/>`, c.name("f"), event.id, handler.id)
			}), c.make("intermediateThrowEvent", compensates), c.make("endEvent", compensates))
		}))
	}
	end := c.step(kind, n)
	for id, times := range maps.Clone(c.runs) {
		if _, old := before[id]; !old && times > 0 && !strings.Contains(id, "<") && strings.HasSuffix(id, "."+c.process) {
			c.runs[id+"<"+end.id+"."+c.process] = times / int64(n)
		}
	}
	return c.add(last, end)
}

// An opening is a wait that the story can end.
type opening struct {
	instance uint64
	wait     object
}

// openings reads an instance, unrecorded.
func (s *Story) openings(key uint64) (all []opening) {
	reply, _ := s.until(fmt.Sprint("/api/v1/instances/", key), func(string) bool { return true })
	for _, w := range list(dig(reply, "waits")) {
		switch w := w.(object); w["kind"] {
		case "JOB", "MESSAGE":
			all = append(all, opening{key, w})
		case "USER_TASK":
			if !strings.HasPrefix(str(w["elementId"]), "ynever") {
				all = append(all, opening{key, w})
			}
		}
	}
	return all
}

func (s *Story) answer(o opening) {
	switch o.wait["kind"] {
	case "JOB":
		s.write("result", fmt.Sprint("/v2/jobs/", o.wait["key"], "/completion"), "{}", "JOB_COMPLETED")
	case "USER_TASK":
		s.write("task", fmt.Sprint("/v2/user-tasks/", o.wait["key"], "/completion"), "{}", "")
	case "MESSAGE":
		s.write("message", fmt.Sprintf("/api/v1/instances/%d/messages", o.instance), object{"name": "ya"}, "MESSAGE_RECEIVED")
	}
}

func playMeaning(s *Story) {
	k := &blueprint{root: s.ID, runs: map[string]int64{}}
	k.define(s.ID, func(c *canvas, from el) { c.block(from, "row", 1, 3) })
	xml := definitions(strings.Join(k.processes, ""), `<error id="e-oops" errorCode="oops"/><escalation id="e-help" escalationCode="help"/><signal id="s-own" name="=sig"/>`,
		`<message id="m-ya" name="ya">`+ext(`<zeebe:subscription correlationKey="=ck"/>`)+`</message>`)
	s.l.rec.do(func() { s.Numbers = k.runs })
	if !s.write("deploy", deployments, upload(xml), "").ok() {
		return
	}
	root := s.start("start", s.ID, object{"yes": true})
	// A search finds the call tree, because a child that waits for its canceling listeners outlives its call.
	for idle := 0; idle < 100 && !s.l.finished.Load(); idle++ {
		status, found, _ := s.l.call(s.l.anyNode(), "POST", starts+"/search", "", text(object{"filter": object{"rootProcessInstanceKey": fmt.Sprint(root), "state": "ACTIVE"}}), callTimeout)
		callTree := list(dig(string(found), "items"))
		if status != 200 || dig(string(found), "page", "hasMore") == true && len(callTree) == 0 {
			idle--
		} else if len(callTree) == 0 && s.get("state", fmt.Sprint("/api/v1/instances/", root)).says("COMPLETED", "state") {
			return
		}
		var open []opening
		for _, member := range callTree {
			open = append(open, s.openings(keyOf(member.(object)["processInstanceKey"]))...)
		}
		if len(open) == 0 {
			time.Sleep(200 * time.Millisecond)
			continue
		}
		idle = 0
		rand.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
		held := keyOf(pick(callTree).(object)["processInstanceKey"])
		suspended := s.Variant == "suspended" && chance(0.6) && s.at("suspend", held, "suspension", "{}", "INSTANCE_SUSPENDED").ok()
		each(open[rand.IntN(len(open))/2:], 4, s.answer)
		if suspended {
			s.at("resume", held, "resumption", "{}", "INSTANCE_RESUMED")
		}
	}
}

// A surplus is how many more completions of an element would break a rule.
type surplus struct {
	process, element string
	count            int64
}

func (v *verdict) meaning(s *Story, byProcess map[string][][]Event) {
	deployed := s.one("deploy")
	if v.need("M1-runs", deployed.ok(), v.about(s, "%s", deployed.reply())); !deployed.ok() {
		return
	}
	root := s.one("start").key()
	v.need("M1-runs", len(events(v.Audit.Journals[root], "INSTANCE_COMPLETED", "")) == 1, v.about(s, "%d has not completed", root))
	for id, want := range s.Numbers {
		step, end, ordered := strings.Cut(id, "<")
		kind, _, _ := strings.Cut(step[1:], "_")
		_, process, _ := strings.Cut(step, ".")
		total, early := int64(0), false
		for _, h := range byProcess[process] {
			var steps, ends int64
			for _, e := range events(h, "ELEMENT_COMPLETED", "") {
				if e.Element == step {
					steps++
				}
				if e.Element == end {
					ends++
					early = early || steps < ends*want
				}
			}
			total += steps
		}
		if isRun := len(byProcess[process]) > 0; isRun && ordered && !early && want > 0 {
			v.surpluses["M1-order"] = surplus{process, end, total + 1}
		} else if isRun && !ordered && total == want {
			v.surpluses[blockRules[kind]] = surplus{process, id, 1}
		}
		if ordered {
			v.need("M1-order", !early, v.about(s, "%s completed before %s had run %d times for it", end, step, want))
		} else {
			v.need(blockRules[kind], total == want, v.about(s, "%s completed %d times instead of %d", step, total, want))
		}
	}
}
