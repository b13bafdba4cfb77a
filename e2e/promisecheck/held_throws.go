//go:build linux

package main

import (
	"slices"
	"strings"
)

// This file checks that no error or escalation leaves a suspended instance. THROWN_TO_PARENT only opens a wait, so the
// proof that a throw has left is its catch further up, or its return. Neither names the throw, so each must find one that was free to go.

// An ascent is a throw on its way up. It may not have left its present instance before the time free.
type ascent struct {
	code         string
	thrown, free int64
}

// heldThrows judges the catches and returns in some journals.
func (v *verdict) heldThrows(journals map[uint64][]Event) {
	children := map[uint64][]uint64{}
	var tops []uint64
	for key, h := range journals {
		if call := events(h, "CALL_RECEIVED", ""); len(call) > 0 && journals[call[0].Key] != nil {
			children[call[0].Key] = append(children[call[0].Key], key)
		} else {
			tops = append(tops, key)
		}
	}
	var leaving func(key uint64) []ascent
	leaving = func(key uint64) []ascent {
		var own, unreturned, passing []ascent
		for _, child := range children[key] {
			passing = append(passing, leaving(child)...)
		}
		h := journals[key]
		for i, e := range h {
			switch e.Type {
			case "THROWN_TO_PARENT":
				a := ascent{e.Name, e.Time, freeFrom(journals, h, i, e.Time)}
				own, unreturned = append(own, a), append(unreturned, a)
			case "THROW_RETURNED":
				unreturned = v.explain(key, e, unreturned)
			case "ERROR_CAUGHT", "ESCALATION_CAUGHT":
				if isOwn := strings.HasSuffix(h[i-1].Type, "_THROWN"); !isOwn {
					passing = v.explain(key, e, passing)
				}
			}
		}
		for n, a := range passing {
			if i := slices.IndexFunc(h, func(e Event) bool { return e.Time >= a.free }); i >= 0 {
				passing[n].free = freeFrom(journals, h, i, a.free)
			}
		}
		return append(own, passing...)
	}
	for _, key := range tops {
		leaving(key)
	}
}

// freeFrom returns when a throw may leave an instance, if it is there at some time and before the event h[i].
func freeFrom(journals map[uint64][]Event, h []Event, i int, at int64) int64 {
	if stateOf(h[:i]) != "SUSPENDED" || parentIsSuspended(journals, h, at) {
		return at
	}
	if resumed := events(h[i:], "INSTANCE_RESUMED", ""); len(resumed) > 0 {
		return resumed[0].Time
	}
	return forever
}

// explain takes away the throw that has led to an event. Of several it takes the one that was free last, which never wrongs a later event.
func (v *verdict) explain(key uint64, e Event, throws []ascent) []ascent {
	found, hasAny := -1, false
	for n, a := range throws {
		if a.code != e.Name || a.thrown > e.Time {
			continue
		}
		hasAny = true
		if a.free <= e.Time && (found < 0 || a.free > throws[found].free) {
			found = n
		}
	}
	v.need("suspension-ignored", found >= 0 || !hasAny, f("%d v%d: %s of %q, which a suspension held", key, e.Version, e.Type, e.Name))
	if found < 0 {
		return throws
	}
	return slices.Delete(throws, found, found+1)
}
