package bpmn

import "slices"

// A Prompt is a kind of event that can move an instance although no request is waiting for the result.
type Prompt int

// The prompts. All but the first come without a request only if a timer is behind them, in some instance.
const (
	// TimerPrompt is any timer, including that of a start event.
	TimerPrompt Prompt = iota
	// SignalPrompt is any signal, including that of a start event.
	SignalPrompt
	// CallerPrompt is the call of the process.
	CallerPrompt
	// ChildPrompt is the end of a child, or an error or escalation that leaves it.
	ChildPrompt
	// VacancyPrompt is a start by a buffered message, when the last instance of its key has ended.
	VacancyPrompt

	PromptCount = iota
)

// A Reach is what a prompt can lead to without a further request. It may have too much, but never too little.
type Reach struct {
	// Messages has the names of the messages for which a wait may open. The empty name stands for an expression.
	Messages []string
	// Goals may have ToThrow, ToChild and ToParent.
	Goals Goals
}

// jumping is any throw or compensation, whose targets are not analysed.
var jumping = moment{nil, "jump"}

// Reaches returns the reach of each prompt.
func (p *Process) Reaches() (reaches [PromptCount]Reach) {
	effects := map[moment][]moment{}
	leads := func(cause, effect moment) { effects[cause] = append(effects[cause], effect) }
	p.reachEdges(leads)
	for prompt, sources := range p.promptedMoments() {
		reaches[prompt] = p.reachOf(connected(sources, effects))
	}
	return reaches
}

// reachEdges adds to edges those that markGoals does without.
func (p *Process) reachEdges(leads func(cause, effect moment)) {
	p.edges(leads)
	p.jumpEdges(leads)
	p.Elements[0].earlyMessages(leads)
}

// jumpEdges lets each throw and compensation lead to all that any of them can.
func (p *Process) jumpEdges(leads func(cause, effect moment)) {
	for _, e := range p.Elements {
		for _, handler := range e.Handlers {
			leads(jumping, ending(handler))
		}
		for _, jump := range e.jumps() {
			leads(jump, jumping)
		}
		if e.compensates() {
			leads(jumping, entering(e))
		}
		if e.Kind == Compensate {
			leads(jumping, ending(e))
		}
	}
}

// promptedMoments returns the moments with which each prompt begins.
func (p *Process) promptedMoments() (sources [PromptCount][]moment) {
	root := p.Elements[0]
	for _, e := range p.Elements {
		if e.Kind == CallActivity {
			sources[ChildPrompt] = append(sources[ChildPrompt], hearing(e))
		}
		startsProcess := e.Kind == StartEvent && e.Scope == root
		prompt, ok := e.prompt(startsProcess)
		if !ok {
			continue
		}
		sources[prompt] = append(sources[prompt], ending(e))
		if startsProcess {
			sources[prompt] = append(sources[prompt], entering(root))
		}
	}
	return sources
}

// prompt returns the prompt that ends an event, if there is one.
func (e *Element) prompt(startsProcess bool) (_ Prompt, ok bool) {
	if e.Trigger == nil {
		return CallerPrompt, startsProcess
	}
	switch e.Trigger.Kind {
	case Duration, Date, Cycle:
		return TimerPrompt, true
	case Signal:
		return SignalPrompt, e.Kind != SignalThrow
	}
	return VacancyPrompt, startsProcess && e.Trigger.Kind == Message
}

func (p *Process) reachOf(reached map[moment]bool) (r Reach) {
	for host, catch := range p.messageCatches() {
		if reached[entering(host)] {
			r.Messages = append(r.Messages, catch.Trigger.Name.Static)
		}
	}
	slices.Sort(r.Messages)
	r.Messages = slices.Compact(r.Messages)
	for _, e := range p.Elements {
		if e.Kind == SignalThrow && reached[entering(e)] {
			r.Goals |= ToThrow
		}
		if e.Kind == CallActivity && reached[entering(e)] {
			r.Goals |= ToChild
		}
	}
	if root := p.Elements[0]; reached[ending(root)] || reached[hearing(root)] || reached[jumping] {
		r.Goals |= ToParent
	}
	return r
}
