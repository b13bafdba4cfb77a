//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// A Claim says what the manual lets a story expect of one call's recorded answer. Path leads into its JSON,
// and is empty for its status.
type Claim struct{ Rule, Call, Path, Want string }

const deployments = "/v2/deployments"

var claimRules = strings.Fields("M19-binding M25-hit-policy M27-decision M29-form M30-listeners M6-scopes M12-listeners A21-deployed A25-unfit A32-empty A35-full")

func init() {
	maps.Copy(tales, map[string]storyKind{
		"meaning":   {1, "plain suspended", playMeaning, nil},
		"bindings":  {0.2, "latest deployment versionTag", playBindings, nil},
		"table":     {0.2, "UNIQUE ANY FIRST COLLECT SUM MIN MAX COUNT", playTable, nil},
		"listeners": {0.3, "denied approved", playListeners, nil},
		"herald":    {0.2, "sent thrown", playHerald, nil},
		"full":      {0.02, "-", playFull, nil},
	})
}

func (c *Call) member(path string) string {
	if path == "" {
		i := slices.IndexFunc(c.Attempts, func(a Attempt) bool { return a.acked() || !c.ok() && a.Status/100 == 4 })
		if i < 0 {
			return "no answer"
		}
		return text(c.Attempts[i].Status)
	}
	var steps []any
	for step := range strings.SplitSeq(path, ".") {
		if i, err := strconv.Atoi(step); err == nil {
			steps = append(steps, i)
		} else {
			steps = append(steps, step)
		}
	}
	return text(dig(c.reply(), steps...))
}

func (c *Call) says(want any, path string) bool { return c.member(path) == text(want) }

func (s *Story) expect(rule string, c *Call, path string, want any) {
	s.l.rec.do(func() { s.Claims = append(s.Claims, Claim{rule, c.ID, path, text(want)}) })
}

func (s *Story) subject(c Claim) *Call {
	return s.Calls[slices.IndexFunc(s.Calls, func(call *Call) bool { return call.ID == c.Call })]
}

func (v *verdict) claims(s *Story) {
	for _, claim := range s.Claims {
		c := s.subject(claim)
		v.need(claim.Rule, c.member(claim.Path) == claim.Want, v.about(s, "%s %v has %q = %.200s instead of %s", c.Path, c, claim.Path, c.member(claim.Path), claim.Want))
	}
}

func (s *Story) state(key uint64) *Call { return s.get("state", fmt.Sprint("/api/v1/instances/", key)) }

// once sends a request whose repeat may rightly get another answer.
func (s *Story) once(label, path string, body any) *Call {
	return s.drive(s.prepare(label, "POST", path, body, "", false), false)
}

func (s *Story) finish(key uint64, body object) *Call {
	return s.write("result", fmt.Sprintf("/v2/jobs/%d/completion", s.wait(key, "JOB")), body, "JOB_COMPLETED")
}

func decision(id, inside string) string {
	return fmt.Sprintf(`<definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/" xmlns:zeebe="http://camunda.org/schema/zeebe/1.0" id="%s-file" name="d" namespace="urn:stories">`+
		`<decision id=%[1]q name="d">%s</decision></definitions>`, id, inside)
}

func uploadAll(files map[string]string) (body string) {
	for name, content := range files {
		body += fmt.Sprintf("--cut-here\r\nContent-Disposition: form-data; name=\"resources\"; filename=%q\r\n\r\n%s\r\n", name, content)
	}
	return body + "--cut-here--\r\n"
}

