package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

const slowestShown = 10

// An event is a line of `go test -json`.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

// A report is what a target has printed, which is a mixture of events and plain lines.
type report struct {
	// trouble leaves out what the tests that passed have printed.
	whole, trouble strings.Builder
	// seconds has, for each top-level test, the sum of the times at each depth of its subtests.
	seconds map[string]map[int]float64
	skipped int
	// notes are the Makefile's words on what this machine cannot test.
	notes []string
}

func readReport(output []byte) *report {
	r := &report{seconds: map[string]map[int]float64{}}
	type test struct{ pkg, name string }
	unjudged := map[test][]string{}
	for line := range bytes.Lines(output) {
		var e event
		if json.Unmarshal(line, &e) != nil || e.Action == "" {
			e = event{Output: string(line)}
		}
		r.whole.WriteString(e.Output)
		t := test{e.Package, e.Test}
		switch {
		case e.Package == "" && strings.HasPrefix(e.Output, "Note: "):
			r.notes = append(r.notes, e.Output)
		case e.Package == "":
			r.trouble.WriteString(e.Output)
		case e.Action == "output" && !strings.HasPrefix(e.Output, "=== "):
			unjudged[t] = append(unjudged[t], e.Output)
		case e.Action == "fail" && e.Test == "":
			// A panic or a timeout leaves tests without a verdict.
			for _, other := range slices.SortedFunc(maps.Keys(unjudged), func(a, b test) int { return cmp.Compare(b.name, a.name) }) {
				if other.pkg == e.Package {
					r.trouble.WriteString(strings.Join(unjudged[other], ""))
					delete(unjudged, other)
				}
			}
		case e.Action == "fail":
			r.trouble.WriteString(strings.Join(unjudged[t], ""))
			fallthrough
		case e.Action == "pass" || e.Action == "skip":
			delete(unjudged, t)
			r.count(e)
		}
	}
	return r
}

func (r *report) count(e event) {
	if e.Test == "" {
		return
	}
	if e.Action == "skip" {
		r.skipped++
	}
	top, _, _ := strings.Cut(e.Test, "/")
	name := path.Base(e.Package) + "." + top
	if r.seconds[name] == nil {
		r.seconds[name] = map[int]float64{}
	}
	r.seconds[name][strings.Count(e.Test, "/")] += e.Elapsed
}

func (r *report) describe(hasFailed bool) string {
	var text strings.Builder
	if hasFailed {
		text.WriteString(r.trouble.String())
	}
	text.WriteString(strings.Join(r.notes, ""))
	if len(r.seconds) == 0 {
		return text.String()
	}
	// A test's own time leaves out its parallel subtests, so it counts with the depth that took longest.
	took := map[string]float64{}
	for name, depths := range r.seconds {
		took[name] = slices.Max(slices.Collect(maps.Values(depths)))
	}
	names := slices.SortedFunc(maps.Keys(took), func(a, b string) int { return cmp.Compare(took[b], took[a]) })
	fmt.Fprintf(&text, "It has %d tests, and skipped %d tests or subtests. The slowest, with their subtests:\n", len(names), r.skipped)
	for _, name := range names[:min(slowestShown, len(names))] {
		fmt.Fprintf(&text, "%8.1f s  %s\n", took[name], name)
	}
	return text.String()
}
