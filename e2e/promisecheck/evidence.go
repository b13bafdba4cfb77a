//go:build linux

package main

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// A judge that uses the rules of this file names the reply or the journal that each case rests on. So -plant can spoil
// just that, and these rules need no plants of their own.

// evidence is what one case rests on: a call's answer, or else the events that some patterns match in a journal.
type evidence struct {
	story    *Story
	call     *Call
	path     string // into the answer, if the case rests on only one member
	instance uint64
	patterns []string
}

// casesKept is how many cases of a rule -plant tries.
const casesKept = 20

func (v *verdict) rests(rule string, holds bool, on evidence, text func() string) {
	if v.need(rule, holds, text); holds && openBugs[rule] == "" && len(v.evidence[rule]) < casesKept {
		v.evidence[rule] = append(v.evidence[rule], on)
	}
}

// answered judges a case by the answer to a call.
func (v *verdict) answered(s *Story, rule string, c *Call, holds bool) {
	v.rests(rule, holds, evidence{story: s, call: c}, v.about(s, "%s %.200s %v gave %.600s", c.Path, c.Body, c, c.reply()))
}

// says wants a member of a call's answer, or its status if the path is empty.
func (v *verdict) says(s *Story, rule string, c *Call, path string, want any) {
	v.rests(rule, c.says(want, path), evidence{story: s, call: c, path: path}, v.about(s, "%s %v has %q = %.200s instead of %s", c.Path, c, path, c.member(path), text(want)))
}

// A pattern is an event's type, and after a space perhaps its element or its request's id. One that begins with ! must match nothing.
func matches(pattern string, e Event) bool {
	eventType, of, _ := strings.Cut(strings.TrimPrefix(pattern, "!"), " ")
	return e.Type == eventType && (of == "" || of == e.RequestID || strings.HasPrefix(e.Element, of+"."))
}

// effect is the pattern of a call's event.
func (c *Call) effect() string { return c.Event + " " + c.ID }

// shows wants the events that match any of the patterns to be just one for each, in their order.
func (v *verdict) shows(s *Story, rule string, key uint64, patterns ...string) {
	var got []string
	for _, e := range v.Own[key] {
		if i := slices.IndexFunc(patterns, func(p string) bool { return matches(p, e) }); i >= 0 {
			got = append(got, patterns[i])
		}
	}
	want := slices.DeleteFunc(slices.Clone(patterns), func(p string) bool { return p[0] == '!' })
	v.rests(rule, slices.Equal(got, want), evidence{story: s, instance: key, patterns: patterns}, v.about(s, "%d has %q instead of %q", key, got, want))
}

func flipStatus(a *Attempt) { a.Status = map[bool]int{true: 409, false: 204}[a.acked()] }

// renameMember hides the last member that a path names.
func renameMember(path string) func(*Attempt) {
	path = strings.TrimRight(path, ".0123456789")
	member := text(path[strings.LastIndex(path, ".")+1:])
	return func(a *Attempt) { a.Reply = strings.ReplaceAll(a.Reply, member+":", `"other":`) }
}

// spoilers each change a call's attempt in one way.
var spoilers = []func(*Attempt){
	func(a *Attempt) { a.Reply = "{}" },
	flipStatus,
	func(a *Attempt) { a.Reply = strings.Replace(a.Reply, `"missingShards":[]`, `"missingShards":[1]`, 1) },
	func(a *Attempt) {
		if page, _ := dig(a.Reply).(object); page != nil {
			slices.Reverse(list(page["items"]))
			a.Reply = text(page)
		}
	},
}

// caught spoils the evidence in each of its ways, and reports whether one of them changed it and broke the rule.
func (on evidence) caught(clean *verdict, rule string) bool {
	breaks := func() bool {
		v := *clean
		v.found, v.judged, v.evidence, v.storyEffects = map[string][]finding{}, map[string]int{}, map[string][]evidence{}, index(clean.Own)
		storyKinds[on.story.Kind].judge(&v, on.story)
		return len(v.found[rule]) > 0
	}
	if breaks() {
		return false
	}
	if on.call != nil {
		sound := on.call.Attempts
		defer func() { on.call.Attempts = sound }()
		return slices.ContainsFunc(append(slices.Clip(spoilers), renameMember(on.path)), func(spoil func(*Attempt)) bool {
			on.call.Attempts = slices.Clone(sound)
			for i := range sound {
				spoil(&on.call.Attempts[i])
			}
			return !reflect.DeepEqual(on.call.Attempts, sound) && breaks()
		})
	}
	sound := clean.Own[on.instance]
	defer func() { clean.Own[on.instance] = sound }()
	eventType, of, _ := strings.Cut(strings.TrimPrefix(on.patterns[0], "!"), " ")
	clean.Own[on.instance] = append(slices.Clone(sound), Event{Type: eventType, Element: of + ".", RequestID: of})
	return breaks()
}

// plantedInEvidence wants each rule that had a case to notice that the evidence of one is spoilt.
func plantedInEvidence(clean *verdict) bool {
	caught := 0
	for _, rule := range slices.Sorted(maps.Keys(clean.evidence)) {
		if slices.ContainsFunc(clean.evidence[rule], func(on evidence) bool { return on.caught(clean, rule) }) {
			caught++
		} else {
			fmt.Println("planted in its evidence: MISSED by", rule)
		}
	}
	fmt.Printf("%d of %d rules caught a violation planted in their evidence\n", caught, len(clean.evidence))
	return caught == len(clean.evidence)
}
