package bpmn

import (
	"encoding/xml"
	"slices"
	"strings"
)

// A Call is what a call activity starts.
type Call struct {
	Process Binding
	// Without AllDown the child gets only the activity's own variables. Without AllUp,
	// only output mappings take any of the child's.
	AllDown, AllUp bool
	// BusinessID is the child's, and may be empty. If it is nil, the child has its parent's.
	BusinessID *Text
}

func (p *parser) callActivity(e *Element, n *node) {
	e.Kind = CallActivity
	e.Call = new(Call)
	if called := n.extension("calledElement"); called != nil {
		e.Call.Process = p.binding(called, "processId")
		e.Call.AllDown = called.flag("propagateAllParentVariables", true)
		e.Call.AllUp = called.flag("propagateAllChildVariables", true)
		e.Call.BusinessID = p.businessID(called)
	} else {
		p.refuse(n, `the activity calls no process: add <zeebe:calledElement processId="..."/>`)
	}
	p.allowExtensions(n, "ioMapping", "calledElement")
	p.mappings(e, n)
}

func (p *parser) businessID(called *node) *Text {
	if !slices.ContainsFunc(called.Attr, func(a xml.Attr) bool { return a.Name == xml.Name{Local: "businessId"} }) {
		return nil
	}
	if id := called.attr("businessId"); strings.TrimSpace(id) != "" {
		return new(p.name(called, "business id", id))
	}
	return new(Text)
}
