package shard

import (
	"fmt"
	"slices"
	"strings"
)

// A plot is a process without loops, so each of its steps runs at most once in an instance. All plots share a few names.
type plot struct {
	id    string
	start plotStep
	steps []plotStep
}

// A plotStep is an element, or a pair of branches that are joined again. In a race, the second is an event that interrupts the first.
type plotStep struct {
	id, kind string
	// name is that of a message, a signal or a called process.
	name, key string
	branches  [][]plotStep
}

var (
	plotSignals  = []string{"s2", "s3"}
	plotMessages = []plotStep{{name: "a", key: "k2"}, {name: "b", key: "k3"}, {name: "c"}}
)

// randomPlot calls only the processes that it is given.
func randomPlot(w *weather, id, startKind string, callees ...string) *plot {
	count := 0
	newStep := func(kind string) plotStep {
		count++
		s := oneOf(w, plotMessages...)
		s.id = fmt.Sprint("e", count)
		s.kind = kind
		if kind == "signal" || kind == "throw" {
			s.name = oneOf(w, plotSignals...)
		} else if s.isUnlocked() {
			s.name = id + s.id
		}
		return s
	}
	var sequence func(length int, mayFork bool) []plotStep
	sequence = func(length int, mayFork bool) (steps []plotStep) {
		for len(steps) < length {
			s := newStep(oneOf(w, "job", "job", "job", "message", "message", "message", "signal", "signal", "signal", "throw", "timer", "call", "call", "spread", "fork", "subprocess",
				"race", "race", "condition", "sent"))
			switch s.kind {
			case "call", "spread":
				for range min(len(callees), 1) * (1 + w.IntN(3)) {
					again := newStep(s.kind)
					again.name = oneOf(w, callees...)
					steps = append(steps, again)
				}
			case "fork", "subprocess":
				if mayFork {
					s.branches = [][]plotStep{sequence(1+w.IntN(2), false), sequence(1, false)}
					steps = append(steps, s)
				}
			case "race":
				if mayFork {
					s.branches = [][]plotStep{sequence(1+w.IntN(2), false), {newStep(oneOf(w, "message", "signal", "timer", "condition"))}}
					steps = append(steps, s)
				}
			case "throw":
				s.name = plotSignals[1] // The other name starts a process, and a circle would never end.
				fallthrough
			default:
				steps = append(steps, s)
			}
		}
		return steps
	}
	p := &plot{id: id, start: newStep(startKind)}
	if startKind == "signal" {
		p.start.name = plotSignals[0]
	}
	p.steps = sequence(1+w.IntN(2)+2*len(callees), true)
	return p
}

// isUnlocked reports whether a step waits for a variable or a message that only it names, and that is sent to its instance.
func (s plotStep) isUnlocked() bool { return s.kind == "condition" || s.kind == "sent" }

func allSteps(steps []plotStep) (all []plotStep) {
	for _, s := range steps {
		all = slices.Concat(all, []plotStep{s}, allSteps(slices.Concat(s.branches...)))
	}
	return all
}

func (p *plot) sketch() string {
	text, _ := sketchOf(p.start.id, p.steps)
	return p.start.id + ": startEvent" + p.start.trigger() + "\n" + text
}

func (s plotStep) trigger() string {
	switch s.kind {
	case "message":
		return fmt.Sprintf("; message %s =%q", s.name, s.key)
	case "signal", "throw":
		return "; signal " + s.name
	case "sent":
		return "; message " + s.name + " k1"
	case "condition":
		return "; when =" + s.name
	case "timer":
		return "; duration PT0.3S"
	}
	return ""
}

// sketchOf returns the lines of some steps that follow an element, and the last of their elements.
func sketchOf(after string, steps []plotStep) (text, last string) {
	for _, s := range steps {
		text += after + " -> " + s.id + "\n" + s.id + ": "
		after = s.id
		switch s.kind {
		case "job":
			after += "-on" // A modification skips the job by moving its token here.
			text += "serviceTask; job j\n" + after + ": task\n" + s.id + " -> " + after + "\n"
		case "race":
			after += "-merge"
			event := s.branches[1][0]
			text += subProcessOf(s.id, s.branches[:1]) + event.id + ": boundaryEvent; on " + s.id + event.trigger() + "\n" +
				after + ": exclusiveGateway\n" + s.id + " -> " + after + "\n" + event.id + " -> " + after + "\n"
		case "throw":
			text += "intermediateThrowEvent" + s.trigger() + "\n"
		case "call":
			text += "callActivity; call " + s.name + "; output done =true\n"
		case "spread":
			text += "callActivity; call " + s.name + "; output done =true; each x =[1,2]\n"
		case "fork":
			after += "-join"
			text += "parallelGateway\n" + after + ": parallelGateway\n"
			for _, branch := range s.branches {
				lines, end := sketchOf(s.id, branch)
				text += lines + end + " -> " + after + "\n"
			}
		case "subprocess":
			text += subProcessOf(s.id, s.branches)
		default:
			text += "intermediateCatchEvent" + s.trigger() + "\n"
		}
	}
	return text, after
}

func subProcessOf(id string, branches [][]plotStep) string {
	text := "subProcess\n"
	for _, branch := range branches {
		lines, _ := sketchOf(id+"-start", branch)
		for line := range strings.Lines(lines) {
			text += "  " + line
		}
	}
	return text
}
