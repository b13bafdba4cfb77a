package bpmn

import "slices"

// throwsForEver reports whether a process has a loop that leads to a signal throw, and that a token can neither
// leave nor wait in. It needs the marks of markGoals.
func throwsForEver(p *Process) bool {
	mayStop := map[*Element]bool{}
	for _, e := range p.Elements[1:] {
		if e.passesTokenOn() {
			continue
		}
		for outer := e; outer != nil && !mayStop[outer]; outer = outer.Scope {
			mayStop[outer] = true
		}
	}
	isCertain := func(f *Flow) bool {
		return f.Condition == nil && (f != f.Source.Default || len(f.Source.Outgoing) == 1) && !mayStop[f.Source] && f.Target.EntryLeads&ToThrow != 0
	}

	// Such flows are taken away from each element that none of them enters. Any that remain have a loop among them.
	entries := map[*Element]int{}
	left := 0
	for _, e := range p.Elements {
		for _, f := range e.Outgoing {
			if isCertain(f) {
				entries[f.Target]++
				left++
			}
		}
	}
	free := slices.DeleteFunc(slices.Clone(p.Elements), func(e *Element) bool { return entries[e] > 0 })
	for n := 0; n < len(free); n++ {
		for _, f := range free[n].Outgoing {
			if !isCertain(f) {
				continue
			}
			left--
			entries[f.Target]--
			if entries[f.Target] == 0 {
				free = append(free, f.Target)
			}
		}
	}
	return left > 0
}

// passesTokenOn reports whether an element ends without any input or other token, apart from what is inside it.
func (e *Element) passesTokenOn() bool {
	switch e.Kind {
	case StartEvent, EndEvent, ScriptTask, PassThrough, SignalThrow, ExclusiveGateway, SubProcess, MultiInstance:
		return true
	case ParallelGateway, InclusiveGateway:
		return len(e.Incoming) == 1
	}
	return false
}
