package bpmn

// A Call is what a call activity starts.
type Call struct {
	Process Binding
	// Without AllDown the child gets only the activity's own variables. Without AllUp,
	// only output mappings take any of the child's.
	AllDown, AllUp bool
}

func (p *parser) callActivity(e *Element, n *node) {
	e.Kind = CallActivity
	e.Call = new(Call)
	if called := n.extension("calledElement"); called != nil {
		e.Call.Process = p.binding(called, "processId")
		e.Call.AllDown = called.flag("propagateAllParentVariables", true)
		e.Call.AllUp = called.flag("propagateAllChildVariables", true)
	} else {
		p.refuse(n, `the activity calls no process: add <zeebe:calledElement processId="..."/>`)
	}
	p.allowExtensions(n, "ioMapping", "calledElement")
	p.mappings(e, n)
}
