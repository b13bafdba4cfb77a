package bpmn

// A CalledDecision is what a business rule task evaluates, and the variable that gets its result.
type CalledDecision struct {
	Binding
	Result string
}

func (p *parser) calledDecision(n *node) *CalledDecision {
	return &CalledDecision{p.binding(n, "decisionId"), p.fixed(n, "result variable", n.attr("resultVariable"))}
}
