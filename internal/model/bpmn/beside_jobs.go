package bpmn

import "slices"

// MessagesBesideJobs returns the names of the messages for which one step can both open a wait and create a job. The job's worker may
// then publish such a message before the request behind that step is acknowledged. The empty name stands for an expression.
//
// That is so for a wait that is attached to the job or to a scope around it, and for one on a parallel path.
func (p *Process) MessagesBesideJobs() (names []string) {
	causes := map[moment][]moment{}
	effects := map[moment][]moment{}
	leads := func(cause, effect moment) {
		causes[effect] = append(causes[effect], cause)
		effects[cause] = append(effects[cause], effect)
	}
	p.reachEdges(leads)
	for _, e := range p.Elements {
		if e.Kind == StartEvent && e.Scope.Kind == Root {
			leads(entering(e.Scope), ending(e))
		}
	}

	var jobs []moment
	hasJob := map[*Element]bool{}
	for _, e := range p.Elements {
		if !e.handsOutWork() {
			continue
		}
		jobs = append(jobs, entering(e))
		for around := e; around != nil && !hasJob[around]; around = around.Scope {
			hasJob[around] = true
		}
	}
	leadsToJob := connected(jobs, causes)
	afterFork := connected(slices.DeleteFunc(p.forks(), func(m moment) bool { return !leadsToJob[m] }), effects)
	for host, catch := range p.messageCatches() {
		if afterFork[entering(host)] || hasJob[host] && leadsToJob[entering(host)] {
			names = append(names, catch.Trigger.Name.Static)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// handsOutWork reports whether e can create a job or a user task. A call may do that in its child.
func (e *Element) handsOutWork() bool {
	return e.Job != nil || e.Listeners != nil || e.Kind == HumanTask || e.Kind == CallActivity
}

// forks returns the moments at which several paths can begin.
func (p *Process) forks() (moments []moment) {
	for _, e := range p.Elements {
		if len(e.Outgoing) > 1 && e.Kind != ExclusiveGateway && e.Kind != EventGateway {
			moments = append(moments, ending(e))
		}
		if e.Loop != nil && !e.Loop.Sequential || e.AdHoc != nil || e.Kind == Compensate || e.Kind == Throw && len(e.Outgoing) > 0 {
			moments = append(moments, entering(e))
		}
	}
	return moments
}