// playBindings deploys three versions of a child, a decision and a form, of which the second has the tag.
// An instance of the first deployment then reaches all three.
func playBindings(s *Story) {
	binding := `bindingType="` + s.Variant + `"`
	if s.Variant == "versionTag" {
		binding += ` versionTag="t2"`
	}
	reached := true
	deploy := func(n int) {
		versionTag := ext(fmt.Sprintf(`<zeebe:versionTag value="t%d"/>`, n))
		c := s.write("deploy", deployments, uploadAll(map[string]string{
			"d.dmn":  decision(s.ID, fmt.Sprintf(`%s<variable name="r"/><literalExpression><text>%d</text></literalExpression>`, versionTag, n)),
			"f.form": text(object{"id": s.ID, "versionTag": fmt.Sprint("t", n)}),
			"p.bpmn": definitions(process(s.ID+"-child", versionTag, row(begins(""), script("yset", fmt.Sprint(n), "child"))), process(s.ID, row(begins(""), job("ywork", "ynobody"),
				tag("callActivity", "ycall", "", ext(`<zeebe:calledElement processId="`+s.ID+`-child" `+binding+`/>`)),
				tag("businessRuleTask", "ydecide", "", ext(`<zeebe:calledDecision decisionId="`+s.ID+`" resultVariable="decision" `+binding+`/>`)),
				tag("userTask", "ytask", "", ext(`<zeebe:userTask/><zeebe:formDefinition formId="`+s.ID+`" `+binding+`/>`))))),
		}), "")
		reached = reached && len(list(dig(c.reply(), "unreachedNodes"))) == 0
		s.expect("A21-deployed", s.once("list", "/v2/process-definitions/search", object{"filter": object{"processDefinitionId": s.ID}}), "page.totalItems", n)
	}
	deploy(1)
	key := s.start("start", s.ID, nil)
	deploy(2)
	deploy(3)
	s.finish(key, object{})
	state := s.state(key)
	if !reached || waitOf(state.reply(), "INCIDENT") != nil { // a catalog that is silent for a second gives an incident
		return
	}
	want := map[string]int{"deployment": 1, "versionTag": 2, "latest": 3}[s.Variant]
	s.expect("M19-binding", state, "variables.child", want)
	s.expect("M27-decision", state, "variables.decision", want)
	deploy(4)
	s.expect("M29-form", s.get("form", fmt.Sprint("/v2/user-tasks/", waitOf(state.reply(), "USER_TASK")["key"], "/form")), "version", want)
}

// playTable has a business rule task evaluate a random table.
func playTable(s *Story) {
	policy, rules, input := `hitPolicy="`+s.Variant+`"`, "", rand.IntN(6)
	if slices.Contains([]string{"SUM", "MIN", "MAX", "COUNT"}, s.Variant) {
		policy = `hitPolicy="COLLECT" aggregation="` + s.Variant + `"`
	}
	var hits []int
	sum := 0
	for range 4 {
		from, output := rand.IntN(6), 1+rand.IntN(2)
		rules += fmt.Sprintf(`<rule><inputEntry><text>[%d..%d)</text></inputEntry><outputEntry><text>%d</text></outputEntry></rule>`, from, from+3, output)
		if from <= input && input < from+3 {
			hits, sum = append(hits, output), sum+output
		}
	}
	s.write("deploy", deployments, uploadAll(map[string]string{
		"d.dmn":  decision(s.ID, `<decisionTable `+policy+`><input><inputExpression typeRef="number"><text>n</text></inputExpression></input><output name="o"/>`+rules+`</decisionTable>`),
		"p.bpmn": definitions(process(s.ID, row(begins(""), tag("businessRuleTask", "ydecide", "", ext(`<zeebe:calledDecision decisionId="`+s.ID+`" resultVariable="r" bindingType="deployment"/>`))))),
	}), "")
	state := s.state(s.start("start", s.ID, object{"n": pick([]any{input, fmt.Sprint(input)})}))
	switch {
	case strings.Contains(state.reply(), "CALLED_DECISION_ERROR"):
	case len(hits) == 0:
		s.expect("M25-hit-policy", state, "state", "COMPLETED")
		s.expect("M25-hit-policy", state, "variables.r", nil)
	case s.Variant == "UNIQUE" && len(hits) > 1 || s.Variant == "ANY" && slices.Min(hits) != slices.Max(hits):
		s.expect("M25-hit-policy", state, "hasIncident", true)
	default:
		s.expect("M25-hit-policy", state, "variables.r", object{"UNIQUE": hits[0], "ANY": hits[0], "FIRST": hits[0], "COLLECT": hits,
			"SUM": sum, "MIN": slices.Min(hits), "MAX": slices.Max(hits), "COUNT": len(hits)}[s.Variant])
	}
}

func claimModels() string {
	return process("ylistened", row(begins(""),
		tag("serviceTask", "ywork", "", ext(`<zeebe:taskDefinition type="ynobody"/><zeebe:ioMapping><zeebe:input source="=1" target="a"/>`+
			`<zeebe:output source="=a + b + c" target="order.price"/></zeebe:ioMapping><zeebe:executionListeners>`+
			`<zeebe:executionListener eventType="start" type="ynobody"/><zeebe:executionListener eventType="end" type="ynobody"/></zeebe:executionListeners>`)),
		listened("ytask", "completing", "completing")))
}

