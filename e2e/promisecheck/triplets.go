//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// This file tests that an outcome depends only on the order of the inputs. Three instances of a random model get the same
// publications, signals and job results under keys of their own, and so through different shards. One is suspended meanwhile.

// tripletOutlines has an outline for each model of tripletModels. Beyond those of a sketch, J is a job, S a signal,
// ^ the throw of that signal, C<p> a call, and M<p> a call in a parallel multi-instance of one item.
var tripletOutlines []string

func tripletModels() string {
	parts := []string{`<signal id="s-own" name="=sig"/>`}
	for _, name := range mirrorNames {
		parts = append(parts, keyedMessage(name, "xt"+name, "ck"))
	}
	r := rand.New(rand.NewPCG(*seed, 4))
	for i := range 150 {
		name := fmt.Sprint("xtriplet", i)
		k := &sketch{r: r, timed: true, rival: func() (string, string) { return onSignal, "S" }}
		k.step = func(depth int) (el, string) {
			switch choice := r.IntN(2 + i%4); {
			case choice == 0:
				return job(k.id("work"), "xnobody"), "J"
			case choice == 1 || depth == 0 || choice == 3 && k.echoes:
				return catch(k.id("listen"), onSignal), "S"
			case choice == 3:
				return tag("intermediateThrowEvent", k.id("throw"), "", onSignal), "^"
			default:
				child := name + k.id("child")
				xml, outline := k.path(begins(""), depth-1)
				parts = append(parts, process(child, xml))
				call := calls(k.id("call"), child)
				if choice == 2 {
					return call, "C<" + outline + " >"
				}
				loop := "<multiInstanceLoopCharacteristics>" + ext(`<zeebe:loopCharacteristics inputCollection="=[1]"/>`) + "</multiInstanceLoopCharacteristics>"
				call.xml = strings.Replace(call.xml, "</callActivity>", loop+"</callActivity>", 1)
				return call, "M<" + outline + " >"
			}
		}
		xml, outline := k.path(begins(""), 1+i%3)
		parts = append(parts, process(name, xml))
		tripletOutlines = append(tripletOutlines, outline)
	}
	return definitions(parts...)
}

// tripletInput sends one input. A capital letter is a message with a long time to live, and a small one has none.
func (s *Story) tripletInput(key uint64, ref, input string, place int) {
	variables := object{"v": fmt.Sprint(input, place)}
	switch input {
	case "S":
		s.drive(s.prepare("signal", "POST", "/v2/signals/broadcast", object{"signalName": ref, "variables": variables}, "", false), false)
	case "J":
		state, _ := s.until(fmt.Sprint("/api/v1/instances/", key), func(string) bool { return true })
		if job := keyOf(waitOf(state, "JOB")["key"]); job != 0 {
			s.write("result", fmt.Sprintf("/v2/jobs/%d/completion", job), object{"variables": variables}, "JOB_COMPLETED")
		}
	default:
		name, ttl := strings.ToLower(input), 0
		if name != input {
			ttl = hour
		}
		body := object{"name": "xt" + name, "correlationKey": ref, "timeToLive": ttl, "variables": variables}
		s.drive(s.prepare("message", "POST", "/v2/messages/publication", body, "MESSAGE_RECEIVED", false), ttl > 0)
	}
}

var tripletKinds = map[string]storyKind{
	"triplets": {0, "kept brief mixed", func(s *Story) {
		model := rand.IntN(len(tripletOutlines))
		outline := tripletOutlines[model]
		letters := map[string]string{"kept": "ABCDJ", "brief": "abcdJS", "mixed": "ABCDabcdJJSS"}[s.Variant]
		if strings.ContainsAny(outline, "^M") { // buffered messages are not ordered across these
			letters = "abcdJS"
		}
		inputs := make([]string, 3+rand.IntN(8))
		from := rand.IntN(len(inputs))
		to := from + rand.IntN(len(inputs)-from)
		for i := range inputs {
			for inputs[i] == "" || inputs[i] == "J" && from < i && i <= to { // a suspended instance hands out no new job
				inputs[i] = pick(strings.Split(letters, ""))
			}
		}
		s.l.rec.do(func() {
			s.Outline = fmt.Sprintf("the model %q got %v, %v in the suspension, and %v", outline, inputs[:from], inputs[from:to+1], inputs[to+1:])
		})
		if strings.ContainsAny(strings.Join(inputs, ""), "abcdS") {
			s.set("fleeting", 1)
		}
		each([]string{"control", "other", "start"}, 3, func(label string) {
			ref := s.ID + label
			key := s.start(label, fmt.Sprint("xtriplet", model), object{"ck": ref, "sig": ref})
			suspends := label == "start" && !strings.ContainsAny(outline, "^CM") // children go on, and a thrown signal is held
			for i, input := range inputs {
				if suspends && i == from {
					s.at("suspend", key, "suspension", "{}", "")
				}
				s.tripletInput(key, ref, input, i)
				doze(100) // a wait's moment is known only to within the network's delay
				if suspends && i == to {
					s.at("resume", key, "resumption", "{}", "")
				}
			}
			s.get(label+"-state", fmt.Sprint("/api/v1/instances/", key))
		})
	}, func(v *verdict, s *Story) {
		if s.Numbers["fleeting"] == 1 && !v.calm(s.Began, s.Ended) {
			return
		}
		of := func(label string) string { return outcome(s.one(label+"-state").reply(), v.Own[s.one(label).key()]) }
		for label, rule := range map[string]string{"other": "placement-changes-outcome", "start": "suspension-changes-outcome"} {
			if s.one("suspend") == nil {
				rule = "placement-changes-outcome"
			}
			want, got := of("control"), of(label)
			v.weigh(rule, want == got, -int64(len(s.Outline)), v.about(s, "%s. The control: %s. The %s: %s", s.Outline, want, label, got))
		}
	}},
}