// playListeners passes variables through execution listeners and mappings, and a completion through two task listeners.
func playListeners(s *Story) {
	key := s.start("start", "ylistened", object{"order": object{"id": 7}})
	for _, variables := range []object{{"b": 10}, {"c": 100}, {"d": 1000}} {
		s.finish(key, object{"variables": variables})
	}
	state := s.state(key)
	s.expect("M6-scopes", state, "variables.order", object{"id": 7, "price": 111})
	s.expect("M6-scopes", state, "variables.c", nil)
	s.expect("M12-listeners", state, "variables.d", 1000)
	s.expect("M12-listeners", state, "variables.b", nil)

	target := dig(s.once("list", "/v2/process-definitions/search", object{"filter": object{"processDefinitionId": "yone", "tenantId": "<default>"}}).reply(), "items", 0, "processDefinitionKey")
	s.expect("A25-unfit", s.once("migrate", fmt.Sprint(starts, "/", key, "/migration"), object{"targetProcessDefinitionKey": target,
		"mappingInstructions": []object{{"sourceElementId": "ytask.ylistened", "targetElementId": "ya.yone"}}}), "", 409)
	s.expect("A32-empty", s.once("batch", starts+"/cancellation", object{"filter": object{"processInstanceKey": fmt.Sprint(key), "businessId": pick([]any{nil, "", object{}, object{"$in": []int{}}})}}), "", 400)

	task := fmt.Sprint("/v2/user-tasks/", s.wait(key, "USER_TASK"))
	s.write("complete", task+"/completion", object{"variables": object{"signed": true}}, "USER_TASK_COMPLETING")
	s.finish(key, object{"result": object{"type": "userTask", "corrections": object{"priority": 80}}})
	s.expect("M30-listeners", s.get("task", task), "priority", 50)
	again := s.once("assign", task+"/assignment", object{"assignee": "ada"})
	s.expect("M30-listeners", again, "", 409)
	s.finish(key, object{"result": object{"type": "userTask", "denied": s.Variant == "denied"}})
	want := map[string][]any{"denied": {"CREATED", 50, nil}, "approved": {"COMPLETED", 80, true}}[s.Variant]
	after := s.get("task", task)
	s.expect("M30-listeners", after, "state", want[0])
	s.expect("M30-listeners", after, "priority", want[1])
	s.expect("M30-listeners", s.state(key), "variables.signed", want[2])
}

// playFull fills an instance, and then makes room for the message that found none.
func playFull(s *Story) {
	key, large := s.start("start", "ypair", nil), strings.Repeat("x", 900_000)
	set := func(name, value string) *Call {
		return s.drive(s.prepare("set", "PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), object{"variables": object{name: value}}, "VARIABLES_UPDATED", true), false)
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		s.expect("A35-full", set(name, large), "", 204)
	}
	fifth := set("e", large)
	if s.expect("A35-full", fifth, "", 413); !fifth.refused() {
		return
	}
	s.write("message", publications, object{"name": "ya", "correlationKey": s.ID, "timeToLive": hour, "variables": object{"f": large, "g": 1}}, "MESSAGE_RECEIVED")
	incident := s.wait(key, "INCIDENT")
	for _, name := range []string{"a", "b", "c", "d"} {
		set(name, "")
	}
	s.write("resolve", fmt.Sprintf("/v2/incidents/%d/resolution", incident), "{}", "INCIDENT_RESOLVED")
	s.expect("A35-full", s.state(key), "variables.g", 1)
}

// playHerald sends or throws one signal that starts two processes, which then wait for its name.
func playHerald(s *Story) {
	started := row(begins(onSignal), catch("ylisten", onSignal))
	s.write("deploy", deployments, upload(definitions(process(s.ID+"-a", started), process(s.ID+"-b", started),
		process(s.ID, row(begins(""), tag("endEvent", "ythrow", "", onSignal))), `<signal id="s-own" name="`+s.ID+`"/>`)), "")
	if s.Variant == "thrown" {
		s.start("start", s.ID, nil)
	} else {
		s.write("signal", broadcasts, object{"signalName": s.ID}, "")
	}
}

func (v *verdict) herald(s *Story, byProcess map[string][][]Event) {
	for _, id := range []string{s.ID + "-a", s.ID + "-b"} {
		all := byProcess[id]
		v.need("G27-started", len(all) == 1 && len(events(all[0], "SIGNAL_RECEIVED", "")) == 1, v.about(s, "%s has %d instances: %v", id, len(all), all))
	}
}
